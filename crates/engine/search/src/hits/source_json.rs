//! The `_source` of hits, put together from the columns.

use snapdex_query::{Request, SourceColumn, iso_8601, real_json};
use snapdex_schema::{ColumnType, FieldId, FieldType, Mapping, Result, Value};
use snapdex_segment::{BorrowedValue, Doc, FieldValueReader, PartReader, ReadError, View};

use super::named_queries::write_matched_queries;
use super::source_cache::sources;
use crate::cache::IndexCacheHandle;
use crate::deadline::Deadline;
use crate::json_writer::{JsonWriter, double_text, is_plain, number_text};
use crate::matching::QueryCompiler;
use crate::messages::Hit;

/// How many rows' values are brought into the cache together.
const ROWS_PER_PREFETCH: usize = 64;

/// Writes `_source`, `_ignored`, `matched_queries` and the fetched columns into some hits, given each
/// one's view and doc. Those of one part should be together.
pub(super) fn write_sources(
    request: &Request,
    mapping: &Mapping,
    rows: &[(&View, Doc)],
    hits: &mut [Hit],
    cache: IndexCacheHandle,
    deadline: &Deadline,
) -> Result<()> {
    if let Some(columns) = &request.source {
        let sources =
            sources(request, cache, rows, |rows| read_rows(columns, mapping, rows, deadline))?;
        hits.iter_mut().zip(sources).for_each(|(hit, json)| hit.source = json);
    }
    if let columns @ [_, ..] = &request.fetched[..] {
        let fetched = read_rows(columns, mapping, rows, deadline)?;
        hits.iter_mut().zip(fetched).for_each(|(hit, json)| hit.fetched = json);
    }
    if !request.named_queries.is_empty() {
        let mut hits = hits.iter_mut();
        for rows in rows.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
            let reader = rows[0].0.part().reader();
            let part = QueryCompiler::new(mapping, &reader, deadline);
            let of_part = rows.iter().map(|&(_, doc)| doc).zip(&mut hits);
            write_matched_queries(&request.named_queries, part, of_part)?;
        }
    }
    request.hit_members.ignored.map_or(Ok(()), |field| write_ignored(field, rows, hits, deadline))
}

fn write_ignored(
    field: FieldId,
    rows: &[(&View, Doc)],
    hits: &mut [Hit],
    deadline: &Deadline,
) -> Result<()> {
    let mut hits = hits.iter_mut();
    let mut buffer = Vec::new();
    for rows in rows.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
        let reader = rows[0].0.part().reader();
        let cells = reader.cells(field);
        for (&(_, doc), hit) in rows.iter().zip(&mut hits) {
            if let names @ BorrowedValue::Array(_) = cells.get(doc, &mut buffer)? {
                let mut json = JsonWriter::with_capacity(32);
                write_cell(&mut json, names, ColumnType::Text, FieldType::Keyword)?;
                hit.ignored = json.finish();
                deadline.spend_bytes(hit.ignored.len())?;
            }
        }
    }
    Ok(())
}

/// Some columns of each row, as a JSON object.
fn read_rows(
    columns: &[SourceColumn],
    mapping: &Mapping,
    rows: &[(&View, Doc)],
    deadline: &Deadline,
) -> Result<Vec<String>> {
    let mut objects = Vec::with_capacity(rows.len());
    for rows in rows.chunks(ROWS_PER_PREFETCH) {
        let docs = Vec::from_iter(rows.iter().map(|&(_, doc)| doc));
        let of_each_part = rows.chunk_by(|a, b| std::ptr::eq(a.0, b.0));
        let readers =
            Vec::from_iter(of_each_part.map(|rows| (rows[0].0.part().reader(), rows.len())));
        let mut rest = &docs[..];
        let parts =
            readers.iter().map_while(|(reader, len)| Some((reader, rest.split_off(..*len)?)));
        read_batch(columns, mapping, &Vec::from_iter(parts), &mut objects, deadline)?;
    }
    Ok(objects)
}

fn read_batch<'a>(
    columns: &'a [SourceColumn],
    mapping: &Mapping,
    parts: &[(&PartReader, &[Doc])],
    objects: &mut Vec<String>,
    deadline: &Deadline,
) -> Result<()> {
    let describe = |wanted: &'a SourceColumn| {
        let field = mapping.source_field(wanted.id)?;
        Some((wanted, mapping.column(wanted.id), mapping.field(field).kind, field))
    };
    let columns: Vec<_> = columns.iter().filter_map(describe).collect();
    let are_names_plain = columns.iter().all(|(_, column, ..)| is_plain(&column.name));
    let mut readers = Vec::with_capacity(parts.len() * columns.len());
    for &(reader, docs) in parts {
        deadline.spend(64 * docs.len())?;
        readers.extend(columns.iter().map(|&(.., field)| reader.cells(field)));
    }
    let of_part = |place: usize| &readers[place * columns.len()..][..columns.len()];
    let parts = parts.iter().enumerate().map(|(place, &(_, docs))| (of_part(place), docs));
    FieldValueReader::prefetch_all(
        parts.clone().flat_map(|(readers, docs)| readers.iter().map(move |it| (it, docs))),
    )?;

    let mut buffer = Vec::new();
    let mut size_bytes = 32 * columns.len();
    let rows = parts.flat_map(|(readers, docs)| docs.iter().map(move |&doc| (readers, doc)));
    for (readers, doc) in rows {
        let mut json = JsonWriter::with_capacity(size_bytes);
        json.object(|json| {
            for ((wanted, column, kind, _), cells) in columns.iter().zip(readers) {
                let cell = cells.get(doc, &mut buffer)?;
                if *kind == FieldType::Source {
                    let whole = if let BorrowedValue::Text(text) = &cell { text } else { "null" };
                    if let Some(text) = wanted.wanted(&column.name, whole) {
                        json.name(&column.name).text(&text);
                    }
                    continue;
                }
                let json = match are_names_plain {
                    true => json.plain_name(&column.name),
                    false => json.name(&column.name),
                };
                write_cell(json, cell, column.kind, *kind)?;
            }
            Ok::<_, ReadError>(())
        })?;
        let json = json.finish();
        deadline.spend_bytes(json.len())?;
        size_bytes = json.len() + json.len() / 2;
        objects.push(json);
    }
    Ok(())
}

fn write_cell(
    json: &mut JsonWriter,
    cell: BorrowedValue<impl Iterator<Item = Result<Option<impl AsRef<str>>, ReadError>>>,
    column: ColumnType,
    field: FieldType,
) -> Result<(), ReadError> {
    match cell {
        BorrowedValue::Text(text) => json.string(&text),
        BorrowedValue::Array(texts) => json.array(|json| {
            for text in texts {
                match text? {
                    Some(text) => json.string(text.as_ref()),
                    None => json.text("null"),
                }
            }
            Ok::<_, ReadError>(())
        })?,
        BorrowedValue::Plain(Value::Bool(flag)) => json.text(if flag { "true" } else { "false" }),
        BorrowedValue::Plain(Value::Int(number)) => json.integer(number),
        BorrowedValue::Plain(Value::Double(real)) if column == ColumnType::Real => {
            json.text(&real_json(real))
        }
        BorrowedValue::Plain(Value::Double(double)) => json.number(&double_text(double)),
        BorrowedValue::Plain(Value::Decimal(units)) => json.number(&number_text(units, field)),
        BorrowedValue::Plain(Value::Date(micros)) => json.string(&iso_8601(micros)),
        BorrowedValue::Plain(_) => json.text("null"),
    }
    Ok(())
}
