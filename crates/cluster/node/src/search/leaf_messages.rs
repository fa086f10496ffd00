//! The messages between a search's root and its leaves.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Snapshot};
use snapdex_protocol::{MAX_SEARCH_SCALAR_BYTES, requests};
use snapdex_schema::{Error, ErrorKind, Result};
use snapdex_search::{RoundRequest, RoundResponse};

use super::contexts::SearchContextId;
use super::node_loads::LoadReport;
use super::request::Response;
use crate::diagnosis::LeafTimings;

/// Names one sending of a request to a leaf.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub u64);

/// Asks a leaf to search some of its shards.
#[derive(Serialize, Deserialize)]
pub struct LeafRequest {
    pub attempt: AttemptId,
    pub context: SearchContextId,
    pub generation: Generation,
    pub shards: Vec<u16>,
    pub snapshot: Arc<Snapshot>,
    /// How long ago the search began.
    pub age: Duration,
    pub work: LeafWork,
}

/// What a leaf is to do.
#[derive(Clone, Serialize, Deserialize)]
pub enum LeafWork {
    /// The whole search, since this is its only leaf.
    Whole,
    /// One round. Only the first may be refused for overload, or the earlier ones would be wasted.
    Round { round: Arc<RoundRequest>, is_first: bool },
}

/// The result of each kind of [`LeafWork`].
#[derive(Serialize, Deserialize)]
pub enum LeafResponse {
    Whole(Response),
    Partial(RoundResponse),
}

/// A response, and where the leaf spent its time on it.
pub type TimedResponse = (LeafResponse, LeafTimings);

/// Why a leaf has no response.
#[derive(Debug, Serialize, Deserialize)]
pub enum LeafError {
    /// These shards have not proved that they are caught up. Other replicas may.
    Behind(Vec<u16>),
    /// This shard's replica cannot answer, however long it is given. The search fails if none can.
    Broken(u16, Error),
    /// The search has failed.
    Failed(Error),
}

/// A [`LeafRequest`] as it goes to another node.
#[derive(Serialize, Deserialize)]
pub struct RemoteLeafRequest {
    pub request: LeafRequest,
    /// The search's JSON, which the leaf parses within the same limits as the root did.
    pub body: Arc<str>,
    pub new_name: Option<String>,
    pub now_micros: i64,
    pub timeout: Duration,
}

/// Asks whether an attempt's replicas have caught up, so that it waits only for a core.
#[derive(Serialize, Deserialize)]
pub struct IsAttemptRunning(pub AttemptId);

/// Asks a node for its load, so that a root knows it without sending it searches.
#[derive(Serialize, Deserialize)]
pub struct GetLoadReport;

requests! {
    RemoteLeafRequest = 40 => (Result<TimedResponse, LeafError>, LoadReport), MAX_SEARCH_SCALAR_BYTES;
    IsAttemptRunning = 58 => bool;
    GetLoadReport = 57 => LoadReport;
}

impl AttemptId {
    pub fn random() -> AttemptId {
        AttemptId(rand::random())
    }
}

impl LeafError {
    /// Whether it also ends a race between attempts. One node's overload is no reason to give up on
    /// the other.
    pub fn is_final(&self) -> bool {
        matches!(self, LeafError::Failed(error) if error.kind != ErrorKind::Overloaded)
    }
}

impl From<Error> for LeafError {
    fn from(error: Error) -> Self {
        LeafError::Failed(error)
    }
}
