//! What the clients of one run share: the cluster's addresses, the ledgers, and the record.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

use super::ledger::WriterLedger;
use crate::{Sql, sql_password};

/// How long a client rests after a failure, so that it does not spin while the cluster is down.
pub const REST: Duration = Duration::from_millis(50);

/// After one violation, most later answers are wrong too. The record has them all.
const VIOLATIONS_PRINTED: u64 = 20;

/// Where the cluster is, and how hard to load it.
#[derive(clap::Args, Debug)]
pub struct Settings {
    /// Every store's SQL address, as HOST:PORT,…
    #[arg(long, required = true, value_delimiter = ',')]
    pub sql: Vec<String>,
    /// Every node's HTTP address, as HOST:PORT,…
    #[arg(long, required = true, value_delimiter = ',')]
    pub http: Vec<String>,
    /// The file that holds the cluster's secret.
    #[arg(long, env = "SNAPDEX_SECRET_FILE")]
    pub secret_file: PathBuf,
    /// The program whose `verify` is run.
    #[arg(long, default_value = "snapdex")]
    pub snapdex: PathBuf,
    /// The table to make. It must not exist, and is left behind.
    #[arg(long, default_value = "ledger")]
    pub table: String,
    /// How many shards its index has.
    #[arg(long, default_value_t = 8)]
    pub shards: u32,
    /// How many sessions write.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..1000))]
    pub writers: u64,
    /// The file in which every outcome and every answer is logged.
    #[arg(long, default_value = "record.txt")]
    pub record: PathBuf,
}

/// An event that is counted and logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClientEvent {
    /// A commit was acknowledged.
    Acknowledged,
    /// A commit got an error or no answer. It is then refused, found committed or found aborted.
    CommitFailed,
    /// A commit failed in a way that says that it has not happened.
    Refused,
    /// A transaction was rolled back, or failed before its commit was sent.
    Abandoned,
    /// A commit had no answer, and turned out to have happened.
    FoundCommitted,
    /// A commit had no answer, and turned out not to have.
    FoundAborted,
    /// A fresh search was answered and judged.
    Searched,
    /// A pin gave the answer that it first gave.
    PinHeld,
    /// `snapdex verify` found the index equal to the table.
    Verified,
    /// A search or a `verify` got no answer, which is allowed.
    Unanswered,
    /// A promise was broken.
    Violation,
}

/// How often each thing has happened.
#[derive(Clone, Debug, Default)]
pub struct EventCounts(BTreeMap<ClientEvent, u64>);

impl EventCounts {
    /// How often `event` has.
    pub fn of(&self, event: ClientEvent) -> u64 {
        self.0.get(&event).copied().unwrap_or(0)
    }
}

impl Display for EventCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(event, count)| write!(f, " {event:?}={count}"))
    }
}

pub struct SharedRunState<'a> {
    pub settings: &'a Settings,
    ledgers: Vec<Mutex<WriterLedger>>,
    record: Mutex<(BufWriter<File>, EventCounts)>,
    is_over: AtomicBool,
}

impl<'a> SharedRunState<'a> {
    pub fn new(settings: &'a Settings) -> Result<Self> {
        let file = File::create(&settings.record).context("cannot create the record")?;
        Ok(SharedRunState {
            settings,
            ledgers: (0..settings.writers).map(|_| Mutex::new(WriterLedger::new())).collect(),
            record: Mutex::new((BufWriter::new(file), EventCounts::default())),
            is_over: AtomicBool::new(false),
        })
    }

    /// A session with the leading store. It is probed, since a host without power closes nothing.
    pub fn connect(&self) -> Result<Sql> {
        let (hosts, ports): (Vec<_>, Vec<_>) =
            self.settings.sql.iter().filter_map(|address| address.rsplit_once(':')).unzip();
        Sql::connect(&format!(
            "host={} port={} user=check password={} connect_timeout=2 tcp_user_timeout=8 \
             keepalives_idle=1 keepalives_interval=1",
            hosts.join(","),
            ports.join(","),
            sql_password()
        ))
    }

    pub fn ledger(&self, writer: u64) -> MutexGuard<'_, WriterLedger> {
        self.ledgers[writer as usize].lock().unwrap()
    }

    pub fn note(&self, event: ClientEvent, details: impl Display) {
        let (file, counts) = &mut *self.record.lock().unwrap();
        let line = format!("{:.3} {event:?} {details:#}", unix_seconds());
        writeln!(file, "{line}").expect("cannot write the record");
        *counts.0.entry(event).or_default() += 1;
        if event == ClientEvent::Violation && counts.of(event) <= VIOLATIONS_PRINTED {
            println!("{line}");
        }
    }

    /// Notes a violation if `verdict` is one.
    pub fn uphold<T>(&self, who: impl Display, verdict: Result<T>) -> Option<T> {
        verdict.map_err(|error| self.note(ClientEvent::Violation, format!("{who}: {error:#}"))).ok()
    }

    pub fn counts(&self) -> EventCounts {
        self.record.lock().unwrap().1.clone()
    }

    pub fn end(&self) {
        self.is_over.store(true, Ordering::Relaxed);
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }
}

/// Wall time, by which the record can be laid beside the faults and the logs. Nothing is judged by it.
pub fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
