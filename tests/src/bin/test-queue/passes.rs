//! The sets of tests, and the surroundings that each set runs in.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use clap::ValueEnum;

use crate::programs::{Environment, Program};
use crate::queue::{Resource, Test};

/// A set of tests. A test that is in several runs once for each.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Pass {
    /// Every test, beside the PostgreSQL that `PG_CONFIG` names.
    All,
    /// Those that need no cluster, a few simulated seeds, and visibility beside PostgreSQL.
    Quick,
    /// Those that differ on a real disk.
    Disk,
    /// A few of the extension's, on PostgreSQL 16.
    Pg16,
    /// The same on PostgreSQL 17.
    Pg17,
    /// All of the extension's and the connector's, on PostgreSQL 18.
    Pg18,
}

const SCENARIOS: &str = "tests/scenarios";
const SUITE: &str = "tests/suite";
const PROMISES: &str = "tests/promises";
const SIMULATION: &str = "simulation/seeds";

impl Pass {
    /// Lists its tests.
    pub fn tests(self, programs: &[Program], target: &Path, disk: &Path) -> Result<Vec<Test>> {
        let environment = self.environment(target, disk)?;
        let pass = self.to_possible_value().context("every pass has a name")?;
        let mut tests = Vec::new();
        for program in programs {
            let names = program.test_names(&environment)?.into_iter();
            for name in names.filter(|name| self.includes(program, name)) {
                let mut command = program.command(&environment);
                command.args(["--exact", &name]);
                tests.push(Test {
                    label: format!("{}:{}:{name}", pass.get_name(), program.name),
                    command,
                    has_servers: has_servers(program, &name),
                    is_benchmark: is_benchmark(program, &name),
                    resource: self.resource(program),
                    usual_seconds: 0,
                });
            }
        }
        Ok(tests)
    }

    fn includes(self, program: &Program, name: &str) -> bool {
        let has = |parts: &[&str]| parts.iter().any(|part| name.contains(part));
        match (self, program.name.as_str()) {
            (Pass::All, _) => true,

            (Pass::Quick, SCENARIOS) => name.starts_with("visibility/") && has(&["@postgres"]),
            (Pass::Quick, SIMULATION) => name == "a_seed_replays_exactly",
            (Pass::Quick, _) => !has_servers(program, name),

            (Pass::Disk, PROMISES) => has(&[
                "they_hold_when_each_process_is_killed_and_then_all",
                "they_hold_when_power_fails_and_members_forget",
                "they_hold_when_backends_the_relay",
            ]),
            // These use direct I/O, the page cache or files' birth times.
            (Pass::Disk, _) => {
                program.is_library
                    && has(&["log_store::", "folder_id::", "block_cache::", "scrubber::"])
            }

            (Pass::Pg16 | Pass::Pg17, SCENARIOS) => has(&["postgres/writes/"]),
            (Pass::Pg16 | Pass::Pg17, SUITE | PROMISES) => {
                // This one needs ICU, which conda-forge's 16 lacks.
                !has(&["an_array_of_texts_is_compared_only_by_its_bytes"])
                    && has(&[
                        "postgres::versions",
                        "postgres::other_extensions",
                        "postgres::row_security",
                        "postgres::subscriber",
                        "postgres::failover::a_standby_that",
                    ])
            }

            (Pass::Pg18, SCENARIOS) => has(&["@postgres"]),
            (Pass::Pg18, SUITE | PROMISES) => {
                has(&["postgres", "managed::", "stale_indexes::", "access::machine"])
            }
            (Pass::Pg16 | Pass::Pg17 | Pass::Pg18, _) => false,
        }
    }

    fn resource(self, program: &Program) -> Option<Resource> {
        match (self, program.name.as_str()) {
            (_, SIMULATION) => Some(Resource::ProcessIds),
            (Pass::Disk, PROMISES) => Some(Resource::Disk),
            _ => None,
        }
    }

    fn environment(self, target: &Path, disk: &Path) -> Result<Environment> {
        let version = match self {
            Pass::All | Pass::Quick => return Ok(Vec::new()),
            Pass::Disk => return Ok(vec![("TMPDIR", disk.into())]),
            Pass::Pg16 => 16,
            Pass::Pg17 => 17,
            Pass::Pg18 => 18,
        };
        let builds = target.join("other-versions");
        let pg_config = builds.join(format!("postgresql-{version}/bin/pg_config"));
        let pg_config = fs::canonicalize(pg_config).context("run tests/other-versions build")?;
        let extension = builds.join(format!("extension-{version}"));
        Ok(vec![("PG_CONFIG", pg_config.into()), ("SNAPDEX_EXTENSION", extension.into())])
    }
}

/// Whether a test starts a cluster or another server.
fn has_servers(program: &Program, name: &str) -> bool {
    match program.name.as_str() {
        SCENARIOS | SUITE | PROMISES | "tests/parity" | "tests/opensearch" => true,
        _ => is_benchmark(program, name),
    }
}

fn is_benchmark(program: &Program, name: &str) -> bool {
    program.name.starts_with("bench/") && name.starts_with("tests::")
}
