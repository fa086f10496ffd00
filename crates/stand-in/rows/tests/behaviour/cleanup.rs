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
struct Entity {
    identity: u64,
    since: Position,
    value: i64,
}

type Entities = BTreeMap<i64, Entity>;

#[derive(Clone, Debug)]
enum Edit {
    Insert(i64, i64),
    Add(i64, i64),
    Delete(i64),
    Rekey(i64, i64),
}

#[derive(Clone, Debug)]
enum Step {
    Commit(Vec<Edit>),
    Open(Isolation),
    Close(prop::sample::Index),
    Clean,
}

/// A statement that began some time ago, and has half read the table.
struct Reader {
    transaction: Transaction,
    saw: Entities,
    scan: (Vec<Version>, Rows),
}

fn step() -> impl Strategy<Value = Step> {
    let key = || 0..5i64;
    let edit = prop_oneof![
        3 => (key(), 0..3i64).prop_map(|(id, value)| Edit::Insert(id, value)),
        3 => (key(), -1..2i64).prop_map(|(id, amount)| Edit::Add(id, amount)),
        2 => key().prop_map(Edit::Delete),
        2 => (key(), key()).prop_map(|(id, to)| Edit::Rekey(id, to)),
    ];
    prop_oneof![
        8 => prop::collection::vec(edit, 1..4).prop_map(Step::Commit),
        1 => Just(Step::Open(Isolation::ReadCommitted)),
        1 => Just(Step::Open(Isolation::RepeatableRead)),
        2 => any::<prop::sample::Index>().prop_map(Step::Close),
        4 => Just(Step::Clean),
    ]
}

fn commit(database: &Database, model: &mut Entities, edits: &[Edit]) {
    let mut transaction = begin(database);
    let since = Position(database.position().0 + 1);
    for (identity, edit) in (since.0 * 10..).zip(edits) {
        match *edit {
            Edit::Insert(id, value) => {
                now(insert(&mut transaction, (id, value), OnConflict::Skip)).unwrap();
                model.entry(id).or_insert(Entity { identity, since, value });
            }
            Edit::Add(id, amount) => {
                now(add(&mut transaction, id, amount)).unwrap();
                let added = |row: &Entity| Entity { since, value: row.value + amount, ..*row };
                model.entry(id).and_modify(|row| *row = added(row));
            }
            Edit::Delete(id) => {
                now(delete(&mut transaction, id)).unwrap();
                model.remove(&id);
            }
            Edit::Rekey(id, to) if !model.contains_key(&to) => {
                now(rekey(&mut transaction, id, to)).unwrap();
                let moved = model.remove(&id);
                model.extend(moved.map(|row| (to, Entity { since, ..row })));
            }
            Edit::Rekey(..) => {}
        }
    }
    transaction.commit().unwrap();
}

fn values(entities: &Entities) -> Model {
    entities.iter().map(|(id, row)| (*id, row.value)).collect()
}

impl Reader {
    fn open(database: &Database, isolation: Isolation, saw: Entities) -> Reader {
        let mut transaction = begin(database);
        transaction.set_isolation(isolation).unwrap();
        let table = now(statement(&mut transaction)).unwrap();
        let mut rows = transaction.view(&table).rows(Selection::All);
        let read = rows.by_ref().take(saw.len() % 2).collect();
        Reader { transaction, saw, scan: (read, rows) }
    }

    fn check(&mut self, table: &Table, present: &Entities) {
        let view = self.transaction.view(table);
        check(&view, &values(&self.saw), (-1, 5));
        let (read, rest) = self.scan.clone();
        assert_eq!(sorted(read.into_iter().chain(rest)), Vec::from_iter(values(&self.saw)));

        let unlocked = self.transaction.savepoint();
        for version in view.rows(Selection::All) {
            let then = self.saw[&pair(version.clone()).0];
            let expected = present.iter().find(|(_, row)| row.identity == then.identity);
            let is_unchanged = expected.is_some_and(|(_, row)| *row == then);
            match (now(self.transaction.lock(table, &version)), self.transaction.isolation()) {
                (Ok(Locked::Unchanged), _) => assert!(is_unchanged),
                (result, Isolation::RepeatableRead) => {
                    assert_eq!((state(result), is_unchanged), ("40001", false));
                }
                (Ok(Locked::Newer(newer)), _) => {
                    assert_eq!(Some(pair(newer)), expected.map(|(id, row)| (*id, row.value)));
                }
                (gone, _) => assert!(matches!((gone, expected), (Ok(Locked::Gone), None))),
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
fn least(readers: &[Reader], present: &Entities) -> Census {
    let seen: BTreeSet<_> = readers.iter().flat_map(|reader| &reader.saw).chain(present).collect();
    let live = present.len() as u64;
    Census { live, pinned: seen.len() as u64 - live, removable: 0 }
}

proptest! {
    #[test]
    fn cleanup_takes_all_that_nobody_needs_and_nothing_else(
        steps in prop::collection::vec(step(), 1..80),
    ) {
        let database = database(&[]);
        let mut model = Entities::new();
        let mut readers = Vec::new();
        let table = database.table("t").unwrap();
        for step in steps {
            match step {
                Step::Commit(edits) => commit(&database, &mut model, &edits),
                Step::Open(level) => readers.push(Reader::open(&database, level, model.clone())),
                Step::Close(_) if readers.is_empty() => {}
                Step::Close(which) => drop(readers.remove(which.index(readers.len()))),
                Step::Clean => {
                    database.clean(|| {});
                    prop_assert_eq!(database.census(), least(&readers, &model));
                }
            }
            check(&begin(&database).view(&table), &values(&model), (-1, 5));
            readers.iter_mut().for_each(|reader| reader.check(&table, &model));
        }

        let copy = reloaded(&database);
        let reopen = |reader: &Reader| copy.snapshot_at(reader.transaction.snapshot().position(), "");
        let pins: Vec<_> = readers.iter().map(reopen).collect();
        copy.clean(|| {});
        prop_assert_eq!(copy.census(), least(&readers, &model));
        for (pin, reader) in pins.iter().zip(&readers) {
            check(&View::committed(&copy.table("t").unwrap(), pin), &values(&reader.saw), (-1, 5));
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
    assert_eq!(copy.census(), Census { live: 1000, pinned: 0, removable: 0 });
}
