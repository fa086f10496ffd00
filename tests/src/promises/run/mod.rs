//! Runs clients against a real cluster while faults strike it, and records all that they see.
//!
//! | lanes | written by |
//! |---|---|
//! | 0 to 4 | four clients that contend for them, one or two lanes at a time, in short transactions |
//! | 5, 6 | a client each, in long transactions with many savepoints and searches |
//! | 7 | a client that edits thousands of rows at a time, of up to 72,000 in a large run; in a run with reports, also one that waits for its lock |
//! | 8 | the fault injector, to learn whether the cluster can commit |
//!
//! Some clients are hasty, and move on to a new leader. Others are patient, and stay with the old.

mod client;
mod faults;
mod network;
mod patroni;
mod plan;
mod postgres_maintenance;
mod raw_pg_client;
mod read_query;
mod readers;
pub mod scripted;
mod sites;
mod writer;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::history::{ReadChannel, RunHistory, TransactionOutcome};
use super::statistics::RunStatistics;
use super::table::{self, RowPartition};
use crate::{Cluster, FaultShim, TIMEOUT, wait_for};
use client::{Client, HeldToken, SharedRunState};
use faults::FaultInjector;
pub use network::ProxyNetwork;
use writer::WriterProfile;

pub use faults::copy_folder;
pub use plan::{Fault, FaultSchedule, RunPlan};
pub use read_query::{HITS, ZONES_SHOWN};

const HASTY: Duration = Duration::from_secs(2);
const PATIENT: Duration = Duration::from_secs(20);

const SHORT_LANES: RowPartition = 5;
const BULK_LANE: RowPartition = 7;
const PROBE_LANE: RowPartition = 8;

const LARGE_CACHE_HITS: u64 = 20;
const VARIED_EXTRA_SEARCHES: usize = 500;
const REPORTS_DUE: usize = 200;

const SHORT: WriterProfile = WriterProfile {
    keys: 30,
    widest: 4,
    steps: 3,
    think_ms: 0,
    searches: 0.08,
    mishaps: 0.15,
    ventures: true,
};
const LONG: WriterProfile = WriterProfile {
    keys: 200,
    widest: 40,
    steps: 25,
    think_ms: 120,
    searches: 0.6,
    mishaps: 0.4,
    ..SHORT
};
const BULK: WriterProfile = WriterProfile {
    keys: 4000,
    widest: 3500,
    steps: 4,
    think_ms: 400,
    searches: 0.7,
    mishaps: 0.35,
    ..SHORT
};
/// Searches again and again between large edits and rollbacks of them.
const LONG_BULK: WriterProfile = WriterProfile { steps: 14, think_ms: 50, searches: 0.9, ..BULK };
/// Each step rewrites all its keys, so the server streams it to a connector while it is open.
const HUGE: WriterProfile = WriterProfile { steps: 6, think_ms: 0, ventures: false, ..BULK };
const PROBE: WriterProfile =
    WriterProfile { steps: 1, searches: 0.0, mishaps: 0.0, ventures: false, ..SHORT };

/// What the stand-in's stores have logged each time that one began to lead.
fn elections(cluster: &Cluster) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for store in cluster.stores() {
        let log = cluster.log(&store.name)?;
        lines.extend(
            log.lines().filter(|it| it.contains("leading, as incarnation")).map(String::from),
        );
    }
    Ok(lines)
}

