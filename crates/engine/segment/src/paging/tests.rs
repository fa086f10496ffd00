//! These tests share one block cache, which has as little room as it can.

use std::os::unix::fs::FileExt;
use std::thread;

use super::*;

/// The byte at an offset of a test's file. None is zero, and neighbouring blocks differ.
fn byte_at(offset: usize) -> u8 {
    (offset % 251) as u8 + 1
}

fn file_of(len: usize) -> File {
    let file = tempfile::tempfile().unwrap();
    let bytes: Vec<u8> = (0..len).map(byte_at).collect();
    file.write_all_at(&bytes, 0).unwrap();
    file.write_all_at(&crc32fast::hash(&bytes).to_le_bytes(), len as u64).unwrap();
    file
}

fn paged(file: &File) -> VerifiedBytes {
    limit_segment_memory(0);
    VerifiedBytes::read(Path::new("test"), file).unwrap()
}

/// Reads memory in a way that the compiler cannot answer from an earlier read.
fn read(bytes: &[u8], offset: usize) -> u8 {
    std::hint::black_box(bytes)[offset]
}

/// Touches every block, which evicts the first.
fn scan(bytes: &[u8]) {
    for offset in (0..bytes.len() - 4).step_by(block_bytes()).skip(1) {
        assert_eq!(read(bytes, offset), byte_at(offset));
    }
}

#[test]
fn a_resident_file_is_never_read_again() {
    let file = file_of(100_000);
    RESIDENT_BYTES.fetch_add(100_004, Relaxed);
    let bytes = VerifiedBytes::resident(&file, ResidentBytes(100_004)).unwrap();
    file.write_all_at(&[0; 10], 0).unwrap();
    file.set_len(10).unwrap();
    assert!((0..100_000).all(|offset| read(&bytes, offset) == byte_at(offset)));
}

#[test]
fn a_block_that_comes_back_wrong_is_never_seen() {
    let harms: [fn(&File) -> io::Result<()>; 2] =
        [|file| file.write_all_at(&[0xff], 7), |file| file.set_len(100)];
    for harm in harms {
        let file = file_of(200 * block_bytes());
        let bytes = paged(&file);
        assert_eq!(read(&bytes, 7), byte_at(7));
        scan(&bytes);
        assert!(!bytes.has_lost_a_block());
        harm(&file).unwrap();
        assert_eq!(read(&bytes, 7), 0);
        assert!(bytes.has_lost_a_block() && is_any_block_lost());
    }
}

#[test]
fn threads_that_evict_each_others_blocks_read_only_right_bytes() {
    let len = 150 * block_bytes() + 1234;
    let shared = paged(&file_of(len));
    thread::scope(|scope| {
        for seed in 1..=8_usize {
            let shared = &shared;
            scope.spawn(move || {
                for round in 0..20 {
                    let own = paged(&file_of(10 * block_bytes() + seed));
                    for step in 0..100 {
                        // Each read spans two blocks.
                        let block = (seed * step * 31 + round) % 150 + 1;
                        let start = block * block_bytes() - 4;
                        let expected: [u8; 8] = std::array::from_fn(|at| byte_at(start + at));
                        assert_eq!(std::hint::black_box(&shared[start..start + 8]), expected);
                    }
                    scan(&own);
                }
            });
        }
    });
    assert_eq!(read(&shared, len - 1), byte_at(len - 1));
    assert!(!shared.has_lost_a_block());
}

#[test]
fn the_blocks_in_memory_stay_within_the_limit() {
    let bytes = paged(&file_of(500 * block_bytes()));
    scan(&bytes);
    let mut pages = vec![0_u8; bytes.len().div_ceil(4096)];
    // SAFETY: the range is mapped, and no page is smaller than 4096 bytes.
    let outcome =
        unsafe { nix::libc::mincore(bytes.as_ptr() as _, bytes.len(), pages.as_mut_ptr()) };
    assert_eq!(outcome, 0);
    let cached_bytes = 4096 * pages.iter().filter(|&&page| page & 1 != 0).count();
    assert!(cached_bytes <= 50 * block_bytes(), "{cached_bytes} bytes are in memory");
}
