//! Tables, attachments, types and checkpoints.

use std::ops::Bound::Unbounded;

use bytes::Bytes;
use snapdex_runtime::memory::{AllocationMeter, Allocator};

use super::*;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[test]
fn the_commit_that_drops_a_large_table_leaves_its_rows_to_another_thread() {
    let database = database(&Vec::from_iter((0..20_000).map(|id| (id, id))));
    let meter = AllocationMeter::start();
    let mut dropper = begin(&database);
    now(dropper.drop_table("t")).unwrap();
    dropper.commit().unwrap();
    assert!(meter.net_bytes() > -50_000, "this thread freed {} bytes", -meter.net_bytes());
}

fn schema_with_default(bytes: usize) -> Schema {
    let mut schema = schema();
    schema.columns[1].default = Some("1".repeat(bytes));
    schema
}

#[test]
fn a_definition_that_would_not_fit_in_a_log_entry_is_refused() {
    let mut creator = begin(&Database::new());
    assert_eq!(state(now(creator.create_table(schema_with_default(16 << 20)))), "54000");
    now(creator.create_table(schema_with_default(15 << 20))).unwrap();
}

#[test]
fn looking_up_a_new_table_does_not_copy_its_definition() {
    let mut creator = begin(&Database::new());
    now(creator.create_table(schema_with_default(1 << 20))).unwrap();
    let meter = AllocationMeter::start();
    let _table = creator.table("t").unwrap();
    assert!(meter.net_bytes() < 10_000, "it took {} bytes", meter.net_bytes());
}

/// A transaction that has created the table `t (id)`, with a key of text.
fn with_text_keys(database: &Database) -> Transaction {
    let mut creator = begin(database);
    let columns = vec![Column::new("id", ColumnType::Text)];
    now(creator.create_table(Schema { name: "t".into(), columns, key: 0 })).unwrap();
    creator
}

/// Inserts rows whose keys are these numbers, followed by `padding` bytes.
fn insert_texts(transaction: &mut Transaction, numbers: impl Iterator<Item = u32>, padding: usize) {
    let table = now(statement(transaction)).unwrap();
    for number in numbers {
        let key = Datum::Text(format!("{number:03}{}", "x".repeat(padding)));
        let row = table.schema().row(vec![key]).unwrap();
        now(transaction.insert(&table, row, OnConflict::Fail)).unwrap();
    }
}

#[test]
fn the_size_of_a_transaction_includes_every_copy_of_its_keys() {
    let mut writer = with_text_keys(&Database::new());
    let savepoint = writer.savepoint();
    let before = writer.size_bytes();
    let meter = AllocationMeter::start();
    insert_texts(&mut writer, 0..50, 100_000);
    let ratio = writer.size_bytes() as f64 / meter.net_bytes() as f64;
    assert!((0.7..1.3).contains(&ratio), "{ratio}");
    writer.roll_back_to(savepoint);
    assert_eq!(writer.size_bytes(), before);
}

#[test]
fn a_scan_in_the_order_of_long_keys_misses_none() {
    const PADDING: usize = 200_000;
    let database = Database::new();
    let mut creator = with_text_keys(&database);
    insert_texts(&mut creator, (0..100).filter(|number| number % 4 != 0), PADDING);
    creator.commit().unwrap();
    let mut reader = begin(&database);
    insert_texts(&mut reader, (0..100).step_by(4), 0);
    let table = now(statement(&mut reader)).unwrap();

    let number = |version: Version| version.row.key(0).to_string()[..3].parse::<u32>().unwrap();
    for descending in [false, true] {
        let all = RowSelection::Keys { low: Unbounded, high: Unbounded, descending };
        let mut numbers: Vec<_> = reader.view(&table).rows(all).map(number).collect();
        if descending {
            numbers.reverse();
        }
        assert_eq!(numbers, Vec::from_iter(0..100));
    }
}

#[test]
fn dropping_waits_for_users_and_later_users_wait_for_it() {
    let database = database(&[(1, 10)]);
    let [mut user, mut dropper, mut late] = [(); 3].map(|()| begin(&database));
    select(&mut user);
    let dropping = blocked(dropper.drop_table("t"));
    let waiting = blocked(statement(&mut late));
    drop(user);
    now(dropping).unwrap();
    dropper.commit().unwrap();
    assert_eq!(state(now(waiting)), "42P01");
}

#[test]
fn a_cycle_through_a_queue_is_no_deadlock() {
    let database = database(&[]);
    let [mut user, mut dropper] = [(); 2].map(|()| begin(&database));
    select(&mut user);
    let _dropping = blocked(dropper.drop_table("t"));
    now(user.drop_table("t")).unwrap();
}

