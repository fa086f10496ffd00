//! The distances that docs are sorted by in `_geo_distance`.

use snapdex_query::{DistanceSort, GeoBox};
use snapdex_schema::{GeoPoint, Result};
use snapdex_segment::{Doc, double_to_number};

use crate::doc_numbers::DocNumbers;

pub(super) struct Distances<'a> {
    pub sort: &'a DistanceSort,
    pub points: DocNumbers<'a>,
}

impl Distances<'_> {
    /// Replaces `numbers` with those that stand for the docs' distances. One that is more than
    /// `cutoff` may be given as infinity, which saves the trigonometry.
    pub fn read(&self, docs: &[Doc], cutoff: f64, numbers: &mut Vec<i64>) -> Result<()> {
        let DistanceSort { origins, unit_metres, mode, .. } = self.sort;
        let near = match origins[..] {
            [only] if cutoff.is_finite() => Some(GeoBox::around(only, cutoff * unit_metres)),
            _ => None,
        };
        let mut distances = Vec::new();
        numbers.clear();
        self.points.for_each(docs, |points| {
            distances.clear();
            if near.is_none_or(|near| points.iter().any(|&point| near.contains(point as i64))) {
                for point in points.iter().map(|&point| GeoPoint::decode(point as i64)) {
                    distances.extend(origins.iter().map(|it| it.metres_to(point) / unit_metres));
                }
            }
            numbers.push(double_to_number(mode.reduce(&mut distances).unwrap_or(f64::INFINITY)));
        })
    }
}
