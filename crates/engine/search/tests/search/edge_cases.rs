//! Searches at the edges: very long texts, very slow queries, and outliers that are written to a
//! tail while it is being searched.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use proptest::prelude::*;
use serde_json::{Value as Json, json};
use snapdex_larkspur::Random;
use snapdex_runtime::memory::{AllocationMeter, Allocator};
use snapdex_schema::{ErrorKind, KeyType, Result, Row, Value};
use snapdex_search::{CacheLimits, SearchCaches, YieldCheck};

use crate::hit_pruning::OracleRows;
use crate::request_generator::RequestGenerator;
use crate::row_generator::{RowGenerator, long_text, mapping, pick, row_with};
use crate::test_index::{EAGER, TestIndex, append_unseen};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// An append that has not finished after this long is taken to be waiting for the search.
const APPEND_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs a function whenever the search checks its deadline, and tells it which check this is.
struct DeadlineCheckCallback<F> {
    checks: Rc<Cell<usize>>,
    action: F,
}

impl<F: Fn(usize) -> Result<()> + 'static> YieldCheck for DeadlineCheckCallback<F> {
    fn check(&self) -> Result<()> {
        (self.action)(self.checks.replace(self.checks.get() + 1))
    }
}

/// The response, and how many times the search checked its deadline.
fn search(
    layout: &TestIndex,
    body: &Json,
    action: impl Fn(usize) -> Result<()> + 'static,
) -> (Result<Json>, usize) {
    let request = layout.request(&body.to_string()).unwrap();
    let checks = Rc::new(Cell::new(0));
    let response =
        layout.answer_by(&request, DeadlineCheckCallback { checks: checks.clone(), action });
    (response.map(|json| serde_json::from_str(&json).unwrap()), checks.get())
}

fn titles(titles: impl IntoIterator<Item = String>) -> Vec<Row> {
    titles.into_iter().zip(1..).map(|(text, id)| row_with(id, "title", Value::Text(text))).collect()
}

/// The rows in a tail, and the same rows in a segment.
fn both_layouts(rows: &[Row]) -> [TestIndex; 2] {
    let mapping = Arc::new(mapping(KeyType::Int, None));
    [TestIndex::plain(&mapping, &[rows]), TestIndex::sealed(&mapping, rows)]
}

/// Appends a row from another thread, and waits until that is done.
fn append_meanwhile(layout: &TestIndex, row: Row) -> impl Fn() + use<> {
    let tail = layout.leaves[0].last().unwrap().clone();
    move || {
        let (done, is_done) = mpsc::channel();
        let tail = tail.clone();
        let row = row.clone();
        thread::spawn(move || {
            append_unseen(&tail, &row);
            done.send(())
        });
        is_done.recv_timeout(APPEND_TIMEOUT).expect("the append waits for the search");
    }
}

