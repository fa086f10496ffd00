//! The snapshots that searches get: a fresh one, or a token's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use snapdex_mvcc::{Position, Snapshot};
use snapdex_protocol::to_database::{DatabaseError, IndexCatalogueEntry, SearchSnapshot};
use snapdex_relay::held_snapshots::SnapshotOwner;
use snapdex_schema::{Error, ErrorKind};
use tokio::time::{Instant, sleep};

use crate::catalogue::{Catalogue, CatalogueRow, TableId};
use crate::generations::being_built;
use crate::tenure::{State, Tenure};
use crate::tokens::{Sight, lock_of};

/// How long a search waits for a new generation to be placed. Over HTTP it is not known which index
/// the search is for, so this delays the others too.
const PLACEMENT_PATIENCE: Duration = Duration::from_millis(500);
const PLACEMENT_PATIENCE_IN_SQL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A snapshot, with the table of each of its indexes.
pub struct Grant {
    pub snapshot: SearchSnapshot,
    pub tables: Vec<TableId>,
    /// The table that it may search through `dblink`.
    pub searched: Option<TableId>,
}

impl Tenure {
    /// Waits until the latest snapshot has every commit that was acknowledged before this call.
    pub async fn refresh(&self) -> Result<(), DatabaseError> {
        let has_ddl_fence = self.state.lock().latest.has_ddl_fence;
        let asking = async { !has_ddl_fence && self.other_hosts.reports_promotion().await };
        let (probe, is_succeeded) = tokio::join!(self.catch_up(Vec::new()), asking);
        if is_succeeded {
            return Err(DatabaseError::NotLeading);
        }
        let probe = probe?;
        self.other_hosts.expect_one_primary()?;
        self.settle_prepared(&probe).await?;
        self.await_placement(None, None).await;
        Ok(())
    }

    /// The snapshot behind an open token. A pin is kept for at least `keep_alive` longer.
    pub async fn resolve(&self, token: &str, keep_alive: Duration) -> Result<Grant, DatabaseError> {
        let probe = self.catch_up(Vec::from_iter(lock_of(token))).await?;
        let Sight { catalogue, edits, mut rewritten, mut outdated, searched, is_single_use } =
            self.state.lock().tokens.sight(token, &probe.held_locks)?;
        self.await_placement(searched, Some(&catalogue)).await;

        let (mut grant, captures) = {
            let state = self.state.lock();
            let held = state.tokens.holds.find(token, keep_alive)?;
            let mut grant =
                state.grant(&catalogue, held.feed_snapshot.clone(), searched, is_single_use);
            if let SnapshotOwner::Pin { index, .. } = &held.holder {
                grant.snapshot.pinned_index = Some(index.clone());
            } else {
                // A transaction's SQL goes by the latest catalogues, and must agree with its searches.
                for seen in &catalogue.0 {
                    let Some(latest) = state.latest.catalogue.get(seen.table) else { continue };
                    // A lone statement is planned before it takes its snapshot.
                    if !is_single_use && seen.has_new_check_in(latest) {
                        outdated.push(seen.table);
                    }
                    if seen.is_rewritten_in(latest) {
                        rewritten.push(seen.table);
                    } else if searched.is_none() && seen.is_renamed_in(latest) {
                        let reason = format!(
                            "the table of index [{}] was renamed after this snapshot was taken",
                            seen.name
                        );
                        grant.refuse(seen.table, ErrorKind::NoIndex.because(reason));
                    }
                }
            }
            // The edits have only the columns that the snapshot's mapping reads.
            let is_refused =
                |table| grant.entry(table).is_some_and(|it| it.rewind_refusal.is_some());
            let edited = catalogue.0.iter().filter(|row| edits.is_some() && !is_refused(row.table));
            let captures = BTreeMap::from_iter(edited.filter_map(|row| {
                let (capture, _) = state.generations.answering(row, &state.latest.catalogue)?;
                Some((row.table, capture.clone()))
            }));
            // A fresh search starts again if the backfill turns out to be later, but this one cannot.
            for row in &catalogue.0 {
                if let Some((_, None)) = state.generations.answering(row, &state.latest.catalogue) {
                    grant.refuse(row.table, being_built(&row.name));
                }
            }
            (grant, captures)
        };
        for table in outdated {
            let reason = "the table's partitions, labels or constraints changed during this \
                          transaction, or just before it; begin it again";
            grant.refuse(table, ErrorKind::SnapshotClosed.because(reason));
        }
        for table in rewritten {
            let reason = "the table has been rewritten since this snapshot was taken; try again";
            grant.refuse(table, ErrorKind::SnapshotClosed.because(reason));
        }
        if let Some(edits) = edits {
            let mut other = self.state.lock().tokens.all_edits();
            other.retain(|it| it.transaction == edits.transaction && !Arc::ptr_eq(it, &edits));
            let (own, refusals) = edits.send(&self.link, captures, other).await;
            grant.snapshot.snapshot.own = own;
            refusals.into_iter().for_each(|(table, refusal)| grant.refuse(table, refusal));
        }
        Ok(grant)
    }

