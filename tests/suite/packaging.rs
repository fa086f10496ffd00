//! The files in `packaging/` agree with the program.

use std::fs::{self, File};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, binary, wait_for};

use crate::sample_table;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../packaging");

/// What a command prints, if it succeeds.
fn run(command: &mut Command) -> Result<String> {
    let output = command.current_dir(FOLDER).output().with_context(|| format!("{command:?}"))?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), "{command:?} printed:\n{printed}");
    Ok(printed)
}

#[test]
fn each_alert_fires_on_its_fault_and_reads_metrics_that_prometheus_can_scrape() -> Result<()> {
    run(Command::new("promtool").args(["test", "rules", "prometheus/alerts_test.yml"]))?;

    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    let http = cluster.http(0);
    http.pin("shop")?;
    sample_table::reprice(&cluster, 1)?;
    http.search("shop", "")?;
    let scraper = http.with_headers(&[]);
    let rules = fs::read_to_string(format!("{FOLDER}/prometheus/alerts.yml"))?;
    wait_for("every metric of the rules", || {
        let scraped = scraper.get("/metrics")?.text + &scraper.get("/metrics/cluster")?.text;
        ensure!(scraped.contains("snapdex_cluster_health{status=\"green\"} 1\n"));
        let names = Vec::from_iter(scraped.lines().filter_map(|it| it.split(['{', ' ']).next()));
        let mut words = rules.split(|it: char| it != '_' && !it.is_alphanumeric());
        let missing = words.find(|word| word.starts_with("snapdex_") && !names.contains(word));
        ensure!(missing.is_none(), "there is no {missing:?}");
        Ok(())
    })?;
    for path in ["/metrics", "/metrics/cluster", "/metrics/stores"] {
        let scrape = cluster.dir().join("scrape");
        fs::write(&scrape, http.get(path)?.text)?;
        run(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(scrape)?))?;
    }
    Ok(())
}

#[test]
fn the_example_configuration_is_read_and_completions_know_the_flags() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let config = dir.path().join("snapdex.toml");
    fs::copy(format!("{FOLDER}/debian/snapdex.toml"), &config)?;
    snapdex_protocol::Secret::create(&dir.path().join("secret"))?;
    ensure!(run(Command::new(binary()).args(["keys", "--config"]).arg(config))?.contains("admin"));
    for shell in ["bash", "fish", "zsh"] {
        ensure!(run(Command::new(binary()).args(["completions", shell]))?.contains("slow-search"));
    }
    Ok(())
}
