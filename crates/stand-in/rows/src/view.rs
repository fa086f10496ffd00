//! Reading a table as one statement sees it.
//!
//! A statement sees the committed versions that were current at its snapshot, minus those that
//! earlier commands of its transaction ended, plus those that they created. Under REPEATABLE READ
//! it can see two rows with one key: one that another transaction has since deleted, and its own.
//!
//! None of this can change while the statement runs. So a [`RowIterator`] holds the table's latch
//! for only one short chunk at a time, and can be paused and resumed at any point.

use std::ops::{Bound, Range};
use std::sync::Arc;

use parking_lot::RwLock;
use snapdex_schema::Key;

use crate::row::{RowSlot, VersionLocation, text_bytes};
use crate::secondary_index::IndexEntry;
use crate::write_set::WriteSet;
use crate::{CommandId, Datum, Snapshot, Table, Version};

/// The maximum number of slots or keys that are read while a latch is held.
const CHUNK: usize = 128;
/// Keys are copied, so a chunk also ends after the key that makes it this large.
const CHUNK_KEY_BYTES: usize = 1 << 20;

/// The number of slots, or of the transaction's own changes, in each piece of a parallel scan.
const SPLIT: usize = 1 << 14;

/// One table at one snapshot, cheap to clone. It does not see the writes of its own statement.
#[derive(Clone)]
pub struct TableView {
    table: Table,
    snapshot: Snapshot,
    own: Option<(Arc<RwLock<WriteSet>>, CommandId)>,
    /// The versions that this snapshot sees are left out.
    except: Option<Snapshot>,
}

/// Which rows to read.
#[derive(Clone, Debug)]
pub enum RowSelection {
    /// All rows, in no particular order.
    All,
    /// Exactly the rows whose keys are in a range, in key order.
    Keys {
        /// The lower end.
        low: Bound<Key>,
        /// The upper end.
        high: Bound<Key>,
        /// Whether to start from the upper end.
        descending: bool,
    },
    /// *At least* the rows whose value is in a range, each once. The caller must still filter them.
    /// All rows are returned if the column has no index, or if it is text and the two ends differ.
    Values {
        /// The ordinal of the column.
        column: usize,
        /// The inclusive lower bound, if any, in the column's type.
        low: Option<Datum>,
        /// The inclusive upper bound, if any.
        high: Option<Datum>,
    },
}

/// Iterates over the rows of a [`RowSelection`]. It borrows nothing, so it can be sent to another
/// thread or held across an await.
#[derive(Clone)]
pub struct RowIterator {
    view: TableView,
    /// The phases that remain, in reverse order.
    phases: Vec<ScanPhase>,
    chunk: std::vec::IntoIter<Version>,
}

#[derive(Clone)]
enum ScanPhase {
    Slots(Range<usize>),
    Own(Range<usize>),
    Keys { low: Bound<Key>, high: Bound<Key>, descending: bool },
    Index { column: usize, from: Bound<IndexEntry>, to: IndexEntry },
}

impl TableView {
    pub(crate) fn new(
        table: Table,
        snapshot: Snapshot,
        own: Option<(Arc<RwLock<WriteSet>>, CommandId)>,
    ) -> TableView {
        TableView { table, snapshot, own, except: None }
    }

    /// A view of the rows of `table` that are committed at `snapshot`.
    pub fn committed(table: &Table, snapshot: &Snapshot) -> TableView {
        TableView::new(table.clone(), snapshot.clone(), None)
    }

    /// A view of the committed versions of `table` that `snapshot` sees, and `other` does not.
    pub fn difference(table: &Table, snapshot: &Snapshot, other: &Snapshot) -> TableView {
        TableView { except: Some(other.clone()), ..TableView::committed(table, snapshot) }
    }

    /// The rows with this key: at most two.
    pub fn get(&self, key: &Key) -> impl Iterator<Item = Version> + use<> {
        let committed = self.table.heap.read().find(key, self.snapshot.position());
        let own = self.own.as_ref().and_then(|(own, command)| own.read().get(key, *command));
        committed.filter(|version| !self.hides(version)).into_iter().chain(own)
    }

    /// The rows that `selection` picks.
    pub fn rows(&self, selection: RowSelection) -> RowIterator {
        let (slots, generated, own) = self.extent();
        let is_all_stored = generated.is_empty();
        let all = || {
            vec![ScanPhase::Own(0..own), ScanPhase::Slots(0..slots), ScanPhase::Slots(generated)]
        };
        self.read(match selection {
            RowSelection::All => all(),
            RowSelection::Keys { low, high, descending } => {
                vec![ScanPhase::Keys { low, high, descending }]
            }
            RowSelection::Values { column, low, high } => {
                let indexed = self.index_phase(column, low.as_ref(), high.as_ref());
                let indexed = indexed.filter(|_| is_all_stored);
                indexed.map_or_else(all, |indexed| vec![ScanPhase::Own(0..own), indexed])
            }
        })
    }

    /// Splits a scan of all rows into pieces that can be read in parallel.
    pub fn split(&self) -> Vec<RowIterator> {
        let pieces = |Range { start, end }| {
            (start..end).step_by(SPLIT).map(move |at| at..usize::min(at + SPLIT, end))
        };
        let (slots, generated, own) = self.extent();
        let committed = pieces(generated).chain(pieces(0..slots)).map(ScanPhase::Slots);
        let phases = committed.chain(pieces(0..own).map(ScanPhase::Own));
        phases.map(|phase| self.read(vec![phase])).collect()
    }

    fn read(&self, phases: Vec<ScanPhase>) -> RowIterator {
        RowIterator { view: self.clone(), phases, chunk: Vec::new().into_iter() }
    }

