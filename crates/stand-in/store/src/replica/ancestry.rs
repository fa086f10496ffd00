//! What the database remembers of its own past, to tell a loss from a history that was given up.
//!
//! A node may hold a place in a feed that the database lacks. If an operator has restored the database
//! or accepted a loss since that place was given out, the difference is explained. Otherwise the stores
//! have gone back in time and nobody knows. So each acceptance has a nonce, and a bookmark lists those
//! that came before it:
//!
//! ```text
//!   the bookmark's   the database's
//!   a                a                the place must be in the database's feed
//!   a b              a                the same: the database has forgotten an acceptance too
//!   a                a c              explained by c
//!   a b              a c              explained by c
//! ```
//!
//! In the last row, c may be the earlier of the two, if the stores have gone back to a history that b
//! gave up. So a bookmark also lists the acceptances that its node has seen given up, and those
//! explain nothing.
//!
//! The feed forgets its nonces when it is trimmed. These are kept apart, so that a node which comes
//! back much later is still understood.

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedCursor, IncarnationNonce, IncarnationStart, Position};
use snapdex_protocol::to_database::FeedBookmark;

/// A bookmark from before this many incarnations proves nothing.
const MAX_INCARNATIONS: usize = 4096;
/// A bookmark lists this many acceptances that were given up.
const MAX_ABANDONED_ACCEPTANCES: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ancestry {
    /// For each acceptance, the nonce of the incarnation that logged it. The first may be the
    /// database's birth instead.
    pub accepted_losses: Vec<u64>,
    /// The incarnations from the last of those on, oldest first.
    incarnations: Vec<IncarnationNonce>,
}

impl Ancestry {
    pub fn begin_incarnation(&mut self, start: IncarnationStart) {
        if self.incarnations.is_empty() {
            self.incarnations.push(start.follows);
        }
        self.incarnations.push(start.nonce);
        self.incarnations.drain(..self.incarnations.len().saturating_sub(MAX_INCARNATIONS));
    }

    pub fn accept_loss(&mut self, incarnation: IncarnationNonce) {
        self.accepted_losses.push(incarnation.random);
        self.incarnations = vec![incarnation];
    }

    /// Whether `bookmark` is from a past that the database lacks, and that no operator has given up.
    /// The database's feed ends at `head`.
    pub fn has_lost(&self, bookmark: &FeedBookmark, head: Position) -> bool {
        let FeedCursor { position, nonce } = bookmark.cursor;
        let in_force = self.incarnations.iter().rfind(|known| known.since <= position);
        let last_acceptance = self.accepted_losses.last();
        last_acceptance.is_some_and(|it| bookmark.abandoned_acceptances.contains(it))
            || bookmark.accepted_losses.starts_with(&self.accepted_losses)
                && (position > head || in_force.is_some_and(|&known| known != nonce))
    }

    /// The acceptances that the node with this `bookmark` has seen, and that the database lacks.
    pub fn abandoned_since(&self, bookmark: &FeedBookmark) -> Vec<u64> {
        let seen = bookmark.abandoned_acceptances.iter().chain(&bookmark.accepted_losses);
        let mut abandoned =
            Vec::from_iter(seen.copied().filter(|it| !self.accepted_losses.contains(it)));
        abandoned.split_off(abandoned.len().saturating_sub(MAX_ABANDONED_ACCEPTANCES))
    }

    /// Whether one of our own incarnations, since the last acceptance, reached `cursor` although the
    /// next had taken over by then. No other database can have given out such a place.
    pub fn has_cut_short(&self, cursor: FeedCursor) -> bool {
        let mut successions = self.incarnations.windows(2);
        successions.any(|pair| pair[0] == cursor.nonce && pair[1].since <= cursor.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each incarnation takes over at the position that is also its nonce.
    fn nonce(since: u64) -> IncarnationNonce {
        IncarnationNonce { since: Position(since), random: since }
    }

    fn begin(ancestry: &mut Ancestry, since: u64) {
        ancestry.begin_incarnation(IncarnationStart { nonce: nonce(since), ..Default::default() });
    }

    fn cursor(since: u64, position: u64) -> FeedCursor {
        FeedCursor { position: Position(position), nonce: nonce(since) }
    }

    fn has_lost(ancestry: &Ancestry, accepted_losses: &[u64], cursor: FeedCursor) -> bool {
        let accepted_losses = accepted_losses.into();
        let bookmark = FeedBookmark {
            cluster: None,
            accepted_losses,
            cursor,
            abandoned_acceptances: Vec::new(),
        };
        ancestry.has_lost(&bookmark, Position(99))
    }

    #[test]
    fn a_place_that_the_database_lacks_is_a_loss_in_any_incarnation() {
        let mut ancestry = Ancestry::default();
        [1, 10, 20].into_iter().for_each(|since| begin(&mut ancestry, since));
        for kept in [cursor(1, 9), cursor(10, 10), cursor(20, 99)] {
            assert!(!has_lost(&ancestry, &[], kept) && !ancestry.has_cut_short(kept));
        }
        for lost in [cursor(1, 10), cursor(12, 15), cursor(20, 100)] {
            assert!(has_lost(&ancestry, &[], lost));
        }
        assert!(ancestry.has_cut_short(cursor(1, 10)) && !ancestry.has_cut_short(cursor(12, 15)));
    }

    #[test]
    fn only_an_acceptance_that_the_bookmark_lacks_explains_it() {
        let mut ancestry = Ancestry::default();
        for since in [1, 10] {
            begin(&mut ancestry, since);
            ancestry.accept_loss(nonce(since));
        }
        let unknown = cursor(12, 15);
        assert!(has_lost(&ancestry, &[1, 10], unknown));
        assert!(has_lost(&ancestry, &[1, 10, 12], unknown));
        assert!(!has_lost(&ancestry, &[1], unknown) && !has_lost(&ancestry, &[1, 12], unknown));
        assert!(!ancestry.has_cut_short(cursor(1, 15)));
    }
}
