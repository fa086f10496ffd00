//! `full`: the full-size target, on a list of hosts.
//!
//! ```text
//!   larkspur-store × 3, snapdex node × N ◄── build ──► the report's pin ─┐
//!          ▲                   ▲                                         ▼
//!        watch                 └─────────── drive × D, in rounds ──► records ──► judge
//!          └──────────────────────────────────────────────────────────►┘
//! ```
//!
//! The operator starts each stage on the machines, and collects the stages' files. Stages do not
//! communicate: drivers are coordinated only by a start time and their arguments, and each writes to its
//! own rows. So each round can be chosen after seeing the previous one, faults can be injected from
//! outside, and the answers can be checked after the machines have been released.

mod build;
mod load_driver;
mod local;
mod oracle;
mod resource_monitor;
mod stage_result_files;
mod summary;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use snapdex_larkspur::Catalogue;

use self::stage_result_files::StageResultsFolder;
use crate::options::{FullRunStage, Options};
use crate::report::BenchmarkReport;
use crate::system::RemoteCluster;

/// Runs one stage, or else all of them on a small cluster on this machine.
pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let full = &options.full;
    let catalogue = Catalogue::new(seed, options.rows);
    let Some(stage) = full.stage else { return local::run(options, seed, report) };
    let records = StageResultsFolder(full.records.clone().context("a stage needs --records")?);
    std::fs::create_dir_all(&records.0)?;
    ensure!(
        stage == FullRunStage::Watch || options.seed.is_some(),
        "give the stores' --rows and --seed"
    );
    if stage == FullRunStage::Judge {
        return judge(options, &catalogue, &records, report);
    }
    if let Some(path) = &full.secret_file {
        snapdex_tests::use_secret_file(path)?;
    }
    crate::drive(&crate::core_assignment::allowed()?, String::new, async {
        let hosts = || {
            ensure!(!full.http.is_empty() && !full.sql.is_empty(), "give --http and --sql");
            ensure!(full.secret_file.is_some(), "give --secret-file");
            Ok(RemoteCluster::connect(&full.http, &full.sql))
        };
        report.add(match stage {
            FullRunStage::Watch => return resource_monitor::run(&full.folders, &records).await,
            FullRunStage::Build => {
                build::run(options, &*hosts()?, full.http.len(), &catalogue, &records).await?
            }
            _ => {
                let round = full.round(options.hold())?;
                load_driver::run(hosts()?, &catalogue, seed, &round, &records).await?
            }
        });
        Ok(())
    })
}

/// Merges the records, and holds their answers against the catalogue and the ledgers.
fn judge(
    options: &Options,
    catalogue: &Catalogue,
    records: &StageResultsFolder,
    report: &mut BenchmarkReport,
) -> Result<()> {
    let rounds = records.rounds()?;
    report.add(records.built()?.figures());
    report.add(summary::of(&rounds, &records.usage()?, options.hold(), records)?);
    report.add(json!({"computed_base": true}));
    report.add(oracle::judge(catalogue, rounds, options.full.most_samples)?);
    Ok(())
}
