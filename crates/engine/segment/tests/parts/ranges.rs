//! Range filters, zone maps and sketches, against reading each doc's number.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use snapdex_schema::{Field, FieldId, FieldType, Key, KeyType, Mapping, PrimaryKey, Row, Value};
use snapdex_segment::{Doc, Part, RangeFilter, Tail, push_bits, set_bits, write};

const FIELD: FieldId = FieldId(0);

fn hash(number: u64) -> u64 {
    let product = (number ^ number >> 7).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 29
}

/// A column of each shape that the index treats differently, from a row's number and random bits.
const SHAPES: [fn(i128, u64) -> i128; 8] = [
    |row, bits| row * 10 + i128::from(bits % 50),
    |_, bits| (bits as i64).into(),
    |_, bits| i128::from(bits % 2) * 7,
    |_, bits| i128::from(bits % 5) * 100 + i128::from(bits % 9973 == 0),
    |_, bits| i128::from(bits as i64 >> (bits % 64)),
    |_, bits| if bits % 3 == 0 { i128::from(bits % 1000) } else { 500 },
    |_, bits| [i64::MIN, i64::MAX, 0, -1][bits as usize % 4].into(),
    |_, bits| i128::from(bits as i64) << (bits % 7),
];

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn range_filters_agree_with_the_column(
        seed: u64,
        rows in 1..30_000u32,
        shape in 0..SHAPES.len(),
        null_percent in prop_oneof![Just(0), Just(30), Just(99u64)],
        ranges in vec((any::<[u32; 2]>(), [-1..=1i128, -1..=1i128], 1..300usize, 1..40u64), 30),
    ) {
        let kind = FieldType::ScaledFloat { scale: 0, scaling_factor: 1.0 };
        let mapping = Arc::new(Mapping::plain(PrimaryKey::single("id", KeyType::Int), [Field::new("number", kind)]));
        let bits = |row: u32| hash(hash(seed ^ u64::from(row)));
        let number = |row: u32| SHAPES[shape](row.into(), bits(row));
        let is_null = |row| hash(bits(row)) % 100 < null_percent;
        let mut tail = Tail::new(mapping.clone());
        for row in 0..rows {
            let value = if is_null(row) { Value::Null } else { Value::Decimal(number(row)) };
            tail.push(&Row { key: Key::Int(row.into()), values: vec![value] });
        }
        let tail = Part::Tail(Arc::new(tail));
        let dir = tempfile::tempdir().unwrap();
        let written = write(&dir.path().join("segment"), &mapping, std::slice::from_ref(&tail), |_, _| true);
        let segment = Part::Segment(Arc::new(written.unwrap().0));

        let reader = segment.reader();
        if let Some(bands) = reader.bands(FIELD) && let Some(sketch) = bands.sketch() {
            prop_assert_eq!([0, sketch.bins()].map(|bin| sketch.first_band(bin).unwrap()), [0, bands.len()]);
            for (ends, _, window_words, _) in &ranges {
                let start = ends[0] as usize % sketch.bins();
                let bins = start..start + 1 + ends[1] as usize % (sketch.bins() - start);
                let least = *bands.bounds(sketch.first_band(bins.start).unwrap()).unwrap().start();
                let greatest = *bands.bounds(sketch.first_band(bins.end).unwrap() - 1).unwrap().end();
                let expected = (0..rows).filter(|&row| !is_null(row) && (least..=greatest).contains(&number(row)));
                let mut words = vec![u64::MAX; rows.div_ceil(64) as usize];
                for (window, first) in words.chunks_mut(*window_words).zip((0..).step_by(64 * window_words)) {
                    sketch.mask(bins.clone(), Doc(first), window).unwrap();
                }
                let mut found = Vec::new();
                push_bits(&mut found, Doc(0), &words);
                prop_assert!(found.iter().map(|doc| doc.0).filter(|&row| row < rows).eq(expected), "bins {:?}", bins);
            }
        }

        for (ends, nudges, window_words, sparseness) in ranges {
            let [a, b] = [0, 1].map(|end| number(ends[end] % rows) + nudges[end]);
            let range = a.min(b)..=a.max(b);
            let asked = Vec::from_iter((0..rows).filter(|&row| hash(row.into()).is_multiple_of(sparseness)).map(Doc));
            let is_match = |doc: &Doc| !is_null(doc.0) && range.contains(&number(doc.0));
            let expected = Vec::from_iter(asked.iter().copied().filter(is_match));
            for part in [&tail, &segment] {
                let reader = part.reader();
                let filter = RangeFilter::new(reader.numbers(FIELD), range.clone());
                let reach = filter.narrow(Doc(0)..Doc(rows)).unwrap();
                prop_assert!(expected.iter().all(|doc| reach.contains(doc)));

                let mut kept = Vec::new();
                for docs in asked.chunks(window_words) {
                    let mut docs = docs.to_vec();
                    filter.retain(&mut docs).unwrap();
                    kept.extend(docs);
                }
                prop_assert!(kept == expected, "retaining {:?}", range);

                let mut words = vec![0; rows.div_ceil(64) as usize];
                set_bits(&mut words, Doc(0), &asked);
                for (window, first) in words.chunks_mut(window_words).zip((0..).step_by(64 * window_words)) {
                    filter.mask(Doc(first), window, &mut kept).unwrap();
                }
                kept.clear();
                push_bits(&mut kept, Doc(0), &words);
                prop_assert!(kept == expected, "masking {:?}", range);
            }
        }
    }
}
