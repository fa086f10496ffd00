//! What the trials share: the rows, the words searched for, and the search itself.

use std::ops::Range;
use std::time::Instant;

use rayon::prelude::*;
use snapdex_larkspur::{Catalogue, Random, names};
use snapdex_schema::{FieldId, Row};
use snapdex_segment::{Doc, View};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub const SELLER: FieldId = FieldId(0);
pub const TITLE: FieldId = FieldId(1);
pub const FACETS: [FieldId; 4] = [FieldId(2), FieldId(3), FieldId(4), FieldId(5)];
pub const PRICE: FieldId = FieldId(7);

pub fn rows(catalogue: &Catalogue, ids: Range<i64>) -> Vec<Row> {
    ids.into_par_iter().map(|id| catalogue.listing(id).to_row()).collect()
}

/// Words as a shopper picks them: each from the title of a random listing.
pub fn words(catalogue: &Catalogue, count: usize) -> Vec<String> {
    let mut random = Random::new(7);
    let mut word = || {
        let words = catalogue.listing(random.below(catalogue.rows()) as i64 + 1).words;
        names::word(words[random.below(words.len() as u64) as usize]).to_string().to_lowercase()
    };
    (0..count).map(|_| word()).collect()
}

pub fn is_visible(id: i64) -> bool {
    (id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32 & 15 != 0
}

pub fn seconds<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64())
}

/// Microseconds an item: the median of five passes.
pub fn micros<T>(items: &[T], mut work: impl FnMut(&T)) -> f64 {
    let mut passes = [0; 5].map(|_| seconds(|| items.iter().for_each(&mut work)).1);
    passes.sort_by(f64::total_cmp);
    passes[2] * 1e6 / items.len() as f64
}

/// What a search adds up. It is never cleared, so clearing is timed for neither side.
pub struct Tally {
    pub matches: u64,
    pub best: f32,
    pub counts: [Vec<u32>; 4],
    pub bands: [u64; 7],
}

impl Tally {
    pub fn new() -> Self {
        Tally { matches: 0, best: 0.0, counts: [0; 4].map(|_| vec![0; 65_536]), bands: [0; 7] }
    }

    #[inline]
    pub fn price(&mut self, price: i64) {
        let edges = [500, 1000, 2500, 5000, 10_000, 25_000];
        self.bands[edges.iter().filter(|&&edge| price >= edge).count()] += 1;
    }

    #[inline]
    pub fn score(&mut self, frequency: u32, length: u32) {
        let frequency = frequency as f32;
        self.best = self.best.max(frequency / (frequency + 0.3 + 0.11 * length as f32));
    }
}

/// One word, scored, with five facets, over the visible docs.
pub fn search(view: &View, word: &str, tally: &mut Tally) {
    let reader = view.part().reader();
    let terms = reader.terms(TITLE);
    let Some(ordinal) = terms.find(word) else { return };
    let (lengths, prices) = (reader.lengths(TITLE), reader.numbers(PRICE));
    let facets = FACETS.map(|field| reader.keywords(field));
    let mut postings = terms.postings(ordinal);
    let (mut docs, mut frequencies) = ([Doc(0); 128], [0; 128]);
    let (mut ordinals, mut numbers, mut sizes) = (Vec::new(), Vec::new(), Vec::new());
    while postings.next_block() {
        let (block, block_frequencies) = postings.docs_and_frequencies();
        let mut len = 0;
        for (&doc, &frequency) in block.iter().zip(block_frequencies) {
            (docs[len], frequencies[len]) = (doc, frequency);
            len += usize::from(view.contains(doc));
        }
        let docs = &docs[..len];
        tally.matches += len as u64;
        lengths.gather(docs, &mut sizes);
        sizes.iter().zip(frequencies).for_each(|(&length, n)| tally.score(n, length));
        for (facet, counts) in facets.iter().zip(&mut tally.counts) {
            facet.gather(docs, &mut ordinals);
            ordinals.iter().for_each(|ordinal| counts[ordinal.index()] += 1);
        }
        prices.gather(docs, &mut numbers);
        numbers.iter().for_each(|&price| tally.price(price));
    }
}
