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
use std::path::Path;
use std::sync::Arc;

use snapdex_larkspur::Random;
use snapdex_schema::{ErrorKind, KeyType};
use snapdex_search::SearchCaches;
use snapdex_segment::{BlockCache, Part, Segment, SegmentError, View, are_intact, write};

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

/// Flips a bit without a system call that writes, so only a checksum can notice.
fn flip(file: &File, offset: usize) {
    // SAFETY: nothing else has the file mapped.
    let mut bytes = unsafe { memmap2::MmapMut::map_mut(file) }.unwrap();
    bytes[offset] ^= 1;
}

/// The bytes of a merge of one part.
fn merged(part: &Part, path: &Path) -> Result<Vec<u8>, SegmentError> {
    write(path, part.mapping(), std::slice::from_ref(part), |_, doc| doc.0 % 7 != 0)?;
    Ok(fs::read(path).unwrap())
}

/// Nothing may panic, and the caches are shared by all trials, so that anything wrong that one of
/// them left there would show in a later answer.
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
        let in_memory = TestIndex::plain(&mapping, &[&rows]);
        let tail = in_memory.leaves[0][0].part().clone();
        let size_bytes = write(&path, &mapping, &[tail], |_, _| true).unwrap().0.size_bytes();
        let file = File::options().read(true).write(true).open(&path).unwrap();
        let open = || Part::Segment(Arc::new(Segment::open(&path, mapping.clone()).unwrap()));
        let expected_merge = merged(&open(), &output).unwrap();

        let mut requests = RequestGenerator::new(random.fork(0));
        let caches = SearchCaches::new(EAGER);
        let mut paged = TestIndex { mapping: mapping.clone(), leaves: Vec::new(), caches };
        let mut losses = 0;
        for trial in 0..TRIALS {
            let capacity_bytes = [0, size_bytes / 4, size_bytes * 3 / 4][trial % 3];
            BlockCache::global().set_capacity(capacity_bytes as usize);
            let part = open();
            let offset = random.below(size_bytes) as usize;
            flip(&file, offset);
            paged.leaves = vec![vec![View::all(part.clone())]];
            if trial % TRIALS_PER_MERGE == 0 {
                match merged(&part, &output) {
                    Ok(bytes) => assert!(bytes == expected_merge, "byte {offset} was merged"),
                    Err(error) => assert!(matches!(error, SegmentError::Damaged { .. }), "{error}"),
                }
            }
            for _ in 0..5 {
                let body = requests.body().to_string();
                let Ok(request) = in_memory.request(&body) else { continue };
                match paged.answer(&request) {
                    Err(error) if error.kind == ErrorKind::Unavailable => {
                        assert!(!are_intact(part.segment()), "{error}");
                    }
                    answer => {
                        assert_eq!(answer, in_memory.answer(&request), "byte {offset}: {body}")
                    }
                }
            }
            losses += usize::from(!are_intact(part.segment()));
            flip(&file, offset);
        }
        println!("{losses} of {TRIALS} trials lost a block of {size_bytes} bytes");
        assert!(losses > TRIALS / 10);
    }
}
