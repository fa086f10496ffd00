//! `snapdex verify`: an index against its table, row by row.
//!
//! A REPEATABLE READ transaction reads the table, and lends its snapshot to the searches as a
//! token, so writes may go on meanwhile. Both sides are read in the order of keys, a page at a
//! time, and merged.

mod readers;
mod table_value;

use std::collections::VecDeque;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::Value;
use snapdex_protocol::status::ClusterStatus;
use snapdex_schema::PrimaryKey;

use self::readers::{Hit, TableAndIndex, TableRow};
use crate::cluster_http_client::ClusterHttpClient;
use crate::cluster_location::ClusterLocation;
use crate::indexed_table::TableFinder;
use crate::terminal::{count, row_bar, say};

const DIFFERENCES_SHOWN: usize = 20;
const MAX_ATTEMPTS: usize = 3;

/// Compare an index with its table, row by row, at one snapshot
///
/// Every mapped value must be exactly the same. Writes may go on meanwhile. A side record whose
/// version is gone, on any replica that answers, counts as a difference. The exit code is 0 if the
/// two are equal, 1 if they differ, and 2 if they could not be compared.
#[derive(Args)]
pub struct Arguments {
    /// The index's name over HTTP, or else its table's
    table: String,
    #[command(flatten)]
    location: ClusterLocation,
}

/// What has been found so far.
#[derive(Default)]
struct RowDifferences {
    table_rows: u64,
    differences: u64,
    first_differences: Vec<String>,
}

pub async fn run(Arguments { table, location }: Arguments) -> Result<ExitCode> {
    let client = location.client()?;
    let compared = async {
        let finder = TableFinder::new(&client).await?;
        let index = finder.index_name(&table).await?;
        let (sides, mut findings) = compare_by_name(&client, finder, &index).await?;
        findings.note_orphans(&serde_json::from_value(client.get("/_status").await?)?, &index);
        ensure!(
            sides.has_source() || findings.differences > 0,
            "the index has the table's keys, but it keeps no _source, or only part of it, so \
             its values cannot be compared"
        );
        anyhow::Ok(findings)
    };
    let findings = compared.await.with_context(|| format!("cannot verify {table}"))?;

    let rows = count(findings.table_rows, "row");
    if findings.differences == 0 {
        say(format_args!("The index and the table {table} are equal: {rows} compared."));
        return Ok(ExitCode::SUCCESS);
    }
    let differences = count(findings.differences, "difference");
    say(format_args!("The index and the table {table} differ: {differences} in {rows}."));
    findings.first_differences.iter().for_each(|difference| say(format_args!("  {difference}")));
    say("The table is right. To build the index from it again, run `snapdex rebuild`.");
    Ok(ExitCode::FAILURE)
}

/// Starts again if the name has passed to another table meanwhile, since the two sides may then be of
/// different tables.
async fn compare_by_name<'a>(
    client: &'a ClusterHttpClient,
    mut finder: TableFinder<'a>,
    index: &str,
) -> Result<(TableAndIndex<'a>, RowDifferences)> {
    let table_of =
        |finder: &TableFinder| finder.listed(index).map(|it| (it.database.clone(), it.oid));
    for _ in 0..MAX_ATTEMPTS {
        let comparing = async {
            let found = finder.by_index_name(index).await?;
            let sides = TableAndIndex::open(client, index, found).await?;
            compare(&sides).await.map(|findings| (sides, findings))
        };
        let outcome = comparing.await;
        let compared = table_of(&finder);
        finder = TableFinder::new(client).await?;
        if table_of(&finder).is_none_or(|present| Some(present) == compared) {
            return outcome;
        }
    }
    bail!("its name keeps passing from one table to another")
}