/// Carries out `plan`. It fails only if it cannot begin: later trouble goes in the record.
pub fn run(plan: &RunPlan) -> Result<(Cluster, RunHistory)> {
    let misfit = plan.faults().into_iter().find(|fault| !fault.applies(plan.postgres));
    ensure!(misfit.is_none(), "{misfit:?} cannot be done to this database");
    let machines = FaultShim::new()?;
    let options = Cluster::options().nodes(plan.nodes());
    let options = match plan.postgres {
        true if plan.is_managed() => options.managed().standbys(1),
        true => options.postgres(),
        false => options,
    };
    let mut cluster = machines.host(options).start()?;
    if plan.is_managed() {
        postgres_maintenance::set_up_managed(&cluster)?;
    } else if plan.postgres {
        postgres_maintenance::set_up(&mut cluster.sql()?, plan)?;
    }
    cluster.kill_all()?;
    let mut founders = cluster.processes().to_vec();
    let spare = plan.needs_a_spare().then(|| cluster.spare_node(None)).transpose()?;
    if plan.needs_sites() {
        sites::add_to(&mut cluster)?;
    }
    if plan.faults().into_iter().any(Fault::needs_a_connector) {
        cluster.add_successors()?;
    }
    let mut network = ProxyNetwork::between(cluster.processes(), &machines)?;
    if plan.has_patroni() {
        founders.retain(|process| !process.is_postgres());
        patroni::take_charge(&cluster, plan, &mut network, &machines)
            .with_context(|| cluster.logs())?;
    }
    founders.iter().try_for_each(|process| cluster.restart(&process.name))?;
    let shared = SharedRunState::new(&cluster, plan, spare);
    shared.wait_for_green()?;
    let mut sql = cluster.sql()?;
    table::create().iter().try_for_each(|statement| sql.run(statement).map(drop))?;
    if let Some(keys) = plan.filling() {
        let filled = Client::new(&shared, 0, TIMEOUT).fill(BULK_LANE, keys);
        ensure!(
            filled == TransactionOutcome::Acknowledged,
            "the table could not be filled: it was {filled:?}, after these elections: {:?}",
            elections(&cluster)?
        );
    }
    shared.record().cache_hits_due = if plan.is_large() { LARGE_CACHE_HITS } else { 0 };
    shared.record().extra_searches_due = if plan.is_varied() { VARIED_EXTRA_SEARCHES } else { 0 };
    shared.record().reports_due = if plan.has_reports() { REPORTS_DUE } else { 0 };

    if let Err(failure) =
        postgres_maintenance::beside(&shared, || exercise(&shared, &network, &machines))
    {
        let mut failures = vec![format!("{failure:#}")];
        let dead = shared.members().into_iter().filter(|process| !process.is_alive());
        failures.extend(dead.map(|process| format!("{} is not running", process.name)));
        shared.record().failures.extend(failures);
    }
    let record = std::mem::take(&mut *shared.record());
    cluster.kill_all()?;
    Ok((cluster, record))
}

