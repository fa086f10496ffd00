//! `ours ROWS DIR [no-source]`: builds one segment as a replica would, and searches it.

use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;

use segment_trials::*;
use snapdex_larkspur::{Catalogue, Random, table};
use snapdex_schema::{Key, Mapping};
use snapdex_segment::{Doc, KeyRef, Part, Segment, Tail, View, write};

const TAIL_ROWS: i64 = 100_000;

fn status(name: &str) -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status
        .lines()
        .find(|line| line.starts_with(name))
        .unwrap()
        .split_whitespace()
        .nth(1)
        .unwrap()
        .into()
}

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let (len, dir) = (args[1].parse::<i64>().unwrap(), PathBuf::from(&args[2]));
    let mapping = Arc::new(Mapping { source: args.len() < 4, ..table::mapping() });
    let (catalogue, whole) = (Catalogue::new(1, len as u64), dir.join("whole"));
    std::fs::create_dir_all(&dir).unwrap();
    let per_row = |seconds: f64| seconds * 1e6 / len as f64;
    if !whole.exists() {
        let (mut parts, mut push, mut seal, mut merge) = (Vec::new(), 0.0, 0.0, 0.0);
        let put = |parts: &[Part]| {
            let (segment, _) = write(&dir.join("part"), &mapping, parts, |_, _| true).unwrap();
            Part::Segment(Arc::new(segment))
        };
        for first in (1..=len).step_by(TAIL_ROWS as usize) {
            let (rows, tail) =
                (rows(&catalogue, first..first + TAIL_ROWS), Tail::new(mapping.clone()));
            push += seconds(|| rows.iter().for_each(|row| _ = tail.push(row))).1;
            let (part, took) = seconds(|| put(&[Part::Tail(Arc::new(tail))]));
            parts.push(part);
            seal += took;
        }
        if parts.len() > 10 {
            (parts, merge) = seconds(|| parts.chunks(10).map(put).collect());
        }
        let merging = std::thread::spawn({
            let (whole, mapping) = (whole.clone(), mapping.clone());
            move || seconds(|| write(&whole, &mapping, &parts, |_, _| true).unwrap()).1
        });
        let mut heap_kb = 0;
        while !merging.is_finished() {
            heap_kb = status("RssAnon").parse::<u64>().unwrap().max(heap_kb);
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        let [push, seal, merge, last] = [push, seal, merge, merging.join().unwrap()].map(per_row);
        println!(
            "µs a row: push {push:.2}, seal {seal:.2}, merge {merge:.2}, last merge {last:.2}"
        );
        println!("peak heap of the process in the last merge: {} MB", heap_kb / 1024);
    }
    let (segment, took) = seconds(|| Segment::open(&whole, mapping.clone()).unwrap());
    println!("{:.1} bytes a row; open {took:.3} s", segment.size_bytes() as f64 / len as f64);
    let maps = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    println!("{}", maps.lines().find(|line| line.starts_with("FilePmdMapped")).unwrap());
    let part = Part::Segment(Arc::new(segment));
    let (mut view, took) = seconds(|| View::all(part.clone()));
    println!("View::all {:.1} ms", took * 1e3);
    let reader = part.reader();
    for doc in (0..part.len()).map(Doc) {
        if matches!(reader.keys().get(doc), KeyRef::Int(id) if !is_visible(id)) {
            view.hide(doc);
        }
    }
    let (words, mut tally) = (words(&catalogue, 2000), Tally::new());
    let took = micros(&words, |word| search(&view, word, &mut tally));
    println!("search {took:.0} µs, {} matches, bands {:?}", tally.matches / 10_000, tally.bands);
    black_box(&tally.best);
    println!("term {:.2} µs", micros(&words, |word| _ = black_box(reader.terms(TITLE).find(word))));
    let mut random = Random::new(3);
    let ids: Vec<_> = (0..200_000).map(|_| random.below(len as u64) as i64 + 1).collect();
    println!("row {:.2} µs", micros(&ids, |&id| _ = black_box(part.row(Doc(id as u32 - 1)))));
    let find = |id| part.find(&Key::Int(id), |doc| _ = black_box(doc));
    println!(
        "key hit {:.3} µs, miss {:.3} µs",
        micros(&ids, |&id| find(id)),
        micros(&ids, |&id| find(-id))
    );
    let sellers = reader.numbers(SELLER);
    let wanted: Vec<_> =
        ids[..1000].iter().map(|&id| sellers.get(Doc(id as u32 - 1)).unwrap()).collect();
    let lookup =
        micros(&wanted, |&n| _ = black_box(Vec::from_iter(sellers.lookup(&(n..=n)).unwrap())));
    let mut docs = Vec::new();
    let scan = micros(&wanted[..3], |&n| {
        for first in (0..part.len()).step_by(1024) {
            docs.clear();
            docs.extend((first..part.len().min(first + 1024)).map(Doc));
            sellers.retain(black_box(&mut docs), &(n..=n));
        }
    });
    println!("one seller: lookup {lookup:.1} µs, scan {scan:.0} µs");
}
