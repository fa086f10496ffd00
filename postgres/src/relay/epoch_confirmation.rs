//! The relay's part in the rule that a server which has been replaced acknowledges no indexed commit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use snapdex_link::Database;
use snapdex_protocol::record::Standing;
use snapdex_schema::{ErrorKind, Result};
use tokio::time::sleep;

use super::Relay;
use super::main_thread::MainThread;
use super::wal_state::ClusterOwnership;
use crate::epoch_obstacle::EpochObstacle;
use crate::pg::DatabaseId;
use crate::waiver::{Waiver, may_have_rival};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
const WAIVER_INTERVAL: Duration = Duration::from_millis(200);
/// The map is silent once it has answered no question for this many times [`WAIVER_INTERVAL`]. They
/// are counted one by one, so that a pause of this process does not pass for silence.
const SILENT_INTERVALS: usize = 5;

impl Relay {
    /// Succeeds if the map had not replaced this server when it was called, or if that is waived.
    pub(super) async fn confirm_epoch(&self, is_restoring: bool) -> Result<()> {
        let mut waiver = self.waiver.subscribe();
        tokio::select! {
            biased;
            _ = async { waiver.wait_for(|&it| self.is_waived_by(it)).await.is_ok() } => Ok(()),
            outcome = self.ask_map(is_restoring) => outcome,
        }
    }

    fn is_waived_by(&self, waiver: Option<Waiver>) -> bool {
        let address = &self.network.cluster().stores[0].address;
        waiver.is_some_and(|waiver| match waiver {
            Waiver::Apart => true,
            // This server may have been replaced, and have yet to hear of it.
            _ if !self.is_map_silent.load(SeqCst) => false,
            Waiver::WhileAlone => !may_have_rival(&self.claimant.discovery().saved.get(), address),
            Waiver::UntilRefused => self.claimant.standing() != Standing::NotEnrolled,
        })
    }

    async fn ask_map(&self, is_restoring: bool) -> Result<()> {
        if let Some(link) = self.link.get() {
            return link.confirm_epoch().await;
        }
        // The cluster has never had an index of this server.
        if self.ask(|it| it.log.wal_state.ownership == ClusterOwnership::New).await {
            return self.expect_no_other_primary(is_restoring).await;
        }
        // A grant ends this relay, and the backend then asks the next.
        loop {
            match self.claimant.standing() {
                standing if self.began_detached || standing == Standing::Detached => {
                    return self.expect_no_other_primary(is_restoring).await;
                }
                Standing::NotEnrolled if self.is_holder_with_new_folder().await => return Ok(()),
                Standing::NotEnrolled => {
                    let address = &self.network.cluster().stores[0].address;
                    return Err(EpochObstacle::NotEnrolled.error_at(address));
                }
                _ if self.claimant.is_unreplaced_without_floor().await => return Ok(()),
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// A new server or a restored backup has no epoch to confirm. It may stand in for a primary that has
    /// since been replaced, and then takes only a dump's own writes.
    async fn expect_no_other_primary(&self, is_restoring: bool) -> Result<()> {
        if is_restoring {
            return Ok(());
        }
        let Some(other) = self.claimant.holder_elsewhere().await else { return Ok(()) };
        let address = &self.network.cluster().stores[0].address;
        Err(ErrorKind::Unavailable.because(format!(
            "the search cluster follows the database at {other}, and this one is new or restored. \
             Use that one, or GIVE UP what only it has with `snapdex adopt {address} --accept-loss`. \
             To run this one apart from the cluster, a superuser can SET snapdex.only_primary = on \
             and call snapdex.start_over()"
        )))
    }

    /// The map does not know a server that has lost its folder, though nothing has replaced it, nor a
    /// standby that was made in its primary's place.
    async fn is_holder_with_new_folder(&self) -> bool {
        let is_new = self.incarnation().epoch() == 0 || self.promotion.lock().is_some();
        is_new && self.claimant.is_in_holders_place().await
    }

    /// Keeps track of whether the map is silent, while there is a waiver that depends on it.
    pub(super) async fn watch_for_silence(self: Arc<Self>) -> Option<()> {
        let needs_silence = |waiver: &Option<Waiver>| waiver.is_some_and(|it| it != Waiver::Apart);
        loop {
            self.waiver.subscribe().wait_for(needs_silence).await.ok()?;
            let silence = async {
                for _ in 0..SILENT_INTERVALS {
                    sleep(WAIVER_INTERVAL).await;
                }
                self.waiver.send_modify(|_| self.is_map_silent.store(true, SeqCst));
                std::future::pending().await
            };
            tokio::select! {
                _ = self.ask_map(false) => self.is_map_silent.store(false, SeqCst),
                () = silence => {}
            }
            sleep(WAIVER_INTERVAL).await;
        }
    }

    /// Ends each waiver once the outage is over, since it says nothing of later failovers.
    pub(super) async fn end_waivers(self: Arc<Self>) -> Option<()> {
        let link = self.link()?;
        loop {
            self.waiver.subscribe().wait_for(Option::is_some).await.ok()?;
            link.confirm_epoch().await.ok()?;
            let end = |it: &mut MainThread| {
                // The nodes may come and go before an index that was given up has been rebuilt.
                let is_rebuilding = it.awaits_readers() || !it.generations.to_rebuild().is_empty();
                it.set_waiver(is_rebuilding.then_some(Waiver::WhileAlone))
            };
            self.ask(end).await.unwrap_or_else(|error| tracing::warn!("{error}"));
            sleep(WAIVER_INTERVAL).await;
        }
    }
}

impl MainThread {
    /// It takes effect in this relay even if it cannot be saved.
    pub(super) fn set_waiver(&self, waiver: Option<Waiver>) -> io::Result<()> {
        self.relay.waiver.send_replace(waiver);
        Waiver::save(waiver)
    }

    /// Whether a table of `database` may have an index although no generation captures its changes.
    pub(super) fn may_have_stale_index(&self, database: DatabaseId) -> bool {
        let served = self.generations.served().filter(|&(it, _)| it == database).count();
        let rows = self.catalogues.get(database).and_then(|copy| copy.rows.as_ref());
        rows.is_none_or(|rows| rows.len() > served)
    }
}
