//! Counts [`Spans`]: synonyms, and phrases with gaps or alternatives.
//!
//! Synonyms only add up their terms' frequencies. A phrase reads the positions of all its terms in a
//! few docs at a time, and follows each start through the steps.

use snapdex_query::{SpanPath, Spans, SpansKind};
use snapdex_schema::Result;
use snapdex_segment::Doc;

use super::postings_cursor::{PostingsCursor, TermOccurrences};
use super::sloppy::SloppyPhrase;
use crate::deadline::Deadline;

/// The positions in this many docs are held together.
const DOCS_PER_BATCH: usize = 32;

/// A path's terms, as their places in [`SpanMatcher::terms`], each with its offset.
type Path = Vec<(u32, usize)>;

/// Some spans in one part. The docs that it is asked about must ascend.
pub(crate) struct SpanMatcher<'a> {
    kind: SpansKind,
    terms: Vec<(Box<PostingsCursor<'a>>, TermOccurrences)>,
    /// The paths whose terms the part has.
    steps: Vec<Vec<Path>>,
    sloppy: Option<SloppyPhrase>,
}

impl<'a> SpanMatcher<'a> {
    /// `term_cursor` opens the postings of a term, if the part has it.
    pub fn new(
        spans: &Spans,
        deadline: &Deadline,
        term_cursor: impl Fn(&str) -> Result<Option<Box<PostingsCursor<'a>>>>,
    ) -> Result<Self> {
        let mut names: Vec<&str> = spans.scored.iter().map(String::as_str).collect();
        names.sort_unstable();
        names.dedup();
        let mut present = Vec::new();
        let mut terms = Vec::new();
        for name in names {
            deadline.spend(64)?;
            if let Some(cursor) = term_cursor(name)? {
                present.push(name);
                terms.push((cursor, TermOccurrences::default()));
            }
        }
        let bound = |path: &SpanPath| -> Option<Path> {
            let place = |term: &str| present.binary_search(&term).ok();
            path.iter().map(|(offset, term)| Some((*offset, place(term)?))).collect()
        };
        let steps = spans.steps.iter().map(|step| step.iter().filter_map(bound).collect());
        let steps: Vec<Vec<Path>> = steps.collect();
        let sloppy = (spans.slop > 0).then(|| SloppyPhrase::new(spans));
        Ok(SpanMatcher { kind: spans.kind, terms, steps, sloppy })
    }

    pub fn is_phrase(&self) -> bool {
        self.kind == SpansKind::Phrase
    }

