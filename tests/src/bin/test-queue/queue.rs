//! Starts each test when the machine has room for it, and collects the outcomes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::load::{Load, SAMPLE_INTERVAL};

/// A test that takes this long has hung.
const TIME_LIMIT: Duration = Duration::from_secs(20 * 60);

/// For this long after its start, the load of a test may not show yet, and it counts as a busy core.
const WARM_UP: Duration = Duration::from_secs(1);
/// A test that is listed as long takes longer to start its load, and that is heavier.
const LONG_WARM_UP: Duration = Duration::from_secs(8);
const LONG_WARM_UP_CORES: usize = 4;

/// There are 45 ranges of ports, and some tests take several.
const MAX_TESTS_WITH_SERVERS: usize = 36;

/// A test of this length often puts load on its cluster long after it has started, when there may be no
/// room. So only some cores run such tests at one time.
const LONG_SECONDS: u64 = 40;

const MAX_BENCHMARKS: usize = 4;

/// One run of one test.
pub struct Test {
    /// Its pass, its program and its name.
    pub label: String,
    pub command: Command,
    pub has_servers: bool,
    /// It offers a fixed rate to members that are pinned to their cores, and no request may be refused.
    /// So it runs beside no long test, and with less of other load.
    pub is_benchmark: bool,
    pub resource: Option<Resource>,
    /// How long it takes, or 0 if that is not long.
    pub usual_seconds: u64,
}

/// Something that one test at a time may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resource {
    /// The real disk, so that a cluster's fsyncs wait behind no other's.
    Disk,
    /// A sweep of the simulation has up to a thousand threads for each core.
    ProcessIds,
}

/// How a test ended.
pub struct Outcome {
    pub label: String,
    pub seconds: u64,
    /// The file with its output, if it failed.
    pub failure_log: Option<PathBuf>,
}

struct RunningTest {
    test: Test,
    child: Child,
    log: PathBuf,
    began: Instant,
}

/// Runs the tests, in their order as far as there is room. Each failure leaves a file in `logs`.
pub fn run(mut waiting: Vec<Test>, logs: &Path) -> Result<Vec<Outcome>> {
    let cores = thread::available_parallelism()?.get();
    let total = waiting.len();
    let began = Instant::now();
    let mut load = Load::default();
    let mut running: Vec<RunningTest> = Vec::new();
    let mut outcomes = Vec::new();
    while outcomes.len() < total {
        thread::sleep(SAMPLE_INTERVAL);
        let runnable = load.sample()?;

        for at in (0..running.len()).rev() {
            let Some(outcome) = running[at].outcome()? else { continue };
            running.swap_remove(at);
            let Outcome { label, seconds, failure_log } = &outcome;
            let verdict = if failure_log.is_some() { "FAILED" } else { "ok" };
            let progress =
                format!("{}/{total} at {} s", outcomes.len() + 1, began.elapsed().as_secs());
            println!("{progress}, load {runnable:.0}: {label} ({seconds} s) {verdict}");
            outcomes.push(outcome);
        }

        while has_room(&running, runnable, cores)
            && let Some(at) = waiting.iter().position(|test| may_start(test, &running, cores))
        {
            let log = logs.join(format!("{}.log", total - waiting.len()));
            running.push(RunningTest::start(waiting.remove(at), log)?);
        }
    }
    Ok(outcomes)
}

fn has_room(running: &[RunningTest], runnable: f64, cores: usize) -> bool {
    let warming_up = running.iter().map(RunningTest::cores_to_come).sum::<usize>();
    let has_benchmark = running.iter().any(|it| it.test.is_benchmark);
    let limit = cores as f64 * if has_benchmark { 1.0 } else { 1.5 };
    // A few tests always run, so that the queue ends however busy other programs keep the machine.
    running.len() <= cores / 8 || runnable + (warming_up as f64) < limit
}

fn may_start(test: &Test, running: &[RunningTest], cores: usize) -> bool {
    let count =
        |is_such: &dyn Fn(&Test) -> bool| running.iter().filter(|it| is_such(&it.test)).count();
    let is_long = |test: &Test| test.usual_seconds >= LONG_SECONDS;
    let max_with_servers = (cores + cores / 8).min(MAX_TESTS_WITH_SERVERS);
    let benchmarks = count(&|other| other.is_benchmark);
    if test.is_benchmark {
        return benchmarks < MAX_BENCHMARKS.min(cores.div_ceil(8));
    }
    (benchmarks == 0 || test.usual_seconds == 0)
        && (test.resource.is_none() || count(&|other| other.resource == test.resource) == 0)
        && (!test.has_servers || count(&|other| other.has_servers) < max_with_servers)
        && (!is_long(test) || count(&is_long) < cores.div_ceil(2))
}

impl RunningTest {
    fn start(mut test: Test, log: PathBuf) -> Result<RunningTest> {
        let output = File::create(&log)?;
        let child = test.command.stdout(output.try_clone()?).stderr(output).spawn();
        let child = child.with_context(|| format!("cannot start {}", test.label))?;
        // The command holds the log open.
        test.command.stdout(Stdio::null()).stderr(Stdio::null());
        Ok(RunningTest { test, child, log, began: Instant::now() })
    }

    /// The cores that it may be about to use.
    fn cores_to_come(&self) -> usize {
        match self.began.elapsed() {
            age if self.test.usual_seconds > 0 && age < LONG_WARM_UP => LONG_WARM_UP_CORES,
            age => usize::from(age < WARM_UP),
        }
    }

    /// How it ended, if it has. Its clusters end with it.
    fn outcome(&mut self) -> Result<Option<Outcome>> {
        if self.began.elapsed() > TIME_LIMIT {
            self.child.kill()?;
        }
        let Some(status) = self.child.try_wait()? else { return Ok(None) };
        if status.success() {
            fs::remove_file(&self.log)?;
        }
        Ok(Some(Outcome {
            label: self.test.label.clone(),
            seconds: self.began.elapsed().as_secs(),
            failure_log: (!status.success()).then(|| self.log.clone()),
        }))
    }
}
