//! A table whose initial rows are generated behaves like one in which they were inserted.

use std::ops::Bound;

use proptest::prelude::*;

use super::*;

const ROWS: i64 = 6;

/// It serves only tables whose second column is `computed`, so other tests are not affected.
struct MultiplesOfTen;

impl RowGenerator for MultiplesOfTen {
    fn rows(&self, schema: &Schema) -> u32 {
        schema.find("computed").map_or(0, |_| ROWS as u32)
    }

    fn values(&self, key: i64) -> Vec<Datum> {
        vec![Datum::Int(key), Datum::Int(key * 10)]
    }
}

fn computed() -> Database {
    install_row_generator(&MultiplesOfTen);
    let database = Database::new();
    let mut schema = schema();
    schema.columns[1].name = "computed".into();
    let mut setup = begin(&database);
    now(setup.create_table(schema)).unwrap();
    let table = now(setup.open("t")).unwrap();
    now(setup.create_index(&table, SecondaryIndexDefinition { name: "by_value".into(), column: 1 })).unwrap();
    setup.commit().unwrap();
    database
}

/// All that can be read at each of these positions, in every way.
fn readings(database: &Database, open: &[Snapshot]) -> Vec<Vec<(i64, i64)>> {
    let table = database.table("t").unwrap();
    let read = |snapshot: &Snapshot| {
        let view =
            TableView::committed(&table, &database.snapshot_at(snapshot.position(), "a test"));
        let low = Bound::Excluded(Key::Int(1));
        let high = Bound::Included(Key::Int(ROWS + 1));
        let valued =
            view.rows(RowSelection::Values { column: 1, low: Some(Datum::Int(30)), high: None });
        [
            sorted(view.rows(RowSelection::All)),
            sorted(view.split().into_iter().flatten()),
            view.rows(RowSelection::Keys { low, high, descending: true }).map(pair).collect(),
            sorted(valued).into_iter().filter(|&(_, value)| value >= 30).collect(),
        ]
    };
    open.iter().chain([&database.snapshot("a test")]).flat_map(read).collect()
}

/// Plays `steps`, and returns what was read after each, and then from a checkpoint.
fn play(database: &Database, steps: &[(u8, i64, i64)]) -> (Vec<Vec<(i64, i64)>>, u64) {
    let mut open = Vec::new();
    let mut read = Vec::new();
    for &(kind, id, other) in steps {
        let mut writer = begin(database);
        let outcome = match kind {
            0 => now(add(&mut writer, id, 1)).map(drop),
            1 => now(delete(&mut writer, id)).map(drop),
            2 => now(rekey(&mut writer, id, other)).map(drop),
            3 => now(insert(&mut writer, (id, other), OnConflict::Fail)).map(drop),
            _ => {
                open.push(database.snapshot("a test"));
                Ok(())
            }
        };
        if outcome.is_ok() {
            writer.commit().unwrap();
        }
        database.clean(|| ());
        read.extend(readings(database, &open));
    }
    let mut file = Vec::new();
    Checkpoint::begin(database).write(&[], &mut file).unwrap();
    let (restored, _) = Checkpoint::read(&mut &file[..]).unwrap();
    read.extend(readings(&restored, &open));
    (read, restored.version_counts().live)
}

proptest! {
    #[test]
    fn it_reads_the_same_at_every_snapshot_and_from_a_checkpoint(
        steps in prop::collection::vec((0..5_u8, 0..ROWS + 3, 0..ROWS + 3), 0..25),
    ) {
        let stored = database(&Vec::from_iter((1..=ROWS).map(|key| (key, key * 10))));
        prop_assert_eq!(play(&computed(), &steps), play(&stored, &steps));
    }
}

#[test]
fn a_writer_that_waited_follows_a_generated_row() {
    let database = computed();
    let [mut first, mut second] = [begin(&database), begin(&database)];
    now(add(&mut first, 2, 1)).unwrap();
    let waiting = blocked(add(&mut second, 2, 100));
    first.commit().unwrap();
    assert_eq!(now(waiting).unwrap(), 1);
    assert!(select(&mut second).contains(&(2, 121)));
}
