//! Counts [`Spans`]: synonyms, and phrases with gaps or alternatives.
//!
//! Synonyms only add up their terms' frequencies. A phrase reads the positions of all its terms in a
//! few docs at a time, and follows each start through the steps.

use snapdex_query::{SpanPath, Spans, SpansKind};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::Doc;

use super::compile::QueryCompiler;
use super::filter::Filter;
use super::postings_cursor::{PostingsCursor, TermOccurrences};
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
}

impl<'a> SpanMatcher<'a> {
    pub fn new(part: QueryCompiler<'a>, field: FieldId, spans: &Spans) -> Result<Self> {
        let mut names: Vec<&str> = spans.scored.iter().map(String::as_str).collect();
        names.sort_unstable();
        names.dedup();
        let mut present = Vec::new();
        let mut terms = Vec::new();
        for name in names {
            part.deadline.spend(64)?;
            if let Some(cursor) = part.term_cursor(field, name)? {
                present.push(name);
                terms.push((cursor, TermOccurrences::default()));
            }
        }
        let bound = |path: &SpanPath| -> Option<Path> {
            let place = |term: &str| present.binary_search(&term).ok();
            path.iter().map(|(offset, term)| Some((*offset, place(term)?))).collect()
        };
        let steps = spans.steps.iter().map(|step| step.iter().filter_map(bound).collect());
        Ok(SpanMatcher { kind: spans.kind, terms, steps: steps.collect() })
    }

    /// The docs that have the spans. Positions are read only in those that have enough terms.
    pub fn into_filter(self) -> Filter<'a> {
        let term = |&(_, term): &(u32, usize)| {
            Filter::Term(Box::new(PostingsCursor::new(self.terms[term].0.restart())))
        };
        let path = |path: &Path| Filter::and(path.iter().map(term).collect());
        let step = |step: &Vec<Path>| Filter::at_least(1, step.iter().map(path).collect());
        let mut clauses: Vec<_> = self.steps.iter().map(step).collect();
        if self.kind == SpansKind::Phrase {
            clauses.push(Filter::Spans(Box::new(self)));
        }
        Filter::and(clauses)
    }

    /// Keeps the docs that have the spans.
    pub fn retain(&mut self, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        let mut frequencies = self.frequencies(docs, deadline)?.into_iter();
        docs.retain(|_| frequencies.next() > Some(0));
        Ok(())
    }

    /// How often each doc has the spans.
    pub fn frequencies(&mut self, docs: &[Doc], deadline: &Deadline) -> Result<Vec<u32>> {
        let mut sums = vec![0_u32; docs.len()];
        if self.steps.iter().any(Vec::is_empty) {
            return Ok(sums);
        }
        if self.kind == SpansKind::Synonyms {
            let mut own = Vec::new();
            for (term, (cursor, _)) in self.terms.iter_mut().enumerate() {
                deadline.spend(docs.len())?;
                let repeats = self.steps[0].iter().filter(|path| path[0].1 == term).count() as u32;
                cursor.frequencies(docs, &mut own);
                for (sum, frequency) in sums.iter_mut().zip(&own) {
                    *sum = sum.saturating_add(frequency.saturating_mul(repeats));
                }
            }
            return Ok(sums);
        }
        let mut buffers = Buffers::default();
        for (docs, sums) in docs.chunks(DOCS_PER_BATCH).zip(sums.chunks_mut(DOCS_PER_BATCH)) {
            for (cursor, found) in &mut self.terms {
                cursor.occurrences(docs, usize::MAX, found)?;
                deadline.spend(docs.len() + found.docs.len())?;
            }
            for (&doc, sum) in docs.iter().zip(sums) {
                *sum = self.count(doc, &mut buffers, deadline)?;
            }
        }
        Ok(sums)
    }

    /// The frequency of a phrase in a doc of the batch.
    fn count(&self, doc: Doc, buffers: &mut Buffers, deadline: &Deadline) -> Result<u32> {
        let Buffers { spans, matches } = buffers;
        matches.clear();
        for (place, step) in self.steps.iter().enumerate() {
            spans.clear();
            for path in step {
                self.add_spans(doc, path, spans, deadline)?;
            }
            spans.sort_unstable();
            if place == 0 {
                matches.extend(spans.iter().map(|&(_, end)| (end, true)));
            } else {
                let mut rest = &spans[..];
                matches.retain_mut(|(end, is_exact)| {
                    rest = &rest[rest.iter().take_while(|span| span.0 < *end).count()..];
                    let Some(&(next_start, next_end)) = rest.first() else { return false };
                    *is_exact &= next_start == *end;
                    *end = next_end;
                    true
                });
            }
            deadline.spend(matches.len())?;
            if !matches.iter().any(|&(_, is_exact)| is_exact) {
                break;
            }
        }
        Ok(matches.iter().filter(|&&(_, is_exact)| is_exact).count() as u32)
    }

    fn add_spans(
        &self,
        doc: Doc,
        path: &Path,
        spans: &mut Vec<(u64, u64)>,
        deadline: &Deadline,
    ) -> Result<()> {
        let (first_offset, first) = path[0];
        let length = u64::from(path[path.len() - 1].0) + 1;
        let mut last_start = None;
        for position in self.positions(doc, first) {
            deadline.spend(path.len())?;
            let Some(start) = position.checked_sub(first_offset) else { continue };
            let is_there = |&(offset, term): &(u32, usize)| {
                self.positions(doc, term).binary_search(&start.saturating_add(offset)).is_ok()
            };
            let is_repeat = first_offset > 0 && last_start.replace(start) == Some(start);
            if !is_repeat && path[1..].iter().all(is_there) {
                spans.push((start.into(), u64::from(start) + length));
            }
        }
        Ok(())
    }

    fn positions(&self, doc: Doc, term: usize) -> &[u32] {
        let TermOccurrences { docs, positions } = &self.terms[term].1;
        &positions[docs.partition_point(|&it| it < doc)..docs.partition_point(|&it| it <= doc)]
    }
}

#[derive(Default)]
struct Buffers {
    /// The start and the end of each span of one step.
    spans: Vec<(u64, u64)>,
    /// For each span of the first step: where the steps so far end, and whether they all touched.
    matches: Vec<(u64, bool)>,
}
