//! Whole runs, as small and short as they can be. None of them says anything about speed.

use async_trait::async_trait;
use bytes::Bytes;
use clap::Parser;
use serde_json::Value;
use tokio::sync::OnceCell;
use tokio_postgres::Client;

use super::*;
use crate::system::{NodeCounters, PinnedSnapshot, ProcessIds};

const CHECKS: [&str; 7] = [
    "fresh_searches",
    "fresh_counts",
    "pinned_searches",
    "reports",
    "seller_searches",
    "seller_totals",
    "freshness_probes",
];

fn options(arguments: &str) -> Options {
    Options::parse_from(format!("run --rows 20000 --hold-seconds 3 {arguments}").split(' '))
}

fn last_line(report: &BenchmarkReport) -> Value {
    serde_json::from_str(report.to_string().lines().last().unwrap()).unwrap()
}

fn expect_right_answers(arguments: &str, headline: &str) -> Value {
    let report = run(&options(arguments)).unwrap();
    let figures = last_line(&report);
    assert!(report.exit_code() == 0 && figures["wrong"] == 0, "{report}");
    assert!(figures[headline].is_number() && figures["checked"].as_u64() > Some(0), "{report}");
    assert!(CHECKS.iter().all(|kind| figures["checks"][kind].as_u64() > Some(0)), "{report}");
    figures
}

#[test]
fn slice_runs() {
    let figures = expect_right_answers("slice --no-result-cache", "searches_per_second_per_core");
    for part in ["cold", "warm"] {
        assert!(figures[part]["searches_per_second_flat_out"].is_number(), "{figures}");
    }
}

#[test]
fn slice_runs_beside_postgres() {
    expect_right_answers(
        "slice --postgres --parts none --rate 100",
        "searches_per_second_per_core",
    );
}

#[test]
fn writes_runs() {
    expect_right_answers("writes", "commits_per_second");
}

#[test]
fn no_search_fails_when_a_process_does() {
    let report = run(&options("failover --rate 100")).unwrap();
    let figures = last_line(&report);
    assert!(report.exit_code() == 0 && figures["checked"].as_u64() > Some(0), "{report}");
    assert_eq!(figures["failed_searches"], 0, "{report}");
    assert_eq!(figures["faults"].as_object().map(|faults| faults.len()), Some(6), "{report}");
    assert_eq!(figures["lasting_faults"].as_object().map(|it| it.len()), Some(9), "{report}");
}

#[test]
fn postgres_fails_over_without_a_rebuild() {
    let report = run(&options("failover --postgres")).unwrap();
    let figures = last_line(&report);
    assert!(report.exit_code() == 0 && figures["wrong"] == 0, "{report}");
    assert_eq!(figures["rebuilds"], 0, "{report}");
}

#[test]
fn wide_runs() {
    let report = run(&options("wide --nodes 7 --rate 100")).unwrap();
    let figures = last_line(&report);
    assert!(report.exit_code() == 0 && figures["checked"].as_u64() > Some(0), "{report}");
    assert_eq!(figures["failed_searches"], 0, "{report}");
    assert!(figures["searches"]["shares_asked"].as_f64() > Some(2.0), "{report}");
}

#[test]
fn every_kind_of_varied_is_measured_and_checked() {
    let report = run(&options("varied")).unwrap();
    let figures = last_line(&report);
    let kinds = figures["kinds"].as_object().unwrap();
    assert!(report.exit_code() == 0 && kinds.len() > 50, "{report}");
    assert!(figures["checked"].as_u64() >= Some(kinds.len() as u64), "{report}");
    assert!(figures["writes_per_second"].as_f64() > Some(0.0), "{report}");
    assert!(kinds.values().all(|kind| kind["searches"].as_u64() > Some(0)), "{report}");
}

#[test]
fn views_is_measured_and_checked() {
    let report = run(&options("views --postgres")).unwrap();
    assert!(
        report.exit_code() == 0 && last_line(&report)["checked"].as_u64() > Some(0),
        "{report}"
    );
}

#[test]
fn cliffs_runs() {
    let report = run(&options("cliffs --kinds facet,page,report,1000_edits,17_open")).unwrap();
    assert!(report.exit_code() == 0 && last_line(&report)["checked"] == 10, "{report}");
}

