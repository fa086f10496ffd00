//! Areas that a `geo_point` can be in, and the sort by distance.

use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;

use snapdex_schema::{FieldId, GeoPoint};

use super::SortMode;

/// A part of the Earth's surface, with its edge.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GeoArea {
    /// The points within some metres of a centre.
    Circle(GeoPoint, f64),
    /// Those between two latitudes and two longitudes.
    Box(GeoBox),
}

/// Bounds on the halves of a [stored point](GeoPoint::encode). If `west` is greater than `east`, the
/// box crosses the 180th meridian.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct GeoBox {
    south: i32,
    north: i32,
    west: i32,
    east: i32,
}

/// What a row is sorted by in `_geo_distance`: infinity if it has no point.
#[derive(Clone, Debug)]
pub struct DistanceSort {
    /// The field.
    pub field: FieldId,
    /// The points that distances are measured from. There is at least one.
    pub origins: Vec<GeoPoint>,
    /// What each distance is divided by.
    pub unit_metres: f64,
    /// How the distances between all of a row's points and all the origins become one.
    pub mode: SortMode,
}

impl GeoBox {
    pub(crate) fn new(south_west: GeoPoint, north_east: GeoPoint) -> GeoBox {
        let [least, most] = [south_west, north_east].map(GeoPoint::encode);
        GeoBox {
            south: (least >> 32) as i32,
            north: (most >> 32) as i32,
            west: least as i32,
            east: most as i32,
        }
    }

    /// A box that holds a circle, with a margin for rounding.
    pub fn around(centre: GeoPoint, metres: f64) -> GeoBox {
        let angle = (metres + 1.0) / GeoPoint::RADIUS_METRES;
        let reaches_a_pole = centre.lat.abs() + angle.to_degrees() >= 89.9;
        let half_width = (angle.sin() / centre.lat.to_radians().cos()).asin().to_degrees();
        let corner = |side: f64| GeoPoint {
            lat: (centre.lat + side * angle.to_degrees()).clamp(-90.0, 90.0),
            lon: match reaches_a_pole {
                true => side * 180.0,
                false => (centre.lon + side * half_width + 180.0).rem_euclid(360.0) - 180.0,
            },
        };
        GeoBox::new(corner(-1.0), corner(1.0))
    }

    /// Whether a stored point is inside.
    #[inline]
    pub fn contains(&self, point: i64) -> bool {
        let east_of_edge = |lon: i32| lon.wrapping_sub(self.west) as u32;
        (self.south..=self.north).contains(&((point >> 32) as i32))
            & (east_of_edge(point as i32) <= east_of_edge(self.east))
    }

    /// The stored points that have one of its latitudes.
    pub fn latitudes(&self) -> RangeInclusive<i128> {
        i128::from(self.south) << 32..=(i128::from(self.north) << 32) + i128::from(u32::MAX)
    }
}

impl Hash for GeoArea {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
        match self {
            GeoArea::Circle(at, metres) => [at.lat, at.lon, *metres].map(f64::to_bits).hash(state),
            GeoArea::Box(bounds) => bounds.hash(state),
        }
    }
}

impl Hash for DistanceSort {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.field, self.unit_metres.to_bits(), self.mode, self.origins.len()).hash(state);
        self.origins.iter().for_each(|it| [it.lat, it.lon].map(f64::to_bits).hash(state));
    }
}
