//! How processes find and talk to one another.
//!
//! A [`Cluster`] lists the initial members, [`discovery`] finds the rest, and each member owns a
//! [`DataFolder`]. The transport carries typed requests and messages between them. [`to_node`] and
//! [`to_database`] are the whole protocol between the cluster and a database: any database that
//! implements them can replace the stand-in.

mod atomic_file;
mod cached_map;
mod certificate;
mod cluster;
mod data_folder;
pub mod discovery;
pub mod disk_shortage;
mod essential_task;
pub mod failover;
pub mod failure_detector;
pub mod fitness;
mod identity;
pub mod known_keys;
pub mod latency;
mod leader_lookup;
pub mod maintenance;
pub mod map;
mod membership;
mod private_file;
pub mod record;
mod routing;
mod search_snapshot;
mod secret;
pub mod shared_calls;
mod shutdown;
pub mod state_file;
pub mod status;
pub mod to_database;
pub mod to_node;
mod transport;
pub mod voter_poll;

pub use atomic_file::{
    is_damage, overwrite_checksummed, read_checksummed, write_atomically, write_checksummed,
    write_checksummed_with, write_privately,
};
pub use cached_map::CachedMap;
pub use certificate::{CertificateError, ServerCertificate, crypto_provider, tls_client_config};
pub use cluster::{Cluster, Member, MemberId, stable_hash};
pub use data_folder::{DataFolder, FolderError};
pub use essential_task::essential;
pub use identity::{ADMISSION_ADVICE, ClusterId, ClusterIdentity};
pub use leader_lookup::LeaderLookup;
pub use membership::Membership;
pub use routing::shard_of;
pub use secret::{Credential, Secret, SecretError};
pub use shutdown::Shutdown;
pub use transport::{
    BindError, CallError, Channel, Flow, MAX_SEARCH_SCALAR_BYTES, Message, Network,
    PROTOCOL_VERSIONS, Peer, PeerStream, RECEIVED, ReceivedFrameTotals, Request, Router, bind,
};