#[test]
fn memory_runs() {
    for (flags, figure) in
        [("", "/room/25%/without_page_cache"), (" --node-memory 512", "/peak_mib")]
    {
        let report = run(&options(&format!("memory{flags}"))).unwrap();
        let figures = last_line(&report);
        assert!(report.exit_code() == 0 && figures["checked"].as_u64() > Some(0), "{report}");
        assert!(figures.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{report}");
    }
}

#[test]
fn dead_runs() {
    let report = run(&options("dead")).unwrap();
    let figures = last_line(&report);
    assert!(report.exit_code() == 0 && figures["checked"].as_u64() > Some(0), "{report}");
    assert!(figures["checks"]["searches_against_the_clean_shard"].as_u64() > Some(0), "{report}");
    assert!(figures["dead_versions"].as_u64() > Some(30_000), "{report}");
    assert!(figures["slowdown"].is_number(), "{report}");
}

#[test]
fn a_report_outlasts_cleanup_and_a_restart() {
    let report = run(&options("report --minutes 8")).unwrap();
    let figures = last_line(&report);
    let figure = |path: &str| figures.pointer(path).and_then(Value::as_u64).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
    assert!(
        figure("/checks/reports") > 3 && figure("/checks/reports_against_sql") == 4,
        "{report}"
    );
    // The pin has kept some versions, but fewer than were ended: others have gone from under it.
    let pinned = figure("/at_the_end/index/pinned_versions");
    assert!(0 < pinned && pinned <= 20_001 && pinned < figure("/writes/commits"), "{report}");
    assert_eq!(figure("/at_the_end/index/removable_versions"), 0, "{report}");
    let live = figure("/released/index/live_versions");
    assert!(figure("/at_the_end/store_versions") <= live + pinned, "{report}");
    assert_eq!(figure("/released/store_versions"), live, "{report}");
    for kind in ["pinned_versions", "removable_versions", "side_records"] {
        assert_eq!(figure(&format!("/released/index/{kind}")), 0, "{report}");
    }
}

#[test]
fn full_runs_and_its_judge_notices_a_commit_that_was_not_recorded() {
    let records = tempfile::tempdir().unwrap();
    let full = |more: &str| {
        let arguments = format!("full --seed 5 --records {} {more}", records.path().display());
        last_line(&run(&options(&arguments)).unwrap())
    };
    let figures = full("--shards 3");
    assert_eq!(figures["wrong"], 0, "wrong answers: {figures}");
    assert_eq!(figures["failed_searches"], 0, "failed searches: {figures}");
    let kinds = ["fresh_searches", "pinned_searches", "reports", "seller_totals"];
    assert!(kinds.iter().all(|kind| figures["checks"][kind].as_u64() > Some(0)), "{figures}");
    assert!(figures["faults"].as_array().is_some_and(|faults| !faults.is_empty()), "{figures}");

    // Without the first round, the second's answers hold changes that nobody made.
    let mut files = Vec::from_iter(records.path().read_dir().unwrap().map(|it| it.unwrap().path()));
    files.retain(|path| path.extension().is_some_and(|extension| extension == "record"));
    files.sort();
    files[..2].iter().try_for_each(std::fs::remove_file).unwrap();
    let failed = &full("--stage judge")["checks_failed"];
    assert!(failed["fresh_searches"].as_u64() > Some(0) && failed["reports"] == 0, "{failed}");
    // With one row more, no report is right.
    let failed = &full("--stage judge --rows 20001")["checks_failed"];
    assert!(failed["reports"].as_u64() > Some(0), "{failed}");
}

/// The options of `bench/pair` for this workspace's build against itself.
fn pair_options(arguments: &str) -> PairOptions {
    let binary = snapdex_tests::binary().to_str().unwrap();
    let arguments = format!("{arguments} --rows 20000 --seconds 1");
    PairOptions::parse_from(["pair", binary, binary].into_iter().chain(arguments.split(' ')))
}

#[test]
fn a_build_agrees_with_itself_in_a_pair() {
    let options = pair_options("shard");
    let report = compare_builds(&options).unwrap();
    let figures = last_line(&report);
    assert!(report.exit_code() == 0 && figures["checks"]["pinned_searches"] == 1, "{report}");
    assert_eq!(figures["checks"]["searches_against_the_other_build"], 40, "{report}");
    assert_eq!(figures["ratios"].as_array().unwrap().len(), 12, "{report}");
}

#[test]
fn a_pair_notices_that_one_build_answers_differently() {
    let options = pair_options("shard --seed 1");
    let report = pair::compare_builds_after(&options, async |system| {
        let statement = "UPDATE listings SET brand = 'Another' WHERE id <= 2000";
        Ok(system.session().await?.batch_execute(statement).await?)
    });
    let report = report.unwrap();
    let failed = &last_line(&report)["checks_failed"];
    assert!(failed["searches_against_the_other_build"].as_u64() > Some(0), "{report}");
    assert!(report.exit_code() == 1 && failed["pinned_searches"] == 0, "{report}");
}

#[test]
fn every_check_catches_a_system_that_ignores_snapshots() {
    let wrap = |inner| {
        Arc::new(SnapshotIgnoringSystem { inner, first: OnceCell::new() })
            as Arc<dyn SystemUnderTest>
    };
    let report = run_through(&options("slice"), wrap).unwrap();
    let failed = &last_line(&report)["checks_failed"];
    assert_eq!(report.exit_code(), 1);
    assert!(CHECKS.iter().all(|kind| failed[kind].as_u64() > Some(0)), "{report}");
}

/// Answers the report at a fresh snapshot, and everything else at the first that it saw.
struct SnapshotIgnoringSystem {
    inner: Arc<dyn SystemUnderTest>,
    first: OnceCell<PinnedSnapshot>,
}

#[async_trait]
impl SystemUnderTest for SnapshotIgnoringSystem {
    async fn search(&self, body: &str, _: Option<&PinnedSnapshot>) -> Result<Bytes> {
        let first = self.first.get_or_try_init(|| self.inner.pin()).await?;
        self.inner.search(body, (body != snapdex_larkspur::FINANCE_REPORT).then_some(first)).await
    }

    async fn search_within(&self, _: &Client, body: &str) -> Result<Bytes> {
        self.search(body, None).await
    }

    async fn search_and_scan_within(&self, session: &Client, body: &str) -> Result<[Bytes; 2]> {
        let [_, scanned] = self.inner.search_and_scan_within(session, body).await?;
        Ok([self.search(body, None).await?, scanned])
    }

    async fn load(&self, table: &Table) -> Result<Value> {
        self.inner.load(table).await
    }

    async fn session(&self) -> Result<Client> {
        self.inner.session().await
    }

    async fn pin(&self) -> Result<PinnedSnapshot> {
        self.inner.pin().await
    }

    async fn scan(&self, pin: &PinnedSnapshot, body: &str) -> Result<Bytes> {
        self.inner.scan(pin, body).await
    }

    async fn counters(&self) -> Result<NodeCounters> {
        self.inner.counters().await
    }

    fn processes(&self) -> Result<ProcessIds> {
        self.inner.processes()
    }

    fn logs(&self) -> String {
        self.inner.logs()
    }
}
