//! The caches change no answer, whichever snapshots use them in turn, and however small they are.

use std::sync::Arc;

use proptest::prelude::*;
use serde_json::{Value, json};
use snapdex_larkspur::Random;
use snapdex_schema::KeyType;
use snapdex_search::{CacheLimits, Caches};
use snapdex_segment::{Doc, Part, View};

use crate::layout::{EAGER, Layout, NO_CACHES};
use crate::requests::Requests;
use crate::rows::{Table, mapping, pick};

const TAME: Table = Table { key_type: KeyType::Int, null_percent: 0, extreme_percent: 0 };

/// Some usual shapes of aggregation.
fn kept_shapes() -> Value {
    let months = json!({"field": "at", "calendar_interval": "week", "time_zone": "Europe/London"});
    json!({
        "codes": {"terms": {"field": "code", "size": 2}},
        "tags": {"terms": {"field": "tags", "size": 3, "order": [{"_count": "desc"}, {"_key": "desc"}]}},
        "counts": {"terms": {"field": "count", "size": 4}},
        "prices": {"range": {"field": "price", "ranges": [{"to": -1}, {"from": -2, "to": 3}, {"from": 0}]}},
        "ratios": {"histogram": {"field": "ratio", "interval": 3}, "aggs": {"n": {"stats": {"field": "count"}}}},
        "names": {"terms": {"field": "name", "size": 5}, "aggs": {
            "mean": {"avg": {"field": "small"}},
            "weeks": {"date_histogram": months, "aggs": {"sum": {"sum": {"field": "price"}}}},
        }},
    })
}

fn layout(table: &Table, size: i64, random: &mut Random) -> Layout {
    let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2), Some(3)])));
    let rows: Vec<_> = (0..size + size / 10).map(|id| table.row(id, random)).collect();
    let (rows, hidden) = rows.split_at(size as usize);
    Layout::random(&mapping, rows, hidden, random)
}

/// Another snapshot of the same parts, in which some docs have begun or ended, and tails have grown.
pub fn changed(
    shares: &[Vec<View>],
    table: &Table,
    most: u64,
    random: &mut Random,
) -> Vec<Vec<View>> {
    let mut shares = shares.to_vec();
    // A snapshot may see nothing of a part.
    shares.iter_mut().for_each(|views| views.retain(|_| most < 50 || random.percent(90)));
    for view in shares.iter_mut().flatten() {
        if let Part::Tail(_) = view.part() {
            let docs = view.append([&table.row(random.bits() as u32 as i64, random)]);
            view.show(Doc(docs.start));
        }
        for _ in 0..random.below(most + 1) {
            let doc = Doc(random.below(u64::from(view.part().len()) + 1) as u32);
            if random.percent(50) { view.hide(doc) } else { view.show(doc) }
        }
    }
    shares
}

fn plainly(layout: &Layout) -> Layout {
    let caches = Caches::new(NO_CACHES);
    Layout { mapping: layout.mapping.clone(), shares: layout.shares.clone(), caches }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn snapshots_in_any_order_get_the_plain_answer(seed: u64) {
        let random = &mut Random::new(seed);
        let (null_percent, extreme_percent) = (pick(random, &[0, 15]), pick(random, &[0, 0, 0, 1]));
        let table = Table { null_percent, extreme_percent, ..TAME };
        let mut layout = layout(&table, pick(random, &[200, 1500, 5000]), random);
        layout.caches = Caches::new(CacheLimits {
            ordinal_bytes: pick(random, &[EAGER.ordinal_bytes, EAGER.ordinal_bytes, 5000]),
            note_bytes: pick(random, &[EAGER.note_bytes, EAGER.note_bytes, 20_000]),
            group_bytes: pick(&mut random.fork(1), &[EAGER.group_bytes, EAGER.group_bytes, 3000]),
            ..EAGER
        });
        let mut requests = Requests(random.fork(0));
        let mut bodies: Vec<_> = (0..8).map(|_| requests.body()).collect();
        bodies[0]["query"] = json!({"match_all": {}});
        bodies[1]["query"] = json!({"match": {"title": "red"}});
        for (number, body) in bodies.iter_mut().enumerate() {
            let aggs = if number < 3 { kept_shapes() } else { requests.aggregations(2, true) };
            *body = json!({"size": 0, "query": body["query"], "aggs": aggs});
        }
        let mut snapshots = vec![layout.shares.clone()];
        for _ in 0..6 {
            layout.shares = changed(&pick(random, &snapshots), &table, pick(random, &[3, 3, 60]), random);
            snapshots.push(layout.shares.clone());
            for body in &bodies {
                let Ok(request) = layout.request(&body.to_string()) else { continue };
                let plain = plainly(&layout).answer(&request);
                let scanned = layout.scan(&request).map_err(|it| it.kind);
                assert_eq!(plain.clone().map_err(|it| it.kind), scanned, "scan: {body}");
                assert_eq!(layout.answer(&request), plain, "in one share: {body}");
                assert_eq!(layout.gather(&request).map(|it| it.json), plain, "in rounds: {body}");
            }
        }
    }
}

