//! Typed requests and messages over TLS, with one connection to each peer for each [`Channel`].
//!
//! Senders append frames to the connection's outbox, and one task writes everything that is queued.
//! So batching grows with load and adds no delay. A silent connection is closed, which turns a
//! paused or partitioned peer into an ordinary error. Nothing is resent, because only the caller
//! knows whether a retry is safe.
//!
//! Signs of life never wait behind data: small frames pass large ones. What must stay in order behind
//! a large frame names the same [`Flow`]. Other requests and replies may arrive in any order.

mod backlog;
mod client;
mod decode;
mod dial;
mod frame;
mod handshake;
mod keepalive;
mod outbox;
mod records;
mod replies;
mod server;
mod tls;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use backlog::Flow;
pub use client::{CallError, Network, Peer};
pub use decode::MAX_SEARCH_SCALAR_BYTES;
pub use frame::{RECEIVED, ReceivedFrameTotals};
pub use handshake::PROTOCOL_VERSIONS;
pub use records::PeerStream;
pub use server::{BindError, Router, bind};

/// The kind of traffic that a connection carries.
///
/// Clients decide how many searches there are and how large their replies get. On a shared
/// connection, they would compete with Raft's entries for the same queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Raft, the link's streams, the feed, and everything else but searches.
    Control,
    /// Searches and their replies.
    Search,
}

/// A request with one reply.
///
/// Methods 1 to 19 are [`crate::to_database`], 20 to 39 [`crate::to_node`], 40 to 59 between nodes,
/// 60 to 79 [`crate::maintenance`], 80 to 99 [`crate::record`] and 100 to 199 consensus.
pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    /// Tells this type from every other on the wire.
    const METHOD: u16;
    /// The most bytes that it may have outside its strings and byte arrays. This bounds the memory
    /// that decoding it takes.
    const MAX_SCALAR_BYTES: usize = decode::MAX_SCALAR_BYTES;
    /// What comes back.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// A notice with no reply. Messages to one peer arrive in order unless their flows differ, but any
/// may be lost.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {
    /// Tells this type from every other on the wire. Requests use the same numbers.
    const METHOD: u16;
}

/// Declares types to be requests: `Type = method => Reply;`, or with its own
/// [`Request::MAX_SCALAR_BYTES`], `Type = method => Reply, limit;`.
#[macro_export]
macro_rules! requests {
    ($($request:ty = $method:literal => $reply:ty $(, $limit:expr)?;)*) => {$(
        impl $crate::Request for $request {
            const METHOD: u16 = $method;
            $(const MAX_SCALAR_BYTES: usize = $limit;)?
            type Reply = $reply;
        }
    )*};
}