    /// Returns the number of stored slots, the range of generated slots, and the number of the
    /// transaction's own changes. Slots and changes that are added later are invisible to this
    /// view.
    fn extent(&self) -> (usize, Range<usize>, usize) {
        let own = self.own.as_ref().map_or(0, |(own, _)| own.read().len());
        let heap = self.table.heap.read();
        (heap.slot_count() as usize, heap.generated.slots(), own)
    }

    fn index_phase(
        &self,
        column: usize,
        low: Option<&Datum>,
        high: Option<&Datum>,
    ) -> Option<ScanPhase> {
        self.table.heap.read().secondary(column)?;
        let kind = self.table.schema().columns.get(column)?.kind;
        let (from, to) = IndexEntry::between(kind, low, high)?.into_inner();
        Some(ScanPhase::Index { column, from: Bound::Included(from), to })
    }

    fn hides(&self, committed: &Version) -> bool {
        if let (Some(other), VersionLocation::Committed(slot, _)) =
            (&self.except, committed.location)
        {
            let theirs = self.table.heap.read().visible(slot, other.position());
            return theirs.is_some_and(|theirs| theirs.location == committed.location);
        }
        self.own.as_ref().is_some_and(|(own, command)| {
            own.read().ended(committed.location).is_some_and(|ended| ended < *command)
        })
    }

    /// Returns the next chunk of `phase`, which may be empty, or `None` when the phase is finished.
    fn advance(&self, phase: &mut ScanPhase) -> Option<Vec<Version>> {
        let position = self.snapshot.position();
        let mut chunk: Vec<Version> = match phase {
            ScanPhase::Keys { low, high, descending } => {
                let keys = self.next_keys(low.as_ref(), high.as_ref(), *descending);
                *(if *descending { high } else { low }) = Bound::Excluded(keys.last()?.clone());
                return Some(keys.iter().flat_map(|key| self.get(key)).collect());
            }
            ScanPhase::Own(changes) => {
                let (own, command) = self.own.as_ref()?;
                let own = own.read();
                return Some(take(changes)?.filter_map(|at| own.visible(at, *command)).collect());
            }
            ScanPhase::Slots(slots) => {
                let heap = self.table.heap.read();
                take(slots)?
                    .filter_map(|slot| heap.visible(RowSlot(slot as u32), position))
                    .collect()
            }
            ScanPhase::Index { column, from, to } => {
                let heap = self.table.heap.read();
                let hints: Vec<_> =
                    heap.secondary(*column)?.range(*from, *to).take(CHUNK).collect();
                *from = Bound::Excluded(*hints.last()?);
                let confirm = |hint: IndexEntry| {
                    let version = heap.visible(hint.1, position)?;
                    (IndexEntry::of(&version.row, *column, hint.1) == Some(hint)).then_some(version)
                };
                hints.into_iter().filter_map(confirm).collect()
            }
        };
        chunk.retain(|version| !self.hides(version));
        Some(chunk)
    }

    /// The first keys in a range, from the stored rows, the generated rows and the write set
    /// together. Some of them may have no visible version.
    fn next_keys(&self, low: Bound<&Key>, high: Bound<&Key>, descending: bool) -> Vec<Key> {
        if crossed(low, high) {
            return Vec::new();
        }
        let mut limit = CHUNK;
        let mut keys = first(
            self.table.heap.read().keys(low, high).map(|(key, _)| key),
            descending,
            &mut limit,
        );
        let stored = keys.len();
        keys.extend(first(
            self.table.heap.read().generated.keys(low, high).map(Key::Int),
            descending,
            &mut limit,
        ));
        if let Some((own, _)) = &self.own {
            keys.extend(first(own.read().keys(low, high).cloned(), descending, &mut limit));
        }
        if keys.len() > stored {
            keys.sort_by(|a, b| if descending { b.cmp(a) } else { a.cmp(b) });
            keys.dedup();
            keys.truncate(limit);
        }
        keys
    }
}

impl Iterator for RowIterator {
    type Item = Version;

    fn next(&mut self) -> Option<Version> {
        loop {
            if let Some(version) = self.chunk.next() {
                return Some(version);
            }
            match self.view.advance(self.phases.last_mut()?) {
                Some(chunk) => self.chunk = chunk.into_iter(),
                None => _ = self.phases.pop(),
            }
        }
    }
}

/// Takes a chunk off the front of `range`.
fn take(range: &mut Range<usize>) -> Option<Range<usize>> {
    let chunk = range.start..range.end.min(range.start + CHUNK);
    range.start = chunk.end;
    (!chunk.is_empty()).then_some(chunk)
}

/// Takes up to `limit` keys. If they are long it takes fewer, and lowers `limit` to their number,
/// because only so many of a merged list are then sure to have none missing between them.
fn first(
    mut keys: impl DoubleEndedIterator<Item = Key>,
    descending: bool,
    limit: &mut usize,
) -> Vec<Key> {
    let mut taken = Vec::new();
    let mut bytes = 0;
    while taken.len() < *limit
        && let Some(key) = if descending { keys.next_back() } else { keys.next() }
    {
        bytes += text_bytes(&key);
        taken.push(key);
        if bytes > CHUNK_KEY_BYTES {
            *limit = taken.len();
        }
    }
    taken
}

fn crossed(low: Bound<&Key>, high: Bound<&Key>) -> bool {
    use Bound::{Excluded, Included};
    match (low, high) {
        (Included(low), Included(high)) => low > high,
        (Included(low) | Excluded(low), Included(high) | Excluded(high)) => low >= high,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_has_few_long_keys() {
        let keys = (0..CHUNK).map(|_| Key::Text("x".repeat(CHUNK_KEY_BYTES / 2)));
        let mut limit = CHUNK;
        assert_eq!(first(keys, false, &mut limit).len(), 3);
        assert_eq!(limit, 3);
    }
}
