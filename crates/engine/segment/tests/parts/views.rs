//! A view is a set of docs that no other view and no later push can change.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use proptest::collection::vec;
use proptest::prelude::*;
use snapdex_schema::{FieldType, Row};
use snapdex_segment::{Doc, FieldTotals, Part, View, write};

use crate::model::terms_of;
use crate::rows::{many_rows, mapping, plain_mapping, rows, tail_of};

fn check(view: &View, rows: &[Row], visible: &BTreeSet<Doc>) {
    assert_eq!(view.count() as usize, visible.len());
    assert!(view.docs().eq(visible.iter().copied()));
    let mut docs: Vec<_> = (0..rows.len() as u32 + 70).map(Doc).collect();
    view.retain(&mut docs);
    assert!(docs.iter().eq(visible));
    for (id, field) in view.part().mapping().iter() {
        let mut totals = FieldTotals::default();
        if matches!(field.kind, FieldType::Text | FieldType::Keyword) {
            for doc in visible {
                let length = terms_of(field.kind, &rows[doc.index()].values[id.index()]).len();
                totals.docs += u64::from(length > 0);
                totals.length += length as u64;
            }
        }
        assert_eq!(view.totals(id).unwrap(), totals);
    }
}

/// Shows and hides docs, keeping every tenth view on the way, and checks them all at the end.
fn follow(part: Part, rows: &[Row], changes: &[(bool, u32)]) {
    let mut view = View::none(part.clone());
    let mut visible = BTreeSet::new();
    let mut kept = Vec::new();
    for changes in changes.chunks(10) {
        for &(show, doc) in changes {
            if !show {
                view.hide(Doc(doc));
                visible.remove(&Doc(doc));
            } else {
                view.show(Doc(doc));
                visible.extend((doc < part.len()).then_some(Doc(doc)));
            }
        }
        kept.push((view.clone(), visible.clone()));
    }
    kept.push((View::from_words(part, view.words()), visible));
    kept.iter().for_each(|(view, visible)| check(view, rows, visible));
}

static LARGE: LazyLock<(Part, Vec<Row>)> = LazyLock::new(|| {
    let rows = many_rows(0..70_000);
    (tail_of(&Arc::new(plain_mapping()), &rows), rows)
});

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn views_of_tails_and_segments_agree_with_sets(
        (mapping, rows) in mapping().prop_flat_map(|m| (Just(m.clone()), rows(&m.key, 100))),
        changes in vec((prop::bool::weighted(0.7), 0..100u32), 0..100),
    ) {
        let tail = tail_of(&mapping, &rows);
        let dir = tempfile::tempdir().unwrap();
        follow(tail.clone(), &rows, &changes);

        let (segment, map) = write(&dir.path().join("s"), &mapping, &[tail], |_, _| true).unwrap();
        let mut sorted = rows.clone();
        for (doc, row) in (0..).map(Doc).zip(rows) {
            sorted[map.get(0, doc).unwrap().index()] = row;
        }
        let segment = Part::Segment(Arc::new(segment));
        follow(segment.clone(), &sorted, &changes);
        check(&View::all(segment.clone()), &sorted, &(0..segment.len()).map(Doc).collect());
    }

    #[test]
    fn views_of_several_pages_agree_with_sets(
        changes in vec((any::<bool>(), prop_oneof![0..70_000u32, 32_760..32_776u32]), 0..100),
    ) {
        follow(LARGE.0.clone(), &LARGE.1, &changes);
    }
}
