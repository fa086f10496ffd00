//! The caller's two handles on a group: one to ask things of it, and one to hear from it.

use std::sync::Arc;

use bytes::Bytes;
use snapdex_protocol::MemberId;
use snapdex_protocol::status::GroupReport;
use tokio::sync::{oneshot, watch};

use crate::driver::{Call, Inbox, Seat};
use crate::events::{Event, Inlet};
use crate::member::Proposal;
use crate::transfer::{Fetched, Fetcher};
use crate::types::{Confirmed, Error, GroupId, NotLeader, Progress, ProposeError, Status};

/// This process's member of a group.
#[derive(Clone)]
pub struct Group {
    pub(crate) seat: Seat,
    pub(crate) inbox: Inbox,
    pub(crate) status: watch::Receiver<Status>,
    pub(crate) fetcher: Arc<Fetcher>,
    /// The threads run for as long as any handle is held.
    pub(crate) _threads: Arc<dyn Send + Sync>,
}

/// What a group has for the owner of its state.
pub struct Events {
    pub(crate) group: Group,
    pub(crate) inlet: Inlet,
}

impl Group {
    /// Which group this is.
    pub fn id(&self) -> GroupId {
        self.seat.group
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
        self.inbox.call(self.seat, Call::Propose(Proposal { data, in_term, reply }));
        async { outcome.await.unwrap_or(Err(ProposeError::Unknown)) }
    }

    /// Asks a majority whether this member still leads. A read that waits until the index in the
    /// answer has been applied is linearizable. No clock and no disk is involved.
    pub fn confirm(
        &self,
    ) -> impl Future<Output = Result<Confirmed, NotLeader>> + Send + 'static + use<> {
        let (reply, outcome) = oneshot::channel();
        self.inbox.call(self.seat, Call::Confirm(reply));
        async { outcome.await.unwrap_or(Err(NotLeader { hint: None })) }
    }

    /// Passes on word, from whoever proposed it, that the entry logged at `index` in `term` is
    /// committed. A follower that has it need not then wait to hear that from a leader.
    pub fn hear_of_commit(&self, term: u64, index: u64) {
        self.inbox.call(self.seat, Call::HearOfCommit { term, index });
    }

    /// Says that the caller's state is durable up to `index`, so that the log may be cut.
    pub fn checkpointed(&self, index: u64) {
        self.inbox.call(self.seat, Call::Checkpointed(index));
    }

    /// Names the members that the group should come to have, the preferred leader first.
    ///
    /// Every member may be told, again and again, and forgets when it stops. Whichever leads takes
    /// one safe step at a time, and [`Progress::membership`] shows how far it has got. A list that
    /// is empty or names somebody twice is ignored.
    pub fn aim_for(&self, members: &[MemberId]) {
        self.inbox.call(self.seat, Call::AimFor(members.into()));
    }

    /// Has this member stop leading, voting and taking entries, or start again. It forgets nothing
    /// meanwhile, so it is no suspect afterwards.
    pub fn abstain(&self, is_abstaining: bool) {
        self.inbox.call(self.seat, Call::Abstain(is_abstaining));
    }

    /// The member's place in the group, which changes rarely.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// How far the log has got; nowhere, if the group has been removed.
    pub async fn progress(&self) -> Progress {
        let (reply, progress) = oneshot::channel();
        self.inbox.call(self.seat, Call::Progress(reply));
        progress.await.unwrap_or_default()
    }

    /// How this member is, for the cluster's health.
    pub async fn report(&self) -> GroupReport {
        let Progress {
            members,
            membership,
            is_settled: settled,
            is_paired: paired,
            holds_pledge,
            ..
        } = self.progress().await;
        let Status { term, voting, .. } = *self.status.borrow();
        let leading = !members.is_empty();
        let whole = leading && members.iter().all(|member| member.caught_up && member.voting);
        GroupReport { term, leading, voting, whole, settled, paired, holds_pledge, membership }
    }

    /// Copies the checkpoint of the member `from`. A caller that installs it then calls
    /// [`Events::restart_after`]. No other copy of the group begins until the result is dropped,
    /// because installing this one will probably make the other needless.
    pub async fn fetch(&self, from: MemberId) -> Result<Fetched, Error> {
        self.fetcher.fetch_exclusively(from, self.seat.group, 0).await
    }
}

impl Events {
    /// The next event, or `None` once the group is removed. It is safe to cancel.
    pub async fn next(&mut self) -> Option<Event> {
        let Group { inbox, seat, .. } = &self.group;
        self.inlet.next(|| inbox.call(*seat, Call::MadeRoom)).await
    }

    /// Says that the caller has durably replaced its state with one at `index`, earlier or later.
    /// The next entry follows that. If the log was cut beyond it, an import comes first.
    pub fn restart_after(&mut self, index: u64) {
        self.inlet.epoch += 1;
        let call = Call::RestartAfter { index, epoch: self.inlet.epoch };
        self.group.inbox.call(self.group.seat, call);
    }
}