#[test]
fn an_outlier_that_is_written_during_a_search_changes_no_count() {
    let mapping = Arc::new(mapping(KeyType::Int, None));
    let price = |id, units| row_with(id, "price", Value::Decimal(units));
    let old: Vec<_> = (0..99_900).map(|id| price(id, id.into())).collect();
    let recent: Vec<_> =
        (99_900..100_100).map(|id| price(id, [-500, 500][id as usize % 2])).collect();
    let segment = TestIndex::sealed(&mapping, &old).leaves.concat();
    let ranges = json!({"field": "price", "ranges": [{"to": 0}, {"from": 0}]});
    let body = json!({"size": 0, "aggs": {"a": {"range": ranges}}});

    // The outlier arrives at each of the search's checks in turn.
    for moment in 0.. {
        let mut layout = TestIndex::plain(&mapping, &[&recent]);
        layout.leaves[0].splice(..0, segment.clone());
        let append = append_meanwhile(&layout, price(-1, -10i128.pow(22)));
        let (during, checks) = search(&layout, &body, move |check| {
            (check == moment).then(&append);
            Ok(())
        });
        // The second search may use what the first left in the cache.
        let (after, _) = search(&layout, &body, |_| Ok(()));
        for response in [during.unwrap(), after.unwrap()] {
            let count = |at: usize| &response["aggregations"]["a"]["buckets"][at]["doc_count"];
            assert_eq!([count(0), count(1)], [100, 100_000], "at check {moment}");
        }
        if moment >= checks {
            break;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, max_shrink_iters: 0, ..ProptestConfig::default() })]

    /// The outliers are in no view, as if their transactions had rolled back. They are written both
    /// at the search's checks, which a seed repeats, and by a thread of their own, which it does
    /// not.
    #[test]
    fn outliers_that_are_written_concurrently_change_no_answer(seed: u64) {
        let random = &mut Random::new(seed);
        let tame = RowGenerator { key_type: KeyType::Int, null_percent: 0, extreme_percent: 0 };
        let wild = RowGenerator { null_percent: 10, extreme_percent: 100, ..tame };
        let mapping = Arc::new(mapping(tame.key_type, None));
        let rows = OracleRows((0..9000).map(|id| tame.row(id, random)).collect());
        let (old, recent) = rows.0.split_at(pick(random, &[8700, 8990]));
        let segment = TestIndex::sealed(&mapping, old).leaves.concat();
        let mut outliers: Vec<_> = (0..20).map(|id| wild.row(8980 + id, random)).collect();
        outliers[9].values[0] = Value::Text(long_text("red new words", random));
        let outliers = Arc::new(outliers);
        let mut requests = RequestGenerator::new(random.fork(0));
        for _ in 0..20 {
            // Each request has a new tail, whose columns are still narrow and without NULLs.
            let mut layout = TestIndex::plain(&mapping, &[recent]);
            let tail = layout.leaves[0][0].clone();
            layout.leaves[0].splice(..0, segment.clone());
            let body = requests.body().to_string();
            let Some(request) = layout.quick_request(&body) else { continue };
            let is_racing = random.percent(50);
            let during = thread::scope(|scope| {
                if is_racing {
                    scope.spawn(|| outliers.iter().for_each(|row| append_unseen(&tail, row)));
                }
                let tail = tail.clone();
                let outliers = outliers.clone();
                let action = move |check: usize| {
                    let outlier = check.checked_sub(1).and_then(|at| outliers.get(at));
                    outlier.inspect(|row| append_unseen(&tail, row));
                    Ok(())
                };
                layout.answer_by(&request, DeadlineCheckCallback { checks: Rc::default(), action })
            });
            let scanned = snapdex_oracle::scan(&request, &mapping, "things", &rows);
            for answer in [during, layout.answer(&request)] {
                let expected = scanned.clone().map_err(|it| it.kind);
                prop_assert_eq!(answer.map_err(|it| it.kind), expected, "{}", body);
            }
        }
    }
}

#[test]
fn an_append_does_not_wait_for_a_search_of_the_tail() {
    let rows = titles((0..20_000).map(|id| format!("w{id} red")));
    let layout = TestIndex::plain(&Arc::new(mapping(KeyType::Int, None)), &[&rows]);
    let append = append_meanwhile(&layout, rows[0].clone());
    let body = json!({"query": {"prefix": {"title": "w"}}});
    let (response, checks) = search(&layout, &body, move |_| {
        append();
        Ok(())
    });
    assert!(checks > 2, "the search made only {checks} checks");
    assert_eq!(response.unwrap()["hits"]["total"]["value"], 20_000);
}

#[test]
fn a_very_long_text_that_scores_best_is_the_first_hit() {
    let others = (0..200_000).map(|id| match id % 20 {
        0 => "red coat".to_owned(),
        1 => "blue coat".to_owned(),
        _ => "other".to_owned(),
    });
    let rows = titles(std::iter::once("red blue ".repeat(20_000)).chain(others));
    for layout in both_layouts(&rows) {
        let body = json!({"size": 1, "_source": false, "query": {"match": {"title": "red blue"}}});
        let (response, _) = search(&layout, &body, |_| Ok(()));
        assert_eq!(response.unwrap()["hits"]["hits"][0]["_id"], "1");
    }
}

#[test]
fn slow_queries_over_few_docs_notice_the_deadline() {
    let rows = titles(["b ".repeat(200_000)]);
    let phrase = |words| json!({"match_phrase": {"title": "b ".repeat(words)}});
    let queries = [
        phrase(1000),
        json!({"bool": {"filter": phrase(1000)}}),
        json!({"bool": {"must": {"match_all": {}}, "should": phrase(1000)}}),
        json!({"bool": {"must_not": phrase(1000)}}),
    ];
    for layout in both_layouts(&rows) {
        for query in &queries {
            let late = |check| match check {
                ..4 => Ok(()),
                _ => Err(ErrorKind::Unavailable.because("late")),
            };
            let (response, _) = search(&layout, &json!({"query": query, "_source": false}), late);
            assert_eq!(response.map_err(|error| error.kind), Err(ErrorKind::Unavailable));
        }
    }
}

