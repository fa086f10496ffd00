//! The partitions that a transaction has added to indexes or taken from them.
//!
//! They are written to the catalogue only at the commit, so that transactions which work on
//! different partitions of a table do not wait for each other.

use std::collections::BTreeSet;

use snapdex_mvcc::Generation;

use crate::pg::transaction::{self, Subtransaction};
use crate::pg::{CommandId, PartitionIdentity, Partitions, TableId};
use crate::xid::PgSnapshot;

/// In the order in which they were made.
#[derive(Default)]
pub struct PartitionChanges(Vec<(Subtransaction, Generation, PartitionChange)>);

pub enum PartitionChange {
    /// The generation has been sent a version for each of the partition's rows.
    Added(TableId, PartitionIdentity),
    /// It has been sent a side record for each.
    Removed(TableId),
    /// Rows have come or gone for every snapshot, however old. The generation shows that only to the
    /// snapshots that see the same rows as the scan that found them.
    Scanned(PartitionScan),
    /// Rows are going without side records, so the generation must be replaced.
    Abandoned,
}

pub struct PartitionScan {
    pub cid: CommandId,
    pub snapshot: PgSnapshot,
    /// The transaction's only snapshot, if that is older and yet sees the same rows.
    pub equivalent: Option<PgSnapshot>,
}

impl PartitionChanges {
    pub fn record(&mut self, generation: Generation, change: PartitionChange) {
        self.0.push((transaction::subtransaction(), generation, change));
    }

    pub fn has_any(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn roll_back(&mut self, subtransaction: Subtransaction) {
        self.0.retain(|(within, ..)| *within < subtransaction);
    }

    /// Brings the partitions that the catalogue lists for a generation up to date.
    pub fn apply(&self, generation: Generation, partitions: &mut Partitions) {
        for change in self.of(generation) {
            match change {
                PartitionChange::Added(id, identity) => {
                    _ = partitions.insert(*id, identity.clone())
                }
                PartitionChange::Removed(id) => _ = partitions.remove(id),
                PartitionChange::Scanned(_) | PartitionChange::Abandoned => {}
            }
        }
    }

    pub fn has_abandoned(&self, generation: Generation) -> bool {
        self.of(generation).any(|change| matches!(change, PartitionChange::Abandoned))
    }

    /// Whether the commit will change what older snapshots see of the table.
    pub fn has_changed_rows(&self, generation: Generation) -> bool {
        self.of(generation).any(|change| matches!(change, PartitionChange::Scanned(_)))
    }

    /// Whether the generation shows the table as one of this transaction's snapshots does.
    pub fn answers(&self, generation: Generation, snapshot: &PgSnapshot, cid: CommandId) -> bool {
        self.of(generation).all(|change| match change {
            PartitionChange::Scanned(scan) => {
                cid > scan.cid
                    && (snapshot.covers(&scan.snapshot)
                        || scan.equivalent.as_ref() == Some(snapshot))
            }
            PartitionChange::Abandoned => false,
            PartitionChange::Added(..) | PartitionChange::Removed(_) => true,
        })
    }

    /// The generations that it concerns.
    pub fn generations(&self) -> BTreeSet<Generation> {
        self.0.iter().map(|(_, generation, _)| *generation).collect()
    }

    fn of(&self, generation: Generation) -> impl Iterator<Item = &PartitionChange> {
        self.0.iter().filter(move |it| it.1 == generation).map(|(.., change)| change)
    }
}
