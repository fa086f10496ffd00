//! What a merge holds on the heap must not grow with the size of its rows.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use snapdex_schema::{Mapping, Row, Value};
use snapdex_segment::{Part, SegmentWriter, write};

use crate::model::check;
use crate::rows::{many_rows, plain_mapping, tail_of};

/// The file's buffer takes up to 4 MiB, and twice that while it grows.
const MAX_BYTES: isize = 8 << 20;

thread_local! {
    /// The bytes that this thread holds, and the most that it has held.
    static HEAP: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

#[global_allocator]
static ALLOCATOR: PeakAllocator = PeakAllocator;

struct PeakAllocator;

fn add(bytes: isize) {
    let (held, peak) = HEAP.get();
    HEAP.set((held + bytes, peak.max(held + bytes)));
}

// SAFETY: every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for PeakAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add(layout.size() as isize);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        add(-(layout.size() as isize));
        // SAFETY: the caller's promises are the same.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Merges a segment and a tail whose rows all have `value` in one field, and returns the peak.
fn peak_bytes_to_merge(rows: i64, field: usize, value: &Value) -> isize {
    let mapping = Arc::new(Mapping { source: false, ..plain_mapping() });
    let mut rows = many_rows(0..rows);
    rows.iter_mut().for_each(|row| row.values[field] = value.clone());
    let (first, second) = rows.split_at(rows.len() / 2);
    let dir = tempfile::tempdir().unwrap();
    let write = |name, inputs: &[Part]| {
        let (segment, _) = write(&dir.path().join(name), &mapping, inputs, |_, _| true).unwrap();
        Part::Segment(Arc::new(segment))
    };
    let inputs = [write("sealed", &[tail_of(&mapping, first)]), tail_of(&mapping, second)];

    HEAP.set((0, 0));
    let merged = write("merged", &inputs);
    let (_, peak) = HEAP.get();
    rows.sort_by_key(|row: &Row| row.key.clone());
    check(&merged, &rows);
    peak
}

#[test]
fn a_merge_does_not_hold_the_positions_of_a_repeated_word() {
    let peak = peak_bytes_to_merge(300, 0, &Value::Text("a ".repeat(15_001)));
    assert!(peak < MAX_BYTES, "it took {peak} bytes");
}

#[test]
fn a_merge_does_not_hold_the_elements_of_long_arrays() {
    let peak = peak_bytes_to_merge(100, 1, &Value::Texts(vec![None; 20_000]));
    assert!(peak < MAX_BYTES, "it took {peak} bytes");
}

/// A node has one writer for each replica, and a writer has a table for each text field.
#[test]
fn a_writer_keeps_only_a_few_kib_of_a_field_between_segments() {
    let mapping = Arc::new(plain_mapping());
    let mut rows = many_rows(0..1000);
    for (number, row) in rows.iter_mut().enumerate() {
        row.values[0] = Value::Text(format!("some words {number} ").repeat(7));
    }
    rows.sort_by_key(|row: &Row| row.key.clone());
    let dir = tempfile::tempdir().unwrap();
    let writer = SegmentWriter::new(mapping.clone());
    // The first segment trains the table, and the second uses it again.
    for name in ["first", "second"] {
        let inputs = [tail_of(&mapping, &rows)];
        let (segment, _) = writer.write(&dir.path().join(name), &inputs, |_, _| true).unwrap();
        check(&Part::Segment(Arc::new(segment)), &rows);
    }
    HEAP.set((0, 0));
    drop(writer);
    let kept_bytes = -HEAP.get().0;
    assert!((1..8 << 10).contains(&kept_bytes), "it kept {kept_bytes} bytes");
}
