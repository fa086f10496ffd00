//! Random `function_score` queries, and places with the queries and sorts on them.

use serde_json::{Value, json};

use super::Random;
use super::table::NUMBERS;

/// Places cluster around a city, the 180th meridian and a pole.
const CENTRES: &[(f64, f64)] = &[(54.68, 25.28), (54.68, 25.28), (-16.8, 179.9), (89.7, 0.0)];
const DISTANCES: &[&str] = &["900", "3.5km", "20mi", "150 km", "9000km", "30000km"];

impl Random {
    fn coordinates(&mut self) -> (f64, f64) {
        let (lat, lon) = self.pick(CENTRES);
        let [north, east] = [(); 2].map(|()| (self.rank() * self.pick(&[1, -1])) as f64 / 64.0);
        ((lat + north).min(89.99), (lon + east + 180.0).rem_euclid(360.0) - 180.0)
    }

    /// Like those of a place, but never quite the same, so that none lies on a box's edge.
    fn nearby_coordinates(&mut self) -> (f64, f64) {
        let (lat, lon) = self.coordinates();
        (lat - 0.0031, lon * 0.9999 - 0.0007)
    }

    pub(super) fn place(&mut self) -> String {
        let (lat, lon) = self.coordinates();
        match self.below(10) {
            0 => format!("POINT ({lon} {lat})"),
            1 => self.pick(&["u99zp", "u99zp78ve6m2", "rv"]).into(),
            _ => format!("{lat},{lon}"),
        }
    }

    fn point(&mut self) -> Value {
        let (lat, lon) = self.nearby_coordinates();
        self.pick(&[
            json!({"lat": lat, "lon": lon}),
            json!([lon, lat]),
            format!("{lat}, {lon}").into(),
        ])
    }

    pub(super) fn geo_query(&mut self) -> Value {
        if self.chance(0.5) {
            let options = json!({"place": self.point(), "distance": self.pick(DISTANCES)});
            return json!({"geo_distance": self.boosted(options)});
        }
        let [(one, left), (other, right)] = [(); 2].map(|()| self.nearby_coordinates());
        let [bottom, top] = [one.min(other) - 0.002, one.max(other)];
        let right = right + 0.0011;
        let corners = [
            json!({"top_left": [left, top], "bottom_right": [right, bottom]}),
            json!({"top_right": {"lat": top, "lon": right}, "bottom_left": format!("{bottom},{left}")}),
            json!({"top": top, "bottom": bottom, "left": left, "right": right}),
        ];
        json!({"geo_bounding_box": {"place": self.pick(&corners)}})
    }

    pub(super) fn distance_sort(&mut self, mut options: Value) -> Value {
        options["place"] =
            if self.chance(0.8) { self.point() } else { self.several(2, 3, Self::point).into() };
        self.maybe_one_of(0.4, &mut options, "unit", &["km", "mi"]);
        self.maybe_one_of(0.2, &mut options, "mode", &["min", "max", "avg", "median"]);
        json!({"_geo_distance": options})
    }

    pub(super) fn function_score(&mut self, depth: usize) -> Value {
        let filtered = |random: &mut Self| {
            let mut function = random.function();
            random.maybe(0.4, &mut function, "filter", |random| random.query(0));
            function
        };
        let mut options = match self.chance(0.25) {
            // OpenSearch takes no weight beside a function here.
            true => self
                .function()
                .as_object()
                .into_iter()
                .flatten()
                .take(1)
                .map(|(name, it)| (name, it.clone()))
                .collect(),
            false => json!({"functions": self.several(0, 3, filtered)}),
        };
        self.maybe(0.8, &mut options, "query", |random| random.query(depth));
        self.maybe_one_of(
            0.7,
            &mut options,
            "score_mode",
            &["multiply", "sum", "avg", "first", "max", "min"],
        );
        self.maybe_one_of(
            0.6,
            &mut options,
            "boost_mode",
            &["multiply", "replace", "sum", "avg", "max", "min"],
        );
        self.maybe_one_of(0.15, &mut options, "max_boost", &[0.5, 3.0]);
        json!({"function_score": self.boosted(options)})
    }

    fn function(&mut self) -> Value {
        let mut function = match self.below(7) {
            0 | 1 => json!({"field_value_factor": self.field_value_factor()}),
            2..=4 => json!({self.pick(&["gauss", "exp", "linear"]): self.decay()}),
            // OpenSearch's random numbers depend on its shards.
            5 if !self.is_within_opensearch && self.path.is_none() => {
                json!({"random_score": {"seed": self.below(9), "field": "_seq_no"}})
            }
            _ => json!({"weight": 1.5}),
        };
        self.maybe_one_of(0.5, &mut function, "weight", &[0.0, 0.1, 2.0, 30.0]);
        function
    }

    fn field_value_factor(&mut self) -> Value {
        let modifiers =
            ["none", "log1p", "log2p", "ln1p", "ln2p", "sqrt", "square", "log", "ln", "reciprocal"];
        let field = self.pick(&["stock", "stock", "views", "weight", "price", "sold"]);
        // OpenSearch fails on a value that is missing, negative or not finite.
        let (modifiers, missing_share) = match (self.is_within_opensearch, field) {
            (false, _) => (&modifiers[..], 0.5),
            (true, "sold") => (&modifiers[..7], 1.0),
            (true, "stock") if self.extreme_share == 0.0 => (&modifiers[..7], 1.0),
            (true, _) => (&modifiers[6..7], 1.0),
        };
        let mut options = json!({"field": field, "modifier": self.pick(modifiers)});
        self.maybe_one_of(0.4, &mut options, "factor", &[0.1, 1.2, 5.0]);
        self.maybe_one_of(missing_share, &mut options, "missing", &[0.0, 1.0, 2.5]);
        options
    }

    fn decay(&mut self) -> Value {
        let (field, origin, distances): (_, _, &[&str]) = match self.below(4) {
            0 => ("place", self.point(), &["10km", "300mi", "9000km"]),
            1 => (
                "listed",
                self.pick(&["2026-10-25", "2026-11-03T10:00:00Z"]).into(),
                &["36h", "14d"],
            ),
            _ => (self.pick(NUMBERS), self.pick(&[0.0, 2.5, 40.0]).into(), &["1.5", "20", "1000"]),
        };
        let mut options = json!({"origin": origin, "scale": self.pick(distances)});
        self.maybe_one_of(0.3, &mut options, "offset", distances);
        self.maybe_one_of(0.4, &mut options, "decay", &[0.25, 0.9]);
        json!({field: options})
    }
}