/// Runs the clients and the fault injector, and then makes the final checks.
fn exercise(shared: &SharedRunState, network: &ProxyNetwork, machines: &FaultShim) -> Result<()> {
    let cluster = shared.cluster;
    let plan = shared.plan;
    let mut pins = Vec::new();
    thread::scope(|scope| {
        start_writers(scope, shared, plan);
        let outcome = build_index(&mut Client::new(shared, 0, TIMEOUT), plan).and_then(|()| {
            shared.indexed.store(true, Ordering::SeqCst);
            start_readers(scope, shared, plan, &mut pins);
            sabotage(FaultInjector::new(shared, network, machines))
        });
        shared.stopping.store(true, Ordering::SeqCst);
        if outcome.is_err() {
            let status = cluster.status().map_or_else(|it| it.to_string(), |it| it.to_string());
            _ = std::fs::write(cluster.dir().join("status.json"), status);
            postgres_maintenance::keep_activity(shared);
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

fn start_writers<'a>(scope: &'a Scope<'a, '_>, shared: &'a SharedRunState, plan: &RunPlan) {
    let client = |number: u64, time_limit| Client::new(shared, plan.seed << 8 | number, time_limit);
    for (number, time_limit) in (0..).zip([HASTY, HASTY, PATIENT, PATIENT]) {
        start(scope, client(number, time_limit), 10, |client| {
            let rng = &mut client.rng;
            let lanes = (0..rng.random_range(1..=2)).map(|_| rng.random_range(0..SHORT_LANES));
            let lanes = Vec::from_iter(lanes.collect::<BTreeSet<_>>());
            match client.rng.random_bool(0.15) {
                true => client.write_alone(lanes[0]),
                false => _ = client.write(&lanes, SHORT),
            }
        });
    }
    let bulk = if plan.has_reports() { LONG_BULK } else { BULK };
    let bulk = WriterProfile { keys: plan.filling().unwrap_or(BULK.keys), ..bulk };
    if plan.has_reports() {
        // It gets the lock just after a large commit, and must find all of that commit in effect.
        let rival = WriterProfile { keys: bulk.keys, searches: 0.8, ..SHORT };
        start(scope, client(9, PATIENT), 1000, move |it| _ = it.write(&[BULK_LANE], rival));
    }
    for (lane, time_limit, habit) in
        [(5, HASTY, LONG), (6, PATIENT, LONG), (BULK_LANE, PATIENT, bulk)]
    {
        start(scope, client(lane, time_limit), 50, move |client| _ = client.write(&[lane], habit));
    }
}

fn start_readers<'a>(
    scope: &'a Scope<'a, '_>,
    shared: &'a SharedRunState,
    plan: &'a RunPlan,
    pins: &'a mut Vec<HeldToken>,
) {
    let client = |number: u64, time_limit| Client::new(shared, plan.seed << 8 | number, time_limit);
    for (node, process) in shared.cluster.nodes().into_iter().enumerate() {
        let turn = move |client: &mut Client| {
            if shared.spare().as_ref() != Some(&process.name) {
                _ = client.read_fresh(ReadChannel::Http(node));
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
        start(scope, client(29, HASTY), 30, |client| {
            let via = ReadChannel::Http(client.any_node());
            client.read_heads(via)
        });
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
fn build_index(client: &mut Client, plan: &RunPlan) -> Result<()> {
    client.think(1500);
    wait_for("the index to be built", || {
        ensure!(client.connect(), "no store gives a session");
        match client.try_sql(&plan.create_index()) {
            Err(refusal) if !refusal.is("42P07") => bail!("{refusal:?}"),
            _ => Ok(()),
        }
    })?;
    if plan.is_managed() {
        wait_for("the connector to build it", || {
            ensure!(client.connect(), "no store gives a session");
            client.try_sql("SELECT snapdex.wait_for_index('items')").map_err(|it| anyhow!("{it:?}"))
        })?;
    }
    client.shared.unindexed.store(false, Ordering::SeqCst);
    Ok(())
}

fn sabotage(mut injector: FaultInjector) -> Result<()> {
    let shared = injector.shared;
    let plan = injector.shared.plan;
    injector.recover()?;
    match &plan.schedule {
        FaultSchedule::Listed(faults) => {
            faults.iter().try_for_each(|fault| injector.inject(*fault))?
        }
        FaultSchedule::Drawn(length) => {
            let deadline = Instant::now() + *length;
            let mut deck = Vec::new();
            while Instant::now() < deadline {
                if deck.is_empty() {
                    deck = plan.faults();
                    deck.shuffle(&mut injector.rng);
                }
                injector.inject(deck.remove(0))?;
            }
        }
        FaultSchedule::Managed(length) => {
            let mut faults = plan.faults();
            faults[..3].iter().try_for_each(|fault| injector.inject(*fault))?;
            faults.shuffle(&mut injector.rng);
            let mut own = faults.iter().filter(|fault| fault.needs_a_connector());
            own.try_for_each(|fault| injector.inject(*fault))?;
            let deadline = Instant::now() + *length;
            let mut drawn = faults.iter().cycle().take_while(|_| Instant::now() < deadline);
            drawn.try_for_each(|fault| injector.inject(*fault))?;
            // Commits can stall only while there is a standby.
            _ = wait_for_enough(shared);
            injector.promote_the_standby()?;
        }
        FaultSchedule::Failovers(length) => {
            let deadline = Instant::now() + *length;
            loop {
                let faults = injector.draw_failover_round();
                faults.into_iter().try_for_each(|fault| injector.inject(fault))?;
                if Instant::now() >= deadline {
                    break;
                }
            }
        }
        FaultSchedule::Patroni(length) => {
            let deadline = Instant::now() + *length;
            let mut faults = plan.faults();
            loop {
                faults.shuffle(&mut injector.rng);
                faults.iter().try_for_each(|fault| injector.inject(*fault))?;
                if Instant::now() >= deadline {
                    break;
                }
            }
        }
        FaultSchedule::Histories(length) => {
            let deadline = Instant::now() + *length;
            let mut steps_back = plan.faults();
            steps_back.shuffle(&mut injector.rng);
            for (round, step_back) in steps_back.iter().cycle().enumerate() {
                if round >= steps_back.len() && Instant::now() >= deadline {
                    break;
                }
                let faults = injector.draw_round(*step_back);
                faults.into_iter().try_for_each(|fault| injector.inject(fault))?;
            }
        }
    }
    // If it never is enough, the judge will say so.
    _ = wait_for_enough(shared);
    shared.command(&["verify", "items"]).context("verify, under load")
}

/// Goes on for as long as the run gains something that it lacks, unless the cluster only crawls.
fn wait_for_enough(shared: &SharedRunState) -> Result<()> {
    let deadline = Instant::now() + 5 * TIMEOUT;
    let mut holder = Client::new(shared, 0, TIMEOUT);
    let mut shortfalls = RunStatistics::shortfalls(&shared.record());
    while !shortfalls.is_empty() && Instant::now() < deadline {
        shortfalls = wait_for("more to happen", || {
            // On a starved machine, the hasty clients that read at pins give up on every `SELECT`.
            if shortfalls.iter().any(|it| it.contains("across a") || it.contains("pinned")) {
                holder.read_across_a_cleanup();
            }
            shared.note_cache_hits();
            let remaining = RunStatistics::shortfalls(&shared.record());
            ensure!(remaining != shortfalls);
            Ok(remaining)
        })?;
    }
    Ok(())
}

/// With the clients gone, reads the last rows, and asks every node again, afresh and at each pin.
fn finish(shared: &SharedRunState, pins: &[HeldToken]) -> Result<()> {
    let mut client = Client::new(shared, 0, TIMEOUT);
    shared.wait_for_green()?;
    // Taking every lock waits for any commit that a client sent and did not stay for.
    let everything = format!(
        "BEGIN; UPDATE items SET parent = 0 WHERE id IN ({}); {}; ROLLBACK",
        Vec::from_iter((0..table::LANES).map(|lane| table::head_key(lane).to_string())).join(", "),
        read_query::SELECT_ALL,
    );
    let reply = wait_for("the last rows", || {
        client.session = None;
        client.connect();
        client.try_sql(&everything).map_err(|refusal| anyhow!("{refusal:?}"))
    })?;
    let rows = reply.rows.iter().map(|row| read_query::selected_row(row));
    let rows = rows.collect::<Option<_>>().context("a row is not one that any client wrote")?;
    shared.record().last_rows = rows;
    for (node, _) in shared.serving() {
        for pin in pins.iter().map(Some).chain([None]) {
            wait_for("a last answer", || {
                match pin.map(|pin| client.read_token(node, pin)) {
                    Some(Err(refusal)) if refusal.is_not_found() => return Ok(()),
                    reply => reply.unwrap_or_else(|| client.read_fresh(ReadChannel::Http(node))),
                }
                .map(drop)
                .map_err(|refusal| anyhow!("{refusal:?}"))
            })?;
        }
    }
    shared.note_incarnation_restarts()?;
    shared.command(&["verify", "items"]).context("verify, at the end")
}
