//! A merge pins little of its inputs. This is a program of its own, because it limits the process's cache.

#[expect(dead_code)]
#[path = "parts/rows.rs"]
mod rows;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use snapdex_schema::{Mapping, Value};
use snapdex_segment::{BlockCache, Part, write};

use self::rows::{many_rows, plain_mapping, tail_of};

#[test]
fn a_merge_of_long_texts_does_not_pin_all_their_positions() {
    let mapping = Arc::new(Mapping { source: false, ..plain_mapping() });
    let mut rows = many_rows(0..4);
    let text = String::from_iter((0..500_000).map(|number| format!("w{} ", number % 200)));
    rows.iter_mut().for_each(|row| row.values[0] = Value::Text(text.clone()));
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
    thread::scope(|scope| {
        let merge = scope.spawn(|| write("merged", &inputs));
        while !merge.is_finished() {
            peak_bytes = cache.used_bytes().max(peak_bytes);
            thread::sleep(Duration::from_micros(100));
        }
    });
    println!("it held {peak_bytes} of {file_bytes} bytes");
    assert!(peak_bytes < file_bytes / 3, "it held {peak_bytes} of {file_bytes} bytes");
}
