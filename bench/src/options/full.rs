//! The command-line options of `full`.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use clap::{Args, ValueEnum};

use crate::traffic::LoadDriverNumber;

#[derive(Debug, Args)]
#[command(next_help_heading = "For full")]
pub struct FullOptions {
    /// The one stage to run here [default: all, with a small cluster on this machine]
    #[arg(long)]
    pub(crate) stage: Option<FullRunStage>,
    /// Where stages leave their files, and find those of earlier ones
    #[arg(long, value_name = "PATH")]
    pub(crate) records: Option<PathBuf>,
    /// The nodes' HTTP addresses
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    pub(crate) http: Vec<String>,
    /// The stores' SQL addresses
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    pub(crate) sql: Vec<String>,
    /// The file that holds the cluster's secret
    #[arg(long, value_name = "PATH", env = "SNAPDEX_SECRET_FILE")]
    pub(crate) secret_file: Option<PathBuf>,
    /// The folders of the processes to watch
    #[arg(long, value_name = "PATH,…", value_delimiter = ',')]
    pub(crate) folders: Vec<PathBuf>,
    /// Which driver this is, from 1, and of how many. The first must be where the build was run
    #[arg(long, value_name = "N/N", default_value = "1/1")]
    driver: LoadDriverNumber,
    /// When every driver begins this round, in seconds since 1970
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Rates a second for all drivers together. SEARCHES may be `most`, or `peak` with one driver.
    /// With /pipelined after a step, a checkout's statements are sent without waiting for each reply
    #[arg(long, value_name = "SEARCHES/WRITES/SECONDS,…", value_delimiter = ',')]
    pub(crate) steps: Vec<LoadStepSpec>,
    /// The maximum number of sampled searches to check
    #[arg(long, value_name = "N", default_value_t = 600)]
    pub(crate) most_samples: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FullRunStage {
    /// Record what some processes on this machine use, until stopped
    Watch,
    /// Create the table, build its index, and pin the report's snapshot
    Build,
    /// Send one driver's part of a round of steps
    Drive,
    /// Merge all records, and check their answers
    Judge,
}

/// One step of a round.
#[derive(Clone, Copy, Debug)]
pub struct LoadStepSpec {
    /// Infinite for as many as are answered, and absent for the highest rate that can be held.
    pub searches: Option<f64>,
    pub writes: f64,
    pub length: Duration,
    /// Whether a checkout's statements are sent together. At 25,000 transactions per second, that
    /// took a transaction's p99 from 92 to 51 ms. It is off so that figures can be compared with
    /// earlier ones, whose clients waited for each reply. End a step in `/pipelined` to measure an
    /// application that does not. See journal/leading-store.md.
    pub is_pipelined: bool,
}

/// One driver's part in a round.
pub struct DriverRound {
    pub start_seconds: u64,
    pub seat: LoadDriverNumber,
    pub orders: Vec<LoadStepSpec>,
    /// How long a seller takes.
    pub minute: Duration,
}

impl FullOptions {
    pub(crate) fn round(&self, minute: Duration) -> Result<DriverRound> {
        let seat = self.driver;
        let orders = self.steps.clone();
        ensure!(!orders.is_empty(), "give --steps");
        let seeks_peak = orders.iter().any(|order| order.searches.is_none());
        ensure!(seat.of == 1 || !seeks_peak, "drivers cannot agree on a peak; give them rates");
        Ok(DriverRound {
            start_seconds: self.start_at.context("give --start-at")?,
            seat,
            orders,
            minute,
        })
    }
}

impl FromStr for LoadStepSpec {
    type Err = Error;

    fn from_str(text: &str) -> Result<LoadStepSpec> {
        let plain = text.strip_suffix("/pipelined");
        let [searches, writes, seconds] = plain.unwrap_or(text).split('/').collect::<Vec<_>>()[..]
        else {
            bail!("expected SEARCHES/WRITES/SECONDS");
        };
        let searches = match searches {
            "peak" => None,
            "most" => Some(f64::INFINITY),
            rate => Some(rate.parse::<u32>()?.into()),
        };
        let length = Duration::from_secs(seconds.parse()?);
        Ok(LoadStepSpec {
            searches,
            writes: writes.parse::<u32>()?.into(),
            length,
            is_pipelined: plain.is_some(),
        })
    }
}
