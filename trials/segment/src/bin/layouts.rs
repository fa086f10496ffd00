//! `layouts rewrite FROM TO` copies a segment with this build's `RECORD_BITS`.
//! `layouts compare FILE…` searches copies of one segment in turns, so that noise falls on all.

use std::hint::black_box;
use std::sync::Arc;

use segment_trials::*;
use snapdex_larkspur::{Catalogue, table};
use snapdex_segment::{Doc, Part, Segment, View, write};

fn main() {
    let (args, mapping) = (Vec::from_iter(std::env::args()), Arc::new(table::mapping()));
    let open = |path: &String| {
        Part::Segment(Arc::new(Segment::open(path.as_ref(), mapping.clone()).unwrap()))
    };
    if args[1] == "rewrite" {
        write(args[3].as_ref(), &mapping, &[open(&args[2])], |_, _| true).unwrap();
        return;
    }
    let views = Vec::from_iter(args[2..].iter().map(|path| View::all(open(path))));
    let len = views[0].part().len();
    let (words, mut tally) = (words(&Catalogue::new(1, len.into()), 1000), Tally::new());
    let (mut times, mut docs) = (vec![[Vec::new(), Vec::new()]; views.len()], Vec::new());
    for _ in 0..15 {
        for (view, times) in views.iter().zip(&mut times) {
            times[0].push(
                seconds(|| words.iter().for_each(|word| search(view, word, &mut tally))).1 * 1e3,
            );
            let reader = view.part().reader();
            let scan = |first: u32| {
                docs.clear();
                docs.extend((first..len.min(first + 1024)).map(Doc));
                reader.numbers(PRICE).retain(black_box(&mut docs), &(1000..=5000));
            };
            times[1]
                .push(seconds(|| (0..len).step_by(1024).for_each(scan)).1 * 1e9 / f64::from(len));
        }
    }
    for (path, [search, scan]) in args[2..].iter().zip(&mut times) {
        search.sort_by(f64::total_cmp);
        scan.sort_by(f64::total_cmp);
        println!(
            "{path}: search {:.0} µs ({:.0} to {:.0}), scan {:.2} ns a doc",
            search[7], search[0], search[14], scan[7]
        );
    }
    println!("{} matches", tally.matches as usize / 15_000 / views.len());
}
