//! The table, its index and its edits.

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Map, Value, json};
use snapdex_tests::Sql;

use super::columns::{COLUMNS, Column, KEYS, Key};
use super::partitions;

/// Each row has a number `n` below this, which is not mapped.
pub const ROWS: u32 = 120;

pub struct Table {
    pub name: String,
    pub key: &'static Key,
    pub is_partitioned: bool,
}

/// The rows that a session may edit, so that two sessions never conflict.
#[derive(Clone, Copy)]
pub enum Rows {
    Even,
    Odd,
}

impl Table {
    /// Half of its rows come from the build, and half are captured.
    pub fn create(sql: &mut Sql, seed: u64, random: &mut StdRng) -> Result<Table> {
        let table = Table {
            name: format!("t{seed}"),
            key: &KEYS[seed as usize % KEYS.len()],
            is_partitioned: seed as usize / KEYS.len() % 2 == 1,
        };
        let name = &table.name;
        let columns = Vec::from_iter(COLUMNS.iter().map(Column::definition)).join(", ");
        let create =
            format!("CREATE TABLE {name} (n integer, {columns}, {})", table.key.definition);
        if table.is_partitioned {
            sql.run(&format!("{create} PARTITION BY RANGE ({})", table.key.columns))?;
            partitions::create(&table, sql)?;
        } else {
            sql.run(&create)?;
        }
        sql.run(&table.insert(0..ROWS / 2, random))?;
        let mut properties = Map::new();
        for column in COLUMNS {
            properties.insert(column.name.into(), serde_json::from_str::<Value>(column.mapping)?);
        }
        let body = json!({
            "settings": {"number_of_shards": random.random_range(1..=4), "number_of_replicas": random.random_range(0..=2)},
            "mappings": {"properties": properties},
        });
        sql.run(&format!("SELECT snapdex.create_index('{name}', '{body}')"))?;
        sql.run(&table.insert(ROWS / 2..ROWS, random))?;
        Ok(table)
    }

    /// Updates, deletes and replaces a few rows.
    pub fn edit(&self, sql: &mut Sql, rows: Rows, random: &mut StdRng) -> Result<()> {
        let name = &self.name;
        for _ in 0..6 {
            let n = random.random_range(0..ROWS / 2) * 2 + rows as u32;
            let delete = format!("DELETE FROM {name} WHERE n = {n}");
            let column = Column::draw(random);
            sql.run(&match random.random_range(0..5) {
                0 => delete,
                1 | 2 => format!("{delete}; {}", self.insert(n..n + 1, random)),
                _ => {
                    let cell = column.draw_cell(random);
                    format!("UPDATE {name} SET {} = {cell} WHERE n = {n}", column.column_name())
                }
            })?;
        }
        Ok(())
    }

    fn insert(&self, numbers: std::ops::Range<u32>, random: &mut StdRng) -> String {
        let names = Vec::from_iter(COLUMNS.iter().map(Column::column_name)).join(", ");
        let rows = Vec::from_iter(numbers.map(|n| {
            let cells = Vec::from_iter(COLUMNS.iter().map(|column| column.draw_cell(random)));
            let key = self.key.values.replace("{n}", &n.to_string());
            format!("({n}, {key}, {})", cells.join(", "))
        }));
        let key = self.key.columns;
        format!("INSERT INTO {} (n, {key}, {names}) VALUES {}", self.name, rows.join(", "))
    }
}
