//! The `_source` of hits, put together from the columns.

use snapdex_query::{Request, SourceColumn, iso_8601, real_json};
use snapdex_schema::{ColumnType, FieldType, Mapping, Result, Value};
use snapdex_segment::{BorrowedValue, Doc, PartReader, ReadError};

use crate::deadline::Deadline;
use crate::json_writer::{JsonWriter, double_text, is_plain, number_text};
use crate::messages::Hit;

/// How many rows' values are brought into the cache together.
const ROWS_PER_PREFETCH: usize = 64;

/// Writes `_source` and the fetched columns into each of some hits, which are all in one part.
pub(super) fn write_sources(
    request: &Request,
    mapping: &Mapping,
    reader: &PartReader,
    docs: &[Doc],
    hits: &mut [Hit],
    deadline: &Deadline,
) -> Result<()> {
    if let Some(columns) = &request.source {
        write_columns(columns, |hit| &mut hit.source, mapping, reader, docs, hits, deadline)?;
    }
    if let columns @ [_, ..] = &request.fetched[..] {
        write_columns(columns, |hit| &mut hit.fetched, mapping, reader, docs, hits, deadline)?;
    }
    Ok(())
}

fn write_columns<'a>(
    columns: &'a [SourceColumn],
    target: fn(&mut Hit) -> &mut String,
    mapping: &Mapping,
    reader: &PartReader,
    docs: &[Doc],
    hits: &mut [Hit],
    deadline: &Deadline,
) -> Result<()> {
    let open = |wanted: &'a SourceColumn| {
        let field = mapping.source_field(wanted.id)?;
        Some((wanted, mapping.column(wanted.id), mapping.field(field).kind, reader.cells(field)))
    };
    let columns: Vec<_> = columns.iter().filter_map(open).collect();
    let are_names_plain = columns.iter().all(|(_, column, ..)| is_plain(&column.name));
    let mut buffer = Vec::new();
    let mut size_bytes = 32 * columns.len();
    for (docs, hits) in docs.chunks(ROWS_PER_PREFETCH).zip(hits.chunks_mut(ROWS_PER_PREFETCH)) {
        deadline.spend(64 * docs.len())?;
        reader.prefetch_rows(columns.iter().map(|(.., cells)| cells), docs)?;
        for (&doc, hit) in docs.iter().zip(hits) {
            let mut json = JsonWriter::with_capacity(size_bytes);
            json.object(|json| {
                for (wanted, column, kind, cells) in &columns {
                    let cell = cells.get(doc, &mut buffer)?;
                    if *kind == FieldType::Source {
                        let whole =
                            if let BorrowedValue::Text(text) = &cell { text } else { "null" };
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
