//! What Raft's safety rests on, as far as one member can see it. It is asserted in every build, at
//! the end of each turn and before that turn's writes and messages leave the member.
//!
//! No message can make these fail, even from a peer that lies. What only the whole group shows, such
//! as one leader per term, is checked in `simulation/invariants.rs`.

use raft::{INVALID_ID, StateRole};

use super::Member;

impl Member {
    /// Compares Raft's state with the last that was sent to the disk.
    pub(super) fn assert_may_save(&self) {
        let saved = self.raft.store().hard;
        let log = &self.raft.raft_log;
        let term = self.raft.term;
        let vote = self.raft.vote;

        assert!(term >= saved.term, "the term never goes back");
        if term == saved.term && saved.vote != INVALID_ID {
            assert_eq!(vote, saved.vote, "a member votes once in a term");
        } else if vote != INVALID_ID {
            assert!(
                self.rejoin.min_term().is_some_and(|min_term| term > min_term),
                "a member casts no vote in a term in which it may have forgotten one"
            );
        }

        let (known_commit, _) = self.known_commit;
        assert!(log.committed >= known_commit, "the commit index never goes back");
        assert!(log.committed <= log.last_index(), "the log has every committed entry");
        if let [first, ..] = log.unstable_entries() {
            assert!(first.index > known_commit, "a committed entry is never overwritten");
        }

        if let Some(leadership) = &self.leadership {
            assert!(
                self.raft.state == StateRole::Leader && leadership.term() == term,
                "a member acts as the leader only in the term that it won"
            );
            assert!(
                (saved.term, saved.vote) == (term, self.raft.id),
                "a leader has saved its own vote"
            );
        }
    }
}
