//! Runs clients against a real cluster while faults strike it, and records all that they see.
//!
//! | lanes | written by |
//! |---|---|
//! | 0 to 4 | four clients that contend for them, one or two lanes at a time, in short transactions |
//! | 5, 6 | a client each, in long transactions with many savepoints and searches |
//! | 7 | a client that edits thousands of rows at a time, of up to 72,000 in a large run; in a run with reports, also one that waits for its lock |
//! | 8 | the saboteur, to learn whether the cluster can commit |
//!
//! Some clients are hasty, and move on to a new leader. Others are patient, and stay with the old.

mod client;
mod faults;
mod janitor;
mod network;
mod plan;
mod question;
mod readers;
mod wire;
mod writer;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::record::{Outcome, Record, Via};
use super::table::{self, Lane};
use super::tally::Tally;
use crate::{Cluster, Machines, PATIENCE, wait_for};
use client::{Client, Held, Shared};
use faults::Saboteur;
use network::Network;
use writer::Habit;

pub use faults::copy_folder;
pub use plan::{Fault, Plan, Schedule};
pub use question::{HITS, ZONES_SHOWN};

const HASTY: Duration = Duration::from_secs(2);
const PATIENT: Duration = Duration::from_secs(20);

const SHORT_LANES: Lane = 5;
const BULK_LANE: Lane = 7;
const PROBE_LANE: Lane = 8;

const LARGE_CACHE_HITS: u64 = 20;
const VARIED_ASIDES: usize = 500;
const REPORTS_DUE: usize = 200;

const SHORT: Habit = Habit {
    keys: 30,
    widest: 4,
    steps: 3,
    think_ms: 0,
    searches: 0.08,
    mishaps: 0.15,
    ventures: true,
};
const LONG: Habit =
    Habit { keys: 200, widest: 40, steps: 25, think_ms: 120, searches: 0.6, mishaps: 0.4, ..SHORT };
const BULK: Habit = Habit {
    keys: 4000,
    widest: 3500,
    steps: 4,
    think_ms: 400,
    searches: 0.7,
    mishaps: 0.35,
    ..SHORT
};
/// Searches again and again between large edits and rollbacks of them.
const LONG_BULK: Habit = Habit { steps: 14, think_ms: 50, searches: 0.9, ..BULK };
const PROBE: Habit = Habit { steps: 1, searches: 0.0, mishaps: 0.0, ventures: false, ..SHORT };

/// Carries out `plan`. It fails only if it cannot begin: later trouble goes in the record.
pub fn run(plan: &Plan) -> Result<(Cluster, Record)> {
    let misfit = plan.faults().into_iter().find(|fault| !fault.applies(plan.postgres));
    ensure!(misfit.is_none(), "{misfit:?} cannot be done to this database");
    let machines = Machines::new()?;
    let options = Cluster::options().nodes(plan.nodes());
    let mut cluster =
        machines.host(if plan.postgres { options.postgres() } else { options }).start()?;
    if plan.postgres {
        janitor::set_up(&mut cluster.sql()?)?;
    }
    cluster.kill_all()?;
    let founders = cluster.processes().to_vec();
    let spare = plan.needs_a_spare().then(|| cluster.spare_node(None)).transpose()?;
    let network = Network::between(cluster.processes(), &machines)?;
    founders.iter().try_for_each(|process| cluster.restart(&process.name))?;
    let shared = Shared::new(&cluster, plan, spare);
    shared.wait_for_green()?;
    let mut sql = cluster.sql()?;
    table::create().iter().try_for_each(|statement| sql.run(statement).map(drop))?;
    if let Some(keys) = plan.filling() {
        let filled = Client::new(&shared, 0, PATIENCE).fill(BULK_LANE, keys);
        ensure!(filled == Outcome::Acknowledged, "the table could not be filled");
    }
    shared.record().cache_hits_due = if plan.is_large() { LARGE_CACHE_HITS } else { 0 };
    shared.record().asides_due = if plan.is_varied() { VARIED_ASIDES } else { 0 };
    shared.record().reports_due = if plan.has_reports() { REPORTS_DUE } else { 0 };

    if let Err(failure) = janitor::beside(&shared, || exercise(&shared, &network, &machines)) {
        let mut failures = vec![format!("{failure:#}")];
        let spare = shared.spare().clone();
        let members = cluster.processes().iter().filter(|it| Some(&it.name) != spare.as_ref());
        let dead = members.filter(|process| !process.is_alive());
        failures.extend(dead.map(|process| format!("{} is not running", process.name)));
        shared.record().failures.extend(failures);
    }
    let record = std::mem::take(&mut *shared.record());
    cluster.kill_all()?;
    Ok((cluster, record))
}

