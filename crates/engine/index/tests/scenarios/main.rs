//! Readable scenarios, one behaviour to a file in `scripts/`.
//!
//! A script plays the database, and one real replica listens. Writers are named `t1`, `t2` and so
//! on, each write is one command, and rows are written `key=label`. Commits and horizons take the
//! positions 1, 2, 3. Everything reaches the replica at once, unless the stream or the feed is
//! held.
//!
//! `UPDATE_GOLDENFILES=1` rewrites the expected output.

#[path = "../common/mod.rs"]
mod common;
mod script_runner;

use std::fs;

/// What a script can say.
#[derive(goldenscript::Command)]
enum ScriptCommand {
    /// Sends backfill rows, and completes the backfill at position 0.
    Build(#[arg(optional)] Vec<(i64, String)>),
    /// Sends backfill rows.
    Base(Vec<(i64, String)>),
    /// Completes the backfill, as a named snapshot saw it.
    Complete(String),

    Insert(Vec<(i64, String)>),
    Update(Vec<(i64, String)>),
    Delete(Vec<i64>),
    /// Makes the writer's next write one that rewinds the backfill.
    Rewind,
    /// Inserts a row that does not fit the mapping.
    Misfit(i64),
    Savepoint,
    /// Rolls back to the last savepoint, which is then gone.
    Rollback,
    Commit,
    Abort,
    /// Tells the replica of the abort with this serial, outside the stream.
    Announce(u64),
    /// Crashes the database, and starts its next incarnation.
    Restart,

    /// Names a snapshot of all commits so far, but for those of the writers that it holds as
    /// running.
    Snapshot {
        name: String,
        /// Listed one by one, as in PostgreSQL's `xip`.
        #[arg(key)]
        running: Option<String>,
        /// This writer and all later ones, as in PostgreSQL's `xmax`.
        #[arg(key)]
        from: Option<String>,
    },
    /// Prints the rows at a named snapshot, or at a fresh one. A writer adds its own changes.
    Read(Option<String>),

    /// Keeps only these named snapshots, and all from now on.
    Horizon(#[arg(optional)] Vec<String>),
    /// Turns cleanup `off` or `on`, or asks for it `now`.
    Cleanup(String),

    /// Stops `stream` or `feed` from reaching the replica.
    Hold(String),
    /// Delivers what was held, and all that follows.
    Release(String),
    /// Logs one batch, with the changes from one serial to another.
    Send(usize, usize, #[arg(key = "incarnation")] Option<u32>),
    /// Hands over the records from one position to another.
    Feed(u64, u64),

    Checkpoint,
    /// Starts a `checkpoint` or a `merge`, and runs its job.
    Start(String),
    /// Hands the replica the result of the oldest job.
    Finish,
    /// Opens the replica again. What it has lost is delivered again, unless that is held.
    Crash,
    /// Does every job that the replica asks for, until it is idle.
    Settle,
    Stats,
    /// Prints what cleanup has left.
    Versions,
}

#[test]
fn scripts() {
    for entry in fs::read_dir("tests/scenarios/scripts").unwrap() {
        goldenscript::run(&mut script_runner::ScriptRunner::new(), entry.unwrap().path()).unwrap();
    }
}