/// A layout whose rows are in one segment.
fn sealed(size: i64, random: &mut Random) -> Layout {
    let is_sealed = |layout: &Layout| match &layout.shares.concat()[..] {
        [view] => matches!(view.part(), Part::Segment(_)),
        _ => false,
    };
    std::iter::repeat_with(|| layout(&TAME, size, random)).find(is_sealed).unwrap()
}

#[test]
fn counts_outlive_writes_and_are_shared_by_queries_that_match_alike() {
    let random = &mut Random::new(1);
    let mut layout = sealed(3000, random);
    layout.caches = Caches::new(CacheLimits { spare_groups: 40, ..EAGER });
    let (word, small) =
        (json!({"match": {"title": "red"}}), json!({"range": {"small": {"lt": 4}}}));
    let mut search = |mut body: Value| {
        body["aggs"] = kept_shapes();
        layout.shares = changed(&layout.shares, &TAME, 10, random);
        let request = layout.request(&body.to_string()).unwrap();
        assert_eq!(layout.answer(&request), layout.scan(&request));
        let report = layout.caches.report();
        (report.hits, report.misses)
    };
    // Six aggregations in the first round, and the weeks of the top names in the second.
    assert_eq!(search(json!({"query": {"bool": {"must": [word], "filter": [small]}}})), (0, 7));
    let alike = json!({"bool": {"filter": [small, word]}});
    assert_eq!(search(json!({"query": alike, "sort": "at", "from": 5})), (7, 7));
    assert_eq!(search(json!({"query": alike, "request_cache": false})), (7, 7));
    assert_eq!(search(json!({"query": word})), (7, 14));
}

#[test]
fn counts_outlive_a_new_segment_but_not_one_of_their_own() {
    let random = &mut Random::new(2);
    let mut layout = sealed(3000, random);
    let (old, new) = (sealed(200, random).shares.concat(), sealed(200, random).shares.concat());
    let (largest, body) = (layout.shares.concat(), json!({"aggs": {"n": kept_shapes()["prices"]}}));
    let mut search = |others: &[&[View]]| {
        layout.shares = vec![[largest.clone(), others.concat()].concat()];
        let request = layout.request(&body.to_string()).unwrap();
        assert_eq!(layout.answer(&request), layout.scan(&request));
        layout.caches.report().hits
    };
    assert_eq!([&[&old[..]][..], &[&old, &new], &[&new], &[&new]].map(&mut search), [0, 1, 1, 2]);
}

#[test]
fn the_caches_stay_within_their_limits() {
    let mut layout = sealed(3000, &mut Random::new(1));
    layout.caches = Caches::new(CacheLimits { ordinal_bytes: 4200, note_bytes: 50_000, ..EAGER });
    for below in -10..20 {
        let body = json!({"query": {"range": {"count": {"lt": below}}}, "aggs": kept_shapes()});
        layout.answer(&layout.request(&body.to_string()).unwrap()).unwrap();
        let report = layout.caches.report();
        assert!((1..=50_000).contains(&report.note_bytes), "{report:?}");
        assert!((1..=4200).contains(&report.ordinal_bytes), "{report:?}");
    }
}

#[test]
fn an_entry_is_renewed_once_its_corrections_have_cost_as_much_as_a_recount() {
    let mut layout = sealed(3000, &mut Random::new(3));
    let body = json!({"aggs": {"n": kept_shapes()["prices"]}});
    let request = layout.request(&body.to_string()).unwrap();
    let misses_after = |searches, layout: &Layout| {
        for _ in 0..searches {
            assert_eq!(layout.answer(&request), layout.scan(&request));
        }
        layout.caches.report().misses
    };
    assert_eq!(misses_after(1, &layout), 1);
    layout.each_view(|view| view.set((0..100).map(Doc), false));
    assert_eq!([20, 20, 40].map(|searches| misses_after(searches, &layout)), [1, 2, 2]);
}
