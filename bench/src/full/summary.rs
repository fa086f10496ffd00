//! The figures of a run, from the records of all its drivers and watchers.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use super::stage_result_files::{
    DriverRoundRecord, LoadStepRecord, ProcessUsage, StageResultsFolder,
};
use crate::percentiles::SortedMeasurements;
use crate::traffic::{
    COMMIT_LIMIT_MILLIS, Histogram, PerSecondStats, SEARCH_LIMIT_MILLIS, Timeline,
};

/// A fault is looked for from this long before health showed it, and its p99 is over so long after.
const FAULT_LEAD_SECONDS: u64 = 2;
const FAULT_SECONDS: u64 = 10;

/// One step, as all drivers saw it.
struct CombinedLoadStep<'a> {
    parts: Vec<&'a LoadStepRecord>,
    timeline: Timeline,
}

/// The figures. Those of each second go to a file among the records.
pub fn of(
    rounds: &[Vec<DriverRoundRecord>],
    usage: &[Vec<ProcessUsage>],
    hold: Duration,
    records: &StageResultsFolder,
) -> Result<Value> {
    let steps: Vec<_> = rounds.iter().flat_map(|round| merge(round)).collect();
    let seconds: BTreeMap<u64, &PerSecondStats> =
        steps.iter().flat_map(CombinedLoadStep::seconds).collect();
    std::fs::write(records.0.join("seconds.csv"), table(&seconds)?)?;
    let steps: Vec<_> = steps.iter().map(|step| step.figures(usage)).collect();
    steps.iter().for_each(|step| println!("{}", line(step)));

    let all = || rounds.iter().flatten();
    let best = |held: &str, rate: &str| {
        let is_long = |step: &&Value| step["seconds"].as_f64() >= Some(hold.as_secs_f64());
        let held = steps.iter().filter(is_long).filter(|step| step[held] == true);
        held.filter_map(|step| step[rate].as_f64()).fold(0.0, f64::max)
    };
    let failed_pinned: usize = all().map(|record| record.audit.failures.len()).sum();
    let of_round = |round: &Vec<DriverRoundRecord>| {
        json!({
            "began": round[0].start_seconds,
            "reports": spread(round.iter().flat_map(|it| &it.audit.report_millis)),
            "seller_searches": spread(round.iter().flat_map(|it| &it.seller_search_millis)),
        })
    };
    Ok(json!({
        "drivers": rounds.first().map(Vec::len),
        "searches_per_second": best("searches_held", "searches_per_second"),
        "searches_per_second_per_core": best("searches_held", "searches_per_second_per_core"),
        "commits_per_second": best("commits_held", "commits_per_second"),
        "failed_searches": PerSecondStats::sum(seconds.values().copied()).failed_searches + failed_pinned as u64,
        "reports": spread(all().flat_map(|record| &record.audit.report_millis)),
        "seller_searches": spread(all().flat_map(|record| &record.seller_search_millis)),
        "rounds": Vec::from_iter(rounds.iter().map(of_round)),
        "largest_node": largest(usage, true),
        "largest_store": largest(usage, false),
        "faults": all().flat_map(|record| faults(record, &seconds)).collect::<Vec<_>>(),
        "steps": steps,
    }))
}

fn spread<'a>(millis: impl Iterator<Item = &'a f64>) -> Value {
    let millis = SortedMeasurements::from_iter(millis.copied());
    let [p50, p99, worst] = [50, 99, 100].map(|percent| millis.percentile(percent));
    json!({"count": millis.len(), "p50_ms": p50, "p99_ms": p99, "worst_ms": worst})
}

fn merge(round: &[DriverRoundRecord]) -> impl Iterator<Item = CombinedLoadStep<'_>> {
    (0..round[0].steps.len()).map(|place| {
        let parts: Vec<_> = round.iter().filter_map(|record| record.steps.get(place)).collect();
        let mut timeline = Timeline::default();
        parts.iter().for_each(|part| timeline.add(&part.timeline));
        timeline.0.resize_with(parts[0].seconds.ceil() as usize, PerSecondStats::default);
        CombinedLoadStep { parts, timeline }
    })
}

