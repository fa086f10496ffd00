//! Columns, and the distributions that their values are drawn from.

use std::f64::consts::TAU;
use std::fmt::Write;

use jiff::Timestamp;
use serde_json::{Value, json};
use snapdex_larkspur::{Random, Zipf, names};

pub const MILLIS_PER_HOUR: i64 = 3_600_000;
pub const MILLIS_PER_DAY: i64 = 24 * MILLIS_PER_HOUR;
/// The first of January 2027, where the loaded rows' dates end.
pub const LAST_DATE: i64 = 1_798_761_600_000;
/// The first of January 9999, which applications often store to mean "never".
const FAR_FUTURE: i64 = 253_370_764_800_000;

/// In a column with outliers, one row in this many has one.
const ROWS_PER_OUTLIER: u64 = 5_000;
/// How often a word is one of the few that usually follow the word before it. This makes phrases.
const COLLOCATION_PERCENT: u64 = 35;
const COLLOCATIONS_PER_WORD: u64 = 4;

#[derive(Clone, Debug)]
pub struct Column {
    pub name: &'static str,
    pub values: ValueDistribution,
    null_percent: u64,
    pub has_outliers: bool,
    /// Whether an update of the row gives the column a new value.
    pub is_updated: bool,
}

/// A column's type and distribution.
#[derive(Clone, Debug)]
pub enum ValueDistribution {
    /// Between `min` and `max` words.
    Text {
        min: u64,
        max: u64,
        ranks: Zipf,
    },
    /// One of `distinct` keywords.
    Keyword {
        distinct: u64,
        ranks: Zipf,
    },
    /// An array of up to `max` keywords, which may be empty.
    Keywords {
        distinct: u64,
        ranks: Zipf,
        max: u64,
    },
    /// From 1 to `max` nested objects with these members.
    Children {
        max: u64,
        members: Vec<Column>,
    },
    /// A vector near one of a thousand topics, as JSON text.
    Embedding {
        dimension: usize,
    },
    /// A keyword that no other row has.
    Unique,
    /// A point near one of some hundred towns, of which the first are the largest.
    Place,
    /// A foreign key. Sparse ones are spread over 53 bits, and dense ones count from 1.
    Id {
        distinct: u64,
        ranks: Zipf,
        is_sparse: bool,
    },
    /// One of a few integers, of which the first are the most common.
    Code(&'static [i64]),
    /// A log-normal number.
    Number {
        kind: NumberType,
        median: f64,
        sigma: f64,
    },
    Boolean {
        true_percent: u64,
    },
    /// A date in the last `days`. If `is_ascending`, later rows have later dates, as in a log.
    Date {
        days: i64,
        is_ascending: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NumberType {
    Integer,
    Long,
    Double,
    Decimal,
}

impl Column {
    pub fn new(name: &'static str, values: ValueDistribution) -> Column {
        Column { name, values, null_percent: 0, has_outliers: false, is_updated: false }
    }

    pub fn null_percent(self, null_percent: u64) -> Column {
        Column { null_percent, ..self }
    }

    pub fn with_outliers(self) -> Column {
        Column { has_outliers: true, ..self }
    }

    pub fn updated(self) -> Column {
        Column { is_updated: true, ..self }
    }

    pub fn sql_type(&self) -> &'static str {
        match self.values {
            ValueDistribution::Text { .. }
            | ValueDistribution::Keyword { .. }
            | ValueDistribution::Place
            | ValueDistribution::Unique => "text",
            ValueDistribution::Keywords { .. } => "text[]",
            ValueDistribution::Children { .. } | ValueDistribution::Embedding { .. } => "json",
            ValueDistribution::Id { .. }
            | ValueDistribution::Number { kind: NumberType::Long, .. } => "bigint",
            ValueDistribution::Code(_)
            | ValueDistribution::Number { kind: NumberType::Integer, .. } => "integer",
            ValueDistribution::Number { kind: NumberType::Double, .. } => "double precision",
            ValueDistribution::Number { kind: NumberType::Decimal, .. } => "numeric(14,2)",
            ValueDistribution::Boolean { .. } => "boolean",
            ValueDistribution::Date { .. } => "timestamptz",
        }
    }

    pub fn mapping(&self) -> Value {
        let field_type = match self.values {
            ValueDistribution::Text { .. } if self.name == "name" => {
                return json!({"type": "text", "fields": {
                    "english": {"type": "text", "analyzer": "english"},
                    "typed": {"type": "search_as_you_type", "max_shingle_size": 2},
                }});
            }
            ValueDistribution::Text { .. } => "text",
            ValueDistribution::Keyword { .. }
            | ValueDistribution::Keywords { .. }
            | ValueDistribution::Unique => "keyword",
            ValueDistribution::Id { .. }
            | ValueDistribution::Number { kind: NumberType::Long, .. } => "long",
            ValueDistribution::Code(_)
            | ValueDistribution::Number { kind: NumberType::Integer, .. } => "integer",
            ValueDistribution::Number { kind: NumberType::Double, .. } => "double",
            ValueDistribution::Number { kind: NumberType::Decimal, .. } => {
                return json!({"type": "scaled_float", "scaling_factor": 100});
            }
            ValueDistribution::Boolean { .. } => "boolean",
            ValueDistribution::Date { .. } => "date",
            ValueDistribution::Place => "geo_point",
            ValueDistribution::Embedding { dimension } => {
                return json!({"type": "knn_vector", "dimension": dimension, "space_type": "cosinesimil"});
            }
            ValueDistribution::Children { ref members, .. } => {
                let properties = Value::from_iter(members.iter().map(|it| (it.name, it.mapping())));
                return json!({"type": "nested", "properties": properties});
            }
        };
        json!({"type": field_type})
    }

    /// How many values the column can have, if it is one that people group by.
    pub fn distinct(&self) -> Option<u64> {
        match self.values {
            ValueDistribution::Keyword { distinct, .. }
            | ValueDistribution::Keywords { distinct, .. }
            | ValueDistribution::Id { distinct, .. } => Some(distinct),
            ValueDistribution::Code(codes) => Some(codes.len() as u64),
            ValueDistribution::Boolean { .. } => Some(2),
            _ => None,
        }
    }

    /// Draws a value for a row that lies `progress` of the way through the table.
    pub fn draw(&self, random: &mut Random, progress: f64) -> Value {
        if random.percent(self.null_percent) {
            return Value::Null;
        }
        let is_outlier = self.has_outliers && random.below(ROWS_PER_OUTLIER) == 0;
        match &self.values {
            ValueDistribution::Text { min, max, ranks } => {
                text(random.within(*min..=*max), ranks, random).into()
            }
            ValueDistribution::Keyword { ranks, .. } => self.keyword(ranks.draw(random)).into(),
            ValueDistribution::Keywords { ranks, max, .. } => {
                (0..random.within(0..=*max)).map(|_| self.keyword(ranks.draw(random))).collect()
            }
            ValueDistribution::Place => {
                let towns = random.within(1..=300);
                let mut town = Random::new(random.below(towns));
                let mut degrees = |least: u64| {
                    town.within(100 * least..=100 * (least + 20)) as f64 / 100.0
                        + 0.1 * standard_normal(random)
                };
                format!("{:.5},{:.5}", degrees(38), degrees(0)).into()
            }
            ValueDistribution::Children { max, members } => {
                let count = random.within(1..=*max);
                let child = |_| {
                    Value::from_iter(members.iter().map(|it| (it.name, it.draw(random, progress))))
                };
                (0..count).map(child).collect()
            }
            ValueDistribution::Embedding { dimension } => {
                let mut topic = Random::new(random.below(1_000));
                let component = |_| (1e4 * (topic.fraction() - random.fraction())).round() / 1e4;
                Value::from_iter((0..*dimension).map(component)).to_string().into()
            }
            ValueDistribution::Unique => format!("{:016x}", random.bits()).into(),
            ValueDistribution::Id { ranks, is_sparse: false, .. } => {
                (1 + ranks.draw(random)).into()
            }
            ValueDistribution::Id { ranks, .. } => {
                (Random::new(ranks.draw(random)).bits() >> 11).into()
            }
            ValueDistribution::Code(codes) => {
                let commoner = (0..codes.len() - 1).find(|_| random.percent(65));
                codes[commoner.unwrap_or(codes.len() - 1)].into()
            }
            ValueDistribution::Number { kind, median, sigma } => {
                let number = median * (sigma * standard_normal(random)).exp();
                kind.round(if is_outlier { number * 1e5 } else { number })
            }
            ValueDistribution::Boolean { true_percent } => random.percent(*true_percent).into(),
            ValueDistribution::Date { .. } if is_outlier => date(FAR_FUTURE),
            ValueDistribution::Date { days, is_ascending } => {
                let progress = if *is_ascending { progress } else { random.fraction() };
                let age = (1.0 - progress) * (days * MILLIS_PER_DAY) as f64;
                // Even a log is a little out of order.
                date(LAST_DATE - age as i64 - random.below(5_000) as i64)
            }
        }
    }

    /// The keyword of a rank. Its place in the alphabet says nothing about how common it is.
    fn keyword(&self, rank: u64) -> String {
        // The multiplier is coprime to the number of words, so distinct ranks get distinct words.
        let word = (rank * 618_031 + self.name.len() as u64 * 1_009) % u64::from(names::WORDS);
        names::word(word as u32).to_string()
    }
}

impl NumberType {
    /// The nearest number of this type.
    pub fn round(self, number: f64) -> Value {
        match self {
            NumberType::Integer => (number as i32).into(),
            NumberType::Long => (number as i64).into(),
            NumberType::Double => number.into(),
            NumberType::Decimal => ((number.min(1e11) * 100.0).round() / 100.0).into(),
        }
    }
}

/// An instant in ISO 8601, given in milliseconds since 1970.
pub fn date(millis: i64) -> Value {
    let instant = Timestamp::from_millisecond(millis).expect("the date is before the year 10000");
    format!("{instant:.3}").into()
}

fn text(words: u64, ranks: &Zipf, random: &mut Random) -> String {
    let mut text = String::new();
    let mut rank = ranks.draw(random);
    for _ in 0..words {
        _ = write!(text, "{} ", names::word(rank as u32));
        rank = if random.percent(COLLOCATION_PERCENT) {
            ranks.draw(&mut Random::new(rank).fork(random.below(COLLOCATIONS_PER_WORD)))
        } else {
            ranks.draw(random)
        };
    }
    text.pop();
    text
}

/// The Box-Muller transform.
fn standard_normal(random: &mut Random) -> f64 {
    (-2.0 * (1.0 - random.fraction()).ln()).sqrt() * (TAU * random.fraction()).cos()
}
