//! A merge pins little of its inputs. This is a program of its own, because it limits the process's cache.

#[expect(dead_code)]
#[path = "parts/rows.rs"]
mod rows;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use snapdex_schema::{FieldId, Key, Mapping, Value};
use snapdex_segment::{BlockCache, Doc, Part, write};

use self::rows::{many_rows, plain_mapping, tail_of};

/// The cases share the process's cache, so they run one after another.
#[test]
fn a_merge_of_long_texts_does_not_pin_all_their_positions() {
    merge_long_texts(4, 500_000, 200);
    // One term has nearly all the positions: in a list of one block, of a whole one, and of several.
    for (rows, words) in [(4, 500_000), (128, 16_000), (300, 8_000)] {
        merge_long_texts(rows, words, 1);
    }
}

fn merge_long_texts(rows: i64, words: usize, distinct_words: usize) {
    let mapping = Arc::new(Mapping { source: false, ..plain_mapping() });
    let mut rows = many_rows(0..rows);
    let text = String::from_iter((0..words).map(|number| format!("w{} ", number % distinct_words)));
    for (row, number) in rows.iter_mut().zip(0..) {
        row.key = Key::Int(number as i64);
        row.values[0] = Value::Text("first ".repeat(number % 5) + &text);
    }
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, inputs: &[Part]| {
        let (segment, _) = write(&dir.path().join(name), &mapping, inputs, |_, _| true).unwrap();
        Part::Segment(Arc::new(segment))
    };
    let tail = [tail_of(&mapping, &rows)];
    let inputs = Vec::from_iter((0..6).map(|number| write(&number.to_string(), &tail)));

    let cache = BlockCache::global();
    cache.set_capacity(1 << 20);
    let file_bytes = cache.stats().file_bytes;
    let mut peak_bytes = 0;
    let merged = thread::scope(|scope| {
        let merge = scope.spawn(|| write("merged", &inputs));
        while !merge.is_finished() {
            peak_bytes = cache.used_bytes().max(peak_bytes);
            thread::sleep(Duration::from_micros(100));
        }
        merge.join().unwrap()
    });
    println!("it held {peak_bytes} of {file_bytes} bytes");
    assert!(peak_bytes < file_bytes / 3, "it held {peak_bytes} of {file_bytes} bytes");

    let reader = merged.reader();
    let terms = reader.terms(FieldId(0));
    let mut postings = terms.postings(terms.find("w0").unwrap().unwrap()).unwrap();
    let mut buffer = Vec::new();
    for doc in (0..merged.len()).map(Doc) {
        let place = postings.seek(doc).unwrap();
        let Ok(Key::Int(id)) = merged.key(doc) else { panic!("the keys are integers") };
        let expected = (0..words).step_by(distinct_words).map(|at| at as u32 + id as u32 % 5);
        let positions = postings.positions().unwrap();
        let span = positions.span(place as u8);
        let found = &positions.decode(span.clone(), &mut buffer)[..span.len()];
        assert!(expected.eq(found.iter().copied()), "row {id} has {:?}…", &found[..3]);
    }
}