    /// `seen` is the catalogue of a snapshot that has been taken already. No generation will match that
    /// if the table has had to be prepared since, and its transaction may hold the lock which that needs.
    async fn await_placement(&self, only: Option<TableId>, seen: Option<&Catalogue>) {
        let patience = if only.is_some() { PLACEMENT_PATIENCE_IN_SQL } else { PLACEMENT_PATIENCE };
        let is_imminent = || {
            let State { generations, latest, .. } = &*self.state.lock();
            let may_match = |row: &&CatalogueRow| {
                seen.is_none_or(|seen| {
                    row.is_prepared && seen.get(row.table).is_some_and(|it| it.is_prepared)
                })
            };
            let tables = latest.catalogue.0.iter().filter(may_match).map(|row| row.table);
            let mut awaited = tables.filter(|&table| only.is_none_or(|only| only == table));
            awaited.any(|table| generations.is_imminent(table, &latest.catalogue, patience))
        };
        let deadline = Instant::now() + patience;
        while is_imminent() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl State {
    /// The latest snapshot, with the indexes that it sees.
    pub fn present(&self) -> Result<Grant, Error> {
        let latest = &self.latest;
        let snapshot = self.order.to_feed_snapshot(&latest.snapshot, &latest.snapshot)?;
        Ok(self.grant(&latest.catalogue, snapshot, None, true))
    }

    pub fn release_orphaned_pins(&mut self) {
        let latest = &self.latest.catalogue;
        self.tokens.release_orphaned_pins(|seen, snapshot| {
            seen.0.iter().map(|row| self.generations.entry(row, latest, snapshot, false)).collect()
        });
    }

    fn grant(
        &self,
        seen: &Catalogue,
        snapshot: Snapshot,
        searched: Option<TableId>,
        is_single_use: bool,
    ) -> Grant {
        let latest = &self.latest.catalogue;
        let rows = &seen.0;
        let indexes =
            rows.iter().map(|row| self.generations.entry(row, latest, &snapshot, is_single_use));
        let indexes = Arc::new(indexes.collect());
        let mut grant = Grant {
            tables: rows.iter().map(|row| row.table).collect(),
            snapshot: SearchSnapshot::new(snapshot, indexes),
            searched,
        };
        // A table can be renamed to another index's name. In SQL an index is known by its table.
        for row in rows.iter().filter(|_| searched.is_none()) {
            if rows.iter().any(|other| other.table != row.table && other.name == row.name) {
                let reason =
                    format!("two indexes are called [{}]; see settings.index_name", row.name);
                grant.refuse(row.table, ErrorKind::Invalid.because(reason));
            }
        }
        grant
    }
}

impl Grant {
    pub fn entry(&self, table: TableId) -> Option<&IndexCatalogueEntry> {
        Some(&self.snapshot.indexes[self.tables.binary_search(&table).ok()?])
    }

    fn refuse(&mut self, table: TableId, refusal: Error) {
        if let Ok(at) = self.tables.binary_search(&table) {
            let entry = &mut Arc::make_mut(&mut self.snapshot.indexes)[at];
            entry.since = Position(u64::MAX);
            entry.rewind_refusal = Some(refusal.into());
        }
    }
}