#[test]
fn a_table_is_replaced_atomically_and_a_rollback_brings_it_back() {
    let database = database(&[(1, 10)]);
    let [mut writer, mut reader] = [(); 2].map(|()| begin(&database));
    now(add(&mut writer, 1, 1)).unwrap();
    let savepoint = writer.savepoint();
    for round in 0..2 {
        writer.roll_back_to(savepoint);
        assert_eq!(select(&mut writer), [(1, 11)]);
        now(writer.drop_table("t")).unwrap();
        now(writer.create_table(schema())).unwrap();
        now(insert(&mut writer, (2, round), OnConflict::Fail)).unwrap();
    }
    let waiting = blocked(statement(&mut reader));
    writer.commit().unwrap();
    let table = now(waiting).unwrap();
    assert_eq!(sorted(reader.view(&table).rows(RowSelection::All)), [(2, 1)]);
}

#[test]
fn of_two_creators_the_second_waits_and_then_fails() {
    let database = Database::new();
    let [mut first, mut second, mut reader] = [(); 3].map(|()| begin(&database));
    now(first.create_table(schema())).unwrap();
    assert_eq!(state(now(statement(&mut reader))), "42P01");
    let waiting = blocked(second.create_table(schema()));
    first.commit().unwrap();
    assert_eq!(state(now(waiting)), "42P07");
}

#[test]
fn attaching_waits_for_other_attachers_only() {
    let database = database(&[(1, 10)]);
    let [mut writer, mut first, mut second] = [(); 3].map(|()| begin(&database));
    now(add(&mut writer, 1, 1)).unwrap();
    let table = now(first.open_to_attach("t")).unwrap();
    first.attach(&table, Some("index".into()));
    assert_eq!(writer.table("t").unwrap().attachment(), None);
    let waiting = blocked(second.open_to_attach("t"));
    let since = first.commit().unwrap();
    let attachment = AttachedSearchIndex { descriptor: "index".into(), since };
    assert_eq!(now(waiting).unwrap().attachment(), Some(&attachment));
}

#[test]
fn every_type_comes_back_as_its_column_stores_it() {
    let money = ColumnType::Numeric(Some(PrecisionAndScale { precision: 4, scale: 2 }));
    let number = |text: &str| Datum::Numeric(text.parse().unwrap());
    let (kinds, mut values): (Vec<_>, Vec<_>) = [
        (ColumnType::Text, Datum::Text("clé".into())),
        (money, number("-12.345")),
        (ColumnType::Integer, Datum::Null),
        (ColumnType::Double, Datum::Double(f64::NEG_INFINITY)),
        (ColumnType::Boolean, Datum::Bool(true)),
        (ColumnType::Timestamptz, Datum::Timestamp(-1)),
        (ColumnType::TextArray, Datum::TextArray(vec![None, Some(String::new())])),
    ]
    .into_iter()
    .unzip();
    let columns = kinds.into_iter().map(|kind| Column::new("c", kind)).collect();
    let schema = Schema { name: "t".into(), columns, key: 0 };
    let stored = schema.row(values.clone()).unwrap().values();
    values[1] = number("-12.35");
    assert_eq!(stored, values);
    let refused = [(0, Datum::Null, "23502"), (1, number("99.995"), "22003")];
    for (column, value, code) in refused.into_iter().chain([(2, Datum::Int(1 << 31), "22003")]) {
        let mut values = values.clone();
        values[column] = value;
        assert_eq!(state(schema.row(values)), code);
    }
}

#[test]
fn a_checkpoint_holds_its_moment_and_no_damage_goes_unnoticed() {
    let database = database(&[(1, 10)]);
    let checkpoint = Checkpoint::begin(&database);
    let mut later = begin(&database);
    now(add(&mut later, 1, 1)).unwrap();
    later.commit().unwrap();
    let mut file = Vec::new();
    checkpoint.write(&["note".into()], &mut file).unwrap();

    let (restored, notes) = Checkpoint::read(&mut &file[..]).unwrap();
    assert_eq!((restored.position(), notes), (Position(1), vec![Bytes::from("note")]));
    assert_eq!(select(&mut begin(&restored)), [(1, 10)]);
    for at in 0..file.len() {
        let mut damaged = file.clone();
        damaged[at] ^= 0x40;
        assert!(Checkpoint::read(&mut &damaged[..]).is_err(), "byte {at} was changed");
        assert!(Checkpoint::read(&mut &file[..at]).is_err(), "it was cut at {at}");
    }
}

