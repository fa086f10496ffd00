//! The `fields` of a hit.

use std::borrow::Cow;

use snapdex_query::{HitField, HitMembers, real_json};
use snapdex_schema::{FieldType, GeoPoint, Mapping, Number, PrintedRow};

use crate::json_writer::{JsonWriter, number_text};
use crate::ordered_key::number_of_double;

/// The values that a hit has in one field.
enum Values<'a> {
    Texts(Vec<Cow<'a, str>>),
    Numbers(Vec<Number>),
    Points(Vec<GeoPoint>),
}

/// Writes `fields`, unless it would be empty. `fetched` has the hit's columns.
pub(super) fn write_fields(
    json: &mut JsonWriter,
    members: &HitMembers,
    mapping: &Mapping,
    fetched: &str,
    write_id: impl FnOnce(&mut JsonWriter),
) {
    if members.fields.is_empty() && !members.has_id_field {
        return;
    }
    let row = PrintedRow::new(mapping, fetched);
    let with_values = |field| Some((field, values(&row, field, mapping)?));
    let fields: Vec<_> = members.fields.iter().filter_map(with_values).collect();
    if fields.is_empty() && !members.has_id_field {
        return;
    }
    json.name("fields").object(|json| {
        if members.has_id_field {
            json.name("_id").array(write_id);
        }
        for (field, values) in fields {
            let mapped = mapping.field(field.id);
            json.name(&mapped.name).array(|json| match values {
                Values::Texts(texts) => texts.iter().for_each(|text| json.string(text)),
                Values::Points(points) => {
                    points.iter().for_each(|&it| json.text(&field.point_json(it)))
                }
                Values::Numbers(numbers) => {
                    numbers.into_iter().for_each(|it| write_number(json, it, field, mapped.kind))
                }
            });
        }
    });
}

fn values<'a>(row: &PrintedRow<'a>, field: &HitField, mapping: &Mapping) -> Option<Values<'a>> {
    if mapping.field(field.id).kind.is_string() {
        let mut texts = row.texts(field.id);
        if field.is_sorted {
            texts.sort_unstable();
            texts.dedup();
        }
        return (!texts.is_empty()).then_some(Values::Texts(texts));
    }
    if mapping.field(field.id).kind == FieldType::GeoPoint {
        return Some(row.points(field.id)).filter(|it| !it.is_empty()).map(Values::Points);
    }
    let mut numbers = row.numbers(field.id);
    if field.is_sorted {
        numbers.sort_unstable_by_key(|&number| as_in_column(number));
    }
    (!numbers.is_empty()).then_some(Values::Numbers(numbers))
}

fn write_number(json: &mut JsonWriter, number: Number, field: &HitField, kind: FieldType) {
    let text = number_text(as_in_column(number), kind);
    match (&field.format, number) {
        (Some(format), _) => json.string(&format.print(&text)),
        (None, Number::Exact(flag)) if kind == FieldType::Boolean => json.raw(flag != 0),
        (None, Number::Double(real)) if kind == FieldType::Float && !field.is_sorted => {
            json.text(&real_json(real + 0.0))
        }
        (None, _) => json.number(&text),
    }
}

fn as_in_column(number: Number) -> i128 {
    match number {
        Number::Exact(units) => units,
        Number::Double(double) => number_of_double(double),
    }
}
