//! What Snapdex needs when its database is PostgreSQL: settings, and a scan.
//!
//! PostgreSQL has no `snapdex.scan`. So the listings are read out in plain SQL at the same snapshot,
//! and the stand-in's oracle works the answer out from them here in the driver.

use std::pin::pin;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde_json::Value as Json;
use snapdex_larkspur::table::{self, NAME};
use snapdex_schema::{Field, FieldType, Key, Mapping, Row, Value};
use snapdex_tests::{Cluster, scan_rows};
use tokio::task::spawn_blocking;
use tokio_postgres::Client;

use super::postgres::matching;
use super::table::first_row;
use super::{PinnedSnapshot, SystemUnderTest};

const SETTINGS: [&str; 3] =
    ["shared_buffers = '4GB'", "max_wal_size = '8GB'", "max_connections = 900"];
const READERS: usize = 8;
const CHUNK_BYTES: usize = 1 << 20;

/// Whole lines of `COPY`'s text. No value of a listing needs an escape.
struct CopyTextLines {
    chunks: Vec<String>,
    mapping: Mapping,
}

/// Gives PostgreSQL the memory that it would have in earnest.
pub fn tune(cluster: &Cluster) -> Result<()> {
    // A standby must allow as many connections as its primary, so the standbys come first.
    for store in cluster.stores().into_iter().rev() {
        let mut sql = cluster.sql_on(&store.name)?;
        SETTINGS
            .iter()
            .try_for_each(|each| sql.run(&format!("ALTER SYSTEM SET {each}")).map(drop))?;
        cluster.kill(&store.name)?;
        cluster.restart(&store.name)?;
    }
    cluster.wait_for_green()
}

/// The answer to `body` at a pin, from every row that the pin sees.
pub async fn scan(system: &dyn SystemUnderTest, pin: &PinnedSnapshot, body: &str) -> Result<Bytes> {
    let read = async |reader: usize| {
        let session = pin.import(system).await?;
        let copy =
            format!("COPY (SELECT * FROM {NAME} WHERE abs(id) % {READERS} = {reader}) TO STDOUT");
        let mut lines = pin!(session.copy_out(&copy).await?);
        let mut chunks = vec![String::new()];
        while let Some(line) = lines.try_next().await? {
            match chunks.last_mut() {
                Some(chunk) if chunk.len() < CHUNK_BYTES => chunk.push_str(str::from_utf8(&line)?),
                _ => chunks.push(str::from_utf8(&line)?.into()),
            }
        }
        anyhow::Ok(chunks)
    };
    let chunks = try_join_all((0..READERS).map(read)).await?.into_iter().flatten().collect();
    answer(chunks, body).await
}

/// A search and a scan by one statement. SQL picks the rows that match, so there must be no scores.
pub async fn search_and_scan(session: &Client, body: &str) -> Result<[Bytes; 2]> {
    let condition = matching(&serde_json::from_str::<Json>(body)?["query"])?;
    let columns: Vec<_> = table::mapping().fields.into_iter().map(|field| field.name).collect();
    let statement = format!(
        r"SELECT snapdex.search('{NAME}', '{}'), string_agg(concat_ws(E'\t', id, {}), E'\n')
          FROM {NAME} WHERE {condition}",
        body.replace('\'', "''"),
        columns.join(", ")
    );
    let mut cells = first_row(session, &statement).await?;
    let found = cells.remove(0);
    Ok([found.into(), answer(cells, body).await?])
}

async fn answer(chunks: Vec<String>, body: &str) -> Result<Bytes> {
    let lines = CopyTextLines { chunks, mapping: table::mapping() };
    let body = body.to_owned();
    Ok(spawn_blocking(move || scan_rows(NAME, &lines.mapping, &body, &lines)).await??.into())
}

impl snapdex_oracle::TableRows for CopyTextLines {
    fn chunks(&self) -> usize {
        self.chunks.len()
    }

    fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row)) {
        for line in self.chunks[chunk].lines() {
            each(row(&self.mapping, line).expect("the table holds listings"));
        }
    }
}

fn row(mapping: &Mapping, line: &str) -> Result<Row> {
    let mut cells = line.split('\t');
    let key = Key::Int(cells.next().context("the line is empty")?.parse()?);
    let value = |(field, cell): (&Field, &str)| {
        Ok(match field.kind {
            _ if cell == r"\N" => Value::Null,
            FieldType::Long | FieldType::Integer => Value::Int(cell.parse()?),
            FieldType::Date => Value::Date(cell.parse::<jiff::Timestamp>()?.as_microsecond()),
            FieldType::Keyword if field.is_multi_valued => {
                let tags = cell.split(['{', ',', '}']).filter(|tag| !tag.is_empty());
                Value::Texts(tags.map(|tag| Some(tag.trim_matches('"').into())).collect())
            }
            _ => Value::Text(cell.into()),
        })
    };
    Ok(Row { key, values: mapping.fields.iter().zip(cells).map(value).collect::<Result<_>>()? })
}
