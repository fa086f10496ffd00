//! Reads the rows of a view's tables from the parts that store them.

use std::rc::Rc;

use snapdex_schema::joins::{Joins, RowAddress, RowFinder, TableId, TableRow};
use snapdex_schema::{Document, Key, Mapping, Row};
use snapdex_segment::{BorrowedValue, Doc, PartReader, ReadError, View};

use super::AssemblyError;
use super::document_batch::DocumentBatch;

/// Reading or making this many bytes counts as the work of one row.
const BYTES_PER_ROW_OF_WORK: usize = 1024;

/// Analysers that could multiply a text by more than this seldom do.
const MAX_COUNTED_GROWTH: usize = 512;

/// The rows that some views show. It pins the blocks that it reads, so it is for a few documents.
pub struct StoredRows<'a> {
    pub joins: &'a Joins,
    /// How many it has read.
    pub rows_read: usize,
    /// The size of those, and of the terms of the documents that it has made.
    total_bytes: usize,
    text_growth: usize,
    max_indexing_bytes_per_byte: usize,
    mapping: &'a Mapping,
    views: &'a [View],
    readers: Vec<PartReader<'a>>,
    buffer: Vec<u8>,
    /// The size of the rows that have been joined to the present root.
    joined_bytes: usize,
    /// The size of its document so far.
    document_bytes: usize,
}

impl<'a> StoredRows<'a> {
    /// `mapping` is that of the documents.
    pub fn new(mapping: &'a Mapping, views: &'a [View]) -> Self {
        StoredRows {
            joins: mapping.joins.as_deref().expect("only an index of a view is assembled"),
            views,
            rows_read: 0,
            mapping,
            readers: views.iter().map(|view| view.part().reader()).collect(),
            buffer: Vec::new(),
            total_bytes: 0,
            text_growth: mapping.text_growth().min(MAX_COUNTED_GROWTH),
            max_indexing_bytes_per_byte: mapping.max_indexing_bytes_per_byte(),
            joined_bytes: 0,
            document_bytes: 0,
        }
    }

    /// What it has done, in rows. Large rows and documents count as many, so that a limit on this
    /// bounds memory as well as time.
    pub fn work(&self) -> usize {
        self.rows_read + self.total_bytes / BYTES_PER_ROW_OF_WORK
    }

    /// Reads a row of the view with this index, which need not be visible.
    pub fn read(&mut self, place: usize, doc: Doc) -> Result<(TableId, TableRow), AssemblyError> {
        let cells = self.readers[place].cells(Joins::ROW_FIELD);
        let BorrowedValue::Text(text) = cells.get(doc, &mut self.buffer)? else {
            return Err(AssemblyError::Malformed);
        };
        self.rows_read += 1;
        self.total_bytes += text.len();
        self.joined_bytes += Joins::decoded_bytes(&text);
        Joins::decode(&text).ok_or(AssemblyError::Malformed)
    }

    /// The visible rows at `address`, by the indexes of their views.
    pub fn locate(&self, address: &RowAddress) -> Result<Vec<(usize, Vec<Doc>)>, ReadError> {
        let mut found = Vec::new();
        let parts = self.views.iter().zip(&self.readers).enumerate();
        for (place, (view, reader)) in parts.filter(|(_, (view, _))| view.count() > 0) {
            let mut docs = Vec::new();
            match address {
                RowAddress::Key(key) => reader.find(key, |doc| docs.push(doc))?,
                RowAddress::Term(term) => {
                    let terms = reader.terms(Joins::JOIN_KEYS_FIELD);
                    if let Some(ordinal) = terms.find(term)? {
                        terms.postings(ordinal)?.each_chunk(|chunk| chunk.push_to(&mut docs));
                    }
                }
            }
            docs.retain(|&doc| view.contains(doc));
            if !docs.is_empty() {
                found.push((place, docs));
            }
        }
        Ok(found)
    }

    /// Adds to `batch` the document that one row of the root table makes, if any.
    pub fn assemble(
        &mut self,
        root: Rc<TableRow>,
        max_indexing_bytes: usize,
        batch: &mut DocumentBatch,
    ) -> Result<(), AssemblyError> {
        match self.document(root.clone(), max_indexing_bytes) {
            Err(AssemblyError::Oversized) => batch.oversized.push(root.key.clone()),
            document => batch.documents.extend(document?),
        }
        Ok(())
    }

    /// The [outlines](Joins::outline) of the documents with this key.
    pub fn outlines(&mut self, key: &Key) -> Result<Vec<Row>, AssemblyError> {
        let roots = self.find(&RowAddress::of_root(key))?;
        let outline = |root| self.joins.outline(root, self).transpose();
        roots.into_iter().filter_map(outline).collect()
    }

    fn document(
        &mut self,
        root: Rc<TableRow>,
        max_indexing_bytes: usize,
    ) -> Result<Option<Row>, AssemblyError> {
        self.joined_bytes = 0;
        self.document_bytes = 0;
        let Some(row) = self.joins.assemble(root, self)? else { return Ok(None) };
        let document = Document::new(self.mapping, &row);
        let worst_bytes = row.size_bytes().saturating_mul(self.max_indexing_bytes_per_byte);
        if document.has_more_tokens_than(Document::MAX_TOKENS)
            || worst_bytes > max_indexing_bytes
                && document.indexing_bytes(max_indexing_bytes) > max_indexing_bytes
        {
            return Err(AssemblyError::Oversized);
        }
        if self.mapping.fits(&row) { Ok(Some(row)) } else { Err(AssemblyError::Malformed) }
    }
}

impl RowFinder for StoredRows<'_> {
    type Error = AssemblyError;

    fn find(&mut self, address: &RowAddress) -> Result<Vec<Rc<TableRow>>, AssemblyError> {
        let mut rows = Vec::new();
        for (place, docs) in self.locate(address)? {
            for doc in docs {
                rows.push(Rc::new(self.read(place, doc)?.1));
                expect_within_limit(self.joined_bytes)?;
            }
        }
        Ok(rows)
    }

    fn reserve(&mut self, bytes: usize) -> Result<(), AssemblyError> {
        self.total_bytes += bytes * self.text_growth;
        self.document_bytes += bytes;
        expect_within_limit(self.document_bytes)
    }
}

fn expect_within_limit(bytes: usize) -> Result<(), AssemblyError> {
    if bytes > Joins::MAX_DOCUMENT_BYTES { Err(AssemblyError::Oversized) } else { Ok(()) }
}
