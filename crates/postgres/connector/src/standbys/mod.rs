//! Proving that the server is still the primary.
//!
//! Epochs fence only connectors. A standby can be promoted while its old primary lives on, and a
//! connector beside the old one would then miss the new one's commits. A token proves which server its
//! client uses. Without one, the proof is a *roll call* after the search began: every standby of which
//! there has been a trace must itself say that it is still in recovery.
//!
//! The primary's word would not do. It sees no standby's standby, and cannot tell a standby that
//! reconnects from one that replaces it.

mod hosts;
mod report;
mod roster;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use snapdex_protocol::to_database::DatabaseError;
use snapdex_schema::ErrorKind;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use self::hosts::Hosts;
use self::roster::Roster;
use crate::login::Login;
use crate::probe::MAX_WAITING;
use crate::tenure::{Ended, Tenure};
use crate::upkeep;

/// How long a search waits for a standby that may only be reconnecting.
const PROOF_PATIENCE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The servers are not asked at one instant, so a connection that begins or ends meanwhile shows only
/// one of its ends. They are asked this often before a sender is taken for an unknown standby's.
const ATTEMPTS: usize = 3;

/// It is told why the primary is in doubt, if it is.
pub type RollCallRequest = oneshot::Sender<Option<String>>;

pub struct RollCalls {
    requests: mpsc::Sender<RollCallRequest>,
    /// Whether searches need none, as when the database has no other server.
    are_needless: AtomicBool,
    /// Why searches without a token were refused at the last roll call.
    pub outage: Mutex<Option<String>>,
    /// Why they may come to be.
    pub warning: Mutex<Option<String>>,
}

impl RollCalls {
    pub fn new(requests: mpsc::Sender<RollCallRequest>, is_old_primary_fenced: bool) -> RollCalls {
        RollCalls {
            requests,
            are_needless: is_old_primary_fenced.into(),
            outage: None.into(),
            warning: None.into(),
        }
    }

    /// Fails unless no standby had been promoted before this call.
    pub async fn confirm_primary(&self) -> Result<(), DatabaseError> {
        let deadline = Instant::now() + PROOF_PATIENCE;
        while !self.are_needless.load(Relaxed) {
            let (reply, doubt) = oneshot::channel();
            self.requests.send(reply).await.map_err(|_| Ended)?;
            let Some(doubt) = doubt.await.map_err(|_| Ended)? else { break };
            if Instant::now() >= deadline {
                let reason =
                    format!("this search needs a token from snapdex.snapshot(), because {doubt}");
                return Err(ErrorKind::Unavailable.because(reason).into());
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// Calls the roll for the searches that wait, and at intervals, so that new standbys are seen.
pub async fn call_rolls(
    tenure: &Tenure,
    login: Login,
    mut requests: mpsc::Receiver<RollCallRequest>,
) -> Result<()> {
    let session = tenure.server.connect().await?;
    // A missing standby must be recorded even if commits wait for it.
    session.batch_execute("SET synchronous_commit = local").await?;
    let mut hosts = Hosts::new(session, tenure.server.host(), &login).await?;
    Roster::forget_promoted(&hosts.primary.session, &hosts.primary.report().await?.mark).await?;
    hosts.primary.unmark().await?;
    hosts.await_connections().await;
    let mut waiting = Vec::<RollCallRequest>::new();
    loop {
        let recorded = Roster::read(&hosts.primary.session).await?;
        let mut roster = recorded.updated(&hosts.survey().await?);
        for _ in 1..ATTEMPTS {
            if roster.has_new_stranger(&recorded) {
                hosts.await_connections().await;
                roster = recorded.updated(&hosts.survey().await?);
            }
        }
        let doubt = roster.doubt(&hosts.failures());
        tenure.roll_calls.are_needless.store(doubt.is_none() && hosts.is_alone(), Relaxed);
        *tenure.roll_calls.outage.lock() =
            doubt.as_ref().map(|doubt| format!("searches need a token, because {doubt}"));
        *tenure.roll_calls.warning.lock() =
            roster.former_primary_warning().filter(|_| doubt.is_none());
        roster.save(&hosts.primary.session, &recorded).await?;
        waiting.drain(..).for_each(|reply| _ = reply.send(doubt.clone()));
        _ = timeout(upkeep::INTERVAL, requests.recv_many(&mut waiting, MAX_WAITING)).await;
    }
}
