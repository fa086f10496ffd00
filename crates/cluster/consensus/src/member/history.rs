//! Telling the logs of two histories apart.
//!
//! **The anomaly.** Raft takes two entries with the same term and index to be the same entry. That
//! is false once a majority has gone back to a backup, because the terms and indexes after the
//! backup are then used again:
//!
//! ```text
//!   backup ── term 1 ──┬── term 2 ── term 3     abandoned, but still on some disk
//!                      └── term 2               the present
//! ```
//!
//! The abandoned log would "match" the present one, and win the next election.
//!
//! **The identity.** So each term has a *nonce*, which is the random id of its leader's boot. A
//! log's [`Lineage`] lists where each of its terms begins, with that nonce. It outlives the entries
//! when they are compacted.
//!
//! **The comparison.** Two logs of one history may differ too, in entries that were never committed.
//! They are of two histories if they show something that Raft rules out (see
//! [`History::conflicts_with`]). Nothing but greetings passes between such members, and the one that
//! a majority contradicts gives up its log (see `foreign_logs.rs`).
//!
//! A commit index is usually saved late, so it cannot be the only evidence of what is committed. A leader
//! therefore logs nothing more until the first entry of its term is committed. Any log that has a
//! second entry of a term then proves that the first was committed in that term. So every disk that
//! has an acknowledged proposal can defend it against a history that forked before its term began.
//! Against a copy that was made within the term, there is only the commit index, which the stores
//! therefore save before they acknowledge (see `saved_commits.rs`).

use serde::{Deserialize, Serialize};

use super::log_id::{LogId, MAX_NUMBER};
use crate::types::Entry;

/// A lineage keeps this many terms, and any earlier ones that still have entries in the log.
const KEPT_TERMS: usize = 256;

/// The entry with which a leader opened its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermStart {
    /// The entry's index.
    pub index: u64,
    /// The term.
    pub term: u64,
    /// The random id of the leader's boot.
    pub nonce: u64,
}

/// The terms of a log or a checkpoint, oldest first. A log that went from folder format 6 to 7
/// does not list its terms from before that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    starts: Vec<TermStart>,
    /// Whether the oldest terms have been dropped.
    is_trimmed: bool,
}

/// What a member shows its peers of its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// The log's terms.
    pub lineage: Lineage,
    /// Its last entry.
    pub last: LogId,
    /// The last index that the member knows to be committed.
    pub commit: u64,
    /// That entry was committed in this term, or an earlier one.
    pub commit_term: u64,
}

impl FromIterator<TermStart> for Lineage {
    fn from_iter<T: IntoIterator<Item = TermStart>>(starts: T) -> Lineage {
        Lineage { starts: starts.into_iter().collect(), is_trimmed: false }
    }
}

impl Lineage {
    /// Extends the lineage of a caller's state by the next entry that it applies.
    pub fn note(&mut self, entry: &Entry) {
        if let Some(nonce) = entry.nonce {
            self.push(TermStart { index: entry.index, term: entry.term, nonce });
            self.trim(entry.index);
        }
    }

    pub(super) fn starts(&self) -> &[TermStart] {
        &self.starts
    }

    /// The start of the term that has the entry at `index`.
    pub fn start_of(&self, index: u64) -> Option<TermStart> {
        self.starts[..self.terms_through(index)].last().copied()
    }

    /// How many of the terms begin at or before `index`.
    pub(super) fn terms_through(&self, index: u64) -> usize {
        self.starts.partition_point(|start| start.index <= index)
    }

    /// The lineage of the entries up to `index`.
    pub(super) fn through(&self, index: u64) -> Lineage {
        Lineage { starts: self.starts[..self.terms_through(index)].into(), ..*self }
    }

    /// Whether it agrees with `earlier` about the entry at `index`, as far as it still knows.
    pub(super) fn continues(&self, earlier: &Lineage, index: u64) -> bool {
        index < self.known_from() || self.start_of(index) == earlier.start_of(index)
    }

    /// Adds a term, in place of any that do not precede it.
    pub(super) fn push(&mut self, start: TermStart) {
        self.starts.retain(|earlier| earlier.index < start.index && earlier.term < start.term);
        self.starts.push(start);
    }

    pub(super) fn truncate(&mut self, terms: usize) {
        self.starts.truncate(terms);
    }