impl CombinedLoadStep<'_> {
    fn seconds(&self) -> impl Iterator<Item = (u64, &PerSecondStats)> {
        (self.parts[0].began as u64..).zip(&self.timeline.0)
    }

    fn figures(&self, usage: &[Vec<ProcessUsage>]) -> Value {
        let &LoadStepRecord { began, seconds, is_pipelined, .. } = self.parts[0];
        let sum = |figure: fn(&LoadStepRecord) -> f64| {
            self.parts.iter().copied().map(figure).sum::<f64>()
        };
        let PerSecondStats { searches, commits, lateness, failed_searches, failed_writes, .. } =
            &PerSecondStats::sum(&self.timeline.0);
        let [nodes, stores] =
            [true, false].map(|is_node| busy(usage, is_node, began..began + seconds));
        let count = searches.len() as f64;
        let offered = sum(|part| part.rates.searches);
        let node = |name: &str| nodes[name].as_f64().unwrap_or(f64::NAN);
        let commit_p99s = self.timeline.0.iter().map(|second| second.commits.millis(990));
        json!({
            "began": began as u64,
            "seconds": seconds,
            "searches_offered_per_second": offered,
            "searches_per_second": count / seconds,
            "searches_per_second_per_core": count / seconds / node("cores"),
            "search_ms": percentiles(searches),
            "failed_searches": failed_searches,
            "searches_held": offered.is_finite()
                && *failed_searches == 0 && searches.millis(990) <= SEARCH_LIMIT_MILLIS,
            "transactions_offered_per_second": sum(|part| part.rates.writes),
            "pipelined": is_pipelined,
            "commits_per_second": commits.len() as f64 / seconds,
            "commit_ms": percentiles(commits),
            "commit_p99_ms_in_worst_second": commit_p99s.fold(0.0, f64::max),
            "failed_writes": failed_writes,
            "commits_held": *failed_writes == 0 && commits.millis(990) <= COMMIT_LIMIT_MILLIS,
            "matches_mean": sum(|part| part.matches) / count,
            "repeated_share": sum(|part| part.repeats as f64) / count,
            "node_cpu_ms_per_search": node("cores_busy") * seconds * 1000.0 / count,
            "nodes": nodes,
            "stores": stores,
            "driver_cores_busy": sum(|part| part.driver_cpu_seconds) / seconds,
            "driver_lateness_p99_ms": lateness.millis(990),
        })
    }
}

fn percentiles(latencies: &Histogram) -> Value {
    let [p50, p99, p999, worst] = [500, 990, 999, 1000].map(|at| latencies.millis(at));
    json!({"p50": p50, "p99": p99, "p99.9": p999, "worst": worst})
}

/// What the nodes, or else the stores, used in a stretch of time.
fn busy(usage: &[Vec<ProcessUsage>], is_node: bool, time: Range<f64>) -> Value {
    let ends = |readings: &'_ Vec<ProcessUsage>| {
        let mut within =
            readings.iter().filter(|it| it.is_node == is_node && time.contains(&it.at));
        Some((within.next()?.clone(), within.next_back()?.clone()))
    };
    let processes: Vec<_> = usage.iter().filter_map(ends).collect();
    let rates = |figure: fn(&ProcessUsage) -> f64| -> SortedMeasurements {
        let rate = |(first, last): &(ProcessUsage, ProcessUsage)| {
            (figure(last) - figure(first)) / (last.at - first.at)
        };
        processes.iter().map(rate).collect()
    };
    let own = rates(|it| it.cpu_seconds);
    let machine = rates(|it| it.machine_cpu_seconds);
    json!({
        "cores": processes.iter().map(|(first, _)| first.cores).sum::<usize>(),
        "cores_busy": own.sum(),
        "mean_cores_busy": own.mean(),
        "most_cores_busy": own.percentile(100),
        "mean_machine_cores_busy": machine.mean(),
        "most_machine_cores_busy": machine.percentile(100),
        "most_megabytes_sent_per_second": rates(|it| it.machine_sent_bytes as f64 / 1e6).percentile(100),
    })
}

