//! Whether each answer is, in every figure, the state that its heads claim it is.

use std::cmp::Reverse;

use super::model::{Model, Summary};
use super::{Promise, Verdict};
use crate::promises::record::{Answer, Page, Read, Record, Via};
use crate::promises::run::ZONES_SHOWN;
use crate::promises::table::{LANES, TITLES, ZONES, zone_name};

/// Scores are worked out in 32 bits. One row more or fewer moves them by far more than this.
const SCORE_TOLERANCE: f64 = 5e-6;

pub fn check(record: &Record, model: &Model, verdict: &mut Verdict) {
    for (read, answer) in record.answers() {
        if let Err((promise, what)) = check_answer(model, read, answer) {
            verdict.broken_by(promise, read, what);
        }
    }
}

fn check_answer(model: &Model, read: &Read, answer: &Answer) -> Result<(), (Promise, String)> {
    if !answer.lanes.keys().copied().eq(0..LANES) {
        return Err((Promise::Exact, format!("the lanes are {:?}", answer.lanes.keys())));
    }
    let mut summaries = Vec::new();
    for (&lane, sums) in &answer.lanes {
        let own = read.snapshot.own.filter(|(stamp, _)| {
            model.transactions.get(stamp).is_some_and(|own| own.parents.contains_key(&lane))
        });
        let (promise, summary) = match own {
            Some((stamp, steps)) => (Promise::OwnWrites, model.summary(lane, stamp, Some(steps))),
            None => (Promise::Exact, model.summary(lane, sums.head, None)),
        };
        match summary {
            Some(summary) if summary.sums == *sums => summaries.push(summary),
            _ => {
                let expected = summary.map(|summary| summary.sums);
                return Err((promise, format!("lane {lane} has {sums:?}, not {expected:?}")));
            }
        }
    }
    match &answer.page {
        Some(page) => check_page(page, summaries[read.lane as usize], &summaries),
        None if read.via == Via::Select => Ok(()),
        None => Err("there are no hits".into()),
    }
    .map_err(|what| (Promise::Exact, what))
}

fn check_page(page: &Page, lane: &Summary, all: &[&Summary]) -> Result<(), String> {
    if page.total != lane.sums.rows {
        return Err(format!("the total is {}, not {}", page.total, lane.sums.rows));
    }
    if !page.hits.iter().map(|(row, _)| row).eq(&lane.top) {
        return Err(format!("the hits are {:?}, not {:?}", page.hits, lane.top));
    }

    let count = |zone: u8| all.iter().map(|lane| lane.zones[zone as usize]).sum::<u64>();
    let mut zones: Vec<_> = (0..ZONES).map(|zone| (zone_name(zone), count(zone))).collect();
    zones.retain(|(_, count)| *count > 0);
    zones.sort_by_key(|(_, count)| Reverse(*count));
    let others: u64 = zones.drain(ZONES_SHOWN.min(zones.len())..).map(|(_, count)| count).sum();
    let (found, expected) = ((&page.zones, page.other_zones), (&zones, others));
    if found != expected {
        return Err(format!("the zones are {found:?}, not {expected:?}"));
    }

    let titles = std::array::from_fn(|title| all.iter().map(|lane| lane.titles[title]).sum());
    page.hits.iter().try_for_each(|(row, score)| match bm25(row.title as usize, &titles) {
        expected if (score - expected).abs() <= expected * SCORE_TOLERANCE => Ok(()),
        expected => Err(format!("{row:?} scores {score}, not {expected}")),
    })
}

/// The score of a title, in an index that has `rows` rows with each.
fn bm25(title: usize, rows: &[u64; TITLES.len()]) -> f64 {
    let length = |title: usize| TITLES[title].split(' ').count() as f64;
    let frequency = |title: usize| TITLES[title].matches(TITLES[0]).count() as f64;
    let sum = |each: &dyn Fn(usize) -> f64| -> f64 {
        rows.iter().enumerate().map(|(title, &rows)| rows as f64 * each(title)).sum()
    };
    let (all, matching) = (sum(&|_| 1.0), sum(&|title| frequency(title).min(1.0)));
    let rarity = (1.0 + (all - matching + 0.5) / (matching + 0.5)).ln();
    let damping = 1.2 * (0.25 + 0.75 * length(title) * all / sum(&length));
    rarity * frequency(title) / (frequency(title) + damping)
}