#[test]
fn the_work_of_a_phrase_does_not_grow_with_its_repeats() {
    let rows = titles(["b ".repeat(200_000)]);
    for layout in both_layouts(&rows) {
        // A search checks its deadline once for each fixed amount of work.
        // Four words are the fewest whose repeats do not each get a pass of their own.
        let [two, three, short, long] = [2, 3, 4, 1000].map(|words| {
            let query = json!({"match_phrase": {"title": "b ".repeat(words)}});
            let body = json!({"query": query, "_source": false});
            let (response, checks) = search(&layout, &body, |_| Ok(()));
            assert_eq!(response.unwrap()["hits"]["total"]["value"], 1);
            checks
        });
        assert!(short > 4 && long <= 2 * short, "{short} checks, and then {long}");
        assert!((5..=short).contains(&two) && (5..=short).contains(&three), "{two} and {three}");
    }
}

#[test]
fn a_phrase_with_repeats_is_counted_wherever_it_starts() {
    // Every text of up to eight words, each of which is `a`, `b` or a word that no phrase has.
    let sequences = |words: &'static [&str], longest: u32| {
        let base = words.len();
        (1..=longest).flat_map(move |len| {
            (0..base.pow(len)).map(move |number| {
                Vec::from_iter((0..len).map(|at| words[number / base.pow(at) % base]))
            })
        })
    };
    let texts: Vec<_> = sequences(&["a", "b", "x"], 8).collect();
    let rows = titles(texts.iter().map(|words| words.join(" ")));
    let layouts = both_layouts(&rows);
    for phrase in sequences(&["a", "b"], 5).filter(|words| words.len() > 1) {
        let query = json!({"match_phrase": {"title": phrase.join(" ")}});
        let body = json!({"query": query, "size": 200, "_source": false}).to_string();
        let request = layouts[0].request(&body).unwrap();
        let scanned = snapdex_oracle::scan(
            &request,
            &layouts[0].mapping,
            "things",
            &OracleRows(rows.clone()),
        );
        for layout in &layouts {
            assert_eq!(layout.answer(&request), scanned, "{body}");
        }
    }
}

/// An overflow that wraps around silently is a wrong answer that these tests could miss.
#[test]
#[should_panic(expected = "overflow")]
fn these_tests_run_with_overflow_checks() {
    let _ = std::hint::black_box(u8::MAX) + 1;
}

/// Grouping by an array repeats a row for each value. Reading the array again inside each of those
/// groups must not take memory for all the pairs at once, where no budget or deadline can stop it.
#[test]
fn nesting_a_long_array_in_itself_takes_little_memory() {
    const MAX_BYTES: isize = 16 << 20;
    let field = json!({"field": "tags"});
    let by_tag = |inner| json!({"terms": {"field": "tags", "size": 300}, "aggs": {"b": inner}});
    let sources = json!([{"x": {"terms": field}}, {"y": {"terms": field}}]);
    // Each case gives the number of distinct values and the number of elements.
    let cases = [
        (300, 30_000, by_tag(json!({"value_count": field}))),
        (300, 30_000, by_tag(json!({"cardinality": field}))),
        (1500, 1500, json!({"composite": {"size": 1500, "sources": sources}})),
    ];
    for (distinct, elements, aggregation) in cases {
        let tags = (0..elements).map(|at| Some(format!("t{}", at % distinct))).collect();
        let body = json!({"size": 0, "aggs": {"a": aggregation}});
        for layout in both_layouts(&[row_with(1, "tags", Value::Texts(tags))]) {
            let meter = AllocationMeter::start();
            let (response, checks) = search(&layout, &body, move |_| {
                assert!(meter.net_bytes() < MAX_BYTES, "it took {} bytes", meter.net_bytes());
                Ok(())
            });
            assert!(checks > 1, "its memory was not measured: {body}");
            let buckets = response.unwrap()["aggregations"]["a"]["buckets"].take();
            assert_eq!(buckets.as_array().unwrap().len(), distinct, "{body}");
            let inner = buckets[distinct - 1].get("b");
            assert!(inner.is_none_or(|it| it["value"] == distinct), "{body}");
        }
    }
}

