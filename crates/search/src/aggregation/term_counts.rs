//! Counting one part's rows by the part's own ordinals, when only counts are wanted.
//!
//! A row then costs one increment. Each term that has turned up finds its group once, at the end of
//! the part. This is how columnar databases group by a dictionary-encoded column.

use snapdex_schema::FieldId;
use snapdex_segment::{Ordinal, vectorised};

use super::block::{Block, BucketOrdinal, Selection, count_rows, gather};
use super::columns::KeywordReader;
use super::scan::Scan;

/// Looking through this many counts at the end costs less than finding one row's group.
const COUNTS_PER_ROW: u64 = 8;
/// With fewer rows in a part, it is not worth finding out how many terms it has.
pub(super) const MIN_PART_ROWS: u64 = 64;

/// The counts of one keyword field, in each of some parent buckets.
#[derive(Default)]
pub(super) struct TermCounts {
    /// For each parent bucket, NULL's count and then each term's. All are zero between parts.
    counts: Vec<u32>,
    /// How many counts each parent bucket has in this part, or `Some(0)` if they would be too many.
    stride: Option<u32>,
    parents: usize,
    keywords: KeywordReader,
    places: Vec<u32>,
    selection: Selection,
}

/// The terms that have turned up in a part, each once for each of its parent buckets.
pub(super) struct CountedTerms {
    pub ordinals: Vec<Ordinal>,
    pub parents: Option<Vec<BucketOrdinal>>,
    pub counts: Vec<u32>,
}

impl TermCounts {
    /// Counts a block's rows, unless that would not pay in this part.
    pub fn try_count(
        &mut self,
        (field, keeps_nulls): (FieldId, bool),
        block: Block,
        parents: usize,
        scan: &Scan,
    ) -> bool {
        let stride = *self.stride.get_or_insert_with(|| {
            let max_len = (COUNTS_PER_ROW * scan.part_rows).min(scan.max_direct_slots);
            let stride =
                (scan.part_rows >= MIN_PART_ROWS).then(|| scan.reader.terms(field).len() + 1);
            stride.filter(|&it| u64::from(it) * parents as u64 <= max_len).unwrap_or(0)
        });
        if stride == 0 {
            return false;
        }
        self.parents = parents;
        let len = stride as usize * parents;
        self.counts.resize(len.max(self.counts.len()), 0);

        // NULLs are counted too, and dropped at the end if they are not wanted. But an array's NULL
        // elements must not be taken for rows with no value.
        let (block, ordinals) = match block.buckets.is_none() && !keeps_nulls {
            true => (block, self.keywords.read_any(field, block, scan)),
            false => self.keywords.read(field, keeps_nulls, block, scan),
        };
        self.places.resize(ordinals.len(), 0);
        vectorised(
            #[inline(always)]
            || {
                let places = self.places.iter_mut().zip(&*ordinals);
                places.for_each(|(place, ordinal)| *place = ordinal.0.wrapping_add(1));
                let places = self.places.iter_mut().zip(block.buckets.unwrap_or_default());
                places.for_each(|(place, parent)| *place += parent * stride);
            },
        );
        count_rows(&mut self.counts[..len], Block { docs: &[], buckets: Some(&self.places) }, 1);
        true
    }

    /// Ends a part, and gives what was counted in it.
    pub fn take(&mut self, keeps_nulls: bool) -> Option<CountedTerms> {
        let stride = self.stride.take().filter(|&stride| stride > 0)?;
        let all = &mut self.counts[..stride as usize * self.parents];
        if !keeps_nulls {
            all.iter_mut().step_by(stride as usize).for_each(|nulls| *nulls = 0);
        }
        self.selection.select(all, |count| count > 0);
        let places = self.selection.positions();
        let mut counts = Vec::new();
        gather(all, places, &mut counts);
        places.iter().for_each(|&place| all[place as usize] = 0);
        let ordinal = |place: u32| Ordinal(place.wrapping_sub(1));
        Some(match self.parents {
            1 => CountedTerms {
                ordinals: places.iter().map(|&it| ordinal(it)).collect(),
                parents: None,
                counts,
            },
            _ => CountedTerms {
                ordinals: places.iter().map(|place| ordinal(place % stride)).collect(),
                parents: Some(places.iter().map(|place| place / stride).collect()),
                counts,
            },
        })
    }
}
