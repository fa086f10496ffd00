//! The caller's two handles on a group: [`Group`] makes requests, and [`Events`] receives events.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use snapdex_protocol::status::{GroupReport, RejoinObstacle};
use snapdex_protocol::{MemberId, Membership};
use tokio::sync::{oneshot, watch};

use crate::checkpoint_transfer::{CheckpointFetcher, FetchedCheckpoint};
use crate::driver::{DriverInbox, DriverInput, GroupJoinId, RaftGroupCommand};
use crate::events::{Event, EventReceiver};
use crate::member::{Attestation, CheckpointOrigin, LogId, Proposal};
use crate::types::{
    Challenge, Completeness, Entry, Error, GroupId, NotLeader, Progress, ProposeError, ReadIndex,
    Status, WorkAtRisk,
};

/// This process's member of a group.
#[derive(Clone)]
pub struct Group {
    pub(crate) join_id: GroupJoinId,
    pub(crate) inbox: DriverInbox,
    pub(crate) status: watch::Receiver<Status>,
    pub(crate) log_changes: Arc<AtomicU64>,
    pub(crate) fetcher: Arc<CheckpointFetcher>,
    /// The threads run for as long as any handle is held.
    pub(crate) _threads: Arc<dyn Send + Sync>,
}

/// The events of a group, for the owner of its replicated state.
pub struct Events {
    pub(crate) group: Group,
    pub(crate) event_receiver: EventReceiver,
}

impl Group {
    /// Which group this is.
    pub fn id(&self) -> GroupId {
        self.join_id.group
    }

