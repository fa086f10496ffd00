//! A place on the Earth: the ways in which it is written, how it is stored, and distances.
//!
//! The trigonometry is `libm`'s, which gives the same bits on every processor.

use serde_json::Value as Json;

use crate::Value;

/// The stored coordinates are multiples of these, about 5 and 9 millimetres, as in Lucene.
const LAT_STEP: f64 = 180.0 / (1u64 << 32) as f64;
const LON_STEP: f64 = 360.0 / (1u64 << 32) as f64;

/// A latitude and a longitude, in degrees.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GeoPoint {
    /// From −90 to 90.
    pub lat: f64,
    /// From −180 to 180.
    pub lon: f64,
}

impl GeoPoint {
    /// The Earth's mean radius.
    pub const RADIUS_METRES: f64 = 6_371_008.771_4;

    /// The point, if there is one with these coordinates.
    pub fn new(lat: f64, lon: f64) -> Option<GeoPoint> {
        (lat.abs() <= 90.0 && lon.abs() <= 180.0).then_some(GeoPoint { lat, lon })
    }

    /// How a row carries PostgreSQL's `point(x, y)`.
    pub fn column_value(x: f64, y: f64) -> Value {
        Value::Json(serde_json::json!({"lat": y, "lon": x}).to_string())
    }

    /// Reads `lat,lon`, PostgreSQL's `(lon,lat)`, `POINT (lon lat)` or a geohash.
    pub fn from_text(text: &str) -> Option<GeoPoint> {
        let Some((word, inside)) = text.trim().strip_suffix(')').and_then(|it| it.split_once('('))
        else {
            return match coordinates(text.split(',')) {
                Some([lat, lon]) => GeoPoint::new(lat, lon),
                None => GeoPoint::geohash_cell(text).map(|[south_west, _]| south_west),
            };
        };
        let is_point = word.is_empty() || word.trim().eq_ignore_ascii_case("point");
        let parts = inside.split([',', ' ']).filter(|part| !part.is_empty());
        let [lon, lat] = coordinates(parts).filter(|_| is_point)?;
        GeoPoint::new(lat, lon)
    }

    /// The south-west and north-east corners of a geohash's cell.
    pub fn geohash_cell(hash: &str) -> Option<[GeoPoint; 2]> {
        const DIGITS: &str = "0123456789bcdefghjkmnpqrstuvwxyz";
        let hash = Some(hash.trim()).filter(|hash| (1..=12).contains(&hash.len()))?;
        // The bits halve the longitudes and the latitudes in turn.
        let mut corner = [-180.0, -90.0];
        let mut size = [360.0, 180.0];
        for (place, character) in hash.chars().enumerate() {
            let digit = DIGITS.find(character)?;
            for bit in 0..5 {
                let axis = (place + bit) % 2;
                size[axis] /= 2.0;
                corner[axis] += size[axis] * (digit >> (4 - bit) & 1) as f64;
            }
        }
        let [lon, lat] = corner;
        Some([GeoPoint { lat, lon }, GeoPoint { lat: lat + size[1], lon: lon + size[0] }])
    }

    /// Reads a text, `[lon, lat]`, `{"lat", "lon"}` or a GeoJSON point.
    pub fn from_json(json: &Json) -> Option<GeoPoint> {
        let degrees = |it: &Json| it.as_f64().or_else(|| it.as_str()?.trim().parse().ok());
        match json {
            Json::String(text) => GeoPoint::from_text(text),
            Json::Array(items) => GeoPoint::new(items.get(1)?.as_f64()?, items[0].as_f64()?),
            _ if json["type"].as_str().is_some_and(|it| it.eq_ignore_ascii_case("point"))
                && json["coordinates"].is_array() =>
            {
                GeoPoint::from_json(&json["coordinates"])
            }
            _ => {
                let member =
                    |names: &[&str]| degrees(names.iter().find_map(|name| json.get(name))?);
                GeoPoint::new(member(&["lat", "latitude"])?, member(&["lon", "lng", "longitude"])?)
            }
        }
    }

    /// Adds a JSON value if it is a point, and otherwise the points among its elements. It returns
    /// whether there was nothing else but nulls.
    fn find_all(json: &Json, found: &mut Vec<GeoPoint>) -> bool {
        match (GeoPoint::from_json(json), json) {
            (Some(point), _) => {
                found.push(point);
                true
            }
            (None, Json::Array(items)) => {
                items.iter().filter(|it| !Self::find_all(it, found)).count() == 0
            }
            (None, _) => json.is_null(),
        }
    }

    /// The same, for the text of a JSON value.
    pub(crate) fn find_all_in_text(json: &str, found: &mut Vec<GeoPoint>) -> bool {
        json.parse().is_ok_and(|json| Self::find_all(&json, found))
    }

    /// The number that a field stores. Its high half is the latitude, so numbers order by that.
    pub fn encode(self) -> i64 {
        let lat = (self.lat / LAT_STEP).floor() as i32;
        let lon = (self.lon / LON_STEP).floor() as i32;
        i64::from(lat) << 32 | i64::from(lon as u32)
    }

    /// The point that a stored number stands for.
    #[inline]
    pub fn decode(number: i64) -> GeoPoint {
        GeoPoint {
            lat: f64::from((number >> 32) as i32) * LAT_STEP,
            lon: f64::from(number as i32) * LON_STEP,
        }
    }

    /// The distance along a great circle, by the haversine formula.
    pub fn metres_to(self, other: GeoPoint) -> f64 {
        let haversine = |degrees: f64| {
            let sine = libm::sin(degrees.to_radians() / 2.0);
            sine * sine
        };
        let cosines = libm::cos(self.lat.to_radians()) * libm::cos(other.lat.to_radians());
        let sum = haversine(other.lat - self.lat) + cosines * haversine(other.lon - self.lon);
        2.0 * Self::RADIUS_METRES * libm::asin(sum.sqrt().min(1.0))
    }
}

/// Two numbers, which a height may follow. Four parts are most likely two numbers with decimal commas.
fn coordinates<'a>(mut parts: impl Iterator<Item = &'a str>) -> Option<[f64; 2]> {
    let pair = [parts.next()?.trim().parse().ok()?, parts.next()?.trim().parse().ok()?];
    parts.nth(1).is_none().then_some(pair)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn every_spelling_is_the_same_point() {
        let spellings = json!([
            " 54.5 , -2.25", "(-2.25,54.5)", "Point (-2.25 54.5)", [-2.25, 54.5, 100],
            {"lat": "54.5", "lon": " -2.25"}, {"lat": 54.5, "lng": -2.25},
            {"type": "Point", "coordinates": [-2.25, 54.5]},
            "", "91,0", "unknown", "LINE(1 2)", [1], {"lat": 1}, null, "NaN,0",
            "54,5, -2,25", "POINT (-2,25 54,5)",
        ]);
        let mut found = Vec::new();
        assert!(!GeoPoint::find_all(&spellings, &mut found));
        assert_eq!(found, [GeoPoint { lat: 54.5, lon: -2.25 }; 7]);
        assert_eq!(GeoPoint::from_text("u1"), GeoPoint::new(50.625, 0.0));
    }
}
