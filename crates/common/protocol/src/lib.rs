//! How processes find and talk to one another.
//!
//! A [`Cluster`] names the members to start from, a [`directory`] finds the rest, and each owns a
//! [`Folder`]. The transport carries typed requests and messages between them.
//! [`to_node`] and [`to_database`] are everything that the
//! cluster and a database say to each other: whatever speaks them can take the stand-in's place.

mod canvass;
mod cluster;
pub mod directory;
mod files;
pub mod fitness;
mod folder;
mod grant;
pub mod latency;
pub mod map;
mod map_copy;
mod membership;
pub mod monitor;
pub mod record;
mod routing;
pub mod status;
pub mod to_database;
pub mod to_node;
mod transport;
pub mod upkeep;

pub use canvass::Canvass;
pub use cluster::{Cluster, Member, MemberId, stable_hash};
pub use files::{read_summed, write_atomically, write_summed};
pub use folder::{Folder, FolderError};
pub use map_copy::MapCopy;
pub use membership::Membership;
pub use routing::shard_of;
pub use transport::{
    BindError, CallError, Channel, Message, Network, Peer, RECEIVED, Received, Request, Router,
    bind,
};
