//! A row's points: whether one is in an area, and how far away they are.

use snapdex_query::{DistanceSort, GeoArea};
use snapdex_schema::{Document, FieldId, GeoPoint, Number};

/// The points as they are stored.
pub fn points(row: &Document, field: FieldId) -> Vec<GeoPoint> {
    let decode = |number: &Number| match *number {
        Number::Exact(number) => GeoPoint::decode(number as i64),
        Number::Double(_) => unreachable!("a point is stored as an integer"),
    };
    row.values(field).numbers().iter().map(decode).collect()
}

pub fn is_within(point: GeoPoint, area: &GeoArea) -> bool {
    match area {
        GeoArea::Circle(centre, metres) => centre.metres_to(point) <= *metres,
        GeoArea::Box(bounds) => bounds.contains(point.encode()),
    }
}

pub fn sort_value(row: &Document, sort: &DistanceSort) -> f64 {
    let mut distances = Vec::new();
    for point in points(row, sort.field) {
        distances.extend(sort.origins.iter().map(|it| it.metres_to(point) / sort.unit_metres));
    }
    sort.mode.reduce(&mut distances).unwrap_or(f64::INFINITY)
}
