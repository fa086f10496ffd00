//! Checks the answer to each extra search against the states that its read showed.
//!
//! Within a lane, an extra search matches either all or none of the rows that have the same title and the
//! same `cheap` flag. So a state stores only the counts of each such class, and its first few rows in each
//! sort order.

use std::collections::BTreeMap;

use super::answer_contents::{bm25, check_scores, check_zones};
use super::model::PartitionState;
use crate::promises::extra_search::{
    CHEAP, ExtraSearchAtSnapshot, HitOrder, MAX_HITS, TextMatchMode,
};
use crate::promises::history::{HitsPage, NO_SCORE};
use crate::promises::table::{Row, Rows, TITLES, ZONES};

pub struct EquivalentRowGroup {
    title: usize,
    cheap: bool,
    rows: u64,
    zones: [u64; ZONES as usize],
    /// Those that may be hits.
    firsts: Vec<Row>,
}

pub fn classes(rows: &Rows) -> Vec<EquivalentRowGroup> {
    let mut members: BTreeMap<_, Vec<Row>> = BTreeMap::new();
    for row in rows.values() {
        members.entry((row.title as usize, row.amount < CHEAP)).or_default().push(*row);
    }
    let class = |((title, cheap), mut rows): (_, Vec<Row>)| {
        let (mut zones, mut firsts) = ([0; ZONES as usize], BTreeMap::new());
        rows.iter().filter_map(|row| row.zone).for_each(|zone| zones[zone as usize] += 1);
        for order in HitOrder::ALL {
            let last = MAX_HITS.min(rows.len()) - 1;
            rows.select_nth_unstable_by(last, |one, other| order.compare(one, other));
            firsts.extend(rows[..=last].iter().map(|row| (row.id, *row)));
        }
        EquivalentRowGroup {
            title,
            cheap,
            rows: rows.len() as u64,
            zones,
            firsts: firsts.into_values().collect(),
        }
    };
    members.into_iter().map(class).collect()
}

pub fn check(
    extra_search: &ExtraSearchAtSnapshot,
    page: &HitsPage,
    states: &[&PartitionState],
) -> Result<(), String> {
    let titles = std::array::from_fn(|title| states.iter().map(|it| it.all.titles[title]).sum());
    let scores: [_; TITLES.len()] =
        std::array::from_fn(|title| score(extra_search, title, &titles));
    let lanes =
        (0..).zip(states).filter(|(lane, _)| extra_search.lane.is_none_or(|only| only == *lane));
    let classes = lanes.flat_map(|(_, state)| &state.classes);
    let matching =
        classes.filter(|it| scores[it.title].is_some() && (it.cheap || !extra_search.cheap));
    let matching: Vec<_> = matching.collect();
    let total: u64 = matching.iter().map(|class| class.rows).sum();
    if page.total != total {
        return Err(format!("the total is {}, not {total}", page.total));
    }

    let score_of = |row: &Row| match extra_search.order {
        HitOrder::Score => scores[row.title as usize].unwrap_or(NO_SCORE),
        _ => NO_SCORE,
    };
    let mut top: Vec<_> = matching.iter().flat_map(|class| &class.firsts).collect();
    top.sort_by(|one, other| {
        score_of(other).total_cmp(&score_of(one)).then(extra_search.order.compare(one, other))
    });
    top.truncate(extra_search.size);
    if !page.hits.iter().map(|(row, _)| row).eq(top.iter().copied()) {
        return Err(format!("the hits are {:?}, not {top:?}", page.hits));
    }
    if extra_search.facet {
        check_zones(page, |zone| matching.iter().map(|class| class.zones[zone]).sum())?;
    }
    check_scores(page, score_of)
}

/// The score of a title, if it matches, in an index that has `rows` rows with each.
fn score(
    extra_search: &ExtraSearchAtSnapshot,
    title: usize,
    rows: &[u64; TITLES.len()],
) -> Option<f64> {
    let (matching, text) = extra_search.text();
    let words = || text.split(' ').map(|word| bm25(word, title, rows));
    let has = |word| TITLES[title].contains(word);
    match matching {
        TextMatchMode::Any => text.split(' ').any(has).then(|| words().sum()),
        TextMatchMode::All => text.split(' ').all(has).then(|| words().sum()),
        TextMatchMode::Phrase => has(text).then(|| bm25(text, title, rows)),
        TextMatchMode::Everything => Some(1.0),
    }
}
