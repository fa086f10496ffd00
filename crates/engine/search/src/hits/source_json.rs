//! The `_source` of hits, put together from the columns.

use snapdex_query::{Request, SourceColumn, iso_8601, real_json};
use snapdex_schema::{ColumnType, FieldType, Mapping, Result, Value};
use snapdex_segment::{BorrowedValue, Doc, FieldValueReader, PartReader, ReadError, View};

use crate::deadline::Deadline;
use crate::json_writer::{JsonWriter, double_text, is_plain, number_text};
use crate::messages::Hit;

/// How many rows' values are brought into the cache together.
const ROWS_PER_PREFETCH: usize = 64;

/// Writes `_source` and the fetched columns into some hits, given each one's view and doc. Those of
/// one part should be together.
pub(super) fn write_sources(
    request: &Request,
    mapping: &Mapping,
    rows: &[(&View, Doc)],
    hits: &mut [Hit],
    deadline: &Deadline,
) -> Result<()> {
    if request.source.is_none() && request.fetched.is_empty() {
        return Ok(());
    }
    for (rows, hits) in rows.chunks(ROWS_PER_PREFETCH).zip(hits.chunks_mut(ROWS_PER_PREFETCH)) {
        let docs = Vec::from_iter(rows.iter().map(|&(_, doc)| doc));
        let of_each_part = rows.chunk_by(|a, b| std::ptr::eq(a.0, b.0));
        let readers =
            Vec::from_iter(of_each_part.map(|rows| (rows[0].0.part().reader(), rows.len())));
        let mut rest = &docs[..];
        let parts =
            readers.iter().map_while(|(reader, len)| Some((reader, rest.split_off(..*len)?)));
        write_batch(request, mapping, &Vec::from_iter(parts), hits, deadline)?;
    }
    Ok(())
}

/// Like [`write_sources`], for a few docs of some open parts.
fn write_batch(
    request: &Request,
    mapping: &Mapping,
    parts: &[(&PartReader, &[Doc])],
    hits: &mut [Hit],
    deadline: &Deadline,
) -> Result<()> {
    if let Some(columns) = &request.source {
        write_columns(columns, |hit| &mut hit.source, mapping, parts, hits, deadline)?;
    }
    if let columns @ [_, ..] = &request.fetched[..] {
        write_columns(columns, |hit| &mut hit.fetched, mapping, parts, hits, deadline)?;
    }
    Ok(())
}

fn write_columns<'a>(
    columns: &'a [SourceColumn],
    target: fn(&mut Hit) -> &mut String,
    mapping: &Mapping,
    parts: &[(&PartReader, &[Doc])],
    hits: &mut [Hit],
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
    for ((readers, doc), hit) in rows.zip(hits) {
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
        *target(hit) = json;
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
