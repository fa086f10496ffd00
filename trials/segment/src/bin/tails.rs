//! `tails DIR`: three ways to make new versions searchable, and three ways to keep a bitmap.

use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use segment_trials::*;
use snapdex_larkspur::{Catalogue, Random, table};
use snapdex_schema::{Key, Row, Value, analysis};
use snapdex_segment::{Doc, Part, Tail, View, write};

const ROWS: usize = 49_999;

fn main() {
    let path = PathBuf::from(std::env::args().nth(1).unwrap()).join("tiny");
    let (catalogue, mapping) = (Catalogue::new(1, 10_000_000), Arc::new(table::mapping()));
    let (all, words) = (rows(&catalogue, 1..ROWS as i64 + 1), words(&catalogue, 1000));
    let report = |name: &str, seconds: f64, views: &[View]| {
        let mut tally = Tally::new();
        let took =
            micros(&words, |word| views.iter().for_each(|view| search(view, word, &mut tally)));
        let (row, matches) = (seconds * 1e6 / ROWS as f64, tally.matches / 5000);
        println!(
            "{name}: {row:.2} µs a row, {} parts, search {took:.1} µs, {matches} matches",
            views.len()
        );
    };
    let tail_of = |rows: &[Row]| {
        let tail = Tail::new(mapping.clone());
        rows.iter().for_each(|row| _ = tail.push(row));
        Arc::new(tail)
    };
    let (tail, took) = seconds(|| tail_of(&all));
    report("tail", took, &[View::all(Part::Tail(tail.clone()))]);
    println!("  {} bytes a row", tail.size_bytes() / ROWS);

    let seal = |parts: &[Part]| {
        Part::Segment(Arc::new(write(&path, &mapping, parts, |_, _| true).unwrap().0))
    };
    for batch in [1, 10, 100, 1000] {
        // Ten segments of one size merge into one of the next.
        let (tiers, took) = seconds(|| {
            let mut tiers = vec![Vec::new(); 6];
            for rows in all.chunks(batch) {
                tiers[0].push(seal(&[Part::Tail(tail_of(rows))]));
                while let Some(full) = tiers.iter().position(|tier| tier.len() == 10) {
                    let merged = seal(&std::mem::take(&mut tiers[full]));
                    tiers[full + 1].push(merged);
                }
            }
            tiers
        });
        let views: Vec<_> = tiers.into_iter().flatten().map(View::all).collect();
        report(&format!("segments, batches of {batch}"), took, &views);
    }

    // The kindest scan: words are analysed and numbered once, and lie in one array.
    let (mut numbers, mut flat) = (std::collections::HashMap::new(), Vec::new());
    for row in &all {
        let Value::Text(title) = &row.values[TITLE.index()] else { panic!() };
        analysis::words(title, |word| {
            let next = numbers.len() as u32;
            flat.push(*numbers.entry(word.to_owned()).or_insert(next));
        });
    }
    let scan = micros(&words, |word| {
        black_box(numbers.get(word).map(|&wanted| flat.iter().filter(|&&n| n == wanted).count()));
    });
    let analyse = micros(&words[..10], |wanted| {
        for row in &all {
            let Value::Text(title) = &row.values[TITLE.index()] else { panic!() };
            analysis::words(title, |word| _ = black_box(word == wanted));
        }
    });
    println!("scan, counting only: numbered words {scan:.0} µs, rows {analyse:.0} µs");

    for pause_micros in [0, 500] {
        let (busy, done) = (Arc::new(Tail::new(mapping.clone())), AtomicBool::new(false));
        busy.extend(&all[..40_000]);
        let view = View::all(Part::Tail(busy.clone()));
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    let mut tally = Tally::new();
                    let words = words.iter().cycle().take_while(|_| !done.load(Ordering::Relaxed));
                    for word in words {
                        search(&view, word, &mut tally);
                        let start = std::time::Instant::now();
                        while start.elapsed().as_micros() < pause_micros {}
                    }
                });
            }
            let mut waits = Vec::from_iter(all[40_000..].iter().map(|row| {
                std::thread::sleep(std::time::Duration::from_micros(100));
                seconds(|| busy.push(row)).1 * 1e6
            }));
            done.store(true, Ordering::Relaxed);
            waits.sort_by(f64::total_cmp);
            println!(
                "push under four readers, {pause_micros} µs between searches: p50 {:.1} µs, p99 {:.1} µs",
                waits[5000], waits[9900]
            );
        });
    }

    let empty =
        Arc::new(snapdex_schema::Mapping { fields: vec![], sort: vec![], ..table::mapping() });
    for docs in [100_000, 1_000_000, 10_000_000] {
        let tail = Tail::new(empty.clone());
        (0..docs).for_each(|id| _ = tail.push(&Row { key: Key::Int(id), values: vec![] }));
        bitmaps(View::all(Part::Tail(Arc::new(tail))));
    }
}

/// Publishing a state after one change, while a search holds the last; and testing sorted docs.
fn bitmaps(mut paged: View) {
    let (len, mut random) = (paged.part().len(), Random::new(5));
    let mut flat = Arc::new(Vec::from_iter(paged.words()));
    let mut docs = |count| Vec::from_iter((0..count).map(|_| Doc(random.below(len.into()) as u32)));
    let changes = docs(2000);
    let paged_change = micros(&changes, |&doc| {
        let held = paged.clone();
        if paged.contains(doc) {
            paged.hide(doc)
        } else {
            paged.show(doc)
        }
        black_box(held);
    });
    let flat_change = micros(&changes, |&doc| {
        let held = flat.clone();
        Arc::make_mut(&mut flat)[doc.index() / 64] ^= 1 << (doc.0 % 64);
        black_box(held);
    });
    let mut lists = Vec::from_iter((0..200).map(|_| docs(5000)));
    lists.iter_mut().for_each(|list| list.sort());
    let paged_test = micros(&lists, |list| {
        _ = black_box(list.iter().filter(|&&doc| paged.contains(doc)).count())
    });
    let flat_test = micros(&lists, |list| {
        black_box(
            list.iter().filter(|doc| flat[doc.index() / 64] >> (doc.0 % 64) & 1 == 1).count(),
        );
    });
    println!(
        "{len} docs: a change, paged {paged_change:.2} µs, flat {flat_change:.2} µs; 5,000 tests, paged {paged_test:.1} µs, flat {flat_test:.1} µs"
    );
}
