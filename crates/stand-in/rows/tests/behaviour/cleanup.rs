//! Cleanup, against a model that forgets nothing.
//!
//! The model gives each row an identity, which it keeps through updates and changes of key. Readers
//! open and close at random, and after every step each must still see, and find out, all that the
//! model says. After a cleanup nothing else may be left.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::model::{Model, check};
use super::*;

/// A version in the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ModelVersion {
    identity: u64,
    since: Position,
    value: i64,
}

type ModelTable = BTreeMap<i64, ModelVersion>;

#[derive(Clone, Debug)]
enum RowEdit {
    Insert(i64, i64),
    Add(i64, i64),
    Delete(i64),
    Rekey(i64, i64),
}

#[derive(Clone, Debug)]
enum TestStep {
    Commit(Vec<RowEdit>),
    Open(Isolation),
    Close(prop::sample::Index),
    Clean,
}

/// A statement that began some time ago, and has half read the table.
struct OpenReader {
    transaction: Transaction,
    saw: ModelTable,
    scan: (Vec<Version>, RowIterator),
}

fn step() -> impl Strategy<Value = TestStep> {
    let key = || 0..5i64;
    let edit = prop_oneof![
        3 => (key(), 0..3i64).prop_map(|(id, value)| RowEdit::Insert(id, value)),
        3 => (key(), -1..2i64).prop_map(|(id, amount)| RowEdit::Add(id, amount)),
        2 => key().prop_map(RowEdit::Delete),
        2 => (key(), key()).prop_map(|(id, to)| RowEdit::Rekey(id, to)),
    ];
    prop_oneof![
        8 => prop::collection::vec(edit, 1..4).prop_map(TestStep::Commit),
        1 => Just(TestStep::Open(Isolation::ReadCommitted)),
        1 => Just(TestStep::Open(Isolation::RepeatableRead)),
        2 => any::<prop::sample::Index>().prop_map(TestStep::Close),
        4 => Just(TestStep::Clean),
    ]
}

fn commit(database: &Database, model: &mut ModelTable, edits: &[RowEdit]) {
    let mut transaction = begin(database);
    let since = Position(database.position().0 + 1);
    for (identity, edit) in (since.0 * 10..).zip(edits) {
        match *edit {
            RowEdit::Insert(id, value) => {
                now(insert(&mut transaction, (id, value), OnConflict::Skip)).unwrap();
                model.entry(id).or_insert(ModelVersion { identity, since, value });
            }
            RowEdit::Add(id, amount) => {
                now(add(&mut transaction, id, amount)).unwrap();
                let added =
                    |row: &ModelVersion| ModelVersion { since, value: row.value + amount, ..*row };
                model.entry(id).and_modify(|row| *row = added(row));
            }
            RowEdit::Delete(id) => {
                now(delete(&mut transaction, id)).unwrap();
                model.remove(&id);
            }
            RowEdit::Rekey(id, to) if !model.contains_key(&to) => {
                now(rekey(&mut transaction, id, to)).unwrap();
                let moved = model.remove(&id);
                model.extend(moved.map(|row| (to, ModelVersion { since, ..row })));
            }
            RowEdit::Rekey(..) => {}
        }
    }
    transaction.commit().unwrap();
}

fn values(entities: &ModelTable) -> Model {
    entities.iter().map(|(id, row)| (*id, row.value)).collect()
}

impl OpenReader {
    fn open(database: &Database, isolation: Isolation, saw: ModelTable) -> OpenReader {
        let mut transaction = begin(database);
        transaction.set_isolation(isolation).unwrap();
        let table = now(statement(&mut transaction)).unwrap();
        let mut rows = transaction.view(&table).rows(RowSelection::All);
        let read = rows.by_ref().take(saw.len() % 2).collect();
        OpenReader { transaction, saw, scan: (read, rows) }
    }

