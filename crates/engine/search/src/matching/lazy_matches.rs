//! Matches of one part that are computed only for the zones that are asked for.

use std::cell::OnceCell;
use std::ops::Range;

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::{Doc, NumericColumn, View, push_bits};

use super::compile::QueryCompiler;
use super::filter::Filter;
use super::planner::{find, find_among};
use crate::doc_set::{BLOCK_DOCS, BitmapWindow, DocSet, WINDOW_WORDS};
use crate::lazy_doc_set::LazyDocSet;

const ZONE_WORDS: usize = NumericColumn::ZONE_DOCS as usize / 64;

/// The docs of a set, or all visible docs, that also match some queries which have not been run
/// yet.
pub(crate) struct LazyMatches<'a> {
    part: QueryCompiler<'a>,
    view: &'a View,
    among: Option<&'a LazyDocSet>,
    queries: Vec<&'a Query>,
    found: OnceCell<DocSet>,
}

impl<'a> LazyMatches<'a> {
    /// The docs that have been found, or else counted, for `query`.
    pub fn new(
        part: QueryCompiler<'a>,
        view: &'a View,
        docs: &'a LazyDocSet,
        query: &'a Query,
    ) -> Self {
        let among = Some(docs).filter(|docs| !docs.is_only_counted());
        let queries = Vec::from_iter(among.is_none().then_some(query));
        LazyMatches { part, view, among, queries, found: OnceCell::new() }
    }

    /// The subset that also matches the `others`.
    pub fn and(&self, others: &[&'a Query]) -> Self {
        LazyMatches { queries: [&self.queries, others].concat(), found: OnceCell::new(), ..*self }
    }

    /// Its docs, if no query has to be run for them.
    pub fn known(&self) -> Result<Option<&DocSet>> {
        match self.found.get() {
            Some(found) => Ok(Some(found)),
            None => {
                self.among.filter(|_| self.queries.is_empty()).map(LazyDocSet::listed).transpose()
            }
        }
    }

    /// All its docs.
    pub fn all(&self) -> Result<&DocSet> {
        if let Some(docs) = self.known()? {
            return Ok(docs);
        }
        let docs = self.passing(Filter::All)?;
        Ok(self.found.get_or_init(|| docs))
    }

    /// The subset that passes a filter.
    pub fn passing(&self, filter: Filter<'a>) -> Result<DocSet> {
        let QueryCompiler { reader, deadline, .. } = self.part;
        if let Some(docs) = self.known()? {
            return find_among(filter, docs, reader.len(), deadline);
        }
        let filter = Filter::and(vec![filter, self.filter()?]);
        match self.among {
            Some(docs) => find_among(filter, docs.listed()?, reader.len(), deadline),
            None => find(filter, self.view, deadline),
        }
    }

    /// A range that holds all its docs.
    pub fn reach(&self) -> Result<Range<Doc>> {
        let docs = match self.known()? {
            None => self.among.map(LazyDocSet::listed).transpose()?,
            known => known,
        };
        Ok(docs.map_or(Doc(0)..Doc(self.part.reader.len()), DocSet::reach))
    }

    /// Visits its docs in some ascending zones, in blocks.
    pub fn each_block_in(
        &self,
        zones: &[u32],
        mut each: impl FnMut(&[Doc]) -> Result<()>,
    ) -> Result<()> {
        let deadline = self.part.deadline;
        let mut filter = if self.known()?.is_some() { Filter::All } else { self.filter()? };
        let mut docs = Vec::new();
        let mut scratch = Vec::new();
        let runs = zones.chunk_by(|zone, next| zone + 1 == *next);
        for run in runs.flat_map(|run| run.chunks(WINDOW_WORDS / ZONE_WORDS)) {
            let first = Doc(run[0] * NumericColumn::ZONE_DOCS);
            if let Some(known) = self.known()? {
                known.push_docs(
                    &mut docs,
                    first..Doc((run[run.len() - 1] + 1) * NumericColumn::ZONE_DOCS),
                );
            } else {
                let mut words = BitmapWindow::from_elem(u64::MAX, ZONE_WORDS * run.len());
                match self.among {
                    Some(among) => among.listed()?.mask(first, &mut words),
                    None => self.view.mask(first.index() / 64, &mut words),
                }
                filter.mask(first, &mut words, &mut scratch, deadline)?;
                push_bits(&mut docs, first, &words);
            }
            if docs.len() >= BLOCK_DOCS {
                deadline.spend(docs.len())?;
                docs.chunks(2 * BLOCK_DOCS).try_for_each(&mut each)?;
                docs.clear();
            }
        }
        each(&docs)
    }

    fn filter(&self) -> Result<Filter<'a>> {
        let clauses = self.queries.iter().map(|query| self.part.filter(query));
        Ok(Filter::and(clauses.collect::<Result<_>>()?))
    }
}
