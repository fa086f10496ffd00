//! What Larkspur's searches cost on one core, with no network and no writes.
//!
//! `cargo run --release -p snapdex-search --example larkspur -- DIR ROWS SEARCHES SHARES [report]`
//!
//! The index has 6 shards of 8 unequal parts, with one doc in 50 hidden. Its segments are kept in
//! `DIR`, and used again by the next run.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use snapdex_larkspur::{Catalogue, FINANCE_REPORT, Random, table};
use snapdex_query::{Body, Request};
use snapdex_schema::Mapping;
use snapdex_search::{Envelope, Gather, Step, execute};
use snapdex_segment::{Part, Segment, Tail, View, write};

const SHARDS: i64 = 6;
/// Where each part of a shard ends, in thousandths of it. The last is the tail.
const PART_ENDS: [i64; 8] = [550, 800, 900, 950, 975, 990, 997, 1000];

/// What one search took.
#[derive(Default)]
struct Cost {
    time: Duration,
    first_round: Duration,
    rounds: usize,
    bytes: usize,
    matches: u64,
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |at: usize| arguments[at].parse::<usize>().expect("a number");
    let (catalogue, mapping) = (Catalogue::new(1, number(1) as u64), Arc::new(table::mapping()));
    let dir = Path::new(&arguments[0]);
    let views: Vec<_> = (0..SHARDS as usize * PART_ENDS.len())
        .into_par_iter()
        .map(|part| view(dir, &catalogue, &mapping, part))
        .collect();
    let shares: Vec<_> = views.chunks(views.len() / number(3)).collect();

    let mut costs = BTreeMap::<String, Vec<Cost>>::new();
    let mut run = |name: &str, body: &str| {
        costs.entry(name.into()).or_default().push(search(body, &mapping, &shares));
    };
    let mut random = Random::new(2);
    for search in (0..number(2)).map(|_| catalogue.fresh_search(&mut random)) {
        run(&format!("{:?}", search.kind), &search.body);
    }
    if arguments.len() > 4 {
        run("finance report", FINANCE_REPORT);
        run("page by _id", r#"{"size":10000,"sort":["_id"],"search_after":["500000"]}"#);
        run("distinct dates", r#"{"size":0,"aggs":{"n":{"cardinality":{"field":"listed_at"}}}}"#);
    }
    println!(
        "kind              count   matches  mean ms   p50 ms   p99 ms  first ms  rounds    bytes"
    );
    costs.iter().for_each(|(name, costs)| report(name, costs.iter().collect()));
    report("all", costs.values().flatten().collect());
}

fn view(dir: &Path, catalogue: &Catalogue, mapping: &Arc<Mapping>, number: usize) -> View {
    let (shard, place) = ((number / PART_ENDS.len()) as i64, number % PART_ENDS.len());
    let end = |place: usize| catalogue.rows() as i64 * PART_ENDS[place] / 1000;
    let fill = || {
        let tail = Tail::new(mapping.clone());
        for id in
            (place.checked_sub(1).map_or(0, end)..end(place)).filter(|id| id % SHARDS == shard)
        {
            tail.push(&catalogue.listing(id + 1).to_row());
        }
        Part::Tail(Arc::new(tail))
    };
    let path = dir.join(format!("{}-{number}", catalogue.rows()));
    let part = match Segment::open(&path, mapping.clone()) {
        _ if place + 1 == PART_ENDS.len() => fill(),
        Ok(segment) => Part::Segment(Arc::new(segment)),
        Err(_) => Part::Segment(write(&path, mapping, &[fill()], |_, _| true).unwrap().0.into()),
    };
    let mut random = Random::new(number as u64);
    let word = || (0..64).fold(0, |word, _| word << 1 | u64::from(random.percent(98)));
    View::from_words(part, std::iter::repeat_with(word))
}

/// Everything from the parsed request to the response's text, with partials encoded and decoded.
fn search(body: &str, mapping: &Mapping, shares: &[&[View]]) -> Cost {
    let request = Request::parse(&Body::parse(body).unwrap(), mapping, 0).unwrap();
    let (mut cost, start) = (Cost::default(), Instant::now());
    let deadline = start + Duration::from_secs(600);
    let (mut gather, mut round) = Gather::new(&request, mapping, shares.len());
    let answer = loop {
        let partials = shares.iter().map(|views| {
            let partial = execute(&request, mapping, &round, views, deadline).unwrap();
            let bytes = postcard::to_stdvec(&partial).unwrap();
            cost.bytes += bytes.len();
            postcard::from_bytes(&bytes).unwrap()
        });
        let step = gather.absorb(partials.collect()).unwrap();
        cost.rounds += 1;
        if cost.rounds == 1 {
            cost.first_round = start.elapsed();
        }
        match step {
            Step::Again(next) => round = next,
            Step::Done(answer) => break answer,
        }
    };
    let envelope = Envelope { index: table::NAME, shards: 6, took: Duration::ZERO, pit_id: None };
    std::hint::black_box(answer.to_json(&request, mapping, &envelope));
    Cost { time: start.elapsed(), matches: answer.total(), ..cost }
}

fn report(name: &str, mut costs: Vec<&Cost>) {
    costs.sort_by_key(|cost| cost.time);
    let count = costs.len();
    let mean = |of: fn(&Cost) -> f64| costs.iter().map(|cost| of(cost)).sum::<f64>() / count as f64;
    let millis_at = |percent: usize| costs[count * percent / 100].time.as_secs_f64() * 1e3;
    println!(
        "{name:16} {count:6} {:9.0} {:8.3} {:8.3} {:8.3} {:9.3} {:7.3} {:8.0}",
        mean(|cost| cost.matches as f64),
        mean(|cost| cost.time.as_secs_f64() * 1e3),
        millis_at(50),
        millis_at(99),
        mean(|cost| cost.first_round.as_secs_f64() * 1e3),
        mean(|cost| cost.rounds as f64),
        mean(|cost| cost.bytes as f64),
    );
}
