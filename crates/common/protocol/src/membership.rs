//! The members of a Raft group.
//!
//! A group records each membership in its own log. A copy that is kept elsewhere, as in the cluster
//! map, may be stale: the group had these members once, and may have changed since.

use serde::{Deserialize, Serialize};

use crate::cluster::MemberId;

/// A group's members from one entry of its log until the next change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The index of the entry that made it. Of two committed ones, the higher is the later.
    pub index: u64,
    /// That entry's term.
    pub term: u64,
    /// Those of whom a majority elects and commits.
    pub voters: Vec<MemberId>,
    /// Those who are sent the log and do not count yet.
    pub learners: Vec<MemberId>,
}

impl Membership {
    /// The most members that a group can have.
    pub const MAX_MEMBERS: usize = 64;

    /// The members that a group is made with, before its log has any entry.
    pub fn initial(voters: &[MemberId]) -> Self {
        Membership { voters: voters.into(), ..Membership::default() }
    }

    /// The voters, and then the learners.
    pub fn members(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Whether `id` is a voter or a learner.
    pub fn includes(&self, id: MemberId) -> bool {
        self.members().any(|member| member == id)
    }

    /// Whether the members for which `counts` is true are a majority of the voters.
    pub fn has_majority(&self, mut counts: impl FnMut(MemberId) -> bool) -> bool {
        2 * self.voters.iter().filter(|&&id| counts(id)).count() > self.voters.len()
    }

    /// Whether a group could have it: there is a voter, and nobody is named twice.
    pub fn is_well_formed(&self) -> bool {
        let is_new =
            |(at, id)| id != MemberId(0) && !self.members().take(at).any(|seen| seen == id);
        !self.voters.is_empty()
            && self.voters.len() + self.learners.len() <= Self::MAX_MEMBERS
            && self.members().enumerate().all(is_new)
    }
}
