//! Bucket aggregations.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::columns::Column;
use super::filters::Filter;
use super::values::Kind;

/// A bucket's count, and the numbers of its rows. A row is in a bucket once, whatever its repeats.
const CONTENTS: &str = "count(DISTINCT n), array_agg(n) FILTER (WHERE n IS NOT NULL)";

pub struct Buckets {
    pub json: Value,
    /// A query of the rows `t`. It gives each bucket's [`CONTENTS`] and then its keys, in order.
    pub sql: String,
    /// How many of those buckets are returned.
    pub size: usize,
    /// Where a bucket has each of its keys, as a JSON pointer.
    pub keys: Vec<(String, Kind)>,
    /// Whether sub-aggregations could pass the limit on buckets.
    pub may_be_many: bool,
}

/// A field, perhaps with a value for the rows that have none.
pub struct ValueSource {
    pub column: &'static Column,
    pub json: Value,
    /// A query for the values `v` of row `t`.
    pub sql: String,
}

/// A way to group rows by a key.
struct Grouping {
    name: &'static str,
    options: Value,
    kind: Kind,
    /// A query for the keys `k` of row `t`.
    sql: String,
}

impl ValueSource {
    pub fn draw(column: &'static Column, has_missing: bool, random: &mut StdRng) -> ValueSource {
        let mut json = json!({"field": column.name});
        let mut sql = column.values_sql();
        if has_missing {
            let missing = column.draw_value(random);
            json["missing"] = missing.json;
            sql = format!(
                "SELECT coalesce(v, {}) AS v FROM (SELECT) one LEFT JOIN ({sql}) own ON true",
                missing.sql
            );
        }
        ValueSource { column, json, sql }
    }
}

impl Buckets {
    pub fn draw(is_top: bool, random: &mut StdRng) -> Buckets {
        let has_missing = random.random_bool(0.2);
        match random.random_range(0..if is_top { 11 } else { 8 }) {
            0 | 1 => terms(Grouping::terms(has_missing, random), random),
            2 | 3 => by_key(Grouping::histogram(has_missing, random)),
            4 => by_key(Grouping::date_histogram(has_missing, random)),
            5 | 6 => ranges(has_missing, random),
            7 => filters(random),
            8 => full_histogram(random),
            _ => composite(random),
        }
    }

    fn new(json: Value, sql: String, keys: Vec<(String, Kind)>) -> Buckets {
        Buckets { json, sql, size: usize::MAX, keys, may_be_many: false }
    }
}

impl Grouping {
    fn terms(has_missing: bool, random: &mut StdRng) -> Grouping {
        Grouping::of("terms", ValueSource::draw(Column::draw(random), has_missing, random), "v")
    }

    fn histogram(has_missing: bool, random: &mut StdRng) -> Grouping {
        let column = Column::draw_such_that(random, |it| !it.intervals.is_empty());
        Grouping::histogram_of(ValueSource::draw(column, has_missing, random), "0", random)
    }

    fn histogram_of(source: ValueSource, offset: &str, random: &mut StdRng) -> Grouping {
        let interval = source.column.intervals.choose(random).expect("it has intervals");
        let key = if source.column.kind == Kind::Double {
            format!("floor((v - {offset}) / {interval}) * {interval} + {offset}")
        } else {
            // A quotient would be rounded, and a remainder is exact.
            format!("v - ((v - {offset}) % {interval} + {interval}) % {interval}")
        };
        let mut grouping = Grouping::of("histogram", source, &key);
        grouping.options["interval"] = number(interval);
        grouping
    }

