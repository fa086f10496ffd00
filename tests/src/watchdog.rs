//! A time limit for blocking calls that have none of their own, so that a hang cannot hold a test run for ever.
//!
//! Such a call cannot be interrupted, so the whole test program is ended, and its clusters with it.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use crate::TIMEOUT;

/// One statement may wait while its test waits for several other things.
const LIMIT: Duration = TIMEOUT.saturating_mul(8);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// When each thread began its call, and what that is.
type Calls = HashMap<ThreadId, (Instant, String)>;

/// Takes this thread's call off the list, even if it panics.
struct Watched;

/// Makes `call`, and ends the program with a message that names `what` if it takes far too long.
pub fn watched<T>(what: &str, call: impl FnOnce() -> T) -> T {
    let thread = thread::current();
    let what = format!("{what}, in {}", thread.name().unwrap_or("a test's helper thread"));
    calls().insert(thread.id(), (Instant::now(), what));
    let _watched = Watched;
    call()
}

impl Drop for Watched {
    fn drop(&mut self) {
        calls().remove(&thread::current().id());
    }
}

fn calls() -> MutexGuard<'static, Calls> {
    static CALLS: LazyLock<Mutex<Calls>> = LazyLock::new(|| {
        thread::spawn(watch);
        Mutex::default()
    });
    CALLS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn watch() {
    loop {
        thread::sleep(CHECK_INTERVAL);
        if let Some((_, what)) = calls().values().find(|(began, _)| began.elapsed() > LIMIT) {
            // What `eprintln!` prints is kept until a test ends.
            _ = writeln!(io::stderr(), "error: no reply came within {LIMIT:?} to {what}");
            std::process::exit(1);
        }
    }
}
