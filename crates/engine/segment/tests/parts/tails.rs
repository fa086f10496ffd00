//! A state of a tail answers for exactly its own rows, whatever is appended later or meanwhile.

use std::sync::{Arc, mpsc};
use std::thread;

use proptest::collection::vec;
use proptest::prelude::*;
use snapdex_schema::{FieldId, FieldType, Row};
use snapdex_segment::{Doc, NumericColumn, Part, Tail, View};

use crate::model::check;
use crate::rows::{many_rows, mapping, plain_mapping, rows, tail_of};

fn part(tail: &Tail) -> Part {
    Part::Tail(Arc::new(tail.clone()))
}

/// Checks a state against its rows, and against a tail that never had any others.
fn check_state(state: &Part, rows: &[Row]) {
    let (own, later) = rows.split_at(state.len() as usize);
    check(state, own);
    let alone = tail_of(state.mapping(), own);
    for (field, _) in state.mapping().iter() {
        assert_eq!(summary(state, field), summary(&alone, field));
    }
    for row in later.iter().take(50) {
        state.find(&row.key, |doc| assert!(doc.0 < state.len())).unwrap();
    }
}

/// All that a search may base a choice of code on.
fn summary(part: &Part, field: FieldId) -> String {
    let reader = part.reader();
    if let FieldType::Text | FieldType::Keyword = part.mapping().field(field).kind {
        return format!("{} terms", reader.terms(field).len());
    }
    let numbers = reader.numbers(field);
    let zones =
        (0..part.len().div_ceil(NumericColumn::ZONE_DOCS)).map(|zone| numbers.zone_bounds(zone));
    format!(
        "{:?}",
        (numbers.is_full(), numbers.is_narrow(), numbers.bounds(), Vec::from_iter(zones))
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn later_rows_change_no_state(
        (mapping, rows) in mapping().prop_flat_map(|m| (Just(m.clone()), rows(&m.key, 400))),
        batches in vec(prop_oneof![0..4usize, 0..200usize], 1..6),
    ) {
        let mut tail = Tail::new(mapping);
        let mut states = vec![part(&tail)];
        for batch in batches {
            tail.extend(rows.iter().skip(tail.len() as usize).take(batch));
            states.push(part(&tail));
        }
        tail.extend(&rows[tail.len() as usize..]);
        drop(tail);
        states.iter().for_each(|state| check_state(state, &rows));
    }
}

/// Miri can run this one, and then checks it for data races and for reads of freed memory.
#[test]
fn readers_see_their_own_state_while_the_tail_grows() {
    let (count, readers) = if cfg!(miri) { (10, 1) } else { (3000, 3) };
    let rows = many_rows(0..count);
    let mut tail = Tail::new(Arc::new(plain_mapping()));
    thread::scope(|scope| {
        let spawn_reader = |_| {
            let (states, inbox) = mpsc::sync_channel::<Part>(0);
            let rows = &rows;
            scope.spawn(move || inbox.iter().for_each(|state| check_state(&state, rows)));
            states
        };
        let readers: Vec<_> = (0..readers).map(spawn_reader).collect();
        // Each batch is appended while a reader checks the state before it.
        let batches = rows.chunks(count as usize / 30 + 3);
        for (batch, reader) in batches.zip(readers.iter().cycle()) {
            reader.send(part(&tail)).unwrap();
            batch.iter().for_each(|row| _ = tail.push(row));
        }
    });
}

#[test]
fn a_view_shows_later_docs_once_it_has_caught_up() {
    let rows = many_rows(0..3);
    let mut older = View::all(tail_of(&Arc::new(plain_mapping()), &rows[..1]));
    let mut newer = older.clone();
    assert_eq!(newer.append(&rows[1..]), 1..3);
    assert_eq!((older.part().len(), newer.count()), (1, 1));
    assert_eq!(older.part().address(), newer.part().address());

    newer.catch_up(older.part());
    older.catch_up(newer.part());
    older.show(Doc(2));
    assert!(older.docs().eq([Doc(0), Doc(2)]) && newer.part().len() == 3);
}

#[test]
#[should_panic(expected = "must catch up")]
fn a_view_does_not_ignore_a_doc_that_its_state_lacks() {
    let mut older = View::none(tail_of(&Arc::new(plain_mapping()), &[]));
    older.clone().append(&many_rows(0..1));
    older.show(Doc(0));
}
