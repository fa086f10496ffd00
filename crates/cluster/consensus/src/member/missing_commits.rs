//! A majority that knows that it has lost commits must not outvote the log that has them.
//!
//! **The anomaly.** A majority is rolled back by snapshots, elects a leader, and only then finds that
//! commits are missing. By then it has a history of its own. An operator puts one latest disk back:
//!
//! ```text
//!   snapshots ──┬── term 2, with the acknowledged commits     the disk that is put back
//!               └── term 2, which has noted the loss          the majority
//! ```
//!
//! **The rule.** The caller says whether its state lacks commits, and each `Hello` passes that on.
//! Only a history that is *sound* makes another give way. One that lacks commits gives way itself, to
//! a sound log that has every entry which its caller cannot do without. Its members then come back
//! empty, and so the group waits for an operator, as after any loss of a majority (see `rejoin.rs`).
//! If each history has something that the other lacks, neither gives way.
//!
//! A member judges only once its caller has applied all that it knows to be committed. Every
//! acknowledged entry is within the commit index of a majority (see `saved_commits.rs`), and none of
//! those gives way to a log that lacks it.
//!
//! **A member that is behind** may not have the note of the loss, and no leader is left to send it. It
//! takes itself for sound. So it gives way on the word of a superseded peer that has committed at least
//! as much, as it would after catching up with that peer. It goes first, and nobody goes until every
//! member has shown its log, since otherwise the last who knew of the loss might be gone.

use super::Member;
use super::history::History;
use super::peer_session::PeerSession;
use super::rejoin::SILENCE_TICKS;
use super::wire::HistoryStanding;
use crate::types::Completeness;

impl Member {
    /// Records what the caller knows of its state.
    pub fn set_completeness(&mut self, completeness: Completeness) {
        let lacks_commits = |it| matches!(it, Completeness::LacksCommits { .. });
        let before = self.completeness.replace(completeness);
        // The peers' last greetings may be from before the fork, and they must wait for this member.
        if lacks_commits(completeness) && !before.is_some_and(lacks_commits) {
            Vec::from_iter(self.peers()).into_iter().for_each(|peer| self.say_hello(peer, false));
        }
    }

    pub(super) fn history_standing(&self) -> HistoryStanding {
        match self.completeness {
            None => HistoryStanding::Unknown,
            Some(Completeness::Complete) => HistoryStanding::Sound,
            Some(Completeness::Unchanged { since, through }) => {
                match self.raft.raft_log.committed <= through {
                    true => HistoryStanding::UnchangedSince(since),
                    false => HistoryStanding::Unknown,
                }
            }
            Some(_) if self.superseding_history().is_some() => HistoryStanding::Superseded,
            Some(_) => HistoryStanding::LacksCommits,
        }
    }

    /// Whether this member gives way to a log that may have the commits that it lacks. All of its
    /// history must agree, or one that stays would refill it, and it would give way again and again.
    pub(super) fn is_ready_to_yield(&self) -> bool {
        let have_all_agreed = |superseding: &History, ahead: Option<&History>| {
            let agrees = |peer: &PeerSession| match peer.standing() {
                HistoryStanding::Superseded => true,
                HistoryStanding::Sound => peer.history().is_some_and(|theirs| {
                    !theirs.conflicts_with(superseding)
                        || ahead.is_some_and(|ahead| ahead.covers_commits_of(theirs))
                }),
                HistoryStanding::Unknown
                | HistoryStanding::UnchangedSince(_)
                | HistoryStanding::LacksCommits => false,
            };
            // An old greeting may be from before the fork.
            let has_greeted =
                |id| self.sessions.get(id).is_some_and(|it| it.has_greeted_within(SILENCE_TICKS));
            self.peers().all(has_greeted) && self.heard_peers().all(agrees)
        };
        if let Some(ahead) = self.superseded_history_ahead() {
            // Other members that are behind the same peer are about to give way too.
            let mut superseding = self.sound_rivals().filter(|it| it.conflicts_with(ahead));
            return superseding.any(|it| have_all_agreed(it, Some(ahead)));
        }
        self.superseding_history().is_some_and(|it| have_all_agreed(it, None))
    }

    /// Whether a peer of another history lacks commits, which this member's log may then have.
    pub(super) fn may_hold_missing_commits(&self) -> bool {
        use HistoryStanding::{LacksCommits, Sound, Superseded};
        let lacks_commits = |it: &PeerSession| matches!(it.standing(), LacksCommits | Superseded);
        self.history_standing() == Sound
            && self.heard_peers().any(|peer| peer.is_foreign() && lacks_commits(peer))
    }

    /// A sound log of another history that has all that the caller needs, if that lacks commits.
    fn superseding_history(&self) -> Option<&History> {
        let Some(Completeness::LacksCommits { applied, needed }) = self.completeness else {
            return None;
        };
        if applied < self.raft.raft_log.committed {
            return None;
        }
        let own = self.history();
        self.sound_rivals().find(|theirs| theirs.shares_entry(&own, needed))
    }

    /// The log of a superseded peer that has committed all that this member has, if the caller knows
    /// of no loss. A caller that has committed more may have accepted the loss.
    fn superseded_history_ahead(&self) -> Option<&History> {
        self.heard_peers()
            .filter(|_| self.completeness == Some(Completeness::Complete))
            .filter(|peer| !peer.is_foreign() && peer.standing() == HistoryStanding::Superseded)
            .filter_map(PeerSession::history)
            .max_by_key(|theirs| theirs.commit)
            .filter(|theirs| theirs.covers_commits_of(&self.history()))
    }

    /// The sound logs of other histories.
    fn sound_rivals(&self) -> impl Iterator<Item = &History> {
        self.heard_peers()
            .filter(|peer| peer.is_foreign() && peer.standing() == HistoryStanding::Sound)
            .filter_map(PeerSession::history)
    }

    fn heard_peers(&self) -> impl Iterator<Item = &PeerSession> {
        self.sessions.iter().filter(|session| session.was_heard_within(SILENCE_TICKS))
    }
}
