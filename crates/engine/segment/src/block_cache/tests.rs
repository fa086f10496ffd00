use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::*;
use crate::error::ReadError;

const BLOCKS: usize = 4096;

/// Every word of a file is its own offset, so no wrong or missing byte can pass.
fn word_at(offset: usize) -> u64 {
    offset as u64 | 1 << 63
}

fn cache_of(blocks: usize) -> &'static BlockCache {
    let cache = Box::leak(Box::new(BlockCache::new()));
    cache.set_capacity(blocks * BLOCK_BYTES);
    cache
}

fn file_in(cache: &'static BlockCache, blocks: usize) -> (Arc<CachedFile>, File) {
    let words = (0..blocks * BLOCK_BYTES).step_by(8).map(word_at);
    let bytes: Vec<u8> = words.flat_map(u64::to_le_bytes).collect();
    // The usual folder may be in memory, where a read that must not wait is refused.
    let program = std::env::current_exe().unwrap();
    let (file, path) =
        tempfile::NamedTempFile::new_in(program.parent().unwrap()).unwrap().into_parts();
    let handle = FileHandle::new(&path);
    handle.keep_open().unwrap();
    file.write_all_at(&bytes, 0).unwrap();
    let checksums = bytes.chunks(CHECKSUM_BLOCK_BYTES).map(crc32fast::hash).collect();
    let disk = BlockFile::new(handle, bytes.len(), checksums);
    (CachedFile::open(cache, disk).unwrap(), file)
}

fn is_right(bytes: &[u8], start: usize) -> bool {
    let mut words = bytes.as_chunks().0.iter().zip((start..).step_by(8));
    !bytes.is_empty() && words.all(|(&word, at)| u64::from_le_bytes(word) == word_at(at))
}

/// Reads a word of each block with one reader, and returns how many misses that took.
fn read(file: &Arc<CachedFile>, blocks: impl Iterator<Item = usize>, priority: Priority) -> u64 {
    let before = file.cache.stats().misses;
    let reader = FileReader::new(file, priority);
    for at in blocks.map(|block| block * BLOCK_BYTES) {
        assert_eq!(Bytes::of_file(&reader, 0, priority).word(at), Ok(word_at(at)));
    }
    file.cache.stats().misses - before
}

#[test]
fn one_reader_goes_through_more_than_the_cache_holds() {
    let cache = cache_of(BLOCKS / 8);
    let (file, _) = file_in(cache, BLOCKS);
    assert_eq!(cache.stats().read_bytes, 0, "opening reads nothing");
    let reader = FileReader::new(&file, Priority::Index);
    let bytes = Bytes::of_file(&reader, 0, Priority::Index);
    for start in (0..(BLOCKS - 3) * BLOCK_BYTES).step_by(BLOCK_BYTES + 8) {
        assert_eq!(bytes.with(start..start + 2 * BLOCK_BYTES, |it| is_right(it, start)), Ok(true));
        assert!(cache.used_bytes() <= cache.stats().capacity_bytes);
    }
}

#[test]
fn a_slice_outlasts_any_eviction_and_is_freed_with_its_reader() {
    let cache = cache_of(BLOCKS);
    let (file, _) = file_in(cache, BLOCKS);
    for is_whole in [false, true] {
        cache.set_capacity(BLOCKS * BLOCK_BYTES - usize::from(!is_whole));
        file.preload().unwrap();
        let reader = FileReader::new(&file, Priority::Index);
        let bytes = Bytes::of_file(&reader, 0, Priority::Index);
        assert_eq!(bytes.is_paged(), !is_whole);
        let slice = bytes.get(8..3 * BLOCK_BYTES).unwrap();
        cache.set_capacity(0);
        (100..BLOCKS).step_by(7).for_each(|block| _ = bytes.word(block * BLOCK_BYTES).unwrap());
        assert!(is_right(slice, 8));
        drop(reader);
        cache.set_capacity(0);
        assert_eq!(cache.used_bytes(), 0);
    }
}

