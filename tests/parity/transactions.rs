//! Random transactions in several sessions, on a handful of keys, in lockstep on both servers.
//!
//! After each statement the test waits until every session is either done or *seen* to be blocked,
//! so both servers get the same interleaving. Three things would still be left to chance:
//!
//! - The order in which a statement locks rows. PostgreSQL is kept to its index, and so to the
//!   order of keys.
//! - The victim of a deadlock. The stand-in picks the session that closes the circle. PostgreSQL picks
//!   the session that checks first, so a session counts as blocked only once it says that it has looked.
//! - Which of two sessions that wait for the same one goes first. One of them is cancelled.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use snapdex_tests::TIMEOUT;
use snapdex_tests::random::Random;

use crate::raw_pg_client::RawPgClient;
use crate::servers::ComparedServers;

const SESSIONS: usize = 4;
const KEYS: usize = 5;
const STEPS_PER_SEED: usize = 120;

const POSTGRES_SETTINGS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off; \
    SET deadlock_timeout = '1ms'; SET log_lock_waits = on; SET client_min_messages = log; \
    SET log_min_error_statement = panic";

/// What a run must have met, for it to prove much.
const OUTCOMES: [&str; 7] = ["blocked", "40001", "40P01", "23505", "25P02", "57014", "3B001"];

#[derive(Clone, Debug, PartialEq)]
enum SessionState {
    Idle { status: String },
    Running,
}

/// One server's sessions.
struct ServerSessions {
    is_postgres: bool,
    observer: RawPgClient,
    sessions: Vec<(RawPgClient, SessionState)>,
}

/// What the sessions that finished were told.
type Replies = BTreeMap<usize, Vec<String>>;

#[test]
fn random_transactions_end_the_same_way() -> Result<()> {
    let servers = ComparedServers::start()?;
    let seeds = crate::seeds(0..60);
    let mut all = String::new();
    for seed in seeds.clone() {
        let mut log = String::new();
        play(&servers, &mut Random::new(seed), &mut log)
            .with_context(|| format!("{log}seed {seed}"))?;
        all += &log;
    }
    for outcome in OUTCOMES {
        println!("{outcome}: {}", all.matches(outcome).count());
        ensure!(seeds.end - seeds.start < 20 || all.contains(outcome), "no script met {outcome}");
    }
    Ok(())
}

fn play(servers: &ComparedServers, random: &mut Random, log: &mut String) -> Result<()> {
    let mut sides = [
        ServerSessions::new(&servers.addresses[0], true)?,
        ServerSessions::new(&servers.addresses[1], false)?,
    ];
    for step in 0..STEPS_PER_SEED {
        let idle =
            sides[0].sessions.iter().enumerate().filter_map(|(at, (_, state))| match state {
                SessionState::Idle { status } => Some((at, status.as_str())),
                SessionState::Running => None,
            });
        let (session, status) = random.pick(&idle.collect::<Vec<_>>());
        let sql = statement(random, status, step);
        *log += &format!("{session}: {sql}\n");
        for side in &mut sides {
            side.sessions[session].0.send_query(&sql)?;
            side.sessions[session].1 = SessionState::Running;
        }
        settle(&mut sides, log)?;
        if sides[0].sessions[session].1 == SessionState::Running {
            *log += &format!("  {session} is blocked\n");
        }
        while let Some(rival) = sides[1].second_waiter()? {
            *log += &format!("{rival} is cancelled\n");
            sides.iter_mut().try_for_each(|side| side.cancel(rival))?;
            settle(&mut sides, log)?;
        }
    }
    let [expected, found] =
        sides.each_mut().map(|side| side.observer.query("SELECT * FROM kv ORDER BY k"));
    ensure!(expected? == found?, "the tables differ at the end");
    Ok(())
}

fn settle(sides: &mut [ServerSessions; 2], log: &mut String) -> Result<()> {
    let expected = sides[0].settle()?;
    let found = sides[1].settle()?;
    ensure!(expected == found, "PostgreSQL: {expected:?}\n       stand-in: {found:?}");
    expected
        .iter()
        .for_each(|(session, replies)| *log += &format!("  {session} gets {replies:?}\n"));
    Ok(())
}

impl ServerSessions {
    fn new(address: &str, is_postgres: bool) -> Result<ServerSessions> {
        let mut observer = RawPgClient::connect(address)?;
        observer.query(
            "DROP TABLE IF EXISTS kv; CREATE TABLE kv (k bigint PRIMARY KEY, v integer); \
             INSERT INTO kv VALUES (0, 0), (1, 10), (3, 30)",
        )?;
        let session = |_| {
            let mut wire = RawPgClient::connect(address)?;
            wire.query(if is_postgres { POSTGRES_SETTINGS } else { "" })?;
            Ok((wire, SessionState::Idle { status: "Z I".into() }))
        };
        Ok(ServerSessions {
            is_postgres,
            observer,
            sessions: (0..SESSIONS).map(session).collect::<Result<_>>()?,
        })
    }

