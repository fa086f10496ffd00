//! What each hit shows besides its score, its sort values and its `_source`.

use snapdex_schema::{FieldId, GeoPoint};

use crate::Format;
use crate::format::java_number;

/// The optional members of a hit.
#[derive(Clone, Debug, Default)]
pub struct HitMembers {
    /// Whether `_id` is left out.
    pub omits_id: bool,
    /// Names with their values, for `version` and `seq_no_primary_term`. Each version of a row is
    /// indexed once and never changed, so these are those of a new document.
    pub versions: Vec<(&'static str, u8)>,
    /// The field `_ignored`, if a hit shows its values there.
    pub ignored: Option<FieldId>,
    /// Whether `fields` begins with `_id`.
    pub has_id_field: bool,
    /// The rest of `fields`, in the mapping's order.
    pub fields: Vec<HitField>,
}

/// One member of a hit's `fields`. It is left out if the row has no value.
#[derive(Clone, Debug)]
pub struct HitField {
    /// The field.
    pub id: FieldId,
    /// If set, the values are ascending, and a repeated keyword is there once. Otherwise they are
    /// as in the row.
    pub is_sorted: bool,
    /// If set, each value is a string in this format. A date always has one.
    pub format: Option<Format>,
}

impl HitField {
    /// A point as JSON: GeoJSON, or if the values are sorted, a text of what is stored.
    pub fn point_json(&self, point: GeoPoint) -> String {
        if !self.is_sorted {
            return format!(
                r#"{{"type":"Point","coordinates":[{:?},{:?}]}}"#,
                point.lon, point.lat
            );
        }
        let GeoPoint { lat, lon } = GeoPoint::decode(point.encode());
        format!("{:?}", [lat, lon].map(|it| java_number(&format!("{it:?}"))).join(", "))
    }
}
