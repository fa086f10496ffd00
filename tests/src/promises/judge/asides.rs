//! Whether the answer to an aside is that of the states which its read showed.
//!
//! An aside takes or leaves all the rows of a lane that have one title and are alike in being cheap.
//! So a state need keep only each such **class**'s counts, and its first few rows in each order.

use std::collections::BTreeMap;

use super::contents::{bm25, check_scores, check_zones};
use super::model::State;
use crate::promises::aside::{Aside, CHEAP, MOST_HITS, Matching, Order};
use crate::promises::record::{NO_SCORE, Page};
use crate::promises::table::{Row, Rows, TITLES, ZONES};

pub struct Class {
    title: usize,
    cheap: bool,
    rows: u64,
    zones: [u64; ZONES as usize],
    /// Those that may be hits.
    firsts: Vec<Row>,
}

pub fn classes(rows: &Rows) -> Vec<Class> {
    let mut members: BTreeMap<_, Vec<Row>> = BTreeMap::new();
    for row in rows.values() {
        members.entry((row.title as usize, row.amount < CHEAP)).or_default().push(*row);
    }
    let class = |((title, cheap), mut rows): (_, Vec<Row>)| {
        let (mut zones, mut firsts) = ([0; ZONES as usize], BTreeMap::new());
        rows.iter().filter_map(|row| row.zone).for_each(|zone| zones[zone as usize] += 1);
        for order in Order::ALL {
            let last = MOST_HITS.min(rows.len()) - 1;
            rows.select_nth_unstable_by(last, |one, other| order.compare(one, other));
            firsts.extend(rows[..=last].iter().map(|row| (row.id, *row)));
        }
        Class {
            title,
            cheap,
            rows: rows.len() as u64,
            zones,
            firsts: firsts.into_values().collect(),
        }
    };
    members.into_iter().map(class).collect()
}

pub fn check(aside: &Aside, page: &Page, states: &[&State]) -> Result<(), String> {
    let titles = std::array::from_fn(|title| states.iter().map(|it| it.all.titles[title]).sum());
    let scores: [_; TITLES.len()] = std::array::from_fn(|title| score(aside, title, &titles));
    let lanes = (0..).zip(states).filter(|(lane, _)| aside.lane.is_none_or(|only| only == *lane));
    let classes = lanes.flat_map(|(_, state)| &state.classes);
    let matching = classes.filter(|it| scores[it.title].is_some() && (it.cheap || !aside.cheap));
    let matching: Vec<_> = matching.collect();
    let total: u64 = matching.iter().map(|class| class.rows).sum();
    if page.total != total {
        return Err(format!("the total is {}, not {total}", page.total));
    }

    let score_of = |row: &Row| match aside.order {
        Order::Score => scores[row.title as usize].unwrap_or(NO_SCORE),
        _ => NO_SCORE,
    };
    let mut top: Vec<_> = matching.iter().flat_map(|class| &class.firsts).collect();
    top.sort_by(|one, other| {
        score_of(other).total_cmp(&score_of(one)).then(aside.order.compare(one, other))
    });
    top.truncate(aside.size);
    if !page.hits.iter().map(|(row, _)| row).eq(top.iter().copied()) {
        return Err(format!("the hits are {:?}, not {top:?}", page.hits));
    }
    if aside.facet {
        check_zones(page, |zone| matching.iter().map(|class| class.zones[zone]).sum())?;
    }
    check_scores(page, score_of)
}

/// The score of a title, if it matches, in an index that has `rows` rows with each.
fn score(aside: &Aside, title: usize, rows: &[u64; TITLES.len()]) -> Option<f64> {
    let (matching, text) = aside.text();
    let words = || text.split(' ').map(|word| bm25(word, title, rows));
    let has = |word| TITLES[title].contains(word);
    match matching {
        Matching::Any => text.split(' ').any(has).then(|| words().sum()),
        Matching::All => text.split(' ').all(has).then(|| words().sum()),
        Matching::Phrase => has(text).then(|| bm25(text, title, rows)),
        Matching::Everything => Some(1.0),
    }
}