    /// Drops the oldest terms if there are too many, but none that has the entry at `base` or a
    /// later one.
    pub(super) fn trim(&mut self, base: u64) {
        let surplus = self.starts.len().saturating_sub(KEPT_TERMS);
        let dropped = surplus.min(self.terms_through(base).saturating_sub(1));
        self.is_trimmed |= self.starts.drain(..dropped).count() > 0;
    }

    /// Whether it can be the lineage of a log that ends at `last`.
    pub(super) fn fits(&self, last: LogId) -> bool {
        let precedes = |a: &TermStart, b: &TermStart| a.index < b.index && a.term < b.term;
        self.starts.is_sorted_by(precedes)
            && self.starts.iter().all(|start| {
                (1..=last.index).contains(&start.index) && (1..=last.term).contains(&start.term)
            })
    }

    /// The first index whose term is known.
    fn known_from(&self) -> u64 {
        self.starts.first().filter(|_| self.is_trimmed).map_or(1, |start| start.index)
    }
}

impl History {
    /// Whether the two logs cannot be of one history, at whatever times they were read. That is so
    /// if:
    ///
    /// - a term has two beginnings, although it has one leader;
    /// - or they differ in an entry that both know to be committed;
    /// - or one differs from a committed entry of the other, although it has an entry from a leader
    ///   that must have had that one (Raft's leader completeness).
    ///
    /// A log that is too old to be compared conflicts too, since it cannot be trusted.
    pub fn conflicts_with(&self, other: &History) -> bool {
        if self.is_too_old_for(other) || other.is_too_old_for(self) {
            return true;
        }
        let theirs = other.lineage.starts();
        let begins_otherwise = |start: &TermStart| {
            theirs
                .binary_search_by_key(&start.term, |it| it.term)
                .is_ok_and(|at| theirs[at] != *start)
        };
        if self.lineage.starts().iter().any(begins_otherwise) {
            return true;
        }
        let Some(fork) = self.first_difference(other) else { return false };
        match (self.committed_in(fork), other.committed_in(fork)) {
            (Some(_), Some(_)) => true,
            (Some(term), None) => other.last.term >= term,
            (None, Some(term)) => self.last.term >= term,
            (None, None) => false,
        }
    }

    /// Whether both logs are known to have the same entries up to `index`.
    pub fn shares_entry(&self, other: &History, index: u64) -> bool {
        let start = self.lineage.start_of(index);
        index <= self.last.index.min(other.last.index)
            && (index == 0 || start.is_some() && start == other.lineage.start_of(index))
    }

    /// Whether this log knows to be committed every entry that `other` does.
    pub fn covers_commits_of(&self, other: &History) -> bool {
        other.commit <= self.commit && !self.conflicts_with(other)
    }

    /// Whether an honest member could show it.
    pub(super) fn is_well_formed(&self) -> bool {
        self.last.fits(MAX_NUMBER) && self.commit <= self.last.index && self.lineage.fits(self.last)
    }

    fn is_too_old_for(&self, other: &History) -> bool {
        self.last.index > 0 && self.commit.max(1) < other.lineage.known_from()
    }

    /// The first index at which both logs have an entry, and not of the same term.
    fn first_difference(&self, other: &History) -> Option<u64> {
        let from = self.lineage.known_from().max(other.lineage.known_from());
        let shared = from..=self.last.index.min(other.last.index);
        let starts = self.lineage.starts().iter().chain(other.lineage.starts());
        let differs = |&index: &u64| self.lineage.start_of(index) != other.lineage.start_of(index);
        starts.map(|start| start.index).filter(|index| shared.contains(index)).filter(differs).min()
    }

    /// The earliest term by which this log proves its entry at `index` to have been committed.
    fn committed_in(&self, index: u64) -> Option<u64> {
        let starts = self.lineage.starts();
        let ends = starts.iter().skip(1).map(|next| next.index - 1).chain([self.last.index]);
        let has_second_entry = |&(start, end): &(&TermStart, u64)| end > start.index;
        let established = starts.iter().zip(ends).filter(has_second_entry).map(|(start, _)| start);
        let by_entries = established.filter(|start| start.index >= index).map(|start| start.term);
        by_entries.chain((index <= self.commit).then_some(self.commit_term)).min()
    }
}

/// Whether those of `peers` that conflict with `own` agree with one another, and are a majority of a
/// group of `voters` members.
pub fn is_outvoted(own: &History, peers: &[&History], voters: usize) -> bool {
    let rivals: Vec<_> = peers.iter().copied().filter(|peer| own.conflicts_with(peer)).collect();
    is_agreeing_majority(&rivals, voters)
}

