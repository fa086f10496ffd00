//! The files that the stages write. They are collected in one folder for the `judge` stage.
//!
//! Times are seconds since 1970, by the clock of the machine that wrote them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::check::CheckResults;
use crate::traffic::{ArrivalRates, LoadDriverNumber, RowEdit, Timeline, WritePause};

const MAX_LATE_START_SECONDS: u64 = 10;

/// A folder of records.
pub struct StageResultsFolder(pub PathBuf);

/// What the build leaves.
#[derive(Serialize, Deserialize)]
pub struct IndexBuildRecord {
    pub nodes: usize,
    pub shards: u16,
    pub has_source: bool,
    pub build_seconds: f64,
    /// From then until the merges that follow a build were done.
    pub merge_seconds: f64,
    pub disk_bytes_per_row: f64,
    /// The report's snapshot, which is from before any write.
    pub pin: String,
}

/// What one driver saw of one round.
#[derive(Serialize, Deserialize)]
pub struct DriverRoundRecord {
    pub start_seconds: u64,
    pub seat: LoadDriverNumber,
    pub steps: Vec<LoadStepRecord>,
    pub moments: Vec<WritePauseRecord>,
    pub audit: ReportAndHealthRecord,
    /// The checks that the driver could make by itself.
    pub verdicts: CheckResults,
    pub seller_search_millis: Vec<f64>,
}

#[derive(Serialize, Deserialize)]
pub struct LoadStepRecord {
    pub began: f64,
    /// For how long requests fell due.
    pub seconds: f64,
    pub rates: ArrivalRates,
    pub is_pipelined: bool,
    pub timeline: Timeline,
    pub matches: f64,
    pub repeats: usize,
    pub driver_cpu_seconds: f64,
}

/// A time in which one driver committed nothing, and all that it had committed since the last.
#[derive(Serialize, Deserialize)]
pub struct WritePauseRecord {
    pub from: f64,
    pub to: f64,
    pub samples: Vec<SearchSample>,
    /// By rising id, each given as its distance from the last, which is far shorter.
    edits: Vec<(i64, RowEdit)>,
    pub sales: Vec<String>,
    pub rows_read_back: usize,
}

/// A search of the mix, and its answer.
#[derive(Serialize, Deserialize)]
pub struct SearchSample {
    /// The search is the first that this seed gives.
    pub seed: u64,
    pub asked: f64,
    pub answered: f64,
    pub answer: Bytes,
}

/// What only the first driver records.
#[derive(Default, Serialize, Deserialize)]
pub struct ReportAndHealthRecord {
    /// The round's first report. The later ones were compared with it.
    pub report: Option<Bytes>,
    pub report_millis: Vec<f64>,
    /// Searches at the report's pin.
    pub samples: Vec<SearchSample>,
    /// When each report or sample that failed was asked for.
    pub failures: Vec<f64>,
    /// The cluster's health, whenever it changed.
    pub health: Vec<(f64, String)>,
}

/// What one process and its machine had used by some time.
#[derive(Clone, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub at: f64,
    pub process: String,
    pub is_node: bool,
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    pub heap_bytes: u64,
    pub disk_bytes: u64,
    pub cores: usize,
    pub machine_cpu_seconds: f64,
    pub machine_sent_bytes: u64,
}

pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl IndexBuildRecord {
    pub fn figures(&self) -> Value {
        json!({
            "nodes": self.nodes,
            "shards": self.shards,
            "source": self.has_source,
            "build_seconds": self.build_seconds,
            "merge_seconds": self.merge_seconds,
            "disk_bytes_per_row": self.disk_bytes_per_row,
        })
    }
}

impl WritePauseRecord {
    pub fn new(
        WritePause { from, to, epoch }: WritePause,
        samples: Vec<SearchSample>,
    ) -> WritePauseRecord {
        let mut edits: Vec<_> = epoch.pages.into_iter().flatten().collect();
        edits.sort_by_key(|(id, _)| *id);
        let mut last = 0;
        edits.iter_mut().for_each(|(id, _)| *id -= std::mem::replace(&mut last, *id));
        WritePauseRecord {
            from,
            to,
            samples,
            edits,
            sales: epoch.sales,
            rows_read_back: epoch.doubts.len(),
        }
    }

    /// Each edit with its row's id. Those of one row are in order.
    pub fn take_edits(&mut self) -> impl Iterator<Item = (i64, RowEdit)> + use<> {
        std::mem::take(&mut self.edits).into_iter().scan(0, |id, (distance, edit)| {
            *id += distance;
            Some((*id, edit))
        })
    }
}

impl StageResultsFolder {
    pub fn write(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let draft = self.0.join(format!("{name}.draft"));
        let mut file = GzEncoder::new(File::create(&draft)?, Compression::new(3));
        file.write_all(&postcard::to_stdvec(value)?)?;
        file.finish()?;
        Ok(fs::rename(draft, self.0.join(name))?)
    }

    pub fn read<T: DeserializeOwned>(&self, name: impl AsRef<Path>) -> Result<T> {
        let path = self.0.join(name);
        let mut bytes = Vec::new();
        let mut read = || {
            GzDecoder::new(File::open(&path)?).read_to_end(&mut bytes)?;
            anyhow::Ok(postcard::from_bytes(&bytes)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn built(&self) -> Result<IndexBuildRecord> {
        self.read("built")
    }

    /// Every round in order, each with the records of all its drivers.
    pub fn rounds(&self) -> Result<Vec<Vec<DriverRoundRecord>>> {
        let names = self.names("record")?.into_iter();
        let mut all =
            names.map(|name| self.read(name)).collect::<Result<Vec<DriverRoundRecord>>>()?;
        all.sort_by_key(|record| record.start_seconds);
        let mut rounds = Vec::<Vec<DriverRoundRecord>>::new();
        for record in all {
            // A driver that was started a little late belongs to the same round. The judge goes by
            // the times that each has recorded, so it only has fewer samples that it can be sure of.
            let is_same = |round: &&mut Vec<DriverRoundRecord>| {
                (round.len() as u64) < round[0].seat.of
                    && record.start_seconds <= round[0].start_seconds + MAX_LATE_START_SECONDS
            };
            match rounds.last_mut().filter(is_same) {
                Some(round) => round.push(record),
                None => rounds.push(vec![record]),
            }
        }
        for records in &rounds {
            let DriverRoundRecord { start_seconds, seat, .. } = &records[0];
            let found = records.len();
            let of = seat.of;
            ensure!(found as u64 == of, "the round of {start_seconds} has {found} records of {of}");
        }
        Ok(rounds)
    }

    /// Each process's readings, in order. A line that is still being written is left out.
    pub fn usage(&self) -> Result<Vec<Vec<ProcessUsage>>> {
        let mut processes = BTreeMap::<String, Vec<ProcessUsage>>::new();
        for name in self.names("usage")? {
            let text = fs::read_to_string(self.0.join(name))?;
            for usage in
                text.lines().filter_map(|line| serde_json::from_str::<ProcessUsage>(line).ok())
            {
                processes.entry(usage.process.clone()).or_default().push(usage);
            }
        }
        Ok(processes.into_values().collect())
    }

    fn names(&self, extension: &str) -> Result<Vec<PathBuf>> {
        let names = fs::read_dir(&self.0)?.map(|entry| Ok(PathBuf::from(entry?.file_name())));
        let mut names = names.collect::<Result<Vec<_>>>()?;
        names.retain(|name| name.extension().is_some_and(|found| found == extension));
        names.sort();
        Ok(names)
    }
}
