//! The command line of `bench/pair`, and what each case sets up.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum, value_parser};

use crate::system::ClusterTopology;

/// The variable that makes a node leave AVX-512 unused.
pub const NO_AVX512: &str = "SNAPDEX_NO_AVX512";

/// Run two builds at once, and print what the new one costs against the old
///
/// The last line of output is one JSON object. The exit code is 1 if any answer was wrong, and 2 if
/// a case could not be run.
#[derive(Debug, Parser)]
#[command(name = "bench/pair", bin_name = "bench/pair", args_override_self = true)]
pub struct PairOptions {
    /// A commit, or the path of a snapdex binary
    old: PathBuf,
    /// The same for the build that is compared with it
    new: PathBuf,
    #[arg(value_name = "CASE", default_value = "shard")]
    pub(crate) cases: Vec<Case>,
    /// How many rows to load [default: as the case says]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(20_000..1 << 31))]
    pub(crate) rows: Option<u64>,
    /// How many nodes each build has. With several, `varied` keeps two copies of each shard [default: as the case says]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=20))]
    nodes: Option<u16>,
    /// Only compare the builds' answers with each other, and not with a scan, which reads the whole table
    #[arg(long)]
    pub(crate) no_scan: bool,
    /// How long each part of a case is measured
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Repeat the data and traffic of an earlier run [default: a new seed]
    #[arg(long, value_name = "N")]
    pub(crate) seed: Option<u64>,
    /// Transactions per second beside the searches [default: 1875, or fewer for under 10 million rows]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub(crate) writes: Option<u32>,
    /// The numbers of clients that commit at once
    #[arg(long, value_name = "N,…", value_delimiter = ',', default_value = "1,16,128")]
    #[arg(value_parser = value_parser!(u16).range(1..=128))]
    pub(crate) clients: Vec<u16>,
    /// Delay every message between the processes of a cluster by at least this long
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=100))]
    delay_ms: Option<u64>,
    /// Run both builds as on a processor that lacks AVX-512
    #[arg(long)]
    pub(crate) no_avx512: bool,
    /// Give the new build so many more searches without counting them, to see whether such a difference shows
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u64).range(..=100))]
    pub(crate) handicap: u64,
    /// Where to put the clusters' folders, which are deleted afterwards
    #[arg(long, value_name = "PATH", env = "SNAPDEX_BENCH_DIR")]
    #[arg(default_value_os_t = std::env::temp_dir())]
    pub(crate) dir: PathBuf,
}

/// What can be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Case {
    /// CPU per search on one shard of 10 million rows: cold, warm and with caches off
    Shard,
    /// The time and CPU of a commit beside PostgreSQL, on 3 nodes with 200,000 rows
    CommitPostgres,
    /// The same beside the stand-in
    CommitStandIn,
    /// CPU per search over 14 small leaves, with 1.4 million rows among them
    FanOut,
    /// CPU per search on one leaf of the target: four shards and 133 million rows
    Leaf,
    /// CPU per search for each family of the requests of `varied`, on 2 million rows in tables drawn from the seed
    Varied,
}

/// The two kinds of case.
pub enum Measurement {
    Searches,
    Commits,
}

/// A `snapdex` binary, and what was built with it.
pub struct Build {
    pub binary: PathBuf,
}

impl PairOptions {
    pub(crate) fn duration(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }

    pub(crate) fn delay(&self) -> Option<Duration> {
        self.delay_ms.map(Duration::from_millis)
    }

    pub(super) fn topology(&self, case: Case) -> ClusterTopology {
        let usual = case.topology();
        let Some(nodes) = self.nodes else { return usual };
        let copies = if case == Case::Varied { 2 } else { usual.copies };
        ClusterTopology { nodes: nodes.into(), copies: copies.min(nodes), ..usual }
    }

    pub(super) fn builds(&self) -> Result<[Build; 2]> {
        Ok([Build::at(&self.old)?, Build::at(&self.new)?])
    }

    /// Fails at once if a later case would lack something.
    pub(super) fn validate(&self) -> Result<()> {
        for build in self.builds()? {
            if self.cases.contains(&Case::CommitPostgres) {
                build.extension()?;
            }
            if self.cases.contains(&Case::Leaf) {
                build.generating_store()?;
            }
            ensure!(
                !self.no_avx512 || build.can_avoid_avx512()?,
                "{} is too old to turn AVX-512 off: give its commit, which is then patched",
                build.binary.display()
            );
        }
        let has_commits =
            self.cases.iter().any(|it| matches!(it.measurement(), Measurement::Commits));
        ensure!(self.handicap == 0 || !has_commits, "--handicap is only for cases that search");
        Ok(())
    }
}

impl Case {
    pub fn measurement(self) -> Measurement {
        match self {
            Case::Shard | Case::FanOut | Case::Leaf | Case::Varied => Measurement::Searches,
            Case::CommitPostgres | Case::CommitStandIn => Measurement::Commits,
        }
    }

    pub fn default_rows(self) -> u64 {
        match self {
            Case::Shard => 10_000_000,
            Case::CommitPostgres | Case::CommitStandIn => 200_000,
            Case::FanOut => 1_400_000,
            Case::Leaf => 133_000_000,
            Case::Varied => 2_000_000,
        }
    }

    fn topology(self) -> ClusterTopology {
        let (nodes, stores, shards, copies) = match self {
            Case::Shard | Case::Varied => (1, 1, 1, 1),
            Case::CommitPostgres => (3, 1, 6, 3),
            Case::CommitStandIn => (3, 3, 6, 3),
            Case::FanOut => (14, 1, 14, 1),
            Case::Leaf => (1, 1, 4, 1),
        };
        ClusterTopology { nodes, stores, shards, copies }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl Build {
    fn at(path: &Path) -> Result<Build> {
        ensure!(path.is_file(), "{} is not a snapdex binary", path.display());
        Ok(Build { binary: std::path::absolute(path)? })
    }

    /// The extension's folder: beside the binary, or where `postgres/build` puts it for `target/release`.
    pub fn extension(&self) -> Result<String> {
        self.find(&["extension", "../extension"])
    }

    /// The store that generates its rows, and so needs no memory for them.
    pub fn generating_store(&self) -> Result<String> {
        self.find(&["larkspur-store"])
    }

    fn find(&self, names: &[&str]) -> Result<String> {
        let found = names.iter().find_map(|it| self.binary.with_file_name(it).canonicalize().ok());
        let missing = || format!("there is no {} beside {}", names[0], self.binary.display());
        Ok(found.with_context(missing)?.display().to_string())
    }

    /// A build that does not know the variable would ignore it, and so seem faster than it is.
    fn can_avoid_avx512(&self) -> Result<bool> {
        let program = fs::read(&self.binary)?;
        Ok(program.windows(NO_AVX512.len()).any(|window| window == NO_AVX512.as_bytes()))
    }
}
