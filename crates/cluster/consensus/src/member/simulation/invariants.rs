//! What must hold of a group whatever happens to it, checked from outside.

use std::collections::BTreeMap;

use bytes::Bytes;
use snapdex_protocol::{MemberId, Membership};
use tokio::sync::oneshot::{self, error::TryRecvError};

use crate::member::{LogId, Member, Proposal, ReadIndexWaiter};
use crate::types::{Entry, NotLeader, Progress, ProposeError, ReadIndex};

type ProposalOutcome = oneshot::Receiver<Result<u64, ProposeError>>;

#[derive(Default)]
pub struct InvariantChecker {
    /// The term of each entry that anyone has ever believed committed.
    terms: BTreeMap<u64, u64>,
    /// Each entry that was ever delivered or acknowledged.
    data: BTreeMap<u64, Bytes>,
    /// The boot that led in each term.
    leaders: BTreeMap<u64, u64>,
    /// Each membership that anyone has ever believed committed.
    memberships: BTreeMap<u64, Membership>,
    /// For each member, the last entry with which any leader has included it, committed or not.
    included: BTreeMap<MemberId, u64>,
    /// With the term of the member that each was made to.
    proposals: Vec<(Bytes, u64, ProposalOutcome)>,
    refused: Vec<Bytes>,
    /// With the highest index committed when each began.
    read_indexes: Vec<(u64, oneshot::Receiver<Result<ReadIndex, NotLeader>>)>,
    /// The last proposal that was acknowledged.
    pub relied_on: LogId,
    /// Whether a group that has a witness has lost a disk. It may then abandon any entry that the
    /// witness does not rely on, and use terms again, so only acknowledgements are final.
    may_abandon_entries: bool,
    /// The index of the first proposal that was acknowledged after the last such loss.
    first_since_loss: Option<u64>,
    /// Whether the witness relies on no new proposal for now, as when no transaction commits.
    pub is_witness_behind: bool,
    pub proposed: u64,
    pub acknowledged: u64,
    pub confirmed: u64,
}

impl InvariantChecker {
    /// A checker that knows only what has been decided so far, for a group that is restored to now.
    pub fn backup(&self) -> InvariantChecker {
        InvariantChecker {
            terms: self.terms.clone(),
            data: self.data.clone(),
            leaders: self.leaders.clone(),
            memberships: self.memberships.clone(),
            included: self.included.clone(),
            ..InvariantChecker::default()
        }
    }

    /// Forgets what was decided after `backup`. Later proposals differ from the forgotten ones.
    pub fn restore(&mut self, backup: &InvariantChecker) {
        let InvariantChecker { proposed, acknowledged, confirmed, .. } = *self;
        *self = InvariantChecker { proposed, acknowledged, confirmed, ..backup.backup() };
    }

    /// Records that a group that has a witness has lost a disk. The witness does not rely on a
    /// proposal that is under way, since it may yet commit on that disk's acknowledgement.
    pub fn lose_disk_with_witness(&mut self) {
        (self.may_abandon_entries, self.first_since_loss) = (true, None);
        self.proposals.clear();
        self.terms.retain(|&index, _| index <= self.relied_on.index);
        self.data.retain(|&index, _| index <= self.relied_on.index);
    }

    pub fn may_abandon_entries(&self) -> bool {
        self.may_abandon_entries
    }

    /// Whether `state` has a proposal that was acknowledged since the last such loss.
    pub fn is_present(&self, state: &[Bytes]) -> bool {
        self.first_since_loss
            .is_some_and(|index| state.get(index as usize - 1) == self.data.get(&index))
    }

    pub fn commit(&self) -> u64 {
        self.terms.last_key_value().map_or(0, |(&index, _)| index).max(self.relied_on.index)
    }

    /// The committed membership with the highest index, which is the one that a cluster's map keeps.
    pub fn membership(&self) -> Membership {
        self.memberships.values().next_back().cloned().unwrap_or_default()
    }

    pub fn changes(&self) -> u64 {
        self.memberships.keys().filter(|&&index| index > 1).count() as u64
    }