    /// Logs `data` if this member leads (in `in_term`, if that is given), and resolves to its index
    /// once it is committed.
    ///
    /// It is queued by this call, whether or not the future is polled. Of the proposals made in one
    /// term, those that ever commit are a prefix. The caller bounds how many it has outstanding.
    pub fn propose(
        &self,
        data: Bytes,
        in_term: Option<u64>,
    ) -> impl Future<Output = Result<u64, ProposeError>> + Send + 'static + use<> {
        let (reply, outcome) = oneshot::channel();
        self.inbox.call(self.join_id, RaftGroupCommand::Propose(Proposal { data, in_term, reply }));
        async { outcome.await.unwrap_or(Err(ProposeError::Unknown)) }
    }

    /// Like [`Group::propose`], but the work begins only when the future is polled, and may be done
    /// on that thread. So proposals that are made together share their messages and their fsync.
    pub fn propose_when_polled(
        &self,
        data: Bytes,
        in_term: Option<u64>,
    ) -> impl Future<Output = Result<u64, ProposeError>> + Send + 'static + use<> {
        let (reply, outcome) = oneshot::channel();
        let bytes = data.len();
        let call = RaftGroupCommand::Propose(Proposal { data, in_term, reply });
        self.inbox.queue(DriverInput::Call(self.join_id, call), bytes);
        let inbox = self.inbox.clone();
        async move {
            inbox.run_turn();
            outcome.await.unwrap_or(Err(ProposeError::Unknown))
        }
    }

    /// Raft's ReadIndex: asks a majority whether this member still leads. A read that waits until
    /// the returned index has been applied is linearizable. No clock and no disk is involved.
    pub fn read_index(
        &self,
    ) -> impl Future<Output = Result<ReadIndex, NotLeader>> + Send + 'static + use<> {
        let (reply, outcome) = oneshot::channel();
        self.inbox.call(self.join_id, RaftGroupCommand::ReadIndex(reply));
        async { outcome.await.unwrap_or(Err(NotLeader { hint: None })) }
    }

    /// Reports that the entry logged at `index` in `term` is committed, as its proposer has learnt.
    /// A follower that has the entry then need not wait to hear that from a leader.
    pub fn hear_of_commit(&self, term: u64, index: u64) {
        self.inbox.call(self.join_id, RaftGroupCommand::CommitNotice { term, index });
    }

    /// Reports that the caller's state is durable up to `index`, so that the log may be compacted.
    pub fn checkpointed(&self, index: u64) {
        self.inbox.call(self.join_id, RaftGroupCommand::Checkpointed(index));
    }

    /// Sets the members that the group should have, with the preferred leader first.
    ///
    /// The target is not stored, so the caller repeats it on every member. The leader moves towards
    /// it one safe step at a time, and [`Progress::membership`] shows how far it has got. An empty
    /// list withdraws the target, so that the members stay as they are. One with duplicates is ignored.
    pub fn set_target_members(&self, members: &[MemberId]) {
        self.inbox.call(self.join_id, RaftGroupCommand::SetTargetMembers(members.into()));
    }

    /// Says which membership the caller takes to be the latest committed one. If the group has
    /// abandoned it, the leader logs its own again, so that [`Progress::membership`] has the higher
    /// index. The caller repeats this on every member.
    pub fn hear_of_membership(&self, membership: Membership) {
        self.inbox.call(self.join_id, RaftGroupCommand::HearOfMembership(membership));
    }

    /// Makes this member stop leading, voting and accepting entries, or start again. It forgets
    /// nothing meanwhile, so it needs no recovery afterwards.
    pub fn abstain(&self, is_abstaining: bool) {
        self.inbox.call(self.join_id, RaftGroupCommand::Abstain(is_abstaining));
    }

    /// Says what a transfer of leadership would cost. It holds until the next call, or the end of the
    /// term that this member leads.
    pub fn set_work_at_risk(&self, work: WorkAtRisk) {
        self.inbox.call(self.join_id, RaftGroupCommand::SetWorkAtRisk(work));
    }

    /// Records an operator's decision to go on although a majority may have lost commits. It has no
    /// effect unless the member is waiting for that decision.
    pub fn accept_loss(&self) {
        self.inbox.call(self.join_id, RaftGroupCommand::AcceptLoss);
    }

    /// Says whether the caller's state has lost commits. In a group whose data cannot be recomputed,
    /// no peer gives way to this member's history until the caller has said that it has not.
    pub fn set_completeness(&self, completeness: Completeness) {
        self.inbox.call(self.join_id, RaftGroupCommand::SetCompleteness(completeness));
    }

    /// Resolves once an attestation is needed. The caller then asks the witness, and calls
    /// [`Group::attest`].
    pub async fn challenge(&self) -> Challenge {
        let (reply, challenge) = oneshot::channel();
        if self.status().wait_for(|status| status.needs_attestation).await.is_ok() {
            self.inbox.call(self.join_id, RaftGroupCommand::Challenge(reply));
            if let Ok(challenge) = challenge.await {
                return challenge;
            }
        }
        std::future::pending().await
    }

    /// Attests that this member holds all that the witness relies on, if it does. `judge` is asked
    /// about the caller's state at `applied`, with `None`, and then with each later entry of the log,
    /// committed or not. Once that is enough, it returns the members that the witness knows the group
    /// to have, or to be gaining or losing.
    pub async fn attest(
        &self,
        challenge: Challenge,
        applied: u64,
        judge: impl FnMut(Option<&Entry>) -> Option<Vec<MemberId>>,
    ) {
        if let Some(attestation) = self.search_log(applied, judge).await {
            self.inbox.call(self.join_id, RaftGroupCommand::Attest(challenge, attestation));
        }
    }

    async fn search_log(
        &self,
        applied: u64,
        mut judge: impl FnMut(Option<&Entry>) -> Option<Vec<MemberId>>,
    ) -> Option<Attestation> {
        let (mut needed, mut entries) = self.read_after(applied).await?;
        if let Some(members) = judge(None) {
            return Some(Attestation { needed, members });
        }
        while !entries.is_empty() {
            for entry in &entries {
                needed = LogId { term: entry.term, index: entry.index };
                if let Some(members) = judge(Some(entry)) {
                    return Some(Attestation { needed, members });
                }
            }
            // A leader may have overwritten the entries that have been read so far.
            (_, entries) = self.read_after(needed.index).await.filter(|(at, _)| *at == needed)?;
        }
        None
    }

    /// A counter that rises whenever a write to the log has been synced, before this member acknowledges
    /// it. What was read from the log at one value is still its end while that value lasts.
    pub fn log_changes(&self) -> u64 {
        self.log_changes.load(SeqCst)
    }

    /// All the synced entries after `applied`, committed or not, unless the log does not continue the
    /// caller's state from there.
    pub async fn entries_after(&self, applied: u64) -> Option<Vec<Entry>> {
        let (_, mut entries) = self.read_after(applied).await?;
        while let Some(last) = entries.last().map(|it| LogId { term: it.term, index: it.index }) {
            let (_, more) = self.read_after(last.index).await.filter(|(at, _)| *at == last)?;
            if more.is_empty() {
                break;
            }
            entries.extend(more);
        }
        Some(entries)
    }

    /// The first few of those.
    pub async fn some_entries_after(&self, applied: u64) -> Option<Vec<Entry>> {
        Some(self.read_after(applied).await?.1)
    }

    async fn read_after(&self, index: u64) -> Option<(LogId, Vec<Entry>)> {
        let (reply, entries) = oneshot::channel();
        self.inbox.call(self.join_id, RaftGroupCommand::ReadAfter(index, reply));
        entries.await.ok()?
    }

    /// Resolves once the member's log has turned out to be of another history than its group's.
    pub async fn found_foreign(&self) {
        let is_foreign = |status: &Status| status.obstacle == Some(RejoinObstacle::Foreign);
        if self.status().wait_for(is_foreign).await.is_err() {
            std::future::pending().await
        }
    }

    /// The member's term and leader, and whether it votes. These change rarely.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// The state of the log. It is the default if the group has been removed.
    pub async fn progress(&self) -> Progress {
        let (reply, progress) = oneshot::channel();
        self.inbox.call(self.join_id, RaftGroupCommand::Progress(reply));
        progress.await.unwrap_or_default()
    }

    /// This member's report for the cluster's health.
    pub async fn report(&self) -> GroupReport {
        let Progress {
            members,
            membership,
            is_settled: settled,
            is_paired: paired,
            holds_promise,
            ..
        } = self.progress().await;
        let Status { term, voting, obstacle, .. } = *self.status.borrow();
        let leading = !members.is_empty();
        let all_in_sync = leading && members.iter().all(|member| member.caught_up && member.voting);
        GroupReport {
            term,
            leading,
            voting,
            all_in_sync,
            settled,
            paired,
            holds_promise,
            membership,
            obstacle,
        }
    }

    /// Copies the checkpoint of the member `from`, unless it is of another history. A caller that
    /// installs it then calls [`Events::restart_after`]. No other copy of the group begins until the
    /// result is dropped, because installing this one will probably make the other unnecessary.
    pub async fn fetch(&self, from: MemberId) -> Result<FetchedCheckpoint, Error> {
        let fetched = self.fetcher.fetch_exclusively(from, self.join_id.group, 0).await?;
        match self.inbox.prepare_install(self.join_id, &fetched).await {
            true => Ok(fetched),
            false => Err(self.fetcher.error(from, "it is of another history")),
        }
    }
}

impl Events {
    /// The next event, or `None` once the group is removed. It is safe to cancel.
    pub async fn next(&mut self) -> Option<Event> {
        let Group { inbox, join_id, .. } = &self.group;
        self.event_receiver.next(|| inbox.call(*join_id, RaftGroupCommand::MadeRoom)).await
    }

    /// Says that the caller has durably replaced its state with a checkpoint, earlier or later.
    /// The next entry follows that. If the log was compacted beyond it, an import comes first.
    pub fn restart_after(&mut self, origin: CheckpointOrigin) {
        self.event_receiver.epoch += 1;
        let call = RaftGroupCommand::RestartAfter { origin, epoch: self.event_receiver.epoch };
        self.group.inbox.call(self.group.join_id, call);
    }
}
