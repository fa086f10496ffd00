//! The partitions of a table, and commands on them.
//!
//! The table has a range of keys in `_low`. The default partition `_rest` has the others, which it
//! divides by their hashes.

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;
use snapdex_tests::Sql;

use super::table::{ROWS, Table};

const HASHES: u32 = 3;

pub fn create(table: &Table, sql: &mut Sql) -> Result<()> {
    let Table { name, key, .. } = table;
    let least = Vec::from_iter(key.columns.split(',').map(|_| "MINVALUE")).join(", ");
    let middle = key.values.replace("{n}", &(ROWS / 3).to_string());
    sql.run(&format!(
        "CREATE TABLE {name}_low PARTITION OF {name} FOR VALUES FROM ({least}) TO ({middle});
         CREATE TABLE {name}_rest PARTITION OF {name} DEFAULT PARTITION BY HASH ({})",
        key.columns
    ))?;
    for hash in 0..HASHES {
        sql.run(&format!("CREATE TABLE {name}_{hash} PARTITION OF {name}_rest {}", bounds(hash)))?;
    }
    Ok(())
}

/// Takes a partition's rows out of the table in one of four ways, and puts most of them back.
pub fn replace_one(table: &Table, sql: &mut Sql, way: usize, random: &mut StdRng) -> Result<()> {
    let hash = random.random_range(0..HASHES);
    let it = format!("{}_{hash}", table.name);
    let parent = format!("{}_rest", table.name);
    let bounds = bounds(hash);
    let is_lost = format!("n % 7 = {}", random.random_range(0..7));
    let keep = format!("CREATE TEMP TABLE kept AS SELECT * FROM {it} WHERE NOT {is_lost}");
    let put_back = format!("INSERT INTO {it} TABLE kept; DROP TABLE kept");
    let detach = format!("ALTER TABLE {parent} DETACH PARTITION {it}");
    let delete = format!("DELETE FROM {it} WHERE {is_lost}");
    let attach = format!("ALTER TABLE {parent} ATTACH PARTITION {it} {bounds}");
    let recreate = format!("DROP TABLE {it}; CREATE TABLE {it} PARTITION OF {parent} {bounds}");
    let commands = match way % 4 {
        0 => [detach + " CONCURRENTLY", delete, attach],
        1 => [detach, delete, attach],
        2 => [keep, format!("TRUNCATE {it}"), put_back],
        _ => [keep, recreate, put_back],
    };
    commands.iter().try_for_each(|command| sql.run(command).map(drop))
}

/// The same within a transaction, which may then roll it back.
pub fn replace_one_under_savepoint(
    table: &Table,
    sql: &mut Sql,
    random: &mut StdRng,
) -> Result<()> {
    sql.run("SAVEPOINT before")?;
    replace_one(table, sql, random.random_range(1..4), random)?;
    sql.run(if random.random() { "RELEASE before" } else { "ROLLBACK TO before" }).map(drop)
}

fn bounds(hash: u32) -> String {
    format!("FOR VALUES WITH (MODULUS {HASHES}, REMAINDER {hash})")
}
