//! Checks that every figure in an answer matches the state that its head rows identify.

use std::cmp::Reverse;

use super::model::{PartitionState, ReferenceModel};
use super::{CheckResult, Promise, extra_searches};
use crate::promises::history::{
    HitsPage, ReadAnswer, ReadChannel, ReadQuery, RecordedRead, RunHistory,
};
use crate::promises::run::{HITS, ZONES_SHOWN};
use crate::promises::table::{LANES, Row, TITLES, ZONES, zone_name};

/// Scores are worked out in 32 bits. One row more or fewer moves them by far more than this.
const SCORE_TOLERANCE: f64 = 5e-6;

pub fn check(record: &RunHistory, model: &ReferenceModel, verdict: &mut CheckResult) {
    for (read, answer) in record.answers() {
        if let Err((promise, what)) = check_answer(model, read, answer) {
            verdict.broken_by(promise, read, what);
        }
    }
}

fn check_answer(
    model: &ReferenceModel,
    read: &RecordedRead,
    answer: &ReadAnswer,
) -> Result<(), (Promise, String)> {
    if !answer.lanes.keys().copied().eq(0..LANES) {
        return Err((Promise::Exact, format!("the lanes are {:?}", answer.lanes.keys())));
    }
    let mut states = Vec::new();
    for (&lane, sums) in &answer.lanes {
        let (promise, state) = match model.own_steps(read.snapshot, lane) {
            Some((stamp, steps)) => (Promise::OwnWrites, model.state(lane, stamp, Some(steps))),
            None => (Promise::Exact, model.state(lane, sums.head, None)),
        };
        let expected = state.map(|state| state.matching(read.question).sums);
        if expected != Some(*sums) {
            return Err((promise, format!("lane {lane} has {sums:?}, not {expected:?}")));
        }
        states.extend(state);
    }
    if let Some((extra_search, Ok(page))) = &read.extra_search {
        let wrong = |what| (Promise::Exact, format!("of {}, {what}", extra_search.body()));
        extra_searches::check(extra_search, page, &states).map_err(wrong)?;
    }
    match &answer.page {
        Some(page) => check_page(page, read, &states),
        None if read.via == ReadChannel::Select => Ok(()),
        None => Err("there are no hits".into()),
    }
    .map_err(|what| (Promise::Exact, what))
}

fn check_page(
    page: &HitsPage,
    read: &RecordedRead,
    states: &[&PartitionState],
) -> Result<(), String> {
    let all: Vec<_> = states.iter().map(|state| state.matching(read.question)).collect();
    let lane = all[read.lane as usize];
    if page.total != lane.sums.rows {
        return Err(format!("the total is {}, not {}", page.total, lane.sums.rows));
    }

    let titles = std::array::from_fn(|title| states.iter().map(|it| it.all.titles[title]).sum());
    let score_of = |row: &Row| -> f64 {
        read.question.words().iter().map(|word| bm25(word, row.title as usize, &titles)).sum()
    };
    let mut top = lane.top.clone();
    if read.question == ReadQuery::Ranked {
        top.sort_by(|one, other| score_of(other).total_cmp(&score_of(one)));
        top.truncate(HITS);
    }
    if !page.hits.iter().map(|(row, _)| row).eq(&top) {
        return Err(format!("the hits are {:?}, not {top:?}", page.hits));
    }

    check_zones(page, |zone| all.iter().map(|lane| lane.zones[zone]).sum())?;
    check_scores(page, score_of)
}

pub fn check_zones(page: &HitsPage, count: impl Fn(usize) -> u64) -> Result<(), String> {
    let mut zones: Vec<_> = (0..ZONES).map(|zone| (zone_name(zone), count(zone.into()))).collect();
    zones.retain(|(_, count)| *count > 0);
    zones.sort_by_key(|(_, count)| Reverse(*count));
    let others: u64 = zones.drain(ZONES_SHOWN.min(zones.len())..).map(|(_, count)| count).sum();
    let found = (&page.zones, page.other_zones);
    let expected = (&zones, others);
    if found != expected {
        return Err(format!("the zones are {found:?}, not {expected:?}"));
    }
    Ok(())
}

pub fn check_scores(page: &HitsPage, score_of: impl Fn(&Row) -> f64) -> Result<(), String> {
    page.hits.iter().try_for_each(|(row, score)| match score_of(row) {
        expected if (score - expected).abs() <= expected.abs() * SCORE_TOLERANCE => Ok(()),
        expected => Err(format!("{row:?} scores {score}, not {expected}")),
    })
}

/// What a word or a phrase adds to the score of a title, in an index that has `rows` rows with each.
pub fn bm25(text: &str, title: usize, rows: &[u64; TITLES.len()]) -> f64 {
    let length = |title: usize| TITLES[title].split(' ').count() as f64;
    let count = |text: &str, title: usize| TITLES[title].matches(text).count() as f64;
    let sum = |each: &dyn Fn(usize) -> f64| -> f64 {
        rows.iter().enumerate().map(|(title, &rows)| rows as f64 * each(title)).sum()
    };
    let all = sum(&|_| 1.0);
    let frequency = count(text, title);
    let matching = text.split(' ').map(|word| sum(&|title| count(word, title).min(1.0)));
    let rarity: f64 = matching.map(|rows| (1.0 + (all - rows + 0.5) / (rows + 0.5)).ln()).sum();
    let damping = 1.2 * (0.25 + 0.75 * length(title) * all / sum(&length));
    rarity * frequency / (frequency + damping)
}
