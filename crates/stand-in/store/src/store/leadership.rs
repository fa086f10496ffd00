//! What a store does while Raft has elected it: it claims the map's epoch, and runs an incarnation for
//! each epoch that it holds, and for each time that it holds none.
//!
//! The running stores share the grant, so an election does not wait for the map. Without the epoch,
//! tables that have no index can still be written, unless the log is known to lack the map's floor.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use snapdex_consensus::Status;
use snapdex_link::{Claimant, Role};
use snapdex_protocol::record::Standing;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Store;
use crate::leader::{Leader, LeadershipLost};
use crate::roll_call::RollCall;

/// The pause between two terms. It stops a Raft leader whose proposals all fail from spinning.
const PAUSE_AFTER_LEADING: Duration = Duration::from_millis(20);
/// A grant ends every session, so an incarnation first waits for the map's answer for this long, or
/// for as long as the roll call may last.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);
const TAKEOVER_PAUSE: Duration = Duration::from_secs(1);
/// `snapdex accept-loss` waits this long for commits to resume.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(2);

/// A store's state as a leader, across its terms.
pub struct Leadership {
    pub claimant: Claimant,
    pub roll_call: RollCall,
    /// Whether any store is known to have served since this process started. If none has, the
    /// database may just have been restored.
    pub has_been_served: AtomicBool,
    leader: RwLock<Option<Arc<Leader>>>,
    acceptance: Mutex<LossAcceptance>,
    /// Whether an operator has accepted a loss in this term, which gives up the map's floor too.
    may_take_over: watch::Sender<bool>,
    /// Why the map does not follow the stores in spite of that.
    takeover_error: Mutex<Option<String>>,
}

/// A decision to go on without lost commits, which was made while there was no leader to log it.
/// Every store remembers it, since any may lead next. It is spent once any leader has begun an
/// incarnation.
#[derive(Clone, Copy, Default)]
struct LossAcceptance {
    /// Otherwise it is a restore, which explains the nodes' evidence. That does not give up the
    /// floor, since stray backups look the same.
    is_by_operator: bool,
    /// The first term with a leader afterwards.
    due_since: Option<u64>,
}

/// Ends the store's incarnation when it is dropped, including on cancellation or a panic.
struct IncarnationGuard<'a>(&'a Leadership);

impl Leadership {
    pub fn new(claimant: Claimant, roll_call: RollCall) -> Leadership {
        let (has_been_served, leader, acceptance, may_take_over, takeover_error) =
            Default::default();
        Leadership {
            claimant,
            roll_call,
            has_been_served,
            leader,
            acceptance,
            may_take_over,
            takeover_error,
        }
    }

    pub fn leader(&self) -> Result<Arc<Leader>, LeadershipLost> {
        self.leader.read().clone().filter(|leader| !leader.has_ended()).ok_or(LeadershipLost)
    }

    pub fn takeover_error(&self) -> Option<String> {
        self.takeover_error.lock().clone().filter(|_| self.lacks_floor())
    }

    fn lacks_floor(&self) -> bool {
        self.claimant.standing() == Standing::LacksFloor
    }

    /// Stops commits whenever the log lacks the map's floor, and has the map give that up once an
    /// operator has accepted the loss.
    async fn watch_floor(&self, leader: &Leader) -> Result<(), LeadershipLost> {
        let mut standing = self.claimant.subscribe();
        let mut may_take_over = self.may_take_over.subscribe();
        while standing.wait_for(|now| *now == Standing::LacksFloor).await.is_ok() {
            if !*may_take_over.borrow() {
                leader.note_missing_floor().await?;
                let _ = may_take_over.wait_for(|may| *may).await;
            }
            if let Err(error) = self.claimant.take_over().await {
                let error = format!("The loss is accepted, but commits cannot resume: {error}");
                *self.takeover_error.lock() = Some(error);
                sleep(TAKEOVER_PAUSE).await;
            }
        }
        Ok(())
    }
}

