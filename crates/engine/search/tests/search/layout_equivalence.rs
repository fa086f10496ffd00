//! Random requests over random layouts, against one clean part and against the oracle.

use std::sync::Arc;

use proptest::prelude::*;
use snapdex_larkspur::Random;
use snapdex_query::Request;
use snapdex_schema::{KeyType, Mapping, Row, Value};
use snapdex_search::SearchCaches;

use crate::request_generator::RequestGenerator;
use crate::row_generator::{
    RowGenerator, edge, into_lists, long_text, mapping, mapping_of_lists, pick, words,
};
use crate::test_index::{NO_CACHES, TestIndex};

const REQUESTS: usize = 40;

/// Three indexes that show the same rows in different layouts.
struct EquivalentIndexes {
    rows: Vec<Row>,
    clean: TestIndex,
    spread: TestIndex,
}

impl EquivalentIndexes {
    fn new(size: u64, random: &mut Random) -> EquivalentIndexes {
        EquivalentIndexes::with(size, random, |_, _| {})
    }

    /// A world in which `change` has been applied to the visible rows, and to the hidden.
    fn with(
        size: u64,
        random: &mut Random,
        change: impl Fn(&mut [Row], &mut Random),
    ) -> EquivalentIndexes {
        EquivalentIndexes::of(size, random, mapping, change)
    }

    /// The same with another mapping, which is made from a type of key and a field to sort by.
    fn of(
        size: u64,
        random: &mut Random,
        mapping: fn(KeyType, Option<u16>) -> Mapping,
        change: impl Fn(&mut [Row], &mut Random),
    ) -> EquivalentIndexes {
        let table = RowGenerator {
            key_type: pick(random, &[KeyType::Int, KeyType::Text]),
            null_percent: pick(random, &[0, 15]),
            extreme_percent: pick(random, &[0, 0, 4]),
        };
        let mapping = Arc::new(mapping(table.key_type, pick(random, &[None, Some(2), Some(5)])));
        let mut rows: Vec<_> = (0..size).map(|id| table.row(id as i64, random)).collect();
        let hidden = 0..pick(random, &[0, size / 10, size + 3]);
        let mut hidden: Vec<_> = hidden.map(|id| table.row(id as i64, random)).collect();
        change(&mut rows, random);
        change(&mut hidden, random);
        let spread = TestIndex::random(&mapping, &rows, &hidden, random);
        let clean = TestIndex {
            caches: SearchCaches::new(NO_CACHES),
            ..TestIndex::plain(&mapping, &[&rows])
        };
        EquivalentIndexes { clean, spread, rows }
    }

    /// Some requests that the parser accepts, with their bodies.
    fn requests(&self, random: Random) -> impl Iterator<Item = (Request, String)> {
        let mut requests = RequestGenerator::new(random);
        let bodies = (0..2 * REQUESTS).map(move |_| requests.body().to_string());
        let valid = bodies.filter_map(|body| Some((self.clean.quick_request(&body)?, body)));
        let valid: Vec<_> = valid.take(REQUESTS).collect();
        assert_eq!(valid.len(), REQUESTS, "too many requests are refused");
        valid.into_iter()
    }

    fn check(&self, random: Random) {
        for (request, body) in self.requests(random) {
            let clean = self.clean.answer(&request);
            assert_eq!(self.spread.answer(&request), clean, "in one leaf: {body}");
            let gathered = self.spread.search_in_rounds(&request).map(|outcome| outcome.json);
            assert_eq!(gathered, clean, "in rounds: {body}");
            let expected = snapdex_oracle::scan(&request, &self.clean.mapping, "things", self);
            assert_eq!(
                clean.map_err(|it| it.kind),
                expected.map_err(|it| it.kind),
                "oracle: {body}"
            );
        }
    }
}

impl snapdex_oracle::TableRows for EquivalentIndexes {
    fn chunks(&self) -> usize {
        1
    }

    fn visit(&self, _: usize, each: &mut dyn FnMut(Row)) {
        self.rows.iter().cloned().for_each(each);
    }
}

/// A seed cannot usefully be shrunk.
fn cases(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, max_shrink_iters: 0, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(cases(100))]

    #[test]
    fn any_layout_gives_one_answer(seed: u64, size in 0..300u64) {
        let mut random = Random::new(seed);
        EquivalentIndexes::new(size, &mut random).check(random);
    }

    /// A column's width and range choose the code that reads it. So here each column has only a few
    /// edges, with or without small numbers, where an extreme table soon has them all.
    #[test]
    fn numbers_at_the_edges_of_their_widths_give_one_answer(seed: u64, size in 1..300u64) {
        let mut random = Random::new(seed);
        let world = EquivalentIndexes::with(size, &mut random, |rows, random| {
            for (field, bits) in [(5, 64), (6, 32), (8, 128)] {
                let edges: Vec<_> = (0..random.within(1..=2)).map(|_| edge(bits, random)).collect();
                let percent = pick(random, &[2, 50, 100]);
                for row in rows.iter_mut() {
                    let number = pick(random, &edges);
                    if random.percent(percent) {
                        row.values[field] = match bits {
                            128 => Value::Decimal(number),
                            _ => Value::Int(number as i64),
                        };
                    }
                }
            }
        });
        world.check(random);
    }

    #[test]
    fn several_numbers_in_a_row_give_one_answer(seed: u64, size in 1..300u64) {
        let mut random = Random::new(seed);
        EquivalentIndexes::of(size, &mut random, mapping_of_lists, into_lists).check(random);
    }

    #[test]
    fn a_damaged_response_causes_no_panic(seed: u64) {
        let mut random = Random::new(seed);
        let world = EquivalentIndexes::new(60, &mut random);
        for (request, _) in world.requests(random.fork(0)) {
            let victim = random.within(1..=3) as usize;
            let _ = world.spread.search_in_rounds_with(&request, |round, response| {
                let mut bytes = postcard::to_stdvec(&response).unwrap();
                if round == victim {
                    let at = random.below(bytes.len() as u64) as usize;
                    bytes[at] ^= 1 << random.below(8);
                }
                Some(postcard::from_bytes(&bytes).unwrap_or(response))
            });
        }
    }
}

proptest! {
    #![proptest_config(cases(6))]

    #[test]
    fn very_long_texts_give_one_answer(seed: u64) {
        let mut random = Random::new(seed);
        let world = EquivalentIndexes::with(2000, &mut random, |rows, random| {
            for row in rows.iter_mut().take(2) {
                let stretch = words(random, 4);
                row.values[random.below(2) as usize] = Value::Text(long_text(&stretch, random));
            }
        });
        world.check(random);
    }

    /// Here postings have many blocks, sets become bitmaps, and numbers are looked up.
    #[test]
    fn large_parts_give_one_answer(seed: u64) {
        let mut random = Random::new(seed);
        EquivalentIndexes::new(12_000, &mut random).check(random);
    }
}
