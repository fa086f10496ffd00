//! The row store, driven as a SQL layer would drive it.

mod cleanup;
mod concurrency;
mod ddl;
mod generated_rows;
mod isolation;
mod model;

use std::pin::Pin;

use futures::FutureExt;
use snapdex_rows::*;

/// A database with the table `t (id, value)`, indexed on `value`, and these rows in it.
fn database(rows: &[(i64, i64)]) -> Database {
    let database = Database::new();
    let mut setup = begin(&database);
    now(setup.create_table(schema())).unwrap();
    let table = now(setup.open("t")).unwrap();
    now(setup.create_index(&table, SecondaryIndexDefinition { name: "by_value".into(), column: 1 })).unwrap();
    for &row in rows {
        now(insert(&mut setup, row, OnConflict::Fail)).unwrap();
    }
    setup.commit().unwrap();
    database
}

fn schema() -> Schema {
    let columns = ["id", "value"].map(|name| Column::new(name, ColumnType::BigInt));
    Schema { name: "t".into(), columns: columns.into(), key: 0 }
}

fn begin(database: &Database) -> Transaction {
    Transaction::begin(database, "a test")
}

/// A REPEATABLE READ transaction that has its snapshot.
fn repeatable(database: &Database) -> Transaction {
    let mut transaction = begin(database);
    transaction.set_isolation(Isolation::RepeatableRead).unwrap();
    transaction.begin_statement().unwrap();
    transaction
}

/// The result of something that must not wait.
#[track_caller]
fn now<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("it should not have had to wait")
}

/// Starts something that must wait.
#[track_caller]
fn blocked<F: Future>(future: F) -> Pin<Box<F>> {
    let mut future = Box::pin(future);
    assert!(future.as_mut().now_or_never().is_none(), "it should have had to wait");
    future
}

#[track_caller]
fn state<T>(result: Result<T>) -> &'static str {
    result.err().expect("it should have failed").state.0
}

fn pair(version: Version) -> (i64, i64) {
    let [Datum::Int(id), Datum::Int(value)] = version.row.values()[..] else { panic!("not of t") };
    (id, value)
}

fn sorted(versions: impl Iterator<Item = Version>) -> Vec<(i64, i64)> {
    let mut rows: Vec<_> = versions.map(pair).collect();
    rows.sort();
    rows
}

async fn statement(transaction: &mut Transaction) -> Result<Table> {
    transaction.begin_statement()?;
    transaction.open_before_reading("t").await
}

fn select(transaction: &mut Transaction) -> Vec<(i64, i64)> {
    let table = now(statement(transaction)).unwrap();
    sorted(transaction.view(&table).rows(RowSelection::All))
}

fn row((id, value): (i64, i64)) -> Row {
    schema().row(vec![Datum::Int(id), Datum::Int(value)]).unwrap()
}

async fn insert(
    transaction: &mut Transaction,
    values: (i64, i64),
    on_conflict: OnConflict,
) -> Result<Option<(i64, i64)>> {
    let table = statement(transaction).await?;
    Ok(match transaction.insert(&table, row(values), on_conflict).await? {
        InsertOutcome::Done => None,
        InsertOutcome::Conflict(rival) => Some(pair(rival)),
    })
}

/// Finds the rows with key `id`, and locks their newest versions.
async fn lock(transaction: &mut Transaction, id: i64) -> Result<(Table, Vec<Version>)> {
    let table = statement(transaction).await?;
    let mut locked = Vec::new();
    for version in transaction.view(&table).get(&Key::Int(id)) {
        locked.extend(match transaction.lock(&table, &version).await? {
            RowLockOutcome::Unchanged => Some(version),
            RowLockOutcome::Newer(newer) => Some(newer),
            RowLockOutcome::Gone => None,
        });
    }
    Ok((table, locked))
}

/// Updates, or with `None` deletes, what [`lock`] finds. Returns how many rows that was.
async fn change(
    transaction: &mut Transaction,
    id: i64,
    to: impl Fn((i64, i64)) -> Option<(i64, i64)>,
) -> Result<usize> {
    let (table, locked) = lock(transaction, id).await?;
    for version in &locked {
        match to(pair(version.clone())) {
            Some(values) => transaction.update(&table, version, row(values)).await?,
            None => transaction.delete(&table, version).await?,
        }
    }
    Ok(locked.len())
}

async fn add(transaction: &mut Transaction, id: i64, amount: i64) -> Result<usize> {
    change(transaction, id, |(id, value)| Some((id, value + amount))).await
}

async fn delete(transaction: &mut Transaction, id: i64) -> Result<usize> {
    change(transaction, id, |_| None).await
}

async fn rekey(transaction: &mut Transaction, id: i64, new_id: i64) -> Result<usize> {
    change(transaction, id, |(_, value)| Some((new_id, value))).await
}
