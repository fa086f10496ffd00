//! Real replicas against a naive model, in seeded runs.
//!
//! A toy database runs random transactions, builds an index while it does, moves the horizon, and
//! restarts. Two nodes hear of it late, twice or out of order, while they seal, merge, clean up,
//! crash and copy each other. All along they are asked about new snapshots and old, open and
//! closed, and each reply must be justified:
//!
//! - An answer is exactly the model's, even at a snapshot that has been closed.
//! - "Behind" comes only from a replica that really lacks something.
//! - "Closed" comes only for a closed snapshot that a horizon has let go, a transaction that has
//!   ended, or a snapshot from before the build's.
//!
//! A replica must also pin exactly the versions that the horizon needs, and end with no others.
//!
//! `SEED=7` replays one run, and `SEEDS=5000` makes more of them.

#[allow(dead_code)]
#[path = "../common/mod.rs"]
mod common;
mod database;
mod log;
mod node;
#[path = "../common/relation.rs"]
mod relation;
mod view_limits;

use std::collections::BTreeMap;
use std::thread;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use snapdex_index::{CatchUpError, ReplicaState};
use snapdex_mvcc::Snapshot;
use snapdex_planted_bugs::Bug;

use crate::common::SHARD;
use crate::database::{BuildPhase, Database, Workload};
use crate::node::Node;
use crate::relation::Relation;

const SEEDS: u64 = 96;
const VIEW_SEEDS: u64 = 32;
const STEPS: usize = 2000;

const WRONG_ANSWER: &str = "a wrong answer";

/// The most snapshots that a run asks about at a time.
const SNAPSHOTS: usize = 24;

/// The first few of them are seldom closed or replaced, like the pins of long reports.
const REPORTS: usize = 2;

/// What must each happen about once a run or more, or the runs prove less than they seem to.
const CORNERS: [&str; 14] = [
    "answers",
    "answers with own changes",
    "answers with a key twice",
    "answers that skip a commit",
    "answers behind the horizon",
    "answers after closing",
    "refusals as behind",
    "refusals as closed",
    "refusals after closing",
    "merges and discards",
    "cleanups",
    "new history segments",
    "crashes",
    "installs",
];

const ASSEMBLY_CORNERS: [&str; 2] = ["checkpoints during assembly", "merges during assembly"];

/// The steps of a cleanup, each of which must be cut short in at least one run in four.
const CRASHES: [&str; 4] = [
    "crashes before a merge is written",
    "crashes before a merge is taken in",
    "crashes before a cleanup is saved",
    "crashes before a checkpoint is taken in",
];

