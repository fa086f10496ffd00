//! Counting a keyword's values in one part, and only then finding out what they say.
//!
//! Ordinals mean nothing outside their part, so each one that turns up must be turned into text
//! before it can be added to the share's counts. That takes two loads which seldom hit the cache,
//! and for a field with many values it costs more than the counting does.

use std::hint::black_box;

use snapdex_schema::Result;
use snapdex_segment::Ordinal;

use super::counts::Counts;
use crate::cache::place;
use crate::column::KeywordColumn;
use crate::deadline::Deadline;
use crate::docs::DocSet;
use crate::label::Label;

/// How many ordinals take each step together, so that no step waits for the one before it: finding
/// their texts, touching them, labelling them, and adding them up.
const AT_ONCE: usize = 64;

/// The ordinals that turned up in a part, each with its count.
pub(super) type Tally = Vec<(Ordinal, u32)>;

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
    pub fn tally(
        &mut self,
        column: &KeywordColumn,
        docs: &DocSet,
        deadline: &Deadline,
    ) -> Result<Tally> {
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
                let count = &mut counts[place(ordinal)];
                block[new] = ordinal;
                new += usize::from(*count == 0);
                *count += 1;
            }
            self.seen.extend_from_slice(&block[..new]);
            Ok(())
        })?;
        let take = |ordinal| (ordinal, std::mem::take(&mut self.counts[place(ordinal)]));
        Ok(self.seen.drain(..).map(take).collect())
    }

    /// Adds a part's tally to the share's counts.
    pub fn label(
        &mut self,
        column: &KeywordColumn,
        tally: &Tally,
        descending: bool,
        counts: &mut Counts,
        deadline: &Deadline,
    ) -> Result<()> {
        counts.reserve(tally.len());
        self.labels.resize(AT_ONCE, Label::default());
        let mut texts = [&[][..]; AT_ONCE];
        for terms in tally.chunks(AT_ONCE) {
            deadline.spend(terms.len())?;
            let texts = &mut texts[..terms.len()];
            texts.iter_mut().zip(terms).for_each(|(text, &(at, _))| *text = column.text(at));
            black_box(texts.iter().fold(0, |all, text| all | text.first().unwrap_or(&0)));
            for (label, text) in self.labels.iter_mut().zip(texts) {
                label.truncate(0);
                label.push_text(text, descending);
            }
            for (label, &(_, count)) in self.labels.iter().zip(terms) {
                counts.add(label, count.into());
            }
        }
        Ok(())
    }
}
