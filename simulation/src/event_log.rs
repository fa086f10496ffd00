//! The event log of one seed: the faults, the clients' actions and the processes' logs, in order.
//!
//! It is always written, whether or not it is printed, so printing it cannot change a run.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tracing_subscriber::fmt::format::Writer;

use crate::host;

/// These mark a event log's verdict.
pub const PASSED: &str = "PASSED: ";
pub const FAILED: &str = "FAILED: ";

static COUNTS: Mutex<BTreeMap<&str, u64>> = Mutex::new(BTreeMap::new());

/// What a store logged when it first gave an index up.
static FIRST_LOSS: Mutex<Option<String>> = Mutex::new(None);

/// Whether a node that may have had the only replica of a shard has lost data.
static MAY_LOSE_INDEXES: AtomicBool = AtomicBool::new(false);

/// Passes the processes' log lines on to the event log, and watches them for a lost index.
struct ProcessLog;

impl Write for ProcessLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(line);
        if text.contains("] is lost: ") {
            FIRST_LOSS.lock().get_or_insert_with(|| text.trim().into());
        }
        io::stderr().write_all(line).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Adds a line to the event log.
macro_rules! tell {
    ($($words:tt)*) => { $crate::event_log::write(format_args!($($words)*)) };
}
pub(crate) use tell;

/// Takes in the processes' logs, and makes a panic the end of the event log.
pub fn begin() {
    let stamp: fn(&mut Writer<'_>) -> fmt::Result = |line| line.write_str(&heading());
    let logs = tracing_subscriber::fmt().with_timer(stamp).with_ansi(false).with_target(false);
    logs.with_writer(|| ProcessLog).init();
    std::panic::set_hook(Box::new(|panic| {
        let words = panic.to_string().replace('\n', " ");
        // That is how the log's engine reports a bad disk, and the product catches it.
        let is_expected = panic.location().is_some_and(|at| at.file().contains("raft-engine"));
        if is_expected { tell!("{words}") } else { fail(words) }
    }));
}

pub fn write(words: fmt::Arguments) {
    let _ = std::io::stderr().write_all(format!("{} {words}\n", heading()).as_bytes());
}

/// Notes one more of something, so that a sweep can show that its seeds were not idle.
pub fn count(what: &'static str) {
    *COUNTS.lock().entry(what).or_default() += 1;
}

/// Fails if an index was lost. No fault but a restore destroys enough for that, and the automatic
/// rebuild must not hide it.
pub fn expect_no_lost_index() {
    let loss = FIRST_LOSS.lock().take();
    if let Some(loss) = loss.filter(|_| !MAY_LOSE_INDEXES.load(Relaxed)) {
        fail(format!("recovery: {loss}"));
    }
}

/// Forgets the indexes that a restore has cost.
pub fn excuse_lost_indexes() {
    FIRST_LOSS.lock().take();
}

/// Lets indexes be lost for the rest of the run.
pub fn allow_lost_indexes() {
    MAY_LOSE_INDEXES.store(true, Relaxed);
}

/// Ends the run well, unless an index was lost.
pub fn pass() -> ! {
    expect_no_lost_index();
    tell!("fingerprint {:016x}", host::with(|host| host.fingerprint));
    tell!("{PASSED}{}", serde_json::json!(*COUNTS.lock()));
    host::exit(0)
}

pub fn fail(reason: impl Display) -> ! {
    tell!("{FAILED}{reason}");
    host::exit(1)
}

fn heading() -> String {
    if !host::is_simulated() {
        return "the host:".into();
    }
    host::with(|host| format!("{:10.6} {:7}", host.now.as_secs_f64(), host.process_name()))
}