    fn date_histogram(has_missing: bool, random: &mut StdRng) -> Grouping {
        // SQL would give the infinities buckets of their own.
        let is_finite_date =
            |it: &Column| it.kind == Kind::Date && !it.values.contains(&"infinity");
        let column = Column::draw_such_that(random, is_finite_date);
        let source = ValueSource::draw(column, has_missing, random);
        if random.random_bool(0.3) {
            let intervals = [("1ms", 1), ("7s", 7_000), ("90m", 5_400_000), ("10d", 864_000_000)];
            let (interval, millis) = intervals.choose(random).expect("there are intervals");
            let key = format!("v - (v % {millis} + {millis}) % {millis}");
            let mut grouping = Grouping::of("date_histogram", source, &key);
            grouping.options["fixed_interval"] = json!(interval);
            return grouping;
        }
        let units = ["minute", "hour", "day", "week", "month", "quarter", "year"];
        let unit = units.choose(random).expect("there are units");
        let zones = ["UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata"];
        let zone = zones.choose(random).expect("there are zones");
        // A unit starts on a whole second, and a double holds those exactly.
        let instant = "to_timestamp(div(v - (v % 1000 + 1000) % 1000, 1000))";
        let key = Kind::Date.cast(&format!("date_trunc('{unit}', {instant}, '{zone}')"));
        let mut grouping = Grouping::of("date_histogram", source, &key);
        grouping.options["calendar_interval"] = json!(unit);
        grouping.options["time_zone"] = json!(zone);
        grouping
    }

    fn of(name: &'static str, source: ValueSource, key: &str) -> Grouping {
        let sql = format!("SELECT {key} AS k FROM ({}) x", source.sql);
        Grouping { name, options: source.json, kind: source.column.kind, sql }
    }

    fn groups_sql(&self) -> String {
        format!("SELECT {CONTENTS}, k FROM t, LATERAL ({}) g GROUP BY k", self.sql)
    }

    fn buckets(self, sql: String) -> Buckets {
        Buckets::new(json!({self.name: self.options}), sql, vec![("/key".into(), self.kind)])
    }
}

fn terms(mut grouping: Grouping, random: &mut StdRng) -> Buckets {
    let orders = [
        (json!({"_count": "desc"}), "1 DESC, k"),
        (json!({"_count": "asc"}), "1, k"),
        (json!({"_key": "asc"}), "k"),
        (json!({"_key": "desc"}), "k DESC"),
    ];
    let (order, order_sql) = orders.choose(random).expect("there are orders");
    let size = random.random_range(1..15);
    grouping.options["order"] = order.clone();
    grouping.options["size"] = size.into();
    let sql = format!("{} ORDER BY {order_sql}", grouping.groups_sql());
    Buckets { size, ..grouping.buckets(sql) }
}

/// A histogram without its empty buckets.
fn by_key(mut grouping: Grouping) -> Buckets {
    grouping.options["min_doc_count"] = 1.into();
    let sql = format!("{} ORDER BY k", grouping.groups_sql());
    grouping.buckets(sql)
}

/// A histogram of exact numbers with an offset, its empty buckets and perhaps `extended_bounds`.
fn full_histogram(random: &mut StdRng) -> Buckets {
    let column = Column::draw_such_that(random, |it| it.kind == Kind::Exact && it.is_narrow);
    let offset = ["0", "0.01", "0.03", "0.1", "1", "-0.7"].choose(random).expect("there are some");
    let source = ValueSource::draw(column, false, random);
    let mut grouping = Grouping::histogram_of(source, &format!("({offset})"), random);
    grouping.options["offset"] = number(offset);
    let interval = grouping.options["interval"].to_string();
    let mut ends = "SELECT k FROM keyed".to_owned();
    if random.random() {
        let mut bounds = [(); 2].map(|()| *column.values.choose(random).expect("it has values"));
        bounds.sort_by_key(|bound| column.values.iter().position(|value| value == bound));
        let [min, max] = bounds;
        grouping.options["extended_bounds"] = json!({"min": number(min), "max": number(max)});
        ends += &format!(
            " UNION SELECT v - ((v - ({offset})) % {interval} + {interval}) % {interval} \
             FROM unnest(ARRAY[{min}, {max}]::numeric[]) v"
        );
    }
    let sql = format!(
        ", keyed AS (SELECT n, k FROM t, LATERAL ({}) g) SELECT {CONTENTS}, k \
         FROM (SELECT generate_series(min(k), max(k), {interval}) AS k FROM ({ends}) ends) steps \
         LEFT JOIN keyed USING (k) GROUP BY k ORDER BY k",
        grouping.sql
    );
    Buckets { may_be_many: true, ..grouping.buckets(sql) }
}

