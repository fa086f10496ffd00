//! A black-box check of Snapdex's promises, in the style of Jepsen. `tests/promises/README.md` lists them.
//!
//! It has two halves, which share only the [`RunHistory`]. [`run`] starts a cluster, runs clients against
//! it, injects faults, and records every request and response. [`checker`] reads that history afterwards,
//! and computes the correct answers from the clients' own statements. It does not trust the index, the
//! database or `snapdex.scan`.
//!
//! The table's layout makes this cheap. Its rows are partitioned into **lanes**, and each lane has a
//! **head** row. A transaction first writes its own number into the head of each lane that it will edit,
//! and reads the number that was there. So the commits of a lane form a chain, and the heads in an answer
//! identify the snapshot that the answer claims to show. The rest of the answer follows from that snapshot,
//! and the snapshot is checked against the times of the requests.
//!
//! ```text
//! lane 0:  0 ── 3 ── 7 ──── 12        an answer with the heads (7, 5) shows half of 7;
//!                    │   └╴ 9 aborted  one with (9, 7) shows an abort;
//! lane 1:  0 ── 5 ── 7 ──── 11        one with (3, 5), asked after 7's commit, is stale
//! ```

mod checker;
pub mod extra_search;
pub mod history;
pub mod random_search;
mod run;
mod statistics;
pub mod table;
mod timeline;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};

use history::FaultEvent;

pub use checker::{Promise, Violation, judge};
pub use history::RunHistory;
pub use run::{Fault, FaultSchedule, ProxyNetwork, RunPlan, copy_folder, scripted};
pub use statistics::RunStatistics;
pub use timeline::timeline;

const VIOLATIONS_SHOWN: usize = 12;

/// Runs `plan` and judges its record. If a promise is broken, the record, a picture of it, the logs
/// and the processes' folders are kept in a new folder under `keep`, and the error says where.
pub fn check(plan: &RunPlan, keep: &Path) -> Result<RunHistory> {
    let (cluster, record) = run::run(plan).with_context(|| format!("{plan} could not begin"))?;
    let violations = judge(&record);
    if violations.is_empty() {
        return Ok(record);
    }
    fs::create_dir_all(keep)?;
    let kept = tempfile::TempDir::with_prefix_in(format!("seed-{}-", plan.seed), keep)?.keep();
    let lines: Vec<_> = violations.iter().map(Violation::to_string).collect();
    fs::write(kept.join("violations.txt"), lines.join("\n") + "\n")?;
    fs::write(kept.join("record.json"), serde_json::to_vec(&record)?)?;
    let line =
        |it: &FaultEvent| format!("{} ({} UTC) {} {}\n", it.at, it.clock, it.fault, it.details);
    fs::write(kept.join("faults.txt"), String::from_iter(record.faults.iter().map(line)))?;
    fs::write(kept.join("timeline.svg"), timeline(&plan.to_string(), &record, &violations))?;
    run::copy_folder(cluster.dir(), &kept.join("cluster"))?;
    bail!(
        "{plan}: {} violations, kept in {}\n{}\n{}",
        lines.len(),
        kept.display(),
        lines[..lines.len().min(VIOLATIONS_SHOWN)].join("\n"),
        RunStatistics::of(&record),
    )
}
