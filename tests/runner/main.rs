//! Runs each script in `scenarios/` on a cluster of its own, once for each database that it is for.
//! `scenarios/README.md` describes the language.

mod answer_summaries;
mod command;
mod requests;
mod scenario;
mod scenario_cluster;
mod session;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io, thread};

use anyhow::{Result, bail};
use libtest_mimic::{Arguments, Trial};
use snapdex_tests::{Database, postgres_version};

use crate::scenario::Scenario;

/// Each has six processes, and they share one disk.
const MAX_CLUSTERS_AT_ONCE: usize = 8;

fn main() -> Result<ExitCode> {
    let mut arguments = Arguments::from_args();
    let cores = thread::available_parallelism()?.get();
    arguments.test_threads.get_or_insert(cores.min(MAX_CLUSTERS_AT_ONCE));

    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    let mut trials = Vec::new();
    for script in scripts(&root)? {
        let name = script.strip_prefix(&root)?;
        let text = fs::read_to_string(&script)?;
        for database in databases(name, &text) {
            let text = text.clone();
            let test = move || run(&text, database).map_err(|error| format!("{error:#}").into());
            trials.push(Trial::test(format!("{}@{database}", name.display()), test));
        }
    }
    Ok(libtest_mimic::run(&arguments, trials).exit_code())
}

fn scripts(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => found.extend(scripts(&path)?),
            path if path.extension().is_none() => found.push(path),
            _ => {}
        }
    }
    found.sort();
    Ok(found)
}

fn databases(name: &Path, text: &str) -> Vec<Database> {
    let stand_in = (!name.starts_with("postgres")).then_some(Database::StandIn);
    // SNAPDEX_EVERY_SETTING adds the other two of PostgreSQL's four set-ups. It is off because that
    // doubles the runs on PostgreSQL, and what it finds has not been measured. Set it after a
    // change to how the relay reads the WAL. See journal/testing-beside-postgres.md.
    let set_ups = match std::env::var_os("SNAPDEX_EVERY_SETTING") {
        _ if text.contains("\n# Not on PostgreSQL: ") => 0,
        _ if text.contains("\n# Only before PostgreSQL 17: ") && postgres_version() >= 17 => 0,
        None => 2,
        Some(_) => Database::POSTGRES.len(),
    };
    stand_in.into_iter().chain(Database::POSTGRES.into_iter().take(set_ups)).collect()
}

/// There is no way to record a script's output: what it expects must be worked out.
fn run(expected: &str, database: Database) -> Result<()> {
    let mut scenario = Scenario::start(database)?;
    let failure = match goldenscript::generate(&mut scenario, expected) {
        Ok(found) if found == expected => return Ok(()),
        Ok(found) => first_difference(expected, &found),
        Err(error) => error.to_string(),
    };
    bail!("{failure}\n\n{}", scenario.logs())
}

fn first_difference(expected: &str, found: &str) -> String {
    let same = expected.lines().zip(found.lines()).take_while(|(a, b)| a == b).count();
    let rest_of_block = |text: &str| {
        let lines = text.lines().skip(same).take_while(|line| !line.is_empty());
        lines.map(|line| format!("    {line}\n")).collect::<String>()
    };
    let line = same + 1;
    let expected = rest_of_block(expected);
    let found = rest_of_block(found);
    format!("from line {line}, expected\n{expected}but found\n{found}")
}