    fn check(&mut self, table: &Table, present: &ModelTable) {
        let view = self.transaction.view(table);
        check(&view, &values(&self.saw), (-1, 5));
        let (read, rest) = self.scan.clone();
        assert_eq!(sorted(read.into_iter().chain(rest)), Vec::from_iter(values(&self.saw)));

        let unlocked = self.transaction.savepoint();
        for version in view.rows(RowSelection::All) {
            let then = self.saw[&pair(version.clone()).0];
            let expected = present.iter().find(|(_, row)| row.identity == then.identity);
            let is_unchanged = expected.is_some_and(|(_, row)| *row == then);
            match (now(self.transaction.lock(table, &version)), self.transaction.isolation()) {
                (Ok(RowLockOutcome::Unchanged), _) => assert!(is_unchanged),
                (result, Isolation::RepeatableRead) => {
                    assert_eq!((state(result), is_unchanged), ("40001", false));
                }
                (Ok(RowLockOutcome::Newer(newer)), _) => {
                    assert_eq!(Some(pair(newer)), expected.map(|(id, row)| (*id, row.value)));
                }
                (gone, _) => assert!(matches!((gone, expected), (Ok(RowLockOutcome::Gone), None))),
            }
            self.transaction.roll_back_to(unlocked);
        }
    }
}

fn reloaded(database: &Database) -> Database {
    let mut file = Vec::new();
    Checkpoint::begin(database).write(&[], &mut file).unwrap();
    Checkpoint::read(&mut &file[..]).unwrap().0
}

/// What must be left for `readers`, and nothing more.
fn least(readers: &[OpenReader], present: &ModelTable) -> VersionCounts {
    let seen: BTreeSet<_> = readers.iter().flat_map(|reader| &reader.saw).chain(present).collect();
    let live = present.len() as u64;
    VersionCounts { live, pinned: seen.len() as u64 - live, removable: 0 }
}

proptest! {
    #[test]
    fn cleanup_takes_all_that_nobody_needs_and_nothing_else(
        steps in prop::collection::vec(step(), 1..80),
    ) {
        let database = database(&[]);
        let mut model = ModelTable::new();
        let mut readers = Vec::new();
        let table = database.table("t").unwrap();
        for step in steps {
            match step {
                TestStep::Commit(edits) => commit(&database, &mut model, &edits),
                TestStep::Open(level) => readers.push(OpenReader::open(&database, level, model.clone())),
                TestStep::Close(_) if readers.is_empty() => {}
                TestStep::Close(which) => drop(readers.remove(which.index(readers.len()))),
                TestStep::Clean => {
                    database.clean(|| {});
                    prop_assert_eq!(database.version_counts(), least(&readers, &model));
                }
            }
            check(&begin(&database).view(&table), &values(&model), (-1, 5));
            readers.iter_mut().for_each(|reader| reader.check(&table, &model));
        }

        let copy = reloaded(&database);
        let reopen = |reader: &OpenReader| copy.snapshot_at(reader.transaction.snapshot().position(), "");
        let pins: Vec<_> = readers.iter().map(reopen).collect();
        copy.clean(|| {});
        prop_assert_eq!(copy.version_counts(), least(&readers, &model));
        for (pin, reader) in pins.iter().zip(&readers) {
            check(&TableView::committed(&copy.table("t").unwrap(), pin), &values(&reader.saw), (-1, 5));
        }
    }
}

#[test]
fn a_checkpoint_is_of_its_moment_though_slots_are_reused_while_it_is_written() {
    let rows: Vec<_> = (0..1000).map(|id| (id, id)).collect();
    let database = database(&rows);
    let replace = |old: std::ops::Range<i64>| {
        let mut transaction = begin(&database);
        for id in old {
            now(delete(&mut transaction, id)).unwrap();
            now(insert(&mut transaction, (id + 1000, 0), OnConflict::Fail)).unwrap();
        }
        transaction.commit().unwrap();
    };
    replace(0..20);
    let checkpoint = Checkpoint::begin(&database);
    let expected = select(&mut begin(&database));
    for first in [20, 40, 1020] {
        database.clean(|| {});
        replace(first..first + 20);
    }
    database.clean(|| {});

    let mut file = Vec::new();
    checkpoint.write(&[], &mut file).unwrap();
    let copy = Checkpoint::read(&mut &file[..]).unwrap().0;
    assert_eq!(select(&mut begin(&copy)), expected);
    assert_eq!(copy.version_counts(), VersionCounts { live: 1000, pinned: 0, removable: 0 });
}

/// The leader asks for both every second, and statements wait while it reads the snapshots.
#[test]
fn many_snapshots_at_one_position_are_not_all_read() {
    let database = database(&[]);
    let held = Vec::from_iter((0..10_000).map(|_| database.snapshot("a portal")));
    database.apply(&CommitRecord::default()).unwrap();
    let retained = database.retained();
    assert_eq!(retained.open, [held[0].position()]);
    assert!(retained.open.capacity() < 100);
    assert_eq!(database.oldest_snapshots(3).len(), 3);
}
