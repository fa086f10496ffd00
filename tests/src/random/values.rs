//! The pools that rows and searches draw their values from.

use rand::RngExt;
use serde_json::Value as Json;
use snapdex_query::iso_8601;
use snapdex_schema::Value;

use super::Random;
use super::table::{decimal_text, double_text};

const WORDS: &[&str] =
    &["red", "Coat", "a", "RED", "wool", "levi's", "été", "3.5", "coats", "東京", "👍", "--"];
const ODD_KEYWORDS: &[&str] =
    &["", " ", "B1", "é", "a\"b\\c'", "line\nbreak\u{1}", "\u{10ffff}", "\u{ffff}", "NULL", "b1 "];

const HOUR_MICROS: i64 = 3_600_000_000;
/// The night of 25 October 2026, when Europe's clocks go back. The rest of the world's change in
/// the weeks around it.
const CLOCK_CHANGE_MICROS: i64 = 1_792_890_000_000_000;

/// A common way to write "never".
const LAST_DAY_OF_9999_MICROS: i64 = 253_402_214_400_000_000;

impl Random {
    /// A value for this column, which may be NULL.
    pub fn value(&mut self, column: &str) -> Value {
        if self.chance(self.null_share) {
            return Value::Null;
        }
        if let "variants" | "shop" = column {
            return Value::Json(self.json_column(column).to_string());
        }
        if let ("embedding", Some(kind)) = (column, self.vectors) {
            return Value::Json(self.embedding(kind).to_string());
        }
        if column == "tags" {
            let tag = |random: &mut Self| (!random.chance(0.05)).then(|| random.keyword());
            return Value::Texts(self.several(0, 4, tag));
        }
        self.one_value(column)
    }

    /// A value as a search names it, and which the field could hold.
    pub(super) fn term(&mut self, field: &str) -> Json {
        let number = |text: String| text.parse().unwrap_or(Json::String(text));
        match self.one_value(field) {
            Value::Text(_) if matches!(field, "title" | "notes") => self.word().into(),
            Value::Text(text) => text.into(),
            Value::Bool(value) => value.into(),
            Value::Int(value) if self.chance(0.1) => value.to_string().into(),
            Value::Int(value) => value.into(),
            Value::Double(value) => number(double_text(value)),
            Value::Decimal(cents) => number(decimal_text(cents)),
            Value::Date(micros) => match self.below(4) {
                0 => (micros / 1000).into(),
                1 => iso_8601(micros)[..10].into(),
                _ => iso_8601(micros).into(),
            },
            Value::Null | Value::Texts(_) | Value::Json(_) => {
                unreachable!("these are not single values")
            }
        }
    }

    /// As [`Random::term`], but sometimes between two values of the field, or beyond them all.
    pub(super) fn bound(&mut self, field: &str) -> Json {
        match field {
            "views" | "stock" | "price" if self.chance(0.2) => {
                let bounds = [-0.5, 0.125, 2.5, 3e9, -1e40, -1e19, 1e19, 1e40];
                self.pick(&bounds[..if self.is_within_opensearch { 4 } else { 8 }]).into()
            }
            "listed" if self.chance(0.1) => {
                self.pick(&["2026-10-25||/M", "2026-10-25||-1d/w", "2026-10-25||+3h"]).into()
            }
            _ => self.term(field),
        }
    }

    pub(super) fn words(&mut self, least: usize, most: usize) -> String {
        self.several(least, most, Self::word).join(" ")
    }

    fn one_value(&mut self, column: &str) -> Value {
        const MOST: i64 = 999_999_999_999;
        match self.any_value(column) {
            value if !self.is_within_opensearch => value,
            // The extremes of a type stand for NULL in its sorts.
            Value::Int(value) if column == "stock" => Value::Int(value.clamp(-1 << 30, 1 << 30)),
            Value::Int(value) => Value::Int(value.clamp(-MOST, MOST)),
            Value::Decimal(cents) => Value::Decimal(cents.clamp((-MOST).into(), MOST.into())),
            Value::Double(value) if !value.is_normal() => Value::Double(0.0),
            Value::Double(value) => Value::Double(value.clamp(-1e9, 1e9) + 0.0),
            Value::Date(micros) => Value::Date(micros - micros.rem_euclid(1000)),
            value => value,
        }
    }

    fn any_value(&mut self, column: &str) -> Value {
        let extreme = self.chance(self.extreme_share);
        let rank = self.rank();
        match column {
            "title" => Value::Text(self.words(0, 7)),
            "notes" => {
                let most = if extreme { 400 } else { self.pick(&[3, 10, 70]) };
                Value::Text(self.words(1, most))
            }
            "brand" | "tags" => Value::Text(self.keyword()),
            "colour" => Value::Text(self.pick(&["red", "red", "Red", "green", "grey"]).into()),
            "views" if extreme => Value::Int(self.pick(&[i64::MIN, i64::MAX, (1 << 53) + 1])),
            "views" => Value::Int(rank * 3 - 7),
            "stock" if extreme => Value::Int(self.pick(&[i32::MIN, i32::MAX]).into()),
            "stock" => Value::Int(self.rng.random_range(0..10)),
            "weight" if extreme => Value::Double(self.extreme_double()),
            "weight" => Value::Double(rank as f64 * 0.1 - 0.2),
            "price" if extreme => {
                let size = self.pick(&[10_i128.pow(38) - 1, 1 << 63, (1 << 64) + 1]);
                Value::Decimal(size * self.pick(&[1, 1, -1]))
            }
            "price" => Value::Decimal((rank * 35 - 70).into()),
            "place" => Value::Text(self.place()),
            "sold" => Value::Bool(self.chance(0.3)),
            "listed" if extreme => {
                Value::Date(self.pick(&[-1, 0, -30_000_000_000_000_500, LAST_DAY_OF_9999_MICROS]))
            }
            "listed" => {
                let hours = rank * (1 + rank / 8);
                let side = self.pick(&[1, -1]);
                let nudge = self.pick(&[0, 0, -1, 250, 1000, HOUR_MICROS / 2]);
                Value::Date(CLOCK_CHANGE_MICROS + side * (hours % 2000) * HOUR_MICROS + nudge)
            }
            _ => panic!("the table has no column {column}"),
        }
    }

    fn extreme_double(&mut self) -> f64 {
        let size = self.pick(&[0.0, 5e-324, 1e-20, 1e16, 1e100, f64::MAX, f64::INFINITY]);
        if self.chance(0.05) { f64::NAN } else { size * self.pick(&[1.0, -1.0]) }
    }

    fn word(&mut self) -> String {
        let rank = self.rank();
        WORDS.get(rank as usize).map_or_else(|| format!("w{rank}"), |&word| word.to_owned())
    }

    fn keyword(&mut self) -> String {
        if self.chance(self.extreme_share) {
            return self.pick(ODD_KEYWORDS).to_owned();
        }
        format!("b{}", self.rank())
    }

    /// A number below `variety`, low ones being the most likely.
    pub(super) fn rank(&mut self) -> i64 {
        (self.rng.random::<f64>().powi(3) * f64::from(self.variety)) as i64
    }
}
