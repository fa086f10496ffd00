//! A commit's confirmation of the epoch (`link/epoch_confirmation.rs`).
//!
//! A commit is not a step. Every holder always has one that has just passed its first confirmation,
//! and one that is about to begin. A node confirms for it as it does for a search.

use super::servers::Server;
use super::{Cluster, Safeguard, Scope};

impl Cluster {
    pub fn deposed_holder_acknowledges(&self, scope: &Scope) -> bool {
        let acknowledges = |server: &Server| {
            let record = self.entry(server.map).record;
            let is_alone =
                Some(record.epoch) == server.deposed_epoch() && record.enrolled.count_ones() == 1;
            !scope.has(Safeguard::ConfirmsAfterCommit)
                || (is_alone && !scope.has(Safeguard::ConfirmsWhenAlone))
                || self.confirms_deposed_holder(scope)
        };
        self.servers.iter().filter(|server| server.deposed_epoch().is_some()).any(acknowledges)
    }
}
