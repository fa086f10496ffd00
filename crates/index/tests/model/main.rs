//! Real replicas against a naive model, in seeded runs.
//!
//! A toy database runs random transactions, builds an index while it does, and restarts. Two nodes
//! hear of it late, twice or out of order, while they seal, merge, crash and copy each other. All
//! along they are asked about new snapshots and old, and each reply must be justified:
//!
//! - An answer is exactly the model's.
//! - "Behind" comes only from a replica that really lacks something.
//! - "Closed" comes only for a transaction that has ended, or a snapshot from before the build's.
//!
//! `SEED=7` replays one run, and `SEEDS=5000` makes more of them.

#[path = "../common/mod.rs"]
mod common;
mod database;
mod log;
mod node;

use std::collections::BTreeMap;
use std::thread;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use snapdex_index::{State, Unproven};
use snapdex_mvcc::Snapshot;

use crate::common::{SHARD, read};
use crate::database::{Build, Database};
use crate::node::Node;

const STEPS: usize = 2000;

/// The most snapshots that a run keeps open.
const SNAPSHOTS: usize = 24;

/// What must each happen often, or the runs prove less than they seem to.
const CORNERS: [&str; 9] = [
    "answers",
    "answers with own changes",
    "answers with a key twice",
    "answers that skip a commit",
    "refusals as behind",
    "refusals as closed",
    "merges and discards",
    "crashes",
    "installs",
];

#[derive(Debug, Default)]
struct Tally(BTreeMap<&'static str, u64>);

/// A snapshot, and whether it was taken after the build's.
type Question = (Snapshot, bool);

#[test]
fn every_view_is_the_models() {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    if let Some(seed) = number("SEED") {
        return run(seed, &mut Tally::default());
    }
    let seeds: Vec<u64> = (0..number("SEEDS").unwrap_or(96)).collect();
    let mut total = Tally::default();
    for seeds in seeds.chunks(8) {
        let runs: Vec<_> = seeds.iter().map(|&seed| spawn_run(seed)).collect();
        for (corner, count) in runs.into_iter().flat_map(|run| run.join().unwrap().0) {
            *total.0.entry(corner).or_default() += count;
        }
    }
    println!("{total:#?}");
    for corner in CORNERS {
        assert!(total.0.get(corner) >= Some(&(seeds.len() as u64)), "too few {corner}");
    }
}

/// The thread is named after the seed, so that any panic says how to replay it.
fn spawn_run(seed: u64) -> thread::JoinHandle<Tally> {
    let work = move || {
        let mut tally = Tally::default();
        run(seed, &mut tally);
        tally
    };
    thread::Builder::new().name(format!("SEED={seed}")).spawn(work).unwrap()
}

fn run(seed: u64, tally: &mut Tally) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut database = Database::new(rng.random_range(3..30));
    (0..rng.random_range(0..300)).for_each(|_| database.step(rng));
    database.build = Build::Capturing;
    let (mut node, mut peer) = (Node::new(database.position), Node::new(database.position));

    let mut questions: Vec<Question> = Vec::new();
    let mut earlier = node.replica.state();
    for _ in 0..STEPS {
        (0..rng.random_range(0..4)).for_each(|_| database.step(rng));
        std::mem::swap(&mut node, &mut peer);
        node.step(&database, &peer, rng, tally);

        if questions.len() == SNAPSHOTS {
            questions.swap_remove(rng.random_range(0..SNAPSHOTS));
        }
        questions.push(database.statement(rng));
        for question in
            [questions.last().unwrap(), &questions[rng.random_range(0..questions.len())]]
        {
            check(&database, &node.replica.state(), node.is_caught_up(&database), question, tally);
            // A state that a search still holds is not disturbed by anything since.
            check(&database, &earlier, false, question, tally);
        }
        if rng.random_bool(0.05) {
            earlier = node.replica.state();
        }
    }

    database.wind_down();
    questions.push(database.statement(rng));
    for mut node in [node, peer] {
        node.catch_up(&database);
        node.come_to_rest();
        node.crash();
        let state = node.replica.state();
        questions.iter().for_each(|question| check(&database, &state, true, question, tally));
        assert_eq!(node.replica.stream(), database.log.stream());
        assert_eq!(state.stats().unresolved_writers, 0);
    }
}

fn check(
    database: &Database,
    state: &State,
    caught_up: bool,
    question: &Question,
    tally: &mut Tally,
) {
    let (snapshot, after_base) = question;
    let own = snapshot.own.as_ref().and_then(|own| Some((own.writer, own.marks.get(SHARD)?)));
    match read(state, snapshot) {
        Ok(rows) => {
            assert_eq!(rows, database.read(snapshot), "at {snapshot:?}");
            tally.count("answers");
            tally.count_if("answers with own changes", own.is_some());
            tally.count_if(
                "answers with a key twice",
                rows.windows(2).any(|two| two[0].0 == two[1].0),
            );
            tally.count_if("answers that skip a commit", database.skips_a_commit(snapshot));
        }
        Err(Unproven::Behind) => {
            let own_is_unsent =
                own.is_some_and(|(writer, mark)| !database.log.holds(writer.incarnation, mark));
            assert!(!caught_up || !database.is_built() || own_is_unsent, "behind {snapshot:?}");
            tally.count("refusals as behind");
        }
        Err(Unproven::Closed) => {
            let own_has_ended = own.is_some_and(|(writer, _)| !database.is_running(writer));
            assert!(own_has_ended || !after_base, "closed {snapshot:?}");
            tally.count("refusals as closed");
        }
        Err(Unproven::Failed(reason)) => panic!("{reason}"),
    }
}

impl Tally {
    fn count(&mut self, corner: &'static str) {
        self.count_if(corner, true);
    }

    fn count_if(&mut self, corner: &'static str, happened: bool) {
        *self.0.entry(corner).or_default() += u64::from(happened);
    }
}
