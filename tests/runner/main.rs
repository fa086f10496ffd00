//! Runs each script in `scenarios/` on a cluster of its own. `scenarios/README.md` describes the
//! language.

mod command;
mod requests;
mod scenario;
mod session;
mod stage;
mod summary;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io, thread};

use anyhow::{Result, bail};
use libtest_mimic::{Arguments, Trial};

use crate::scenario::Scenario;

/// Each has six processes, and they share one disk.
const MAX_CLUSTERS_AT_ONCE: usize = 8;

fn main() -> Result<ExitCode> {
    let mut arguments = Arguments::from_args();
    let cores = thread::available_parallelism()?.get();
    arguments.test_threads.get_or_insert(cores.min(MAX_CLUSTERS_AT_ONCE));

    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    let mut trials = Vec::new();
    for folder in entries(&root)?.iter().filter(|entry| entry.is_dir()) {
        for script in entries(folder)? {
            let name = script.strip_prefix(&root)?.display().to_string();
            let test = move || run(&script).map_err(|error| format!("{error:#}").into());
            trials.push(Trial::test(name, test));
        }
    }
    Ok(libtest_mimic::run(&arguments, trials).exit_code())
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut entries: Vec<_> = entries.collect::<io::Result<_>>()?;
    entries.sort();
    Ok(entries)
}

/// There is no way to record a script's output: what it expects must be worked out.
fn run(script: &Path) -> Result<()> {
    let expected = fs::read_to_string(script)?;
    let mut scenario = Scenario::start()?;
    let failure = match goldenscript::generate(&mut scenario, &expected) {
        Ok(found) if found == expected => return Ok(()),
        Ok(found) => first_difference(&expected, &found),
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
    let (line, expected, found) = (same + 1, rest_of_block(expected), rest_of_block(found));
    format!("from line {line}, expected\n{expected}but found\n{found}")
}