/// The most that any node, or else any store, ever had, and the most at the end.
fn largest(usage: &[Vec<ProcessUsage>], is_node: bool) -> Value {
    let mib = |figure: fn(&ProcessUsage) -> u64| {
        let most = |readings: &mut dyn Iterator<Item = &ProcessUsage>| {
            readings.filter(|it| it.is_node == is_node).map(|it| figure(it) >> 20).max()
        };
        let at_the_end = most(&mut usage.iter().filter_map(|readings| readings.last()));
        json!({"peak": most(&mut usage.iter().flatten()), "at_the_end": at_the_end})
    };
    json!({
        "resident_mib": mib(|it| it.resident_bytes),
        "heap_mib": mib(|it| it.heap_bytes),
        "disk_mib": mib(|it| it.disk_bytes),
    })
}

/// What clients met in each stretch in which health was not green.
fn faults(record: &DriverRoundRecord, seconds: &BTreeMap<u64, &PerSecondStats>) -> Vec<Value> {
    let health = &record.audit.health;
    let is_green = |place: usize| health[place].1 == "green";
    let starts = (0..health.len()).filter(|&at| !is_green(at) && (at == 0 || is_green(at - 1)));
    let fault = |start: usize| {
        let from = health[start].0;
        let to = (start..health.len()).find(|&at| is_green(at));
        let to = to.map(|at| health[at].0);
        let first = from as u64 - FAULT_LEAD_SECONDS;
        let soon = from as u64 + FAULT_SECONDS;
        let last = to.map_or(u64::MAX, |to| soon.max(to as u64));
        let until = |end| seconds.range(first..end).map(|(_, second)| *second);
        let early = PerSecondStats::sum(until(soon));
        let whole = PerSecondStats::sum(until(last));
        let failed_pinned =
            record.audit.failures.iter().filter(|&&at| (first..last).contains(&(at as u64)));
        json!({
            "began": from as u64,
            "seconds_to_full_strength": to.map(|to| to - from),
            "failed_searches": whole.failed_searches + failed_pinned.count() as u64,
            "search_p99_ms_at_first": early.searches.millis(990),
            "search_ms": percentiles(&whole.searches),
            "commit_pause_ms": PerSecondStats::commit_pause_millis(until(last)),
            "commit_ms": percentiles(&whole.commits),
            "failed_writes": whole.failed_writes,
        })
    };
    starts.map(fault).collect()
}

fn line(step: &Value) -> String {
    let at = |path: &str| step.pointer(path).and_then(Value::as_f64).unwrap_or(f64::NAN);
    let kind = |rate: &str, millis: &str, failed: &str| {
        let [p50, p99, p999] = ["p50", "p99", "p99.9"].map(|name| at(&format!("{millis}/{name}")));
        format!("{:6.0}/s {p50:6.1} {p99:6.1} {p999:6.1} ms, {} failed", at(rate), at(failed))
    };
    format!(
        "{:4.0} s | searches {} | commits {} | cores: a node {:.1} (most {:.1}, its machine {:.1}), a store {:.1}",
        at("/seconds"),
        kind("/searches_per_second", "/search_ms", "/failed_searches"),
        kind("/commits_per_second", "/commit_ms", "/failed_writes"),
        at("/nodes/mean_cores_busy"),
        at("/nodes/most_cores_busy"),
        at("/nodes/most_machine_cores_busy"),
        at("/stores/most_cores_busy"),
    )
}

fn table(seconds: &BTreeMap<u64, &PerSecondStats>) -> Result<String> {
    let mut text = String::from(
        "second,searches,failed,p50_ms,p99_ms,worst_ms,commits,failed,p50_ms,p99_ms,worst_ms\n",
    );
    for (time, second) in seconds {
        write!(text, "{time}")?;
        for (each, failed) in
            [(&second.searches, second.failed_searches), (&second.commits, second.failed_writes)]
        {
            let [p50, p99, worst] = [500, 990, 1000].map(|at| each.millis(at));
            write!(text, ",{},{failed},{p50:.1},{p99:.1},{worst:.1}", each.len())?;
        }
        text.push('\n');
    }
    Ok(text)
}
