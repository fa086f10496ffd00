//! The same rows, followed from tails through seals and merges.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use snapdex_schema::{FieldId, IndexSort, Key, Mapping, Row, Value};
use snapdex_segment::{
    Doc, Part, Segment, SegmentWriter, double_to_number, number_to_double, write,
};

use crate::model::{check, compare};
use crate::rows::{many_rows, mapping, plain_mapping, rows, tail_of};

/// A part, and the rows that it should hold.
type PartWithRows = (Part, Vec<Row>);

fn tail(mapping: &Arc<Mapping>, rows: Vec<Row>) -> PartWithRows {
    let part = tail_of(mapping, &rows);
    check(&part, &rows);
    (part, rows)
}

fn merge(inputs: &[PartWithRows], keep: impl Fn(usize, Doc) -> bool) -> PartWithRows {
    let mapping = inputs[0].0.mapping();
    let dir = tempfile::tempdir().unwrap();
    let parts: Vec<_> = inputs.iter().map(|(part, _)| part.clone()).collect();
    let (segment, map) = write(&dir.path().join("segment"), mapping, &parts, &keep).unwrap();

    let mut kept = Vec::new();
    for (input, (_, rows)) in inputs.iter().enumerate() {
        for (doc, row) in (0..).map(Doc).zip(rows) {
            assert_eq!(map.get(input, doc).is_some(), keep(input, doc));
            kept.extend(map.get(input, doc).map(|new| (new, row.clone())));
        }
    }
    kept.sort_by(|(_, a), (_, b)| compare(mapping, a, b));
    assert!(kept.iter().zip(0..).all(|((new, _), place)| new.0 == place));

    let part = Part::Segment(Arc::new(segment));
    let rows: Vec<_> = kept.into_iter().map(|(_, row)| row).collect();
    check(&part, &rows);
    if rows.len() < 1000 {
        let without_tables = Segment::open(&dir.path().join("segment"), mapping.clone()).unwrap();
        check(&Part::Segment(Arc::new(without_tables)), &rows);
    }
    (part, rows)
}

fn batches() -> impl Strategy<Value = (Arc<Mapping>, Vec<Vec<Row>>)> {
    mapping().prop_flat_map(|mapping| (Just(mapping.clone()), vec(rows(&mapping.key, 400), 3)))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn tails_seals_and_merges_agree_with_their_rows(
        (mapping, batches) in batches(),
        kept in prop_oneof![Just(vec![true]), vec(any::<bool>(), 1..20)],
    ) {
        let keep = |input: usize, doc: Doc| kept[(input + doc.index()) % kept.len()];
        let tails: Vec<_> = batches.into_iter().map(|rows| tail(&mapping, rows)).collect();
        let sealed = [merge(&tails[..1], |_, _| true), merge(&tails[1..2], keep)];
        merge(&[sealed[0].clone(), tails[2].clone(), sealed[1].clone()], keep);
    }
}

proptest! {
    #[test]
    fn doubles_keep_their_order_and_their_bits(a in prop::num::f64::ANY, b in prop::num::f64::ANY) {
        let back = number_to_double(double_to_number(a));
        prop_assert!(back.to_bits() == a.to_bits() || a.is_nan() && back.is_nan());
        if a < b || b.is_nan() && !a.is_nan() {
            prop_assert!(double_to_number(a) < double_to_number(b));
        }
    }
}

#[test]
fn large_parts_agree_with_their_rows() {
    let sort = vec![IndexSort { field: FieldId(2), descending: true }];
    let mapping = Arc::new(Mapping { sort, ..plain_mapping() });
    let seal = |ids| merge(&[tail(&mapping, many_rows(ids))], |_, _| true);
    let (merged, _) = merge(&[seal(0..6000), seal(6000..9000)], |_, doc| doc.0 % 10 != 0);
    let reader = merged.reader();
    let bands = reader.bands(FieldId(3)).unwrap();
    assert_eq!(bands.doc_count(bands.meeting(&(0..=9000)).unwrap()), Ok(8100));
}

#[test]
fn lists_too_long_to_merge_at_once_agree_with_their_rows() {
    let mapping = plain_mapping();
    let mapping = Arc::new(Mapping {
        columns: mapping.columns[..5].to_vec(),
        fields: mapping.fields[..5].to_vec(),
        ..mapping
    });
    let tail = |ids| {
        let mut rows = many_rows(ids);
        rows.iter_mut().for_each(|row| row.values.truncate(5));
        (tail_of(&mapping, &rows), rows)
    };
    let sealed = merge(&[tail(0..50_000)], |_, _| true);
    merge(&[sealed, tail(50_000..80_000)], |_, doc| doc.0 % 10 != 0);
}

#[test]
fn a_writer_keeps_its_table_of_symbols_until_the_text_changes() {
    let mapping = plain_mapping();
    let mapping = Arc::new(Mapping {
        columns: mapping.columns[..1].to_vec(),
        fields: mapping.fields[..1].to_vec(),
        ..mapping
    });
    let writer = SegmentWriter::new(mapping.clone());
    let dir = tempfile::tempdir().unwrap();
    let row = |id, text: &str| Row { key: Key::Int(id), values: vec![Value::Text(text.repeat(9))] };
    let write = |writer: &SegmentWriter, inputs: &[Part]| {
        Arc::new(writer.write(&dir.path().join("segment"), inputs, |_, _| true).unwrap().0)
    };
    let mut sealed = Vec::new();
    let mut rows = Vec::new();
    for (ids, text) in
        [(0..900, "brass lamp "), (900..1800, "brass lamp "), (1800..36_000, "WOOL!")]
    {
        let first = rows.len();
        rows.extend(ids.map(|id| row(id, text)));
        let tail = [tail_of(&mapping, &rows[first..])];
        let kept = write(&writer, &tail);
        let afresh = write(&SegmentWriter::new(mapping.clone()), &tail);
        assert!(kept.size_bytes() <= afresh.size_bytes() * 11 / 10);
        sealed.push(Part::Segment(kept));
        let merged = Part::Segment(write(&writer, &sealed));
        assert!((0..).zip(&rows).all(|(doc, row)| merged.row(Doc(doc)).unwrap() == *row));
    }
}

#[test]
fn lists_that_end_with_a_block_agree_with_their_rows() {
    let mapping = Arc::new(plain_mapping());
    for len in [127, 128, 129, 256, 257, 1024] {
        merge(&[tail(&mapping, many_rows(0..len))], |_, _| true);
    }
}

#[test]
fn a_mapping_needs_no_fields() {
    let mapping = Arc::new(Mapping { columns: Vec::new(), fields: Vec::new(), ..plain_mapping() });
    let rows = many_rows(0..9).into_iter().map(|row| Row { values: Vec::new(), ..row });
    merge(&[tail(&mapping, rows.collect())], |_, _| true);
}
