//! Counting a keyword's values in one part, and only then finding out what they say.
//!
//! Ordinals mean nothing outside their part, so each one that turns up must be turned into text
//! before it can be added to the share's counts. That takes two loads which seldom hit the cache,
//! and for a field with many values it costs more than the counting does.

use std::hint::black_box;

use snapdex_schema::Result;
use snapdex_segment::Ordinal;

use super::counts::Counts;
use crate::column::KeywordColumn;
use crate::deadline::Deadline;
use crate::docs::DocSet;
use crate::label::Label;

/// How many ordinals take each step together, so that no step waits for the one before it: finding
/// their texts, touching them, labelling them, and adding them up.
const AT_ONCE: usize = 64;

/// Room to count a part's ordinals in, which is all zeros between parts.
#[derive(Default)]
pub(super) struct OrdinalCounts {
    counts: Vec<u32>,
    /// The ordinals whose counts are not zero.
    seen: Vec<Ordinal>,
    block: Vec<Ordinal>,
    labels: Vec<Label>,
}

impl OrdinalCounts {
    pub fn add(
        &mut self,
        column: &KeywordColumn,
        docs: &DocSet,
        deadline: &Deadline,
    ) -> Result<()> {
        if self.counts.len() <= column.ordinals() {
            self.counts = vec![0; (column.ordinals() + 1).next_power_of_two()];
        }
        docs.each_block(deadline, |docs| {
            column.gather(docs, &mut self.block);
            let (counts, block) = (&mut self.counts[..], &mut self.block[..]);
            // Whether an ordinal is new is not predictable, so it is noted without a branch.
            let mut new = 0;
            for at in 0..block.len() {
                let ordinal = block[at];
                let count = &mut counts[slot(ordinal)];
                block[new] = ordinal;
                new += usize::from(*count == 0);
                *count += 1;
            }
            self.seen.extend_from_slice(&block[..new]);
            Ok(())
        })
    }

    /// Moves this part's counts to the share's.
    pub fn drain(
        &mut self,
        column: &KeywordColumn,
        descending: bool,
        counts: &mut Counts,
        deadline: &Deadline,
    ) -> Result<()> {
        counts.reserve(self.seen.len());
        self.labels.resize(AT_ONCE, Label::default());
        let mut texts = [&[][..]; AT_ONCE];
        for ordinals in self.seen.chunks(AT_ONCE) {
            deadline.spend(ordinals.len())?;
            let texts = &mut texts[..ordinals.len()];
            texts.iter_mut().zip(ordinals).for_each(|(text, &at)| *text = column.text(at));
            black_box(texts.iter().fold(0, |all, text| all | text.first().unwrap_or(&0)));
            for (label, text) in self.labels.iter_mut().zip(texts) {
                label.truncate(0);
                label.push_text(text, descending);
            }
            for (label, &ordinal) in self.labels.iter().zip(ordinals) {
                counts.add(label, std::mem::take(&mut self.counts[slot(ordinal)]).into());
            }
        }
        self.seen.clear();
        Ok(())
    }
}

/// Where an ordinal is counted. [`Ordinal::NULL`] comes first.
#[inline]
fn slot(ordinal: Ordinal) -> usize {
    ordinal.0.wrapping_add(1) as usize
}
