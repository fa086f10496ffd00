//! Reconstructs every row at every write pause, from the catalogue and the drivers' ledgers.

use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;
use snapdex_larkspur::{Catalogue, Listing, names};

use crate::full::stage_result_files::DriverRoundRecord;
use crate::traffic::{MutableColumns, RowEdit};

/// The first rank that the catalogue gives to no tag.
const FIRST_SALE: u32 = 5_000;
/// The rank of a word or tag that nobody wrote.
const UNKNOWN: u32 = u32::MAX;

pub struct RowHistory<'a> {
    catalogue: &'a Catalogue,
    /// By id, and then in order, each with the first moment that sees it.
    edits: Vec<(i64, u32, RowEdit)>,
    moments: usize,
    /// The name of each tag by its rank, sales included, and the other way round.
    tags: Vec<String>,
    tag_ranks: HashMap<String, u32>,
    word_ranks: HashMap<String, u32>,
}

impl<'a> RowHistory<'a> {
    /// Takes the edits out of the records.
    pub fn new(catalogue: &'a Catalogue, rounds: &mut [Vec<DriverRoundRecord>]) -> Self {
        let mut tags: Vec<String> = (0..FIRST_SALE).map(|rank| names::tag(rank).into()).collect();
        let mut edits = Vec::new();
        let mut moments = 1;
        for round in rounds {
            for record in round.iter_mut() {
                for (number, moment) in (moments as u32..).zip(&mut record.moments) {
                    let first_sale = tags.len() as u32;
                    tags.append(&mut moment.sales);
                    edits.extend(moment.take_edits().map(|(id, edit)| match edit {
                        RowEdit::PutOnSale(place) => {
                            (id, number, RowEdit::PutOnSale(first_sale + place))
                        }
                        edit => (id, number, edit),
                    }));
                }
            }
            moments += round[0].moments.len();
        }
        edits.par_sort_by_key(|&(id, moment, _)| (id, moment));
        let tag_ranks = tags.iter().cloned().zip(0..).collect();
        let word_ranks = (0..names::WORDS).map(|rank| (names::word(rank).into(), rank)).collect();
        RowHistory { catalogue, edits, moments, tags, tag_ranks, word_ranks }
    }

    pub fn len(&self) -> usize {
        self.edits.len()
    }

    pub fn moments(&self) -> usize {
        self.moments
    }

    pub fn tag(&self, rank: u32) -> &str {
        self.tags.get(rank as usize).map_or("?", String::as_str)
    }

    /// Every id that a row ever had, in so many parts.
    pub fn split(&self, parts: usize) -> Vec<Range<i64>> {
        let Range { start, end } = self.catalogue.ids();
        let start = self.edits.first().map_or(start, |(id, ..)| start.min(*id));
        let end = self.edits.last().map_or(end, |(id, ..)| end.max(id + 1));
        let at = |part| start + (end - start) * part as i64 / parts as i64;
        (0..parts).map(|part| at(part)..at(part + 1)).collect()
    }

    /// Calls `each` with every state that these rows had, and the moments at which they had it.
    pub fn visit(&self, ids: Range<i64>, mut each: impl FnMut(&Listing, Range<usize>)) {
        let later = &self.edits[self.edits.partition_point(|(id, ..)| *id < ids.start)..];
        let mut edits = later.iter().peekable();
        for id in ids {
            let mut row = self.catalogue.ids().contains(&id).then(|| self.catalogue.listing(id));
            let mut since = 0;
            while let Some((_, moment, edit)) = edits.next_if(|(edited, ..)| *edited == id) {
                let until = *moment as usize;
                row.iter().filter(|_| since < until).for_each(|row| each(row, since..until));
                (row, since) = (self.apply(id, row, edit), until);
            }
            row.iter().for_each(|row| each(row, since..self.moments));
        }
    }

    /// The row with this id at one moment.
    pub fn row(&self, id: i64, moment: usize) -> Option<Listing> {
        let mut found = None;
        self.visit(id..id + 1, |row, moments| {
            found = found.take().or(moments.contains(&moment).then(|| row.clone()));
        });
        found
    }

    fn apply(&self, id: i64, row: Option<Listing>, edit: &RowEdit) -> Option<Listing> {
        Some(match (edit, row) {
            (RowEdit::Inserted, _) => self.catalogue.listing(id),
            (RowEdit::Found(found), _) => self.as_found(id, found),
            (RowEdit::Deleted, _) | (_, None) => return None,
            (RowEdit::Restocked(by), Some(row)) => {
                Listing { stock: (row.stock + i32::from(*by)) % 10, ..row }
            }
            (RowEdit::Priced(price_cents), Some(row)) => {
                Listing { price_cents: *price_cents, ..row }
            }
            (RowEdit::Retitled(source), Some(row)) => {
                Listing { words: self.catalogue.listing(*source).words, ..row }
            }
            (RowEdit::PutOnSale(tag), Some(row)) => {
                Listing { price_cents: row.price_cents + 1, tags: vec![*tag], ..row }
            }
        })
    }

    fn as_found(
        &self,
        id: i64,
        MutableColumns { title, tags, price_cents, stock }: &MutableColumns,
    ) -> Listing {
        let rank = |ranks: &HashMap<String, u32>, name: &str| *ranks.get(name).unwrap_or(&UNKNOWN);
        Listing {
            words: title.split(' ').map(|word| rank(&self.word_ranks, word)).collect(),
            tags: tags.iter().map(|tag| rank(&self.tag_ranks, tag)).collect(),
            price_cents: *price_cents,
            stock: *stock,
            ..self.catalogue.listing(id)
        }
    }
}
