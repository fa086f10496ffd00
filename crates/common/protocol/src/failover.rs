//! What a database with standbys asks of the nodes, and what it reports of them.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Incarnation, LostCommits, ShardId};

use crate::map::record::Epoch;
use crate::requests;

requests! {
    ConfirmEpoch = 140 => bool;
    ListLostCommits = 141 => Vec<(ShardId, Arc<LostCommits>)>;
}

/// Asks whether no later epoch had been granted when the request came.
#[derive(Serialize, Deserialize)]
pub struct ConfirmEpoch(pub Epoch);

/// Asks what a promotion cost each replica that knows.
#[derive(Serialize, Deserialize)]
pub struct ListLostCommits {
    /// The incarnation that it began.
    pub promotion: Incarnation,
    /// The generations to which the new primary streams. No other hears that the old one's stream has ended.
    pub known: Vec<Generation>,
}

/// A database's standbys, and how it came to be the primary.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicationStatus {
    /// The standbys that are enrolled, or have reported lately.
    pub standbys: Vec<StandbyStatus>,
    /// Its promotion, if it was a standby.
    pub last_failover: Option<FailoverReport>,
}

/// One standby, as its primary knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyStatus {
    /// Its address in the cluster.
    pub address: String,
    /// How much of the primary's log it had yet to replay when it last reported.
    pub lag_bytes: Option<u64>,
    /// For how long it has lacked some record of the feed.
    pub lag_seconds: Option<u64>,
    /// Whether a promotion now would need neither an operator nor a rebuild.
    pub can_take_over: bool,
    /// Why not.
    pub obstacle: Option<String>,
}

/// What a promotion cost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FailoverReport {
    /// Whether every shard has told all that it lost. Until then the numbers may be too low.
    pub is_complete: bool,
    /// The commits to indexed tables that the nodes had heard of, and the new primary lacks.
    pub lost_commits: u64,
    /// The other transactions whose changes the nodes had, and no outcome. Any of them that the old
    /// primary committed is lost too.
    pub transactions_in_doubt: u64,
    /// Why indexes had to be rebuilt, if any had.
    pub rebuild_reasons: Vec<String>,
}

impl fmt::Display for FailoverReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FailoverReport { lost_commits, transactions_in_doubt, .. } = self;
        let least = if self.is_complete { "" } else { "at least " };
        write!(
            f,
            "Commits to indexed tables that the last failover lost: {least}{lost_commits}. Other \
             transactions that the old primary may have committed: {least}{transactions_in_doubt}."
        )?;
        self.rebuild_reasons
            .iter()
            .try_for_each(|reason| write!(f, " It cost a rebuild of {reason}."))
    }
}
