//! Reads the rows of a view's tables from the parts that store them.

use std::rc::Rc;

use snapdex_schema::joins::{Joins, RowAddress, RowFinder, TableId, TableRow};
use snapdex_schema::{Document, Mapping};
use snapdex_segment::{BorrowedValue, Doc, PartReader, ReadError, View};

use super::AssemblyError;
use super::document_batch::DocumentBatch;

/// The rows that some views show. It pins the blocks that it reads, so it is for a few documents.
pub struct StoredRows<'a> {
    pub joins: &'a Joins,
    /// How many it has read, as a measure of work.
    pub rows_read: usize,
    mapping: &'a Mapping,
    views: &'a [View],
    readers: Vec<PartReader<'a>>,
    buffer: Vec<u8>,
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
            document_bytes: 0,
        }
    }

    /// Reads a row of the view with this index, which need not be visible.
    pub fn read(&mut self, place: usize, doc: Doc) -> Result<(TableId, TableRow), AssemblyError> {
        self.rows_read += 1;
        decode(&self.readers[place], doc, &mut self.buffer)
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
        batch: &mut DocumentBatch,
    ) -> Result<(), AssemblyError> {
        self.document_bytes = 0;
        let document = self.joins.assemble(root.clone(), self)?;
        let has_too_many_tokens =
            |row| Document::new(self.mapping, row).has_more_tokens_than(Document::MAX_TOKENS);
        if self.document_bytes > Joins::MAX_DOCUMENT_BYTES
            || document.iter().any(has_too_many_tokens)
        {
            batch.oversized.push(root.key.clone());
        } else if document.iter().all(|row| self.mapping.fits(row)) {
            batch.documents.extend(document);
        } else {
            return Err(AssemblyError::Malformed);
        }
        Ok(())
    }
}

impl RowFinder for StoredRows<'_> {
    type Error = AssemblyError;

    /// Stops reading once the document is too large, which `assemble` then reports.
    fn find(&mut self, address: &RowAddress) -> Result<Vec<Rc<TableRow>>, AssemblyError> {
        let mut rows = Vec::new();
        for (place, docs) in self.locate(address)? {
            for doc in docs {
                if self.document_bytes > Joins::MAX_DOCUMENT_BYTES {
                    break;
                }
                rows.push(Rc::new(decode(&self.readers[place], doc, &mut self.buffer)?.1));
                self.document_bytes += self.buffer.len();
            }
        }
        self.rows_read += rows.len();
        Ok(rows)
    }
}

fn decode(
    part: &PartReader,
    doc: Doc,
    buffer: &mut Vec<u8>,
) -> Result<(TableId, TableRow), AssemblyError> {
    match part.cells(Joins::ROW_FIELD).get(doc, buffer)? {
        BorrowedValue::Text(text) => Joins::decode(&text).ok_or(AssemblyError::Malformed),
        BorrowedValue::Plain(_) | BorrowedValue::Array(_) => Err(AssemblyError::Malformed),
    }
}
