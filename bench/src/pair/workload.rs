//! The rows, searches and writes that both builds get. All of them follow from the seed.
//!
//! Writes are divided into *lanes* that have no row in common, and each lane is written in order. So two
//! clusters that have taken the same writes hold the same rows, however their sessions interleaved.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use snapdex_larkspur::{Catalogue, Random, Zipf, table};
use tokio_postgres::Client;

use super::clusters::ClusterPair;
use super::options::Case;
use crate::system::{Snapdex, SystemUnderTest, Table};
use crate::traffic::{LoadDriverNumber, RowChooser, ShortWrite, WriteSession};
use crate::varied::{RequestKind, RowChange, Schema, TableName, chosen_kinds, load_table};

/// This share of the searches of drawn tables come from a pool of popular ones.
const REPEATED_PERCENT: u64 = 30;
const POPULAR_SEARCHES: u64 = 1_000;

pub struct Workload {
    seed: u64,
    pub rows: u64,
    tables: Tables,
}

enum Tables {
    /// Larkspur's listings. A store that generates them needs no `COPY`.
    Listings { catalogue: Box<Catalogue>, is_generated: bool },
    /// The tables of `varied` that its usual kinds of request search.
    Drawn { schemas: Arc<[Schema]>, kinds: Vec<RequestKind> },
}

pub struct Search {
    pub index: &'static str,
    pub body: String,
    pub uses_cache: bool,
}

/// An endless series of writes to one share of the rows.
pub struct Lane<'a> {
    workload: &'a Workload,
    seat: LoadDriverNumber,
    random: Random,
    ranks: Option<RowChooser>,
    changes: u64,
}

pub enum Write {
    Listings(ShortWrite),
    Statement(String),
}

/// A session with one build's database.
pub enum Writer<'a> {
    Listings(WriteSession, &'a Catalogue),
    Statements(Client),
}

impl Workload {
    pub fn new(case: Case, seed: u64, rows: u64) -> Workload {
        let tables = match case {
            Case::Varied => {
                let mut schemas = Schema::draw_all(seed, rows);
                schemas.retain(|schema| schema.table != TableName::Passages);
                let kinds = chosen_kinds(&[]).expect("no pattern can be unknown");
                Tables::Drawn { schemas: schemas.into(), kinds }
            }
            _ => Tables::Listings {
                catalogue: Catalogue::new(seed, rows).into(),
                is_generated: case == Case::Leaf,
            },
        };
        Workload { seed, rows, tables }
    }

    pub async fn load(&self, system: &Snapdex, copies: u16) -> Result<()> {
        match &self.tables {
            Tables::Listings { catalogue, is_generated: true } => {
                system.index_generated(&Table::listings(catalogue)).await
            }
            Tables::Listings { catalogue, .. } => {
                system.load(&Table::listings(catalogue)).await.map(drop)
            }
            Tables::Drawn { schemas, .. } => {
                let tables = (0..schemas.len()).map(|at| load_table(system, schemas, at, copies));
                try_join_all(tables).await.map(drop)
            }
        }
    }

    /// The families of requests that are measured apart. Larkspur's mix is not divided.
    pub fn families(&self) -> Vec<&str> {
        let Tables::Drawn { kinds, .. } = &self.tables else { return Vec::new() };
        let mut families = Vec::from_iter(kinds.iter().filter_map(|it| it.name.split('/').next()));
        families.dedup();
        families
    }

    /// The search with this number, of a family or else of the whole mix.
    pub fn search(&self, family: Option<&str>, number: u64, uses_cache: bool) -> Search {
        let mut random = Random::new(!self.seed).fork(number);
        match &self.tables {
            Tables::Listings { catalogue, .. } => {
                Search { index: table::NAME, body: catalogue.search(&mut random).body, uses_cache }
            }
            Tables::Drawn { schemas, kinds } => {
                let mut number = number;
                if random.percent(REPEATED_PERCENT) {
                    number = Zipf::new(POPULAR_SEARCHES, 1).draw(&mut random);
                }
                let mut random = Random::new(self.seed).fork(number);
                let kinds = kinds.iter().filter(|it| it.name.starts_with(family.unwrap_or("")));
                let kinds = Vec::from_iter(kinds);
                let kind = kinds[random.below(kinds.len() as u64) as usize];
                let request = kind.request(schemas, self.seed, number);
                Search { index: request.index, body: request.body.to_string(), uses_cache }
            }
        }
    }

    /// Divides the writes. This may be done only once for a pair of clusters.
    pub fn lanes(&self, count: u64) -> Vec<Lane<'_>> {
        let lane = |number: u64| {
            let seat = LoadDriverNumber { number, of: count };
            let random = Random::new(!self.seed).fork(!number);
            Lane { workload: self, seat, random, ranks: None, changes: 0 }
        };
        (0..count).map(lane).collect()
    }

    /// Opens `count` sessions with each build's database.
    pub async fn writers(&self, pair: &ClusterPair, count: usize) -> Result<Vec<[Writer<'_>; 2]>> {
        let open = async |system: &Snapdex| {
            anyhow::Ok(match &self.tables {
                Tables::Listings { catalogue, .. } => {
                    Writer::Listings(WriteSession::open(system).await?, catalogue)
                }
                Tables::Drawn { .. } => Writer::Statements(system.session().await?),
            })
        };
        let mut writers = Vec::new();
        for _ in 0..count {
            writers.push(tokio::try_join!(open(&pair.systems[0]), open(&pair.systems[1]))?.into());
        }
        Ok(writers)
    }
}

impl Lane<'_> {
    pub fn next_write(&mut self) -> Write {
        match &self.workload.tables {
            Tables::Listings { catalogue, .. } => {
                let new_ranks = || RowChooser::for_seat(Catalogue::clone(catalogue), self.seat);
                let ranks = self.ranks.get_or_insert_with(new_ranks);
                let write = ShortWrite::draw(catalogue, ranks, &mut self.random);
                write.finish(ranks, write.intended_outcome());
                Write::Listings(write)
            }
            // Every lane goes through all the changes, and keeps those of its own rows.
            Tables::Drawn { schemas, .. } => loop {
                let schema = &schemas[self.changes as usize % schemas.len()];
                let number = self.changes / schemas.len() as u64;
                self.changes += 1;
                let change = RowChange::draw(schema, self.workload.seed, number);
                if change.row() % self.seat.of == self.seat.number {
                    return Write::Statement(change.statement(schema));
                }
            },
        }
    }
}

impl Writer<'_> {
    /// Makes a write exactly once, trying again if it is refused.
    pub async fn run(&self, pair: &ClusterPair, write: &Write) -> Result<()> {
        let attempt = || async move {
            match (self, write) {
                (Writer::Listings(session, catalogue), Write::Listings(write)) => {
                    let outcome = session.run(write, catalogue, false).await;
                    if outcome.is_err() {
                        session.roll_back().await?;
                    }
                    ensure!(outcome? == write.intended_outcome(), "a write did not find its rows");
                    Ok(())
                }
                (Writer::Statements(session), Write::Statement(statement)) => {
                    Ok(session.batch_execute(statement).await?)
                }
                _ => unreachable!("the writer and the write come from one workload"),
            }
        };
        pair.until_admitted(attempt).await
    }
}