impl Store {
    /// Leads the database whenever this store leads the Raft group.
    pub async fn lead_when_elected(self: Arc<Self>) {
        let leadership = &self.leadership;
        let mut status = self.replica.group.status();
        let term_led = |status: &Status| (status.leader == Some(self.me)).then_some(status.term);
        let is_elected = |status: &Status| {
            let follows = status.leader.is_some_and(|leader| leader != self.me);
            leadership.has_been_served.fetch_or(follows, Relaxed);
            leadership.acceptance.lock().follow(status);
            if status.leader.is_some() {
                leadership.roll_call.begin();
            }
            term_led(status).is_some()
        };
        while let Ok(term) = status.wait_for(is_elected).await.map(|now| now.term) {
            tokio::select! {
                _ = self.lead(term) => {}
                _ = async { status.wait_for(|now| term_led(now) != Some(term)).await.is_ok() } => {}
            }
            leadership.claimant.set_role(Role::Follower);
            leadership.may_take_over.send_replace(false);
            tracing::info!("no longer leading");
            sleep(PAUSE_AFTER_LEADING).await;
        }
    }

    /// Records an operator's decision to go on without the commits that have been lost.
    pub async fn accept_loss(&self) {
        let leadership = &self.leadership;
        if self.replica.group.status().borrow().leader.is_none() {
            *leadership.acceptance.lock() =
                LossAcceptance { is_by_operator: true, due_since: None };
        }
        self.replica.group.accept_loss();
        let Ok(leader) = leadership.leader() else { return };
        let lacks_floor = leadership.lacks_floor();
        if leader.accept_loss().await.is_ok() {
            leadership.may_take_over.send_replace(true);
        }
        if lacks_floor {
            // The new epoch would end a session that the operator opened before it.
            let _ = timeout(ACCEPTANCE_TIMEOUT, leader.ended()).await;
        }
    }

    /// Runs the incarnations of one term.
    async fn lead(self: &Arc<Self>, term: u64) -> Result<(), LeadershipLost> {
        let Leadership { claimant, roll_call, .. } = &self.leadership;
        Leader::begin_term(&self.replica, term).await?;
        let LossAcceptance { is_by_operator, due_since } = *self.leadership.acceptance.lock();
        if is_by_operator && due_since > Some(self.replica.state.loss().settled_in_term) {
            self.leadership.may_take_over.send_replace(true);
        }
        // A crash may have come between a restore and its first incarnation.
        let due_since = due_since.or(self.replica.group.status().borrow().restored_before_term);
        claimant.set_role(Role::Primary);
        let mut standing = claimant.subscribe();
        loop {
            let deadline = roll_call.begin().max(Instant::now() + CLAIM_TIMEOUT);
            let is_decided = |now: &Standing| *now != Standing::Claiming;
            let _ = timeout_at(deadline, standing.wait_for(is_decided)).await.is_ok();
            let epoch = claimant.standing().epoch();
            let leader = Leader::begin_incarnation(
                self.replica.clone(),
                term,
                epoch,
                due_since,
                self.network.clone(),
                claimant.clone(),
                self.clone(),
            );
            let leader = Arc::new(leader.await?);
            tokio::select! {
                biased;
                _ = async { standing.wait_for(|now| now.epoch() != epoch).await.is_ok() } => {}
                () = self.run_incarnation(&leader) => return Err(LeadershipLost),
            }
        }
    }

    async fn run_incarnation(&self, leader: &Arc<Leader>) {
        let leadership = &self.leadership;
        let _guard = IncarnationGuard(leadership);
        self.budgets.tables.forget_size();
        leader.link.limit_changes(self.budgets.changes.limit_bytes());
        *leadership.leader.write() = Some(leader.clone());
        let calling_roll = async {
            leadership.roll_call.wait().await;
            leader.end_roll_call();
            std::future::pending().await
        };
        tokio::select! {
            () = leader.run() => {}
            _ = leadership.watch_floor(leader) => {}
            () = calling_roll => {}
        }
    }
}

impl LossAcceptance {
    fn follow(&mut self, status: &Status) {
        if (self.is_by_operator || status.went_back) && status.leader.is_some() {
            self.due_since.get_or_insert(status.term);
        }
    }
}

impl Drop for IncarnationGuard<'_> {
    fn drop(&mut self) {
        let leader = self.0.leader.write().take();
        leader.inspect(|leader| _ = leader.end());
    }
}
