//! Tests whether a doc has a point in an area.
//!
//! Most points are outside a box around a circle, or well inside the circle, and need no
//! trigonometry.

use snapdex_query::{GeoArea, GeoBox};
use snapdex_schema::{GeoPoint, Result};
use snapdex_segment::Doc;

use crate::doc_numbers::DocNumbers;

pub(crate) struct GeoFilter<'a> {
    points: DocNumbers<'a>,
    pub bounds: GeoBox,
    circle: Option<Circle>,
}

struct Circle {
    centre: GeoPoint,
    metres: f64,
    /// The square of a radius, in degrees, that is smaller by more than any rounding.
    inner_squared: f64,
    /// The greatest cosine of a latitude in the circle.
    max_cosine: f64,
}

impl<'a> GeoFilter<'a> {
    pub fn new(points: DocNumbers<'a>, area: GeoArea) -> Self {
        match area {
            GeoArea::Box(bounds) => GeoFilter { points, bounds, circle: None },
            GeoArea::Circle(centre, metres) => {
                let degrees = |metres: f64| (metres / GeoPoint::RADIUS_METRES).to_degrees();
                let circle = Circle {
                    centre,
                    metres,
                    inner_squared: degrees(metres - 1.0).max(0.0).powi(2),
                    max_cosine: (centre.lat.abs() - degrees(metres)).max(0.0).to_radians().cos(),
                };
                GeoFilter { points, bounds: GeoBox::around(centre, metres), circle: Some(circle) }
            }
        }
    }

    pub fn retain(&self, docs: &mut Vec<Doc>) -> Result<()> {
        let is_inside = |&point: &i128| {
            self.bounds.contains(point as i64)
                && self.circle.as_ref().is_none_or(|it| it.contains(GeoPoint::decode(point as i64)))
        };
        let mut passes = Vec::with_capacity(docs.len());
        self.points.for_each(docs, |points| passes.push(points.iter().any(is_inside)))?;
        let mut passes = passes.into_iter();
        Doc::retain(docs, |_| passes.next() == Some(true));
        Ok(())
    }
}

impl Circle {
    #[inline]
    fn contains(&self, point: GeoPoint) -> bool {
        // This bounds the length of the path that is straight on a map, and the arc is no longer.
        let north = point.lat - self.centre.lat;
        let east = (point.lon - self.centre.lon) * self.max_cosine;
        north * north + east * east < self.inner_squared
            || self.centre.metres_to(point) <= self.metres
    }
}
