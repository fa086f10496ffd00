//! Searches and merges of a segment that is paged, and whose file goes wrong under them.
//!
//! This is a program of its own, because the limit on the segments' memory is the whole process's.

#[allow(dead_code)]
#[path = "search/request_generator.rs"]
mod request_generator;
#[allow(dead_code)]
#[path = "search/row_generator.rs"]
mod row_generator;
#[allow(dead_code)]
#[path = "search/test_index.rs"]
mod test_index;

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs::{self, File};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use snapdex_larkspur::Random;
use snapdex_schema::{KeyType, Mapping};
use snapdex_search::SearchCaches;
use snapdex_segment::{Part, Segment, View, is_any_block_lost, limit_segment_memory, write};

use crate::request_generator::RequestGenerator;
use crate::row_generator::{RowGenerator, mapping};
use crate::test_index::{EAGER, TestIndex};

const ROWS: i64 = 8000;
const TRIALS: usize = 500;
const TRIALS_PER_MERGE: usize = 10;
const MAX_ALLOCATION_BYTES: usize = 256 << 20;

/// Refuses an allocation that only a wrong length would ask for, which aborts the test.
struct BoundedAllocator;

#[global_allocator]
static ALLOCATOR: BoundedAllocator = BoundedAllocator;

// SAFETY: it passes its arguments on unchanged, or fails.
unsafe impl GlobalAlloc for BoundedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match layout.size() <= MAX_ALLOCATION_BYTES {
            // SAFETY: the caller makes the same promises to us.
            true => unsafe { System.alloc(layout) },
            false => std::ptr::null_mut(),
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller makes the same promises to us.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn open(path: &Path, mapping: &Arc<Mapping>, max_bytes: usize) -> TestIndex {
    limit_segment_memory(max_bytes);
    let segment = Segment::open(path, mapping.clone()).unwrap();
    let leaves = vec![vec![View::all(Part::Segment(Arc::new(segment)))]];
    TestIndex { mapping: mapping.clone(), leaves, caches: SearchCaches::new(EAGER) }
}

/// Flips a bit without a system call that writes, so only a checksum can notice.
fn flip(file: &File, offset: usize) {
    // SAFETY: nothing else has the file mapped.
    let mut bytes = unsafe { memmap2::MmapMut::map_mut(file) }.unwrap();
    bytes[offset] ^= 1;
}

/// The bytes of a merge of the index, if that succeeds.
fn merged(index: &TestIndex, path: &Path) -> Option<Vec<u8>> {
    let inputs = [index.leaves[0][0].part().clone()];
    write(path, &index.mapping, &inputs, |_, doc| doc.0 % 7 != 0).ok()?;
    fs::read(path).ok()
}

#[test]
fn a_search_or_a_merge_is_right_or_knows_that_it_has_lost_a_block() {
    let mut random = Random::new(1);
    for (key_type, sort) in [(KeyType::Int, None), (KeyType::Text, Some(2))] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("segment");
        let output = dir.path().join("merged");
        let mapping = Arc::new(mapping(key_type, sort));
        let table = RowGenerator { key_type, null_percent: 15, extreme_percent: 0 };
        let rows: Vec<_> = (0..ROWS).map(|id| table.row(id, &mut random)).collect();
        let tail = TestIndex::plain(&mapping, &[&rows]).leaves[0][0].part().clone();
        let size_bytes = write(&path, &mapping, &[tail], |_, _| true).unwrap().0.size_bytes();
        let file = File::options().read(true).write(true).open(&path).unwrap();
        let resident = open(&path, &mapping, usize::MAX);
        let expected_merge = merged(&resident, &output).unwrap();

        let mut requests = RequestGenerator::new(random.fork(0));
        let mut losses = 0;
        for trial in 0..TRIALS {
            // Three quarters of this is too little for a second segment to be resident.
            let paged = open(&path, &mapping, size_bytes as usize * 7 / 4);
            let offset = random.below(size_bytes) as usize;
            flip(&file, offset);
            if trial % TRIALS_PER_MERGE == 0 {
                let outcome = catch_unwind(AssertUnwindSafe(|| merged(&paged, &output)));
                match outcome {
                    Ok(Some(bytes)) => assert!(bytes == expected_merge, "byte {offset} was merged"),
                    _ => assert!(is_any_block_lost()),
                }
            }
            for _ in 0..5 {
                let body = requests.body().to_string();
                let Ok(request) = resident.request(&body) else { continue };
                let cached_bytes = paged.caches.report().entry_bytes;
                let was_lost = is_any_block_lost();
                let answer = catch_unwind(AssertUnwindSafe(|| paged.answer(&request)));
                if !is_any_block_lost() {
                    assert_eq!(answer.unwrap(), resident.answer(&request), "byte {offset}: {body}");
                }
                assert!(!was_lost || paged.caches.report().entry_bytes <= cached_bytes);
            }
            let is_intact = snapdex_segment::are_intact(paged.leaves[0][0].part().segment());
            assert_eq!(is_intact, !is_any_block_lost());
            losses += usize::from(!is_intact);
            flip(&file, offset);
        }
        println!("{losses} of {TRIALS} trials lost a block of {size_bytes} bytes");
        assert!(losses > TRIALS / 10);
    }
}
