//! A file that is not exactly what was written is refused.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use snapdex_schema::Mapping;
use snapdex_segment::{Part, Segment, SegmentError, write};

use crate::model::check;
use crate::rows::{many_rows, plain_mapping, tail_of};

fn seal(path: &Path, docs: i64) -> Result<Segment, SegmentError> {
    let mapping = Arc::new(plain_mapping());
    let tail = tail_of(&mapping, &many_rows(0..docs));
    write(path, &mapping, &[tail], |_, _| true).map(|(segment, _)| segment)
}

fn intact_bytes() -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    seal(&dir.path().join("segment"), 10).unwrap();
    fs::read(dir.path().join("segment")).unwrap()
}

fn open(bytes: &[u8], mapping: Mapping) -> Result<Segment, SegmentError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    let segment = Segment::open(file.path(), Arc::new(mapping))?;
    segment.verify().map(|()| segment)
}

#[test]
fn any_changed_byte_and_any_truncation_is_refused() {
    let intact = intact_bytes();
    assert_eq!(open(&intact, plain_mapping()).unwrap().len(), 10);
    for at in 0..intact.len() {
        let mut damaged = intact.clone();
        damaged[at] ^= 1 << (at % 8);
        assert!(open(&damaged, plain_mapping()).is_err(), "byte {at} changed");
        assert!(open(&intact[..at], plain_mapping()).is_err(), "cut to {at} bytes");
    }
    assert!(open(&[&intact[..], &[0]].concat(), plain_mapping()).is_err());
}

#[test]
fn a_foreign_file_is_told_from_a_damaged_one() {
    let mut bytes = intact_bytes();
    let refusal = |bytes: &[u8], mapping| open(bytes, mapping).err().unwrap().to_string();
    let other = Mapping { source: false, ..plain_mapping() };
    assert!(refusal(&bytes, other).contains("another mapping"));
    assert!(refusal(b"some other program's file", plain_mapping()).contains("fails its checksum"));
    let format = bytes.len() - 12;
    bytes[format] = 200;
    assert!(refusal(&bytes, plain_mapping()).contains("fails its checksum"));
    assert!(refusal(&with_good_footer(bytes), plain_mapping()).contains("has format 200"));

    let mut bytes = intact_bytes();
    let tag = bytes.windows(4).rposition(|it| it == b"TEXT").unwrap();
    bytes[tag..][..4].copy_from_slice(b"VECT");
    assert!(refusal(&with_good_footer(bytes), plain_mapping()).contains("a section 'VECT'"));
}

/// Gives a file whose footer has been changed the right checksum for that.
fn with_good_footer(mut bytes: Vec<u8>) -> Vec<u8> {
    let end = bytes.len() - 8;
    let start = u64::from_le_bytes(*bytes[end - 12..].first_chunk().unwrap()) as usize;
    let checksum = crc32fast::hash(&bytes[start..end]);
    bytes[end..][..4].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

#[test]
fn a_segment_that_was_damaged_after_opening_is_not_merged() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("segment");
    let merged = dir.path().join("merged");
    let inputs = [Part::Segment(Arc::new(seal(&path, 500).unwrap()))];
    let merge = || snapdex_segment::write(&merged, inputs[0].mapping(), &inputs, |_, _| true);
    assert!(merge().is_ok());
    let file = std::fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 100).unwrap();
    assert!(matches!(merge(), Err(SegmentError::Damaged { .. })));
}

#[test]
fn a_missing_folder_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("missing/segment");
    assert!(matches!(seal(&path, 1), Err(SegmentError::Io { .. })));
    let opened = Segment::open(&path, Arc::new(plain_mapping()));
    assert!(matches!(opened, Err(SegmentError::Io { .. })));
}

#[test]
fn an_open_segment_outlives_the_replacement_of_its_file() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("segment");
    let old = seal(&path, 500).unwrap();
    assert_eq!(seal(&path, 0).unwrap().len(), 0);
    let mut rows = many_rows(0..500);
    rows.sort_by_key(|row| row.key.clone());
    check(&Part::Segment(Arc::new(old)), &rows);
}
