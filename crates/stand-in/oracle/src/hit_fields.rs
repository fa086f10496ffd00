//! The `fields` of a hit.

use snapdex_query::{HitField, HitMembers, Scalar};
use snapdex_schema::{Document, FieldType, Number};

use crate::json::{self, JsonObject};

/// The row's `fields`, unless there would be none. `id` is JSON.
pub fn print(members: &HitMembers, row: &Document, id: &str) -> Option<JsonObject> {
    let mut fields =
        members.has_id_field.then(|| JsonObject::default().with("_id", json::array([id])));
    for field in &members.fields {
        let mapped = row.mapping.field(field.id);
        let printed: Vec<_> = match mapped.kind == FieldType::GeoPoint {
            true => row.points(mapped).into_iter().map(|it| field.point_json(it)).collect(),
            false => {
                values(row, field).iter().map(|it| print_value(it, field, mapped.kind)).collect()
            }
        };
        if !printed.is_empty() {
            fields = Some(fields.unwrap_or_default().with(&mapped.name, json::array(printed)));
        }
    }
    fields
}

fn values(row: &Document, field: &HitField) -> Vec<Scalar> {
    let of_row = row.values(field.id);
    let numbers = of_row.numbers().iter().map(|&number| match number {
        Number::Exact(units) => Scalar::Int(units),
        Number::Double(double) => Scalar::double(double),
    });
    let texts = of_row.texts().map(|text| Scalar::Text(text.to_owned()));
    let mut values: Vec<_> = texts.chain(numbers).collect();
    if field.is_sorted {
        values.sort();
        values.dedup_by(|a, b| a == b && matches!(a, Scalar::Text(_)));
    }
    values
}

fn print_value(value: &Scalar, field: &HitField, kind: FieldType) -> String {
    let plain = json::scalar(value, kind);
    match (json::as_string(&plain, &field.format), value, kind) {
        (Some(string), ..) => string,
        (_, Scalar::Int(flag), FieldType::Boolean) => (*flag != 0).to_string(),
        (_, Scalar::Double(real), FieldType::Float) if !field.is_sorted && real.is_finite() => {
            format!("{:?}", *real as f32)
        }
        _ => plain,
    }
}
