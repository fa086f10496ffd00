//! PostgreSQL, as the search nodes see it: a database of one store, which leads if it has the epoch.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use snapdex_link::{CommitFeed, Database, FeedTrim, Link, Token};
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::maintenance::CleanupProgress;
use snapdex_protocol::status::{PinStatus, StoreReport};
use snapdex_protocol::to_database::{
    DatabaseError, HorizonLease, LeaseReply, PinSnapshot, SearchSnapshot, SpendFirstScrollId,
};
use snapdex_relay::report::{lone_store_report, oldest_snapshots};

use super::{Relay, key_tables};
use crate::pg::wal;
use crate::wal_record::WalRecord;

#[async_trait]
impl Database for Relay {
    fn is_leading(&self) -> bool {
        self.incarnation.get().is_some() && self.link.get().is_some()
    }

    fn feed(&self) -> &CommitFeed {
        &self.feed
    }

    fn link(&self) -> Option<Link> {
        self.link.get().cloned()
    }

    async fn fresh(&self) -> Result<SearchSnapshot, DatabaseError> {
        Ok(self.grant(None, |main_thread| main_thread.fresh()).await?)
    }

    /// Nodes confirm the epoch themselves. This must not wait for a snapshot, which a lock on the
    /// catalogue can hold up.
    async fn confirm_leadership(&self) -> Result<(), DatabaseError> {
        if self.is_leading() { Ok(()) } else { Err(DatabaseError::NotLeading) }
    }

    async fn resolve(
        &self,
        token: &str,
        keep_alive: Option<Duration>,
    ) -> Result<SearchSnapshot, DatabaseError> {
        let token = token.to_owned();
        Ok(self
            .grant(None, move |main_thread| {
                main_thread.resolve(&token, keep_alive.unwrap_or_default())
            })
            .await?)
    }

    async fn pin(&self, request: PinSnapshot) -> Result<String, DatabaseError> {
        let pin = self.grant(None, move |main_thread| {
            let grant = main_thread.fresh()?;
            let token =
                main_thread.holds.pin(main_thread.latest.clone(), grant.snapshot, request)?;
            main_thread.hold_vacuum();
            main_thread.relay.shared.record_pin(main_thread.latest.xmin);
            Ok(token.to_string())
        });
        Ok(pin.await?)
    }

    async fn unpin(&self, tokens: &[String]) -> Result<(), DatabaseError> {
        self.confirm_leadership().await?;
        let tokens: HashSet<_> = tokens.iter().filter_map(|text| Token::parse(text)).collect();
        self.ask(move |main_thread| main_thread.holds.unpin(|token, _| tokens.contains(&token)))
            .await;
        Ok(())
    }

    async fn spend_first_scroll_id(
        &self,
        request: SpendFirstScrollId,
    ) -> Result<bool, DatabaseError> {
        self.confirm_leadership().await?;
        Ok(self.ask(move |main_thread| main_thread.holds.spend_first_scroll_id(request)).await?)
    }

    async fn list_pins(&self) -> Result<Vec<PinStatus>, DatabaseError> {
        self.confirm_leadership().await?;
        Ok(self.ask(|main_thread| main_thread.holds.pins()).await)
    }

    async fn pin_tokens(&self) -> Result<Vec<Token>, DatabaseError> {
        self.confirm_leadership().await?;
        Ok(self.ask(|main_thread| main_thread.holds.pin_tokens()).await)
    }

    async fn release_pin(&self, id: u64) -> Result<(), DatabaseError> {
        self.confirm_leadership().await?;
        self.ask(move |main_thread| main_thread.holds.unpin(|_, pin| pin == id)).await;
        Ok(())
    }

    async fn renew(&self, lease: HorizonLease) -> Result<LeaseReply, DatabaseError> {
        self.leases.renew(lease, Instant::now());
        Ok(self
            .ask(|main_thread| LeaseReply {
                present: main_thread.settled(),
                cleanup: main_thread.cleanup_status(),
            })
            .await)
    }

    async fn settle_horizon(&self) -> Result<Position, DatabaseError> {
        self.confirm_leadership().await?;
        let last_change = self.ask(|main_thread| main_thread.log.wal_state.last_change).await;
        tokio::join!(self.leases.reach(last_change), self.await_standbys(last_change));
        self.ask(|main_thread| main_thread.advance_horizon()).await;
        Ok(self.feed.head())
    }

    async fn set_cleanup(&self, automatic: bool) -> Result<(), DatabaseError> {
        self.confirm_leadership().await?;
        self.ask(move |main_thread| main_thread.write_record(&WalRecord::SetCleanup { automatic }))
            .await;
        Ok(())
    }

    /// PostgreSQL's own rows are `VACUUM`'s business.
    async fn clean_up(&self, _: Position) -> CleanupProgress {
        CleanupProgress::DONE
    }

    /// The next checkpoint makes it durable.
    async fn trim_feed(&self, trim: FeedTrim) {
        self.feed.trim(trim.clone());
        self.ask(move |_| wal::write(&WalRecord::Trim(trim))).await;
    }

    async fn fail_build(&self, generation: Generation) {
        self.ask(move |main_thread| {
            if main_thread.generations.fail_build(generation) {
                main_thread.drop_generations(&[generation]);
            }
        })
        .await;
    }

    async fn mark_stale(&self, generation: Generation) {
        self.ask(move |main_thread| main_thread.mark_stale(generation)).await;
    }

    async fn indexes_to_rebuild(&self) -> Vec<String> {
        self.ask(|it| it.generations.to_rebuild().values().cloned().collect()).await
    }

    async fn rebuild(&self, index: &str) -> Result<(), String> {
        Ok(self.attempt_rebuild(index.into()).await?)
    }

    async fn time_zone(&self, name: &str) -> Result<Option<Vec<u8>>, DatabaseError> {
        crate::pg::time_zones::read(name).map_err(|error| {
            let reason = format!("the database cannot read the time zone {name}: {error}");
            snapdex_schema::ErrorKind::Unavailable.because(reason).into()
        })
    }

    async fn sync_key_tables(&self, member: &NodeDiscovery) -> Result<(), String> {
        key_tables::sync(self, member).await
    }

    async fn describe(&self) -> StoreReport {
        let incarnation = self.incarnation.get().copied().filter(|_| self.is_leading());
        let waiting = lone_store_report(self.network.cluster().stores[0].id(), incarnation);
        if incarnation.is_none() {
            return waiting;
        }
        self.ask_after_readers(move |main_thread| {
            let processes = main_thread.poll_backends();
            let awaits_catalogue = !main_thread.has_read_searched_databases();
            let checking = main_thread.search_obstacle(None).filter(|_| !awaits_catalogue);
            let unenrolled = main_thread.unenrolled_standbys();
            StoreReport {
                tables: main_thread.generations.tables(&main_thread.catalogues),
                present: main_thread.fresh().ok(),
                snapshots: oldest_snapshots(main_thread.open_snapshots()),
                cleanup: Some(main_thread.cleanup_status()),
                builds: main_thread.relay.link.get().map(Link::builds).unwrap_or_default(),
                rebuilds: main_thread.relay.link.get().map_or(Vec::new(), |link| link.rebuilds()),
                lock_waits: processes.iter().filter(|it| it.waits_for_lock).count() as u64,
                awaits_catalogue,
                warnings: checking.map(String::from).into_iter().chain(unenrolled).collect(),
                replication: main_thread.replication_status(),
                ..waiting
            }
        })
        .await
    }
}