fn ranges(has_missing: bool, random: &mut StdRng) -> Buckets {
    let is_ordered = |it: &Column| matches!(it.kind, Kind::Exact | Kind::Double | Kind::Date);
    let column = Column::draw_such_that(random, is_ordered);
    let mut source = ValueSource::draw(column, has_missing, random);
    let mut range = json!({});
    let mut conditions = vec!["true".to_owned()];
    for (end, operator) in [("from", ">="), ("to", "<")] {
        if random.random_bool(0.7) {
            let bound = column.draw_bound(random);
            range[end] = bound.json;
            conditions.push(format!("v {operator} {}", bound.sql));
        }
    }
    source.json["ranges"] = json!([range]);
    let name = if column.kind == Kind::Date { "date_range" } else { "range" };
    let conditions = conditions.join(" AND ");
    let sql = format!("SELECT {CONTENTS} FROM t, LATERAL ({}) x WHERE {conditions}", source.sql);
    Buckets::new(json!({name: source.json}), sql, Vec::new())
}

fn filters(random: &mut StdRng) -> Buckets {
    let [first, second] = [(); 2].map(|()| Filter::draw(random));
    let neither = format!("NOT {} AND NOT {}", first.sql, second.sql);
    let buckets = [&first.sql, &second.sql, &neither].into_iter().zip(0..);
    let buckets =
        buckets.map(|(it, place)| format!("SELECT {CONTENTS}, {place} FROM t WHERE {it}"));
    let sql = format!("{} ORDER BY 3", Vec::from_iter(buckets).join(" UNION ALL "));
    let json = json!({"filters": {"filters": [first.json, second.json], "other_bucket": true}});
    Buckets::new(json, sql, Vec::new())
}

fn composite(random: &mut StdRng) -> Buckets {
    let mut sources = Vec::new();
    let mut keys = Vec::new();
    let mut names = Vec::new();
    let mut order = Vec::new();
    let mut joins = String::new();
    for name in &["a", "b"][..random.random_range(1..=2)] {
        let mut grouping = match random.random_range(0..4) {
            0 => Grouping::histogram(false, random),
            1 => Grouping::date_histogram(false, random),
            _ => Grouping::terms(false, random),
        };
        let has_missing_bucket = random.random();
        let (direction, nulls) = if random.random() { ("asc", "FIRST") } else { ("desc", "LAST") };
        grouping.options["missing_bucket"] = Value::Bool(has_missing_bucket);
        grouping.options["order"] = json!(direction);
        let join = if has_missing_bucket { "LEFT JOIN" } else { "JOIN" };
        joins += &format!(" {join} LATERAL ({}) {name} ON true", grouping.sql);
        names.push(format!("{name}.k"));
        order.push(format!("{name}.k {direction} NULLS {nulls}"));
        keys.push((format!("/key/{name}"), grouping.kind));
        sources.push(json!({*name: {grouping.name: grouping.options}}));
    }
    let names = names.join(", ");
    let order = order.join(", ");
    let sql = format!("SELECT {CONTENTS}, {names} FROM t{joins} GROUP BY {names} ORDER BY {order}");
    let size = random.random_range(1..40);
    Buckets {
        size,
        ..Buckets::new(json!({"composite": {"sources": sources, "size": size}}), sql, keys)
    }
}

fn number(text: &str) -> Value {
    serde_json::from_str(text).expect("it is a number")
}
