//! `geo_distance`, `geo_bounding_box`, and the sort by `_geo_distance`.

use serde_json::{Map, Value};
use snapdex_schema::{FieldId, FieldType, GeoPoint, Result};

use super::clauses::{boosted, constant};
use super::field::ParseContext;
use crate::limits::MAX_KEYS;
use crate::options::{JsonOptions, choice, descending, finite, list, object, text};
use crate::{DistanceSort, GeoArea, GeoBox, Nulls, Query, SortBy, SortKey, SortMode};

/// The names of each unit, and its metres.
const UNITS: [(&str, f64); 9] = [
    ("m meters", 1.0),
    ("km kilometers", 1000.0),
    ("mi miles", 1609.344),
    ("nmi nm nauticalmiles", 1852.0),
    ("yd yards", 0.9144),
    ("ft feet", 0.3048),
    ("in inch", 0.0254),
    ("cm centimeters", 0.01),
    ("mm millimeters", 0.001),
];

/// An object in which one member is named after a field, and the others are options.
struct FieldAndOptions {
    /// It is `None` if the field is not mapped, and that is to be ignored.
    field: Option<FieldId>,
    value: Value,
    options: Map<String, Value>,
}

fn split(
    context: &ParseContext,
    owner: &str,
    body: &Value,
    known: &str,
) -> Result<FieldAndOptions> {
    let mut options = object(owner, body)?.clone();
    let name = options.keys().find(|name| !known.split(' ').any(|it| it == *name)).cloned();
    let Some((name, value)) = name.and_then(|name| options.shift_remove_entry(&name)) else {
        refuse!("[{owner}] needs a field");
    };
    let checked = JsonOptions::of(owner, &options, known)?;
    // The plane is OpenSearch's cheaper estimate of the arc.
    checked.read("distance_type", |name, it| choice(name, it, &[("arc", ()), ("plane", ())]))?;
    checked.read("validation_method", |name, it| choice(name, it, &[("strict", ())]))?;
    if checked.flag("ignore_unmapped")? && context.is_unmapped(&name)? {
        return Ok(FieldAndOptions { field: None, value, options });
    }
    let field = context.field(&name)?;
    field.must_be(field.kind == FieldType::GeoPoint, owner)?;
    Ok(FieldAndOptions { field: Some(field.id), value, options })
}

pub fn query(context: &ParseContext, kind: &str, body: &Value, boost: f32) -> Result<Query> {
    let own = if kind == "geo_distance" { "distance distance_type" } else { "type" };
    let known = &format!("boost ignore_unmapped validation_method {own}");
    let FieldAndOptions { field, value, options } = split(context, kind, body, known)?;
    let options = JsonOptions::of(kind, &options, known)?;
    let area = match kind {
        "geo_distance" => {
            GeoArea::Circle(point(kind, &value)?, metres("distance", options.require("distance")?)?)
        }
        _ => GeoArea::Box(bounding_box(&value)?),
    };
    let filter = field.map_or(Query::None, |field| Query::Geo { field, area });
    Ok(constant(filter, boosted(options, boost)?))
}

fn bounding_box(value: &Value) -> Result<GeoBox> {
    let known = "top_left top_right bottom_left bottom_right top bottom left right";
    let options = JsonOptions::new("geo_bounding_box", value, known)?;
    let edge = |edge: &str, of_corner: fn(GeoPoint) -> f64| {
        let names = known.split(' ').filter(|name| name.contains(edge));
        match Vec::from_iter(names.filter_map(|name| Some((name, options.get(name)?))))[..] {
            [(name, value)] if name == edge => finite(name, value),
            // A geohash is a cell, all of which is in the box.
            [(name, corner)] => match corner.as_str().and_then(GeoPoint::geohash_cell) {
                Some([_, north_east]) if matches!(edge, "top" | "right") => {
                    Ok(of_corner(north_east))
                }
                _ => point(name, corner).map(of_corner),
            },
            _ => refuse!("[geo_bounding_box] needs its [{edge}] edge exactly once"),
        }
    };
    let south_west = GeoPoint::new(edge("bottom", |it| it.lat)?, edge("left", |it| it.lon)?);
    let north_east = GeoPoint::new(edge("top", |it| it.lat)?, edge("right", |it| it.lon)?);
    match south_west.zip(north_east) {
        Some((south_west, north_east)) if south_west.lat <= north_east.lat => {
            Ok(GeoBox::new(south_west, north_east))
        }
        _ => refuse!(
            "[geo_bounding_box] needs valid coordinates, and a top that is not below its bottom"
        ),
    }
}

pub fn sort_key(context: &ParseContext, body: &Value) -> Result<SortKey> {
    use SortMode::{Avg, Max, Median, Min};
    let owner = "_geo_distance";
    let known = "order unit mode distance_type ignore_unmapped validation_method";
    let FieldAndOptions { field, value, options } = split(context, owner, body, known)?;
    let options = JsonOptions::of(owner, &options, known)?;
    let items = if value[0].is_number() { std::slice::from_ref(&value) } else { list(&value) };
    if !(1..=MAX_KEYS).contains(&items.len()) {
        refuse!("[{owner}] takes from 1 to {MAX_KEYS} points");
    }
    let origins = items.iter().map(|item| point(owner, item)).collect::<Result<_>>()?;
    let descending = options.read("order", descending)?.unwrap_or(false);
    let modes = [("min", Min), ("max", Max), ("avg", Avg), ("median", Median)];
    let mode = options.read("mode", |name, mode| choice(name, mode, &modes))?;
    let mode = mode.unwrap_or(if descending { Max } else { Min });
    let unit_metres = unit(options.read("unit", text)?.unwrap_or("m"))?;
    let by = |field| SortBy::Distance(Box::new(DistanceSort { field, origins, unit_metres, mode }));
    Ok(SortKey {
        by: field.map_or(SortBy::Unmapped, by),
        descending,
        nulls: Nulls::Last,
        format: None,
    })
}

pub fn point(name: &str, value: &Value) -> Result<GeoPoint> {
    match GeoPoint::from_json(value) {
        Some(point) => Ok(point),
        None => refuse!(
            "[{name}] needs a point, with a [lat] from -90 to 90 and a [lon] from -180 to 180"
        ),
    }
}

/// A distance such as `2.5km`. A bare number is in metres.
pub fn metres(name: &str, value: &Value) -> Result<f64> {
    let given = text(name, value)?.trim();
    let (number, suffix) = given.split_at(given.trim_end_matches(char::is_alphabetic).len());
    match number.trim().parse::<f64>() {
        Ok(number) if number >= 0.0 => {
            Ok(number * unit(if suffix.is_empty() { "m" } else { suffix })?)
        }
        _ => refuse!("[{name}] must be a distance such as 500m or 2.5km, not [{given}]"),
    }
}

fn unit(name: &str) -> Result<f64> {
    match UNITS.iter().find(|(names, _)| names.split(' ').any(|it| it.eq_ignore_ascii_case(name))) {
        Some(&(_, metres)) => Ok(metres),
        None => refuse!("[{name}] is not a unit of distance, such as m, km or mi"),
    }
}