    /// For each step, for each of its paths, a new cursor on each of that path's terms.
    pub fn step_cursors(
        &self,
    ) -> impl Iterator<Item = impl Iterator<Item = impl Iterator<Item = PostingsCursor<'a>>>> {
        let cursor = |&(_, term): &(u32, usize)| PostingsCursor::new(self.terms[term].0.restart());
        self.steps.iter().map(move |step| step.iter().map(move |path| path.iter().map(cursor)))
    }

    /// Keeps the docs that have the spans.
    pub fn retain(&mut self, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        let mut frequencies = self.frequencies(docs, deadline)?.into_iter();
        docs.retain(|_| frequencies.next() > Some(0.0));
        Ok(())
    }

    /// How often each doc has the spans.
    pub fn frequencies(&mut self, docs: &[Doc], deadline: &Deadline) -> Result<Vec<f32>> {
        let mut frequencies = vec![0.0; docs.len()];
        if self.steps.iter().any(Vec::is_empty) {
            return Ok(frequencies);
        }
        if self.kind == SpansKind::Synonyms {
            return self.add_up_synonyms(docs, deadline);
        }
        let mut spans = vec![Vec::new(); self.steps.len()];
        let mut matches = Vec::new();
        let batches = docs.chunks(DOCS_PER_BATCH).zip(frequencies.chunks_mut(DOCS_PER_BATCH));
        for (docs, frequencies) in batches {
            for (cursor, found) in &mut self.terms {
                cursor.occurrences(docs, usize::MAX, found)?;
                deadline.spend(docs.len() + found.docs.len())?;
            }
            for (step, spans) in self.steps.iter().zip(&mut spans) {
                spans.clear();
                step.iter().try_for_each(|path| self.add_spans(path, spans, deadline))?;
                // Each path's spans are in order, and this sort merges such runs.
                spans.sort();
            }
            let mut later = Vec::from_iter(spans.iter().map(Vec::as_slice));
            let mut own = later.clone();
            for (&doc, frequency) in docs.iter().zip(frequencies) {
                for (own, later) in own.iter_mut().zip(&mut later) {
                    (*own, *later) =
                        later.split_at(later.iter().take_while(|it| it.doc == doc).count());
                }
                *frequency = match &mut self.sloppy {
                    None => count_touching(&own, &mut matches),
                    Some(phrase) => {
                        let positions = own.iter().map(|spans| spans.iter().map(|it| it.start));
                        phrase.frequency(positions, deadline)?
                    }
                };
            }
        }
        Ok(frequencies)
    }

    fn add_up_synonyms(&mut self, docs: &[Doc], deadline: &Deadline) -> Result<Vec<f32>> {
        let mut sums = vec![0_u32; docs.len()];
        let mut own = Vec::new();
        for (term, (cursor, _)) in self.terms.iter_mut().enumerate() {
            deadline.spend(docs.len())?;
            let repeats = self.steps[0].iter().filter(|path| path[0].1 == term).count() as u32;
            cursor.frequencies(docs, &mut own);
            for (sum, frequency) in sums.iter_mut().zip(&own) {
                *sum = sum.saturating_add(frequency.saturating_mul(repeats));
            }
        }
        Ok(sums.into_iter().map(|sum| sum as f32).collect())
    }

    /// Appends the spans of a path in the docs of the batch.
    fn add_spans(&self, path: &Path, spans: &mut Vec<Span>, deadline: &Deadline) -> Result<()> {
        let TermOccurrences { docs, positions } = &self.terms[path[0].1].1;
        // A sloppy phrase takes care of its own gaps.
        let gap = if self.sloppy.is_some() { 0 } else { path[0].0 };
        let length = path[path.len() - 1].0.saturating_add(1);
        let mut last = None;
        for (&doc, position) in docs.iter().zip(positions) {
            deadline.spend(path.len())?;
            let Some(start) = position.checked_sub(gap) else { continue };
            let is_there = |&(offset, term): &(u32, usize)| {
                self.positions(doc, term).binary_search(&start.saturating_add(offset)).is_ok()
            };
            let is_repeat = gap > 0 && last.replace((doc, start)) == Some((doc, start));
            if !is_repeat && path[1..].iter().all(is_there) {
                spans.push(Span { doc, start, end: start.saturating_add(length) });
            }
        }
        Ok(())
    }

    fn positions(&self, doc: Doc, term: usize) -> &[u32] {
        let TermOccurrences { docs, positions } = &self.terms[term].1;
        &positions[docs.partition_point(|&it| it < doc)..docs.partition_point(|&it| it <= doc)]
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    doc: Doc,
    start: u32,
    end: u32,
}

/// The frequency of a phrase in a doc that has these spans for each step. `matches` is a buffer that
/// holds, for each span of the first step, where the steps so far end and whether they all touched.
fn count_touching(steps: &[&[Span]], matches: &mut Vec<(u32, bool)>) -> f32 {
    matches.clear();
    matches.extend(steps[0].iter().map(|span| (span.end, true)));
    for mut rest in steps[1..].iter().copied() {
        matches.retain_mut(|(end, is_exact)| {
            rest = &rest[rest.iter().take_while(|span| span.start < *end).count()..];
            let Some(next) = rest.first() else { return false };
            *is_exact &= next.start == *end;
            *end = next.end;
            true
        });
        if !matches.iter().any(|&(_, is_exact)| is_exact) {
            break;
        }
    }
    matches.iter().filter(|&&(_, is_exact)| is_exact).count() as f32
}
