//! The command-line options.

mod full;
mod varied;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, ValueEnum, value_parser};

use self::full::FullOptions;
pub use self::full::{DriverRound, FullRunStage, LoadStepSpec};
use self::varied::VariedOptions;

/// Run one scenario of the Larkspur benchmark
///
/// The last line of output is one JSON object. The exit code is 1 if any answer was wrong, and 2 if
/// the scenario could not be run.
#[derive(Debug, Parser)]
#[command(name = "bench/run", bin_name = "bench/run", args_override_self = true)]
pub struct Options {
    pub(crate) scenario: Scenario,
    /// What to measure
    #[arg(long, default_value = "snapdex")]
    pub(crate) system: SystemName,
    /// Give Snapdex PostgreSQL with the extension as its database, in slice, writes, failover, hostile or views
    // This gains no speed. It is off because the extension must be installed first. Turn it on to
    // measure the extension and its relay. See journal/postgres-commit-cost.md.
    #[arg(long, conflicts_with_all = ["system", "store_dir"])]
    pub(crate) postgres: bool,
    /// Run Snapdex with TLS and credentials on every port, in slice
    // This gains no speed. It is off because the other systems are measured without TLS. Turn it on to
    // measure what TLS costs. See journal/tls.md.
    #[arg(long, conflicts_with = "system")]
    pub(crate) secure: bool,
    /// How many listings to load. For dead it is 33000000 unless given, for memory 50000000, for text and wide 2000000, for cliffs 3000000, for hostile 1000000, and for report 200000
    #[arg(long, value_name = "N", default_value_t = 10_000_000)]
    #[arg(default_value_ifs = [("scenario", "dead", "33000000"), ("scenario", "memory", "50000000"), ("scenario", "report", "200000"), ("scenario", "wide", "2000000"), ("scenario", "text", "2000000"), ("scenario", "cliffs", "3000000"), ("scenario", "hostile", "1000000")])]
    #[arg(value_parser = value_parser!(u64).range(20_000..=1 << 40))]
    pub(crate) rows: u64,
    /// Turn off the system's result caches
    // This shows what the engine itself costs: about 0.9 ms of CPU per search in `slice`, against
    // 0.5 (docs/performance.md). It is off because users have the caches on. Turn it on to compare
    // engines, or changes to ours. See journal/cached-counts.md.
    #[arg(long)]
    pub(crate) no_result_cache: bool,
    /// Keep no _source in the index
    // This saves disk: 57 bytes a row against 88, in separate runs (docs/performance.md). It is off
    // because hits then have no values, and `verify` can check only keys. Turn it on to measure the
    // smallest index. See journal/what-a-replica-costs.md.
    #[arg(long)]
    pub(crate) no_source: bool,
    /// A further setting for the index. It may be given several times
    #[arg(long, value_name = "NAME=VALUE", value_parser = setting)]
    pub(crate) index_setting: Vec<(String, String)>,
    /// What slice measures besides its peak with writes
    #[arg(long, value_delimiter = ',', default_value = "quiet,sellers")]
    pub(crate) parts: Vec<SliceMeasurement>,
    /// The attacks that hostile runs [default: all]
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    pub(crate) attacks: Vec<String>,
    /// Only load OpenSearch or PostgreSQL, and save its folder here
    #[arg(long, value_name = "PATH", conflicts_with = "start_from")]
    pub(crate) save_to: Option<PathBuf>,
    /// Start OpenSearch or PostgreSQL from a copy of a saved folder. Give the --rows and --seed that it was saved with
    #[arg(long, value_name = "PATH", requires = "seed")]
    pub(crate) start_from: Option<PathBuf>,
    /// Repeat the data and traffic of an earlier run [default: a new seed]
    #[arg(long, value_name = "N")]
    pub(crate) seed: Option<u64>,
    /// How long a rate must be sustained. Other durations scale with it; only 60 gives a valid result
    #[arg(long, value_name = "N", default_value_t = 60)]
    #[arg(value_parser = value_parser!(u64).range(1..=3600))]
    pub(crate) hold_seconds: u64,
    /// Send this many searches or transactions per second, instead of searching for the peak rate
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub(crate) rate: Option<u32>,
    /// How long the report scenario runs, in multiples of --hold-seconds
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub(crate) minutes: u32,
    /// Shards in the index [default: as the scenario says]
    #[arg(long, value_name = "N")]
    pub(crate) shards: Option<u16>,
    /// Nodes in the cluster, for wide
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u16).range(4..=200))]
    pub(crate) nodes: u16,
    /// The node's --memory, for memory. The run fails if the node takes more
    #[arg(long, value_name = "MIB")]
    pub(crate) node_memory: Option<u32>,
    /// Where to put the system's folder, which is deleted afterwards
    #[arg(long, value_name = "PATH", env = "SNAPDEX_BENCH_DIR")]
    #[arg(default_value_os_t = std::env::temp_dir())]
    pub(crate) dir: PathBuf,
    /// Keep the stores' folders here instead, such as on a RAM disk if the disk is too small
    #[arg(long, value_name = "PATH")]
    pub(crate) store_dir: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) full: FullOptions,
    #[command(flatten)]
    pub(crate) varied: VariedOptions,
}

/// The scenarios, by name.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Scenario {
    /// One node's share of the target: the search rate rises until p99 exceeds its limit
    Slice,
    /// 60 shards on 6 nodes: the write rate rises until commit p99 exceeds its limit
    Writes,
    /// One shard with 50 M dead versions, against the same shard clean
    Dead,
    /// A pinned report under writes, with cleanup and a restart: do memory and disk level off?
    Report,
    /// Real text with text keys, unique queries and wide facets: CPU per search, by kind
    Text,
    /// Four tables drawn from the seed, and many kinds of request, under writes: CPU per search
    Varied,
    /// A view of listings, variants and sellers against a flat table, under writes: CPU per search
    Views,
    /// Requests that differ only a little from fast ones, with caches off: CPU per search
    Cliffs,
    /// Slice at 60% of its peak, while a node and then the leading store is killed, paused, cut off
    Failover,
    /// The write mix, beside each kind of hostile client in turn: do commits suffer?
    Hostile,
    /// One node with room for less and less of its index, or within --node-memory under writes
    Memory,
    /// Many small nodes on one machine: what each costs when idle, under load, and when one fails
    Wide,
    /// The full-size target, in stages on a list of hosts, or a small rehearsal on this machine
    Full,
}

/// What `slice` can measure besides the peak with writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SliceMeasurement {
    /// The peak with no writes
    Quiet,
    /// A seller's search after an edit, and what 100 open edits cost shoppers
    Sellers,
    /// The peak with writes again, with the result cache off
    Uncached,
    /// Nothing more
    None,
}

/// The systems that the benchmark compares.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum SystemName {
    /// Snapdex, beside its stand-in database
    Snapdex,
    /// OpenSearch, fed from PostgreSQL
    Opensearch,
    /// PostgreSQL, with GIN and GROUP BY on standbys
    Postgres,
}

impl Options {
    pub(crate) fn hold(&self) -> Duration {
        Duration::from_secs(self.hold_seconds)
    }
}

impl Scenario {
    /// The name of its table, and so of its index.
    pub fn table_name(self) -> &'static str {
        if self.has_listings() { snapdex_larkspur::table::NAME } else { "passages" }
    }

    /// Whether it uses the Larkspur catalogue. Only then is OpenSearch fed from a database.
    pub fn has_listings(self) -> bool {
        !matches!(self, Scenario::Text | Scenario::Varied | Scenario::Views)
    }
}

fn setting(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("it has no =")
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl fmt::Display for SystemName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}