async fn compare(sides: &TableAndIndex<'_>) -> Result<RowDifferences> {
    let index_rows = sides.count_index().await?;
    let bar = row_bar("Comparing", index_rows);
    let mut findings = RowDifferences::default();
    let mut after = None;
    let mut rows = Vec::new();
    loop {
        let refill = async {
            if rows.is_empty() {
                rows = sides.table_page(after.as_ref()).await?;
            }
            Ok(())
        };
        let ((), hits) = tokio::try_join!(refill, sides.index_page(after.as_ref()))?;
        // Only keys up to the end of the shorter page can be compared yet.
        let ends = [rows.last().map(|row| &row.key), hits.last().map(|hit| &hit.key)];
        let Some(end) = ends.into_iter().flatten().min().cloned() else { break };
        findings.merge(
            sides.key(),
            sides.columns(),
            rows.extract_if(.., |row| row.key <= end),
            hits.into_iter().filter(|hit| hit.key <= end).collect(),
        );
        bar.set_position(findings.table_rows);
        after = Some(end);
    }
    // This catches a key that the index holds twice, once on each side of a page's end.
    if index_rows != findings.table_rows {
        findings.note(format!("the index counts {}", count(index_rows, "row")));
    }
    Ok(findings)
}

impl RowDifferences {
    /// Compares the same range of keys on both sides.
    fn merge(
        &mut self,
        key: &PrimaryKey,
        columns: &[String],
        rows: impl Iterator<Item = TableRow>,
        mut hits: VecDeque<Hit>,
    ) {
        let surplus = |hit: Hit| {
            format!("key {}: the index has a row that the table has not", key.print(&hit.key))
        };
        for row in rows {
            self.table_rows += 1;
            while let Some(hit) = hits.pop_front_if(|hit| hit.key < row.key) {
                self.note(surplus(hit));
            }
            match hits.pop_front_if(|hit| hit.key == row.key) {
                Some(hit) => self.compare_values(key, columns, &row, &hit),
                None => self.note(format!("key {}: the index lacks this row", key.print(&row.key))),
            }
        }
        hits.into_iter().for_each(|hit| self.note(surplus(hit)));
    }

    fn compare_values(&mut self, key: &PrimaryKey, columns: &[String], row: &TableRow, hit: &Hit) {
        for (column, cell) in columns.iter().zip(&row.cells) {
            let found = hit.source.get(column);
            if !found.is_some_and(|found| cell.equals(found)) {
                let key = key.print(&row.key);
                let found = found.map_or("absent".into(), Value::to_string);
                self.note(format!(
                    "key {key}: {column} is {cell} in the table, {found} in the index"
                ));
            }
        }
    }

    fn note_orphans(&mut self, status: &ClusterStatus, table: &str) {
        let indexes = status.indexes.iter().filter(|index| index.name == table);
        for shard in indexes.flat_map(|index| &index.shards) {
            for replica in &shard.replicas {
                let orphans = replica.report.as_ref().map_or(0, |r| r.orphaned_side_records);
                if orphans > 0 {
                    let orphans = count(orphans, "orphaned side record");
                    self.note(format!("shard {} on {} has {orphans}", shard.number, replica.node));
                }
            }
        }
    }

    fn note(&mut self, difference: String) {
        self.differences += 1;
        if self.first_differences.len() < DIFFERENCES_SHOWN {
            self.first_differences.push(difference);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use snapdex_schema::{Key, KeyType};

    use super::table_value::TableValue;
    use super::*;

    #[test]
    fn each_kind_of_difference_is_found() {
        let row = |(key, price): (i64, i64)| TableRow {
            key: Key::Int(key),
            cells: vec![TableValue::Plain(price.into())],
        };
        let hit =
            |(key, price): (i64, i64)| Hit { key: Key::Int(key), source: json!({"price": price}) };
        let rows = [(1, 10), (2, 20), (4, 40), (5, 50)].map(row);
        let hits = [(1, 10), (3, 30), (4, 41), (5, 50), (5, 50)].map(hit);

        let mut findings = RowDifferences::default();
        findings.merge(
            &PrimaryKey::single("id", KeyType::Int),
            &["price".into()],
            rows.into_iter(),
            hits.into(),
        );
        let expected = [
            "key 2: the index lacks this row",
            "key 3: the index has a row that the table has not",
            "key 4: price is 40 in the table, 41 in the index",
            "key 5: the index has a row that the table has not",
        ];
        assert_eq!(findings.first_differences, expected);
    }
}