#[test]
fn neither_a_merge_nor_stored_text_displaces_the_index() {
    let cache = cache_of(BLOCKS / 4);
    let (index, _) = file_in(cache, BLOCKS);
    let (other, _) = file_in(cache, BLOCKS);
    let hot = (0..BLOCKS).step_by(6);
    read(&index, hot.clone(), Priority::Index);
    for priority in [Priority::Once, Priority::Text] {
        read(&other, (0..BLOCKS).cycle().take(8 * BLOCKS), priority);
        assert_eq!(read(&index, hot.clone(), Priority::Index), 0, "{priority:?}");
    }
}

#[test]
fn blocks_that_are_read_often_stay_while_others_come_and_go() {
    let cache = cache_of(BLOCKS / 4);
    let (file, _) = file_in(cache, BLOCKS);
    let hot = (0..BLOCKS).step_by(32);
    read(&file, hot.clone(), Priority::Index);
    for round in 0..200 {
        read(&file, (2 + round % 28..BLOCKS).step_by(32), Priority::Index);
        assert_eq!(read(&file, hot.clone(), Priority::Index), 0);
    }
    assert!(cache.stats().evicted_bytes > (BLOCKS * BLOCK_BYTES) as u64);
}

#[test]
fn the_rest_of_a_chunk_is_loaded_once_most_of_it_is_hot() {
    let cache = cache_of(4 * BLOCKS);
    let (file, _) = file_in(cache, 5 * BLOCKS);
    let most = (0..slots::CHUNK_BLOCKS).rev().filter(|block| block % 8 != 0);
    read(&file, most.clone(), Priority::Index);
    assert_eq!(cache.used_bytes(), most.clone().count() * BLOCK_BYTES);
    read(&file, most, Priority::Index);
    while cache.used_bytes() < slots::CHUNK_BLOCKS * BLOCK_BYTES {
        std::thread::yield_now();
    }
}

#[test]
fn a_scan_is_read_ahead_and_scattered_blocks_are_read_together() {
    let cache = cache_of(8 * BLOCKS);
    let files: Vec<_> = (0..9).map(|_| file_in(cache, BLOCKS).0).collect();
    assert!(read(&files[0], 0..BLOCKS, Priority::Once) < BLOCKS as u64 / 16);

    let before = cache.stats();
    let reader = FileReader::new(&files[1], Priority::Index);
    let offsets = (0..100).map(|at| at * 9 * BLOCK_BYTES);
    let mut words = Vec::from_iter(offsets.clone().map(|at| at as u64));
    let bytes = Bytes::of_file(&reader, 0, Priority::Index);
    bytes.replace_with_words(&mut words).unwrap();
    assert_eq!(words, Vec::from_iter(offsets.map(word_at)));
    assert_eq!(cache.stats().misses - before.misses, 1);
    assert_eq!(cache.stats().read_bytes - before.read_bytes, 100 * BLOCK_BYTES as u64);
}

#[test]
fn the_blocks_of_several_files_are_loaded_with_one_miss_for_each() {
    let cache = cache_of(BLOCKS);
    let files = [file_in(cache, BLOCKS).0, file_in(cache, BLOCKS).0];
    let readers = files.each_ref().map(|file| FileReader::new(file, Priority::Index));
    let offsets = (0..20).map(|at| at * 9 * BLOCK_BYTES);
    let mut blocks = BlockSet::default();
    for at in offsets.clone() {
        readers
            .iter()
            .for_each(|it| blocks.add(&Bytes::of_file(it, 0, Priority::Index), at..at + 8));
    }
    blocks.load().unwrap();
    for reader in &readers {
        let bytes = Bytes::of_file(reader, 0, Priority::Index);
        offsets.clone().for_each(|at| assert_eq!(bytes.word(at), Ok(word_at(at))));
    }
    assert_eq!(cache.stats().misses, 2);
}

