//! Caches the `_source` of a query's last page. A row takes a dozen cache misses to put together, and
//! most of a page stays the same from one search to the next.
//!
//! An entry says which docs and which columns it has, so that of another query is useless but not wrong.

use std::hash::Hash;

use snapdex_query::Request;
use snapdex_schema::Result;
use snapdex_segment::{Doc, PartId, View};

use crate::cache::{CacheKey, IndexCacheHandle, query_key};

/// Putting a row together costs about as much as testing this many docs.
const WORK_PER_ROW: u64 = 128;
/// A longer page is an export, which is not asked for twice.
const MAX_ROWS: usize = 128;
const MAX_BYTES: usize = 64 << 10;

/// It is empty after the first search, since most pages are never asked for again.
#[derive(Default)]
struct CachedPage {
    columns: CacheKey,
    /// These keep the addresses in `rows` from being reused.
    _parts: Vec<PartId>,
    /// The address of each row's part, its doc, and where it ends in `json`.
    rows: Vec<(usize, Doc, u32)>,
    json: String,
}

impl CachedPage {
    fn get(&self, view: &View, doc: Doc) -> Option<&str> {
        let address = view.part().address();
        let place = self.rows.iter().position(|row| (row.0, row.1) == (address, doc))?;
        let start = place.checked_sub(1).map_or(0, |before| self.rows[before].2);
        Some(&self.json[start as usize..self.rows[place].2 as usize])
    }
}

/// The `_source` of each of some rows. `read` is asked for those that are not cached.
pub(super) fn sources<'v>(
    request: &Request,
    cache: IndexCacheHandle,
    rows: &[(&'v View, Doc)],
    read: impl FnOnce(&[(&'v View, Doc)]) -> Result<Vec<String>>,
) -> Result<Vec<String>> {
    let work = WORK_PER_ROW * rows.len() as u64;
    if rows.len() > MAX_ROWS || !cache.is_worth_caching(work) {
        return read(rows);
    }
    let mut columns = CacheKey::default();
    request.source.hash(&mut columns);
    let mut page = columns.clone();
    page.add_sort(&request.sort);
    let queries = (query_key(&request.query), request.post_filter.as_ref().map(query_key));
    let slot = cache.slot((cache.scope(), queries, request.from, page), work);
    let Some(slot) = slot.filter(|_| request.search_after.is_none()) else { return read(rows) };
    let Some(entry) = slot.find(|it: &CachedPage| it.rows.is_empty() || it.columns == columns)
    else {
        slot.insert(CachedPage::default(), 0);
        return read(rows);
    };

    let cached = Vec::from_iter(rows.iter().map(|&(view, doc)| entry.get(view, doc)));
    let missing = rows.iter().zip(&cached).filter(|(_, cached)| cached.is_none());
    let missing = Vec::from_iter(missing.map(|(&row, _)| row));
    let mut new = read(&missing)?.into_iter();
    let sources = Vec::from_iter(
        cached.into_iter().map_while(|it| it.map(str::to_owned).or_else(|| new.next())),
    );
    assert_eq!(sources.len(), rows.len(), "each missing row must have been read");

    // A few missing rows are read sooner than the entry is written again.
    if 4 * missing.len() >= rows.len()
        && sources.iter().map(String::len).sum::<usize>() <= MAX_BYTES
    {
        let mut end = 0;
        let rows_with_ends = rows.iter().zip(&sources).map(|(&(view, doc), source)| {
            end += source.len() as u32;
            (view.part().address(), doc, end)
        });
        let of_each_part = rows.chunk_by(|a, b| std::ptr::eq(a.0, b.0));
        let parts = Vec::from_iter(of_each_part.map(|rows| rows[0].0.part().id()));
        let rows = Vec::from_iter(rows_with_ends);
        let json = sources.concat();
        let heap_bytes =
            columns.len() + size_of_val(&parts[..]) + size_of_val(&rows[..]) + json.len();
        slot.insert(CachedPage { columns, _parts: parts, rows, json }, heap_bytes);
    }
    Ok(sources)
}