#[test]
fn a_large_commit_with_ddl_keeps_the_ddl_of_those_that_go_ahead_of_it() {
    let database = database(&[(1, 10)]);
    let [mut large, mut small] = [(); 2].map(|()| begin(&database));
    let named = |name: &str| Schema { name: name.into(), ..schema() };
    now(large.create_table(named("loaded"))).unwrap();
    let table = now(large.open("loaded")).unwrap();
    now(large.insert(&table, row((2, 20)), OnConflict::Fail)).unwrap();
    let table = now(large.open_to_attach("t")).unwrap();
    large.attach(&table, Some("index".into()));
    let mut pending = PendingCommit::begin(&database, large.record(), Position(10));
    pending.write(usize::MAX).unwrap();

    now(small.create_table(named("other"))).unwrap();
    let table = now(small.open("t")).unwrap();
    let by_id = SecondaryIndexDefinition { name: "by_id".into(), column: 0 };
    now(small.create_index(&table, by_id)).unwrap();
    small.commit().unwrap();
    assert!(database.table("loaded").is_none());

    pending.publish().unwrap();
    assert_eq!(database.table("loaded").unwrap().live_rows(), 1);
    assert!(database.table("other").is_some());
    let table = database.table("t").unwrap();
    assert_eq!((table.indexes().len(), table.attachment().unwrap().since), (2, Position(10)));
}

#[test]
fn an_index_is_filled_in_steps_while_its_table_changes() {
    let database = Database::new();
    let mut setup = begin(&database);
    now(setup.create_table(schema())).unwrap();
    (0..100).for_each(|id| _ = now(insert(&mut setup, (id, id % 5), OnConflict::Fail)).unwrap());
    setup.commit().unwrap();
    let mut old_reader = repeatable(&database);

    let mut indexing = begin(&database);
    let table = now(indexing.open("t")).unwrap();
    let by_value = SecondaryIndexDefinition { name: "by_value".into(), column: 1 };
    now(indexing.create_index(&table, by_value)).unwrap();
    database.apply(&indexing.record()).unwrap();
    drop(indexing);

    // The index is lossy only for text, so once it is complete it gives no row too many.
    let expect_right_rows = |reader: &mut Transaction| {
        let table = now(statement(reader)).unwrap();
        for value in 0..7 {
            let [low, high] = [(); 2].map(|()| Some(Datum::Int(value)));
            let mut expected = select(reader);
            expected.retain(|row| table.has_unfilled_index() || row.1 == value);
            let found = reader.view(&table).rows(RowSelection::Values { column: 1, low, high });
            assert_eq!(sorted(found), expected);
        }
    };
    let mut steps = 0;
    while database.has_index_to_fill() {
        let mut writer = begin(&database);
        now(add(&mut writer, steps * 37 % 100, steps % 2)).unwrap();
        now(delete(&mut writer, steps * 11 % 100)).unwrap();
        now(insert(&mut writer, (100 + steps, 3), OnConflict::Fail)).unwrap();
        database.apply(&writer.record()).unwrap();
        drop(writer);
        database.clean(|| {});
        database.fill_index(5);
        expect_right_rows(&mut old_reader);
        expect_right_rows(&mut begin(&database));
        steps += 1;
    }
    assert!(steps >= 20);
    drop(old_reader);
    database.clean(|| {});
    expect_right_rows(&mut begin(&database));
}

#[test]
fn a_replaced_attachment_lasts_through_a_checkpoint_and_as_long_as_a_snapshot_sees_it() {
    let database = database(&[]);
    let attach = |descriptor: Option<Bytes>| {
        let mut transaction = begin(&database);
        let table = now(transaction.open_to_attach("t")).unwrap();
        transaction.attach(&table, descriptor);
        transaction.commit().unwrap()
    };
    let checkpoint = || {
        let mut bytes = Vec::new();
        Checkpoint::begin(&database).write(&[], &mut bytes).unwrap();
        bytes
    };
    let since = attach(Some("first".into()));
    let pin = database.snapshot("a pin");
    attach(Some("second".into()));
    attach(None);
    assert!(database.attachments_at(&database.snapshot("a search")).is_empty());

    let (loaded, _) = Checkpoint::read(&mut &checkpoint()[..]).unwrap();
    let seen = loaded.attachments_at(&loaded.snapshot_at(since, "a pin"));
    assert_eq!(seen["t"], AttachedSearchIndex { descriptor: "first".into(), since });
    assert!(!String::from_utf8_lossy(&checkpoint()).contains("second"));
    drop(pin);
    database.clean(|| ());
    assert!(!String::from_utf8_lossy(&checkpoint()).contains("first"));
}