    /// Whether `id` has been left out, and no leader has tried to add it since.
    pub fn is_out(&self, id: MemberId) -> bool {
        self.included.get(&id).copied().unwrap_or(0) < self.membership().index
    }

    pub fn proposal(&mut self, term: u64) -> Proposal {
        self.proposed += 1;
        let data = Bytes::from(self.proposed.to_string());
        let (reply, outcome) = oneshot::channel();
        self.proposals.push((data.clone(), term, outcome));
        Proposal { data, in_term: None, reply }
    }

    pub fn confirmation(&mut self) -> ReadIndexWaiter {
        let (reply, outcome) = oneshot::channel();
        self.read_indexes.push((self.commit(), outcome));
        reply
    }

    pub fn is_waiting(&self) -> bool {
        !self.proposals.is_empty() || !self.read_indexes.is_empty()
    }

    pub fn inspect(&mut self, member: &Member, boot: u64) {
        if member.leadership.is_some() {
            for id in member.membership().members() {
                let included = self.included.entry(id).or_default();
                *included = member.membership().index.max(*included);
            }
        }
        let Progress { commit, membership, .. } = member.progress();
        let known = self.memberships.entry(membership.index).or_insert_with(|| membership.clone());
        if self.may_abandon_entries {
            return;
        }
        assert_eq!(*known, membership, "memberships differ");
        let commit = member.log_id(commit);
        let due =
            self.memberships.range(..=commit.index).next_back().map_or(0, |(&index, _)| index);
        assert!(membership.index >= due, "a membership was missed");
        assert_eq!(
            *self.terms.entry(commit.index).or_insert(commit.term),
            commit.term,
            "commits differ"
        );
        if member.leadership.is_some() {
            assert_eq!(
                *self.leaders.entry(member.raft.term).or_insert(boot),
                boot,
                "two leaders in a term"
            );
        }
    }

    pub fn delivered(&mut self, entry: &Entry) {
        if self.may_abandon_entries {
            return;
        }
        assert_eq!(
            *self.terms.entry(entry.index).or_insert(entry.term),
            entry.term,
            "terms differ"
        );
        self.committed(entry.index, &entry.data);
    }

    pub fn collect_answers(&mut self) {
        for (data, term, mut outcome) in std::mem::take(&mut self.proposals) {
            match outcome.try_recv() {
                Ok(Ok(_)) if self.may_abandon_entries && self.is_witness_behind => {}
                Ok(Ok(index)) => {
                    self.committed(index, &data);
                    self.acknowledged += 1;
                    self.first_since_loss.get_or_insert(index);
                    self.relied_on = self.relied_on.max(LogId { term, index });
                }
                Ok(Err(ProposeError::NotLeader { .. })) => self.refused.push(data),
                Ok(Err(ProposeError::Unknown)) | Err(TryRecvError::Closed) => {}
                Err(TryRecvError::Empty) => self.proposals.push((data, term, outcome)),
            }
        }
        self.read_indexes.retain_mut(|(commit, outcome)| {
            let answer = outcome.try_recv();
            if let Ok(Ok(confirmed)) = answer {
                assert!(confirmed.index >= *commit, "a ReadIndex was stale");
                self.confirmed += 1;
            }
            answer == Err(TryRecvError::Empty)
        });
    }

    /// Checks a caller's final state against everything that was ever said.
    pub fn check_state(&self, state: &[Bytes]) {
        let has = |(&index, data): (&u64, &Bytes)| state.get(index as usize - 1) == Some(data);
        assert!(self.data.iter().all(has), "a state lacks committed entries");
        assert!(self.may_abandon_entries || state.len() == self.data.len(), "a state has too much");
        let logged: std::collections::HashSet<_> = state.iter().collect();
        assert!(
            !self.refused.iter().any(|data| logged.contains(data)),
            "a refused proposal committed"
        );
    }

    fn committed(&mut self, index: u64, data: &Bytes) {
        assert_eq!(self.data.entry(index).or_insert_with(|| data.clone()), data, "entries differ");
    }
}