/// A long keyword is copied into the key of every group that its row is in.
#[test]
fn copies_of_a_long_keyword_are_charged_as_they_are_made() {
    const MAX_BYTES: isize = 32 << 20;
    let mut row = row_with(1, "name", Value::Text("n".repeat(100_000)));
    row.values[4] = Value::Texts((0..2000).map(|tag| Some(format!("t{tag}"))).collect());
    let source = |field: &str| json!({field: {"terms": {"field": field}}});
    for fields in [&["name", "tags"][..], &["tags", "name"], &["name", "tags", "code"]] {
        let sources = Vec::from_iter(fields.iter().map(|field| source(field)));
        let body = json!({"size": 0, "aggs": {"a": {"composite": {"sources": sources}}}});
        for layout in both_layouts(std::slice::from_ref(&row)) {
            let meter = AllocationMeter::start();
            let (response, _) = search(&layout, &body, move |_| {
                assert!(meter.net_bytes() < 2 * MAX_BYTES, "it took {} bytes", meter.net_bytes());
                match meter.net_bytes() < MAX_BYTES {
                    true => Ok(()),
                    false => Err(ErrorKind::Overloaded.because("it is over its budget")),
                }
            });
            assert_eq!(response.map_err(|error| error.kind), Err(ErrorKind::Overloaded), "{body}");
        }
    }
}

/// A row may have megabytes, so work that is counted only in docs can go unchecked for seconds.
#[test]
fn the_work_of_large_values_is_counted_by_their_size() {
    const ROWS: usize = 8;
    let large_row = |id| {
        let mut row = row_with(id, "name", Value::Text("n".repeat(1 << 20)));
        row.values[4] = Value::Texts((0..20_000).map(|at| Some(format!("t{}", at % 50))).collect());
        row
    };
    let any_tag = json!({"prefix": {"tags": "t"}});
    let bodies = [
        json!({"_source": ["name"]}),
        json!({"_source": false, "sort": ["name"]}),
        json!({"size": 0, "query": {"bool": {"filter": vec![any_tag; 2 * ROWS]}}}),
    ];
    for layout in both_layouts(&Vec::from_iter((0..ROWS as i64).map(large_row))) {
        for body in &bodies {
            let (response, checks) = search(&layout, body, |_| Ok(()));
            assert_eq!(response.unwrap()["hits"]["total"]["value"], ROWS);
            assert!(checks >= ROWS, "only {checks} checks in {body}");
        }
    }
}

/// A block of docs may have millions of elements between them.
#[test]
fn a_sort_by_long_arrays_takes_little_memory_and_checks_its_deadline() {
    const ROWS: usize = 100;
    const MAX_BYTES: isize = 2 << 20;
    let tags = Value::Texts((0..20_000).map(|at| Some(format!("t{}", at % 50))).collect());
    let rows = Vec::from_iter((0..ROWS as i64).map(|id| row_with(id, "tags", tags.clone())));
    let body = json!({"size": 1, "_source": false, "sort": ["tags"]});
    for layout in both_layouts(&rows).iter().rev() {
        let meter = AllocationMeter::start();
        let (response, checks) = search(layout, &body, move |_| {
            assert!(meter.net_bytes() < MAX_BYTES, "it took {} bytes", meter.net_bytes());
            Ok(())
        });
        assert_eq!(response.unwrap()["hits"]["hits"][0]["sort"][0], "t0");
        assert!(checks >= ROWS / 2, "only {checks} checks");
    }
}

/// A common word's matches are listed only when they are needed. Their filters must be limited all
/// the same.
#[test]
fn many_filters_over_a_common_word_keep_to_the_memory_for_groups() {
    const FILTERS: i64 = 1000;
    const MAX_BYTES: isize = 4 << 20;
    let row = |id| {
        let mut row = row_with(id, "title", Value::Text("red".into()));
        row.values[6] = Value::Int(id % 2000);
        row
    };
    let rows = Vec::from_iter((0..64_000).map(row));
    let mut layout = TestIndex::sealed(&Arc::new(mapping(KeyType::Int, None)), &rows);
    let filters = Vec::from_iter((0..FILTERS).map(|at| json!({"range": {"small": {"gt": at}}})));
    let aggregations = json!({"a": {"filters": {"filters": filters}}});
    // With most matches in a tail the counts are not cached, so nothing else lists the segment's.
    layout.leaves.extend(TestIndex::plain(&layout.mapping, &[&rows, &rows[..10]]).leaves);
    for query in [json!({"match_all": {}}), json!({"match": {"title": "red"}})] {
        layout.caches = SearchCaches::new(CacheLimits { group_bytes: 4 << 20, ..EAGER });
        let request = json!({"size": 0, "query": query, "aggs": aggregations});
        let request = layout.request(&request.to_string()).unwrap();
        let meter = AllocationMeter::start();
        let action = move |_| {
            assert!(meter.net_bytes() < MAX_BYTES, "it took {} bytes", meter.net_bytes());
            Ok(())
        };
        let response =
            layout.answer_by(&request, DeadlineCheckCallback { checks: Rc::default(), action });
        let response: Json = response.unwrap().parse().unwrap();
        assert_eq!(response["aggregations"]["a"]["buckets"][999]["doc_count"], 64_000);
    }
}