/// Sets the clients to work and the saboteur on the cluster, and then has the last word.
fn exercise(shared: &Shared, network: &Network, machines: &Machines) -> Result<()> {
    let cluster = shared.cluster;
    let plan = shared.plan;
    let mut pins = Vec::new();
    thread::scope(|scope| {
        start_writers(scope, shared, plan);
        let outcome = build_index(&mut Client::new(shared, 0, PATIENCE), plan).and_then(|()| {
            shared.indexed.store(true, Ordering::SeqCst);
            start_readers(scope, shared, plan, &mut pins);
            sabotage(Saboteur::new(shared, network, machines))
        });
        shared.stopping.store(true, Ordering::SeqCst);
        if outcome.is_err() {
            let status = cluster.status().map_or_else(|it| it.to_string(), |it| it.to_string());
            _ = std::fs::write(cluster.dir().join("status.json"), status);
            janitor::keep_activity(shared);
        }
        outcome
    })?;
    finish(shared, &pins)
}

/// Starts a client that does `turn` again and again, idling up to `think_ms` in between.
fn start<'a>(
    scope: &'a Scope<'a, '_>,
    mut client: Client<'a>,
    think_ms: u64,
    mut turn: impl FnMut(&mut Client) + Send + 'a,
) {
    scope.spawn(move || {
        while !client.shared.stopping.load(Ordering::SeqCst) {
            match client.shared.resting.load(Ordering::SeqCst) {
                true => client.think(100),
                false => turn(&mut client),
            }
            client.think(think_ms);
        }
    });
}

fn start_writers<'a>(scope: &'a Scope<'a, '_>, shared: &'a Shared, plan: &Plan) {
    let client = |number: u64, patience| Client::new(shared, plan.seed << 8 | number, patience);
    for (number, patience) in (0..).zip([HASTY, HASTY, PATIENT, PATIENT]) {
        start(scope, client(number, patience), 10, |client| {
            let dice = &mut client.dice;
            let lanes = (0..dice.random_range(1..=2)).map(|_| dice.random_range(0..SHORT_LANES));
            let lanes = Vec::from_iter(lanes.collect::<BTreeSet<_>>());
            match client.dice.random_bool(0.15) {
                true => client.write_alone(lanes[0]),
                false => _ = client.write(&lanes, SHORT),
            }
        });
    }
    let bulk = if plan.has_reports() { LONG_BULK } else { BULK };
    let bulk = Habit { keys: plan.filling().unwrap_or(BULK.keys), ..bulk };
    if plan.has_reports() {
        // It gets the lock just after a large commit, and must find all of that commit in effect.
        let rival = Habit { keys: bulk.keys, searches: 0.8, ..SHORT };
        start(scope, client(9, PATIENT), 1000, move |it| _ = it.write(&[BULK_LANE], rival));
    }
    for (lane, patience, habit) in
        [(5, HASTY, LONG), (6, PATIENT, LONG), (BULK_LANE, PATIENT, bulk)]
    {
        start(scope, client(lane, patience), 50, move |client| _ = client.write(&[lane], habit));
    }
}

