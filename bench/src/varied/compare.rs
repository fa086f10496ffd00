//! Compares the results of runs on Snapdex and on OpenSearch, kind by kind.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::kinds::RequestKind;

/// The goal is that no kind's ratio is below this.
const MIN_RATIO: f64 = 3.0;

/// One kind's medians over all pairs of runs.
struct RequestKindComparison {
    kind: RequestKind,
    snapdex_micros: f64,
    opensearch_micros: f64,
    ratio: f64,
    ratio_with_writes: f64,
    /// Whether both systems found the same number of matches for the same requests.
    totals_agree: bool,
}

/// Compares the runs in these files, and adds up their wrong answers.
pub fn compare_files(paths: &[PathBuf]) -> Result<Value> {
    let runs = read_runs(paths)?;
    let mut figures = compare(&runs)?;
    figures["wrong"] = runs.iter().filter_map(|run| run["wrong"].as_u64()).sum::<u64>().into();
    Ok(figures)
}

/// Every result of `varied` in these files, which may hold other lines too.
pub fn read_runs(paths: &[PathBuf]) -> Result<Vec<Value>> {
    let mut runs = Vec::new();
    for path in paths {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        let results = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        runs.extend(results.filter(|run| run["scenario"] == "varied" && run["kinds"].is_object()));
    }
    Ok(runs)
}

/// Prints OpenSearch's CPU over Snapdex's for each kind, the worst first, and returns the means.
/// Each run of Snapdex is paired with the run of OpenSearch that had the same seed and size.
pub fn compare(runs: &[Value]) -> Result<Value> {
    let of = |system: &'static str| runs.iter().filter(move |run| run["system"] == system);
    let pair = |ours| {
        let has_same_data = |a: &Value, b: &Value| a["seed"] == b["seed"] && a["rows"] == b["rows"];
        Some([ours, of("opensearch").find(|theirs| has_same_data(ours, theirs))?])
    };
    let pairs = Vec::from_iter(of("snapdex").filter_map(pair));
    let mut kinds = Vec::from_iter(
        RequestKind::all().filter_map(|kind| RequestKindComparison::of(kind, &pairs)),
    );
    ensure!(!kinds.is_empty(), "no runs of the two systems have the same --seed, --rows and kinds");
    kinds.sort_by(|a, b| a.ratio.total_cmp(&b.ratio));

    println!("\n{:36} {:>12} {:>14} {:>7}", "CPU per search, µs", "Snapdex", "OpenSearch", "ratio");
    for RequestKindComparison { kind, snapdex_micros, opensearch_micros, ratio, .. } in &kinds {
        println!("{:36} {snapdex_micros:12.0} {opensearch_micros:14.0} {ratio:7.1}", kind.name);
    }
    let names = |test: fn(&RequestKindComparison) -> bool| {
        Vec::from_iter(kinds.iter().filter(|it| test(it)).map(|it| it.kind.name.as_str()))
    };
    let weighted = kinds.iter().map(|it| (it.ratio, f64::from(it.kind.weight)));
    Ok(json!({
        "pairs_of_runs": pairs.len(),
        "geometric_mean": geometric_mean(kinds.iter().map(|it| (it.ratio, 1.0))),
        "weighted_geometric_mean": geometric_mean(weighted),
        "geometric_mean_with_writes":
            geometric_mean(kinds.iter().map(|it| (it.ratio_with_writes, 1.0))),
        "lowest_ratio": kinds[0].ratio,
        "kinds_below_3": names(|it| it.ratio < MIN_RATIO),
        "kinds_whose_totals_differ": names(|it| !it.totals_agree),
    }))
}

impl RequestKindComparison {
    fn of(kind: RequestKind, pairs: &[[&Value; 2]]) -> Option<RequestKindComparison> {
        let results = pairs.iter().map(|pair| pair.map(|run| &run["kinds"][&kind.name]));
        let results = Vec::from_iter(results.filter(|pair| pair.iter().all(|it| it.is_object())));
        let median = |figure: &str, combine: fn(f64, f64) -> f64| {
            let of_pair = |[ours, theirs]: &[&Value; 2]| {
                Some(combine(ours[figure].as_f64()?, theirs[figure].as_f64()?))
            };
            let mut values = Vec::from_iter(results.iter().filter_map(of_pair));
            values.sort_by(f64::total_cmp);
            values.get(values.len().checked_sub(1)? / 2).copied()
        };
        Some(RequestKindComparison {
            snapdex_micros: median("cpu_us", |ours, _| ours)?,
            opensearch_micros: median("cpu_us", |_, theirs| theirs)?,
            ratio: median("cpu_us", |ours, theirs| theirs / ours)?,
            ratio_with_writes: median("cpu_us_with_writes", |ours, theirs| theirs / ours)?,
            totals_agree: results.iter().all(|[ours, theirs]| ours["matches"] == theirs["matches"]),
            kind,
        })
    }
}

/// The geometric mean of values, each of which comes with its weight.
pub fn geometric_mean(values: impl Iterator<Item = (f64, f64)> + Clone) -> f64 {
    let total_weight: f64 = values.clone().map(|(_, weight)| weight).sum();
    (values.map(|(value, weight)| value.ln() * weight).sum::<f64>() / total_weight).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_paired_by_their_seed() {
        let run = |system, seed, [by_sku, phrase]: [u32; 2], matches| {
            let kind = |cpu| json!({"cpu_us": cpu, "cpu_us_with_writes": cpu, "matches": matches});
            let kinds = json!({"shop/by_sku": kind(by_sku), "text/phrase": kind(phrase)});
            json!({"system": system, "seed": seed, "rows": 1, "kinds": kinds})
        };
        let ours = run("snapdex", 1, [10, 100], 5);
        let other_seed = run("opensearch", 2, [1, 1], 5);
        assert!(compare(&[ours.clone(), other_seed.clone()]).is_err());

        let means = compare(&[ours, other_seed, run("opensearch", 1, [320, 200], 6)]).unwrap();
        assert!((means["geometric_mean"].as_f64().unwrap() - 8.0).abs() < 1e-9);
        assert_eq!(means["kinds_below_3"], json!(["text/phrase"]));
        assert_eq!(means["kinds_whose_totals_differ"].as_array().unwrap().len(), 2);
    }
}