#[test]
fn text_that_is_not_kept_is_verified_too() {
    let cache = cache_of(64);
    let (file, disk) = file_in(cache, BLOCKS);
    read(&file, (0..BLOCKS).step_by(3), Priority::Index);
    for block in (1..BLOCKS).step_by(3) {
        // A disk that has never been waited for.
        cache.disk_bound_misses.store(0, Relaxed);
        cache.set_capacity(cache.used_bytes());
        read(&file, [block].into_iter(), Priority::Text);
    }
    disk.write_all_at(b"!", 2 * BLOCK_BYTES as u64 + 100).unwrap();
    cache.set_capacity(0);
    cache.disk_bound_misses.store(0, Relaxed);
    let reader = FileReader::new(&file, Priority::Text);
    assert_eq!(Bytes::of_file(&reader, 0, Priority::Text).word(2 * BLOCK_BYTES), Err(ReadError));
}

#[test]
fn a_block_is_verified_each_time_that_it_is_read_again() {
    let cache = cache_of(16);
    let (file, disk) = file_in(cache, 64);
    let word =
        || Bytes::of_file(&FileReader::new(&file, Priority::Index), 0, Priority::Index).word(8);
    assert_eq!(word(), Ok(word_at(8)));
    disk.write_all_at(b"!", 100).unwrap();
    assert_eq!((word(), file.has_failed()), (Ok(word_at(8)), false));
    cache.set_capacity(0);
    assert_eq!((word(), file.has_failed()), (Err(ReadError), true));
    assert_eq!(cache.used_bytes(), 0);
}

#[test]
fn readers_see_the_right_bytes_while_the_capacity_swings() {
    let cache = cache_of(0);
    let files = [file_in(cache, 700).0, file_in(cache, 90).0];
    std::thread::scope(|scope| {
        let read = |seed: usize| {
            let files = &files;
            scope.spawn(move || {
                for round in 0..1500 {
                    let random = |salt: usize| {
                        (seed << 40 | round << 8 | salt).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20
                    };
                    let file = &files[random(0) % 2];
                    let start = |salt| random(salt) % (file.disk.len() - 8) / 8 * 8;
                    let priority = [Priority::Once, Priority::Text, Priority::Index][round % 3];
                    let reader = FileReader::new(file, priority);
                    let bytes = Bytes::of_file(&reader, 0, priority);
                    let held = bytes.get(start(1)..start(1) + 9000).unwrap();
                    let lent = |outer: &[u8]| {
                        let inner =
                            bytes.with(start(3)..start(3) + 5000, |it| is_right(it, start(3)));
                        inner == Ok(true) && is_right(outer, start(2))
                    };
                    assert_eq!(bytes.with(start(2)..start(2) + 9000, lent), Ok(true));
                    let mut words = [4, 5, 6].map(|salt| start(salt) as u64);
                    bytes.replace_with_words(&mut words).unwrap();
                    assert_eq!(words, [4, 5, 6].map(|salt| word_at(start(salt))));
                    assert!(is_right(held, start(1)));
                }
            })
        };
        let readers: Vec<_> = (0..4).map(read).collect();
        for blocks in [0, 50, 1000, 400, 1000].into_iter().cycle() {
            cache.set_capacity(blocks * BLOCK_BYTES);
            files[0].preload().unwrap();
            if readers.iter().all(|reader| reader.is_finished()) {
                break;
            }
        }
    });
    drop(files);
    // The preloader may still have one of them.
    while cache.used_bytes() > 0 {
        std::thread::yield_now();
    }
    assert_eq!(cache.index_blocks.load(Relaxed), 0);
}

#[test]
fn a_file_that_is_searched_becomes_whole_once_there_is_room() {
    let cache = cache_of(BLOCKS / 2);
    let (file, _) = file_in(cache, BLOCKS);
    let is_paged =
        || Bytes::of_file(&FileReader::new(&file, Priority::Index), 0, Priority::Index).is_paged();
    assert!(is_paged());
    cache.set_capacity(BLOCKS * BLOCK_BYTES);
    while is_paged() {
        std::thread::yield_now();
    }
    assert_eq!(read(&file, 0..BLOCKS, Priority::Index), 0);
}