/// Each parent bucket's top names the best group that it leaves out, and that may be one long
/// keyword.
#[test]
fn copies_of_a_long_keyword_in_many_tops_are_charged_as_they_are_made() {
    let tags = Value::Texts((0..300).map(|tag| Some(format!("t{tag}"))).collect());
    let row = |id, name: &str| {
        let mut row = row_with(id, "name", Value::Text(name.into()));
        row.values[4] = tags.clone();
        row
    };
    let rows = [row(1, "a"), row(2, "a"), row(3, &"n".repeat(1 << 20))];
    let most = json!({"m": {"max": {"field": "count"}}});
    for order in [json!({"_count": "desc"}), json!({"m": "desc"})] {
        let names = json!({"terms": {"field": "name", "size": 1, "order": order}, "aggs": most});
        let by_tag = json!({"terms": {"field": "tags", "size": 300}, "aggs": {"b": names}});
        for layout in both_layouts(&rows) {
            assert_is_stopped_in_time(&layout, &json!({"size": 0, "aggs": {"a": by_tag}}));
        }
    }
}

/// Grouping by a keyword copies each distinct text, and one block of rows may have gigabytes of
/// them.
#[test]
fn many_long_keywords_are_charged_as_they_are_read() {
    let row = |id| row_with(id, "name", Value::Text(format!("{id}{}", "n".repeat(1 << 19))));
    let rows = Vec::from_iter((0..100).map(row));
    let all = json!({"match_all": {}});
    let none = json!({"match_none": {}});
    let cases = [
        (&all, json!({"terms": {"field": "name", "size": 1}})),
        (&all, json!({"terms": {"field": "name"}, "aggs": {"m": {"max": {"field": "count"}}}})),
        (&all, json!({"cardinality": {"field": "name"}})),
        (&none, json!({"terms": {"field": "name", "size": 100, "min_doc_count": 0}})),
    ];
    for mut layout in both_layouts(&rows) {
        for (query, aggregation) in &cases {
            layout.caches = SearchCaches::new(EAGER);
            let body = json!({"size": 0, "query": query, "aggs": {"a": aggregation}});
            assert_is_stopped_in_time(&layout, &body);
        }
    }
}

/// The leaf sends only keys and counts, and the root gives each group all its sub-aggregations.
#[test]
fn the_states_of_many_sub_aggregations_are_charged_as_they_are_made() {
    let tags = Value::Texts((0..4000).map(|tag| Some(format!("t{tag}"))).collect());
    let distinct = |at| (format!("c{at}"), json!({"cardinality": {"field": "tags"}}));
    let subs = Json::from_iter((0..200).map(distinct));
    let below_filter = json!({"f": {"filter": {"match_all": {}}, "aggs": subs}});
    let cases = [
        (&subs, json!({"_count": "desc"})),
        (&subs, json!({"_key": "asc"})),
        (&below_filter, json!({"_key": "asc"})),
        (&below_filter, json!({"f>c0": "asc"})),
    ];
    for layout in both_layouts(&[row_with(1, "tags", tags)]) {
        for (subs, order) in &cases {
            let terms = json!({"field": "tags", "size": 4000, "order": order});
            let body = json!({"size": 0, "aggs": {"a": {"terms": terms, "aggs": subs}}});
            assert_is_stopped_in_time(&layout, &body);
        }
    }
}

/// Checks that a search which outgrows a budget is stopped before it has taken much more.
fn assert_is_stopped_in_time(layout: &TestIndex, body: &Json) {
    const MAX_BYTES: isize = 8 << 20;
    let meter = AllocationMeter::start();
    let (response, _) = search(layout, body, move |_| {
        assert!(meter.net_bytes() < 3 * MAX_BYTES, "it took {} bytes", meter.net_bytes());
        match meter.net_bytes() < MAX_BYTES {
            true => Ok(()),
            false => Err(ErrorKind::Overloaded.because("it is over its budget")),
        }
    });
    assert_eq!(response.err().map(|error| error.kind), Some(ErrorKind::Overloaded), "{body}");
}