    /// Waits until all that are running are blocked. Whatever one session does can free another, so
    /// that takes two passes in which nothing changes.
    fn settle(&mut self) -> Result<Replies> {
        let mut finished = Replies::new();
        let mut last_pass = None;
        let deadline = Instant::now() + TIMEOUT;
        loop {
            ensure!(Instant::now() < deadline, "a session neither finishes nor blocks");
            let mut pass = Some(Vec::new());
            for at in 0..SESSIONS {
                if self.sessions[at].1 != SessionState::Running {
                    continue;
                }
                let blockers = self.blockers(at)?;
                let (wire, state) = &mut self.sessions[at];
                if let Some(replies) = wire.try_ready()? {
                    *state = SessionState::Idle { status: replies[replies.len() - 1].clone() };
                    finished.insert(at, without_rows_before_error(replies));
                }
                let is_blocked =
                    blockers.is_some() && (wire.is_past_deadlock_check || !self.is_postgres);
                pass = pass.filter(|_| is_blocked && *state == SessionState::Running);
                pass.iter_mut().for_each(|pass| pass.push(blockers.clone()));
            }
            if pass.is_some() && pass == last_pass {
                return Ok(finished);
            }
            last_pass = pass;
        }
    }

    fn blockers(&mut self, session: usize) -> Result<Option<String>> {
        let pid = self.sessions[session].0.pid();
        let row = self.observer.query(&format!("SELECT pg_blocking_pids({pid})"))?.swap_remove(1);
        ensure!(row.starts_with("row {"), "{row}");
        Ok((row != "row {}").then_some(row))
    }

    fn second_waiter(&mut self) -> Result<Option<usize>> {
        let mut awaited = Vec::new();
        for at in 0..SESSIONS {
            if self.sessions[at].1 == SessionState::Running {
                let blockers = self.blockers(at)?;
                if awaited.contains(&blockers) {
                    return Ok(Some(at));
                }
                awaited.push(blockers);
            }
        }
        Ok(None)
    }

    fn cancel(&mut self, session: usize) -> Result<()> {
        self.sessions[session].0.cancel()?;
        snapdex_tests::wait_for("a cancelled wait to end", || {
            ensure!(self.blockers(session)?.is_none());
            Ok(())
        })
    }
}

fn without_rows_before_error(mut replies: Vec<String>) -> Vec<String> {
    let has_failed = replies.iter().any(|reply| reply.starts_with("ERROR"));
    replies.retain(|reply| {
        !(reply.starts_with("columns") || (has_failed && reply.starts_with("row")))
    });
    replies
}

/// A statement for a session whose transaction status is `status`. `step` makes its values unique.
fn statement(random: &mut Random, status: &str, step: usize) -> String {
    let savepoint = random.pick(&["first", "later"]);
    let then = random.pick(&["", "; SAVEPOINT first", "; SAVEPOINT first; SAVEPOINT later"]);
    match (status, random.below(20)) {
        ("Z I", 0..8) => format!("BEGIN ISOLATION LEVEL REPEATABLE READ{then}"),
        ("Z I", 8..16) => format!("BEGIN{then}"),
        ("Z E", 0..8) | ("Z T", 0) => format!("ROLLBACK TO {savepoint}"),
        ("Z E", 8..18) | ("Z T", 1..5) => {
            random.pick(&["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"]).into()
        }
        ("Z T", 5..7) => "SAVEPOINT later".into(),
        // Only the outermost is released. A session that waits for a write under a released savepoint goes
        // on waiting in PostgreSQL, but not here, after a rollback to an outer one.
        ("Z T", 7) if random.chance(0.3) => "RELEASE first".into(),
        _ => access(random, step),
    }
}

fn access(random: &mut Random, step: usize) -> String {
    let key = random.below(KEYS);
    let other = random.below(KEYS);
    let mut filter = match random.below(4) {
        0 => format!("k IN ({key}, {other})"),
        1 => format!("k >= {key}"),
        _ => format!("k = {key}"),
    };
    filter += random.pick(&["", "", "", " AND v % 2 = 0"]);
    let insert = match random.chance(0.3) {
        true => format!("INSERT INTO kv VALUES ({key}, {step}), ({other}, {step})"),
        false => format!("INSERT INTO kv VALUES ({key}, {step})"),
    };
    match random.below(14) {
        0..3 => "SELECT * FROM kv ORDER BY k, v".into(),
        3..6 => format!("UPDATE kv SET v = v + 1 WHERE {filter} RETURNING *"),
        6 => format!("UPDATE kv SET k = {other} WHERE {filter} RETURNING *"),
        7 | 8 => format!("DELETE FROM kv WHERE {filter} RETURNING *"),
        9 | 10 => insert,
        11 => format!("{insert} ON CONFLICT DO NOTHING RETURNING *"),
        12 => format!(
            "{insert} ON CONFLICT (k) DO UPDATE SET {} RETURNING *",
            random.pick(&["v = kv.v + excluded.v", "v = 1 WHERE kv.v % 2 = 0", "k = kv.k + 1"])
        ),
        _ => format!(
            "SELECT * FROM kv WHERE {filter} ORDER BY k {}",
            random.pick(&[
                "FOR UPDATE",
                "LIMIT 1 FOR UPDATE",
                "FOR UPDATE NOWAIT",
                "FOR UPDATE SKIP LOCKED"
            ])
        ),
    }
}