fn start_readers<'a>(
    scope: &'a Scope<'a, '_>,
    shared: &'a Shared,
    plan: &'a Plan,
    pins: &'a mut Vec<Held>,
) {
    let client = |number: u64, patience| Client::new(shared, plan.seed << 8 | number, patience);
    for (node, process) in shared.cluster.nodes().into_iter().enumerate() {
        let turn = move |client: &mut Client| {
            if shared.spare().as_ref() != Some(&process.name) {
                _ = client.read_fresh(Via::Http(node));
            }
        };
        start(scope, client(10 + node as u64, HASTY), 30, turn);
    }
    start(scope, client(20, HASTY), 30, |client| client.read_by_sql());
    start(scope, client(21, PATIENT), 30, |client| client.read_by_sql());
    start(scope, client(24, PATIENT), 30, |client| client.linger());
    start(scope, client(25, PATIENT), 30, |client| client.linger());
    start(scope, client(26, HASTY), 1500, |client| client.clean());
    start(scope, client(22, HASTY), 30, |client| client.read_offered());
    start(scope, client(23, HASTY), 40, |client| client.tend_pins(pins, 4, plan.keeps_a_pin()));
    if plan.is_varied() {
        start(scope, client(28, HASTY), 10, |client| client.browse());
    }
    if plan.has_reports() {
        start(scope, client(29, HASTY), 30, |client| client.read_heads());
    }
    if plan.has_reports() && plan.keeps_a_pin() {
        let mut pins = Vec::new();
        start(scope, client(30, HASTY), 30, move |client| client.tend_many_pins(&mut pins));
    }
    if plan.postgres {
        start(scope, client(27, PATIENT), 1500, |client| client.vacuum());
    }
}

/// Makes the index while the table is written, trying again if a fault gets in the way.
fn build_index(client: &mut Client, plan: &Plan) -> Result<()> {
    client.think(1500);
    wait_for("the index to be built", || {
        ensure!(client.connect(), "no store gives a session");
        match client.try_sql(&plan.create_index()) {
            Err(refusal) if !refusal.is("42P07") => bail!("{refusal:?}"),
            _ => Ok(()),
        }
    })?;
    client.shared.unindexed.store(false, Ordering::SeqCst);
    Ok(())
}

fn sabotage(mut saboteur: Saboteur) -> Result<()> {
    let shared = saboteur.shared;
    let plan = saboteur.shared.plan;
    saboteur.recover()?;
    match &plan.schedule {
        Schedule::Listed(faults) => faults.iter().try_for_each(|fault| saboteur.inject(*fault))?,
        Schedule::Drawn(length) => {
            let deadline = Instant::now() + *length;
            let mut deck = Vec::new();
            while Instant::now() < deadline {
                if deck.is_empty() {
                    deck = plan.faults();
                    deck.shuffle(&mut saboteur.dice);
                }
                saboteur.inject(deck.remove(0))?;
            }
        }
    }
    // If it never is enough, the judge will say so.
    _ = wait_for("enough to happen", || {
        shared.note_cache_hits();
        let record = shared.record();
        ensure!(record.cache_hits >= record.cache_hits_due);
        let tally = Tally::of(&record);
        ensure!(tally.shortfalls().is_empty() && tally.get("asides") >= record.asides_due);
        ensure!(tally.get("reports") >= record.reports_due);
        Ok(())
    });
    shared.command(&["verify", "items"]).context("verify, under load")
}

/// With the clients gone, reads the last rows, and asks every node again, afresh and at each pin.
fn finish(shared: &Shared, pins: &[Held]) -> Result<()> {
    let mut client = Client::new(shared, 0, PATIENCE);
    shared.wait_for_green()?;
    // Taking every lock waits for any commit that a client sent and did not stay for.
    let everything = format!(
        "BEGIN; UPDATE items SET parent = 0 WHERE id IN ({}); {}; ROLLBACK",
        Vec::from_iter((0..table::LANES).map(|lane| table::head_key(lane).to_string())).join(", "),
        question::SELECT_ALL,
    );
    let reply = wait_for("the last rows", || {
        client.session = None;
        client.connect();
        client.try_sql(&everything).map_err(|refusal| anyhow!("{refusal:?}"))
    })?;
    let rows = reply.rows.iter().map(|row| question::selected_row(row));
    let rows = rows.collect::<Option<_>>().context("a row is not one that any client wrote")?;
    shared.record().last_rows = rows;
    for (node, _) in shared.serving() {
        for pin in pins.iter().map(Some).chain([None]) {
            wait_for("a last answer", || {
                match pin.map(|pin| client.read_token(node, pin)) {
                    Some(Err(refusal)) if refusal.is_not_found() => return Ok(()),
                    reply => reply.unwrap_or_else(|| client.read_fresh(Via::Http(node))),
                }
                .map(drop)
                .map_err(|refusal| anyhow!("{refusal:?}"))
            })?;
        }
    }
    shared.command(&["verify", "items"]).context("verify, at the end")
}