#[derive(Debug, Default)]
struct EventCounts(BTreeMap<&'static str, u64>);

struct ModelQuery {
    snapshot: Snapshot,
    /// Whether it was taken after the build's.
    after_backfill: bool,
    /// Whether horizons must still keep it.
    is_open: bool,
}

#[test]
fn every_view_is_the_models() {
    check_seeds(Relation::Table, Workload::Short, &CORNERS);
}

#[test]
fn every_view_of_a_long_transaction_is_the_models() {
    check_seeds(
        Relation::Table,
        Workload::Long,
        &["answers after many own commands", "merges and discards"],
    );
}

#[test]
fn the_documents_of_a_view_are_the_join_of_its_visible_rows() {
    // Few of the keys are roots, so only long transactions see one twice often enough.
    let corners = CORNERS.into_iter().filter(|&corner| corner != "answers with a key twice");
    check_seeds(Relation::View, Workload::Short, &Vec::from_iter(corners.chain(ASSEMBLY_CORNERS)));
}

#[test]
fn a_long_transaction_sees_the_join_of_its_own_rows() {
    check_seeds(
        Relation::View,
        Workload::Long,
        &["answers after many own commands", "answers with a key twice", "refusals as ambiguous"],
    );
}

fn check_seeds(relation: Relation, workload: Workload, corners: &[&str]) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    if let Some(seed) = number("SEED") {
        return run(seed, relation, workload, &mut EventCounts::default());
    }
    let usual = if relation == Relation::View { VIEW_SEEDS } else { SEEDS };
    let seeds: Vec<u64> = (0..number("SEEDS").unwrap_or(usual)).collect();
    let mut total = EventCounts::default();
    for seeds in seeds.chunks(8) {
        let runs: Vec<_> =
            seeds.iter().map(|&seed| spawn_run(seed, relation, workload, None)).collect();
        for (corner, count) in runs.into_iter().flat_map(|run| run.join().unwrap().0) {
            *total.0.entry(corner).or_default() += count;
        }
    }
    println!("{total:#?}");
    for corner in corners {
        assert!(total.0.get(corner) >= Some(&(seeds.len() as u64)), "too few {corner}");
    }
    for crash in CRASHES {
        assert!(total.0.get(crash) >= Some(&(seeds.len() as u64 / 4)), "too few {crash}");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn a_horizon_that_is_off_by_one_is_caught() {
    assert_gives_a_wrong_answer(Bug::HorizonOffByOne);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn a_side_record_that_goes_before_its_version_is_caught() {
    assert_gives_a_wrong_answer(Bug::SideRecordDroppedEarly);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn a_lost_batch_that_is_taken_as_applied_is_caught() {
    assert_gives_a_wrong_answer(Bug::LostBatchTakenAsApplied);
}

/// The bug must show in an answer, within the seeds of an ordinary run. No lesser failure counts.
fn assert_gives_a_wrong_answer(bug: Bug) {
    let caught = (0..SEEDS).find(|&seed| {
        let panic = spawn_run(seed, Relation::Table, Workload::Short, Some(bug)).join().err();
        panic.is_some_and(|panic| {
            panic.downcast_ref::<String>().is_some_and(|text| text.contains(WRONG_ANSWER))
        })
    });
    println!("{bug:?} is caught by seed {}", caught.expect("no seed caught it"));
}

/// The thread is named after the seed, so that any panic says how to replay it.
fn spawn_run(
    seed: u64,
    relation: Relation,
    workload: Workload,
    bug: Option<Bug>,
) -> thread::JoinHandle<EventCounts> {
    let work = move || {
        bug.into_iter().for_each(Bug::plant_in_thread);
        let mut tally = EventCounts::default();
        run(seed, relation, workload, &mut tally);
        tally
    };
    thread::Builder::new().name(format!("SEED={seed}")).spawn(work).unwrap()
}

fn run(seed: u64, relation: Relation, workload: Workload, tally: &mut EventCounts) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let keys = rng.random_range(3..30) * if workload == Workload::Long { 3 } else { 1 };
    let mut database =
        Database::new(relation, keys + if relation == Relation::View { 14 } else { 0 }, workload);
    (0..rng.random_range(0..300)).for_each(|_| database.step(rng));
    database.build = BuildPhase::Capturing;
    let mut node = Node::new(relation, database.position);
    let mut peer = Node::new(relation, database.position);

    let mut questions: Vec<ModelQuery> = Vec::new();
    let closing = rng.random_range(0..6);
    let mut earlier = node.replica.state();
    for _ in 0..STEPS {
        (0..rng.random_range(0..4)).for_each(|_| database.step(rng));
        std::mem::swap(&mut node, &mut peer);
        node.step(&database, &peer, rng, tally);

        let asked = ask(&mut questions, &database, closing, rng);
        if rng.random_bool(0.06) {
            let open = questions.iter().filter(|question| question.is_open);
            database.move_horizon(open.map(|open| &open.snapshot), rng.random_range(0..3));
        }
        if rng.random_bool(0.02) {
            check_counts(&database, &node);
        }
        for question in [&questions[asked], &questions[rng.random_range(0..questions.len())]] {
            check(&database, &node.replica.state(), node.is_caught_up(&database), question, tally);
            // A state that a search still holds is not disturbed by anything since.
            check(&database, &earlier, false, question, tally);
        }
        if rng.random_bool(0.05) {
            earlier = node.replica.state();
        }
    }

    database.wind_down();
    questions.push(ModelQuery::new(&database, rng));
    for node in [&mut node, &mut peer] {
        node.catch_up(&database);
        node.come_to_rest();
        node.crash();
        let state = node.replica.state();
        questions.iter().for_each(|question| check(&database, &state, true, question, tally));
        check_counts(&database, node);
        assert_eq!(node.replica.stream(), database.log.stream());
        assert_eq!(state.stats().unresolved_writers, 0);
    }

    database.move_horizon([].into_iter(), 0);
    for mut node in [node, peer] {
        node.catch_up(&database);
        node.come_to_rest();
        let state = node.replica.state();
        check(&database, &state, true, &ModelQuery::new(&database, rng), tally);
        assert_eq!((state.stats().dead_versions, state.stats().history_segments), (0, 0));
    }
}

/// Closes up to `closing` snapshots, opens one, and returns its place.
fn ask(
    questions: &mut Vec<ModelQuery>,
    database: &Database,
    closing: usize,
    rng: &mut StdRng,
) -> usize {
    let question = ModelQuery::new(database, rng);
    if questions.len() < SNAPSHOTS {
        questions.push(question);
        return questions.len() - 1;
    }
    let mut any = || {
        let first = if rng.random_bool(0.05) { 0 } else { REPORTS };
        rng.random_range(first..SNAPSHOTS)
    };
    (0..closing).for_each(|_| questions[any()].is_open = false);
    let place = any();
    questions[place] = question;
    place
}

fn check_counts(database: &Database, node: &Node) {
    let stats = node.replica.state().stats();
    assert_eq!(stats.orphaned_side_records, 0);
    if database.relation == Relation::Table && stats.ready && node.is_caught_up(database) {
        assert_eq!(stats.pinned_versions, database.pinned_versions());
    }
}

fn check(
    database: &Database,
    state: &ReplicaState,
    caught_up: bool,
    question: &ModelQuery,
    tally: &mut EventCounts,
) {
    let ModelQuery { snapshot, after_backfill, is_open } = question;
    let own = snapshot.own.as_ref().and_then(|own| Some((own.writer, own.marks.get(SHARD)?)));
    match database.relation.read(state, snapshot) {
        Ok(rows) => {
            assert_eq!(rows, database.read(snapshot), "{WRONG_ANSWER} at {snapshot:?}");
            tally.count("answers");
            tally.count_if("answers after closing", !is_open);
            tally.count_if("answers behind the horizon", snapshot.position < state.stats().horizon);
            tally.count_if("answers with own changes", own.is_some());
            let commands = snapshot.own.as_ref().map_or(0, |own| own.command.0);
            tally.count_if("answers after many own commands", own.is_some() && commands > 20);
            tally.count_if(
                "answers with a key twice",
                rows.windows(2).any(|two| two[0].0 == two[1].0),
            );
            tally.count_if("answers that skip a commit", database.skips_a_commit(snapshot));
        }
        Err(CatchUpError::Behind) => {
            let own_is_unsent =
                own.is_some_and(|(writer, mark)| !database.log.holds(writer.incarnation, mark));
            assert!(!caught_up || !database.is_built() || own_is_unsent, "behind {snapshot:?}");
            tally.count("refusals as behind");
        }
        Err(CatchUpError::Closed) => {
            let own_has_ended = own.is_some_and(|(writer, _)| !database.is_running(writer));
            let is_let_go = !is_open && !database.keeps(snapshot);
            assert!(own_has_ended || !after_backfill || is_let_go, "closed {snapshot:?}");
            tally.count_if("refusals after closing", !own_has_ended && *after_backfill);
            tally.count("refusals as closed");
        }
        Err(CatchUpError::AmbiguousJoin(_)) => {
            assert!(database.sees_a_looked_up_key_twice(snapshot), "ambiguous {snapshot:?}");
            tally.count("refusals as ambiguous");
        }
        Err(error) => panic!("{error}"),
    }
}

impl ModelQuery {
    fn new(database: &Database, rng: &mut StdRng) -> Self {
        let (snapshot, after_backfill) = database.statement(rng);
        ModelQuery { snapshot, after_backfill, is_open: true }
    }
}

impl EventCounts {
    fn count(&mut self, corner: &'static str) {
        self.count_if(corner, true);
    }

    fn count_if(&mut self, corner: &'static str, happened: bool) {
        *self.0.entry(corner).or_default() += u64::from(happened);
    }
}