/// Whether enough of `rivals` agree with one another to be a majority of `voters` members.
pub(super) fn is_agreeing_majority(rivals: &[&History], voters: usize) -> bool {
    // Two logs that do not conflict with a third, which is at least as advanced, can both follow it.
    rivals.iter().any(|lead| {
        let follows = |rival: &&&History| rival.last <= lead.last && !rival.conflicts_with(lead);
        2 * rivals.iter().filter(follows).count() > voters
    })
}

/// What identifies the entries in a peer's checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointOrigin {
    /// The last entry that it includes.
    pub index: u64,
    /// The history of a log that has that entry.
    pub history: History,
}

impl CheckpointOrigin {
    /// Whether a log with this lineage has the checkpoint's last entry, if it reaches that far.
    pub(super) fn is_in(&self, lineage: &Lineage) -> bool {
        lineage.continues(&self.history.lineage, self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log with these terms, each given as its number, its nonce and its length. Nothing of it is
    /// known to be committed.
    fn log(terms: &[(u64, u64, u64)]) -> History {
        let mut history = History::default();
        for &(term, nonce, length) in terms {
            history.lineage.push(TermStart { index: history.last.index + 1, term, nonce });
            history.last = LogId { term, index: history.last.index + length };
        }
        history
    }

    fn committed(commit: u64, commit_term: u64, history: History) -> History {
        History { commit, commit_term, ..history }
    }

    fn conflict(a: &History, b: &History) -> bool {
        assert!(a.is_well_formed() && b.is_well_formed());
        assert_eq!(a.conflicts_with(b), b.conflicts_with(a));
        a.conflicts_with(b)
    }

    #[test]
    fn a_log_that_is_only_behind_or_has_an_uncommitted_tail_does_not_conflict() {
        let present = committed(20, 3, log(&[(1, 7, 10), (3, 8, 10)]));
        for other in
            [log(&[]), log(&[(1, 7, 4)]), log(&[(1, 7, 30)]), log(&[(1, 7, 10), (2, 9, 1)])]
        {
            assert!(!conflict(&present, &other));
        }
    }

    /// Figure 8 of the Raft paper.
    #[test]
    fn an_entry_that_a_later_term_commits_may_be_missing_from_the_terms_between() {
        let between = log(&[(1, 7, 1), (3, 9, 1)]);
        assert!(!conflict(&committed(2, 4, log(&[(1, 7, 2)])), &between));
        assert!(conflict(&committed(2, 1, log(&[(1, 7, 2)])), &between));
    }

    #[test]
    fn a_term_that_was_used_again_conflicts() {
        assert!(conflict(&log(&[(1, 7, 10), (2, 8, 1)]), &log(&[(1, 7, 10), (2, 9, 1)])));
    }

    #[test]
    fn a_second_entry_defends_its_term_without_a_commit_index() {
        let abandoned = log(&[(1, 7, 10), (3, 9, 1)]);
        assert!(!conflict(&log(&[(1, 7, 10), (2, 8, 1)]), &abandoned));
        assert!(conflict(&log(&[(1, 7, 10), (2, 8, 2)]), &abandoned));
    }

    #[test]
    fn a_trimmed_lineage_vouches_only_for_logs_that_reach_it() {
        let terms: Vec<_> = (1..=2 * KEPT_TERMS as u64).map(|term| (term, term, 2)).collect();
        let whole = |count: usize| committed(2 * count as u64, count as u64, log(&terms[..count]));
        let mut present = whole(terms.len());
        present.lineage.trim(present.last.index);
        assert_eq!(present.lineage.starts().len(), KEPT_TERMS);
        assert!(!conflict(&present, &whole(KEPT_TERMS + 1)) && !conflict(&present, &log(&[])));
        assert!(conflict(&present, &whole(KEPT_TERMS)));
    }

    #[test]
    fn only_a_majority_that_agrees_outvotes() {
        let [a, b, c] = [7, 8, 9].map(|nonce| log(&[(1, 1, 5), (2, nonce, 5)]));
        assert!(is_outvoted(&a, &[&b, &b], 3));
        assert!(!is_outvoted(&a, &[&b, &c], 3));
        assert!(!is_outvoted(&a, &[&b, &log(&[(1, 1, 5)])], 3));
        assert!(!is_outvoted(&a, &[&b, &b], 4));
    }
}
