//! Random requests that use every kind of query, sort and aggregation.

use serde_json::{Map, Value, json};
use snapdex_larkspur::Random;

use crate::row_generator::{NAMES, SPRING_MILLIS, WORDS, edge, pick, skewed, words};

const NUMBERS: [&str; 4] = ["count", "small", "ratio", "price"];
const SORTABLE: [&str; 9] =
    ["count", "small", "ratio", "price", "sold", "at", "name", "code", "tags"];

pub struct RequestGenerator {
    random: Random,
    /// Where one of these fields would do, no other is used.
    favourite_fields: Vec<&'static str>,
}

impl RequestGenerator {
    pub fn new(random: Random) -> Self {
        RequestGenerator { random, favourite_fields: Vec::new() }
    }

    /// Makes the next requests use only one or two fields where they can. Combinations that are
    /// rare among all the fields then become common, as in swarm testing (Groce et al., 2012).
    pub fn favour_few_fields(&mut self) {
        let count = self.pick(&[1, 1, 1, 2]);
        self.favourite_fields = (0..count).map(|_| self.pick(&SORTABLE)).collect();
    }

    pub fn body(&mut self) -> Value {
        let mut body = json!({"size": self.pick(&[0, 1, 3, 10, 50]), "query": self.query(3)});
        self.maybe(&mut body, 20, "post_filter", |it| it.query(1));
        self.maybe(&mut body, 20, "track_scores", |_| json!(true));
        self.maybe(&mut body, 20, "_source", |it| it.pick(&[json!(false), json!(["t*", "at"])]));
        self.maybe(&mut body, 70, "aggs", |it| it.aggregations(2, true));
        if self.random.percent(50) {
            let (sort, after): (Vec<_>, Vec<_>) = self.some(3, Self::sort_key).into_iter().unzip();
            body["sort"] = sort.into();
            self.maybe(&mut body, 40, "search_after", |_| after.into());
        }
        if body.get("search_after").is_none() {
            self.maybe(&mut body, 30, "from", |it| it.random.below(8).into());
        }
        body
    }

    fn query(&mut self, depth: u32) -> Value {
        let field = self.field(&SORTABLE);
        let text = self.pick(&["title", "body"]);
        let phrase = words(&mut self.random, 3);
        let boost = self.pick(&[1.0, 1.0, 0.3, 7.0]);
        match self.random.below(if depth == 0 { 11 } else { 18 }) {
            0 => json!({"match_all": {"boost": boost}}),
            1 => json!({"match": {text: {"query": phrase, "boost": boost}}}),
            2 => json!({"match": {text: {"query": phrase, "operator": "and"}}}),
            3 if self.random.percent(20) => {
                json!({"match_phrase": {text: format!("{phrase} {phrase}")}})
            }
            3 => json!({"match_phrase": {text: phrase}}),
            4 => json!({"multi_match": {
                "query": phrase, "fields": ["title^3", "body"], "tie_breaker": 0.3,
                "type": self.pick(&["best_fields", "most_fields", "phrase"])}}),
            5 => json!({"term": {field: self.value(field)}}),
            6 => json!({"terms": {field: self.some(4, |it| it.value(field))}}),
            7 => {
                let mut range = json!({});
                let ends = [["gt", "gte"], ["lt", "lte"]];
                for name in ends.map(|names| self.pick(&names)) {
                    self.maybe(&mut range, 70, name, |it| it.value(field));
                }
                json!({"range": {field: range}})
            }
            8 => json!({"exists": {"field": self.pick(&[field, text])}}),
            9 => {
                json!({"prefix": {self.pick(&[text, "name", "tags"]): self.pick(&["r", "a", ""])}})
            }
            10 if self.random.percent(50) => {
                json!({"terms": {text: self.some(3, |it| it.pick(&WORDS))}})
            }
            10 => json!({"ids": {"values": self.some(20, |it| it.random.below(40).to_string())}}),
            11 => json!({"constant_score": {"filter": self.query(depth - 1), "boost": boost}}),
            12 => json!({"match_all": {}}),
            _ => {
                let mut bool = json!({"boost": boost});
                for (percent, name) in
                    [(40, "must"), (30, "filter"), (70, "should"), (25, "must_not")]
                {
                    let most = if name == "should" { 4 } else { 2 };
                    self.maybe(&mut bool, percent, name, |it| {
                        it.some(most, |it| it.query(depth - 1)).into()
                    });
                }
                self.maybe(&mut bool, 30, "minimum_should_match", |it| it.random.below(3).into());
                json!({"bool": bool})
            }
        }
    }

    /// A sort key, and a value to search after.
    fn sort_key(&mut self) -> (Value, Value) {
        let mut options = json!({"order": self.pick(&["asc", "desc"])});
        match self.random.below(6) {
            0 => (json!({"_score": options}), self.pick(&[0.1, 0.5, 1.0]).into()),
            1 => (json!({"_id": options}), self.random.below(40).to_string().into()),
            _ => {
                let field = self.field(&SORTABLE);
                self.maybe(&mut options, 20, "missing", |_| json!("_first"));
                self.maybe(&mut options, 15, "missing", |it| it.value(field));
                let modes = ["min", "max", "sum", "avg", "median"];
                let modes = if NUMBERS[..3].contains(&field) { &modes[..] } else { &modes[..2] };
                self.maybe(&mut options, 30, "mode", |it| it.pick(modes).into());
                let after = if self.random.percent(15) { Value::Null } else { self.value(field) };
                (json!({field: options}), after)
            }
        }
    }

    pub fn aggregations(&mut self, depth: u32, is_top: bool) -> Value {
        let all = self.some(2, |it| it.aggregation(depth, is_top)).into_iter().enumerate();
        all.map(|(at, aggregation)| (format!("a{at}"), aggregation)).collect::<Map<_, _>>().into()
    }

    fn aggregation(&mut self, depth: u32, is_top: bool) -> Value {
        let mut subs = json!({});
        if depth > 0 && self.random.percent(60) {
            subs = self.aggregations(depth - 1, false);
        }
        let mut aggregation = match self.random.below(if is_top { 13 } else { 11 }) {
            0..=2 => return self.metric(),
            3..=5 => json!({"terms": self.terms(&mut subs)}),
            6 => json!({"filter": self.query(1)}),
            7 => json!({"filters": {
                "filters": {"x": self.query(0), "w": self.query(1)},
                "other_bucket": self.random.percent(50)}}),
            8 => json!({"range": self.ranges()}),
            9 | 10 => self.histogram(&mut subs),
            _ => json!({"composite": self.composite()}),
        };
        aggregation["aggs"] = subs;
        aggregation
    }

    fn metric(&mut self) -> Value {
        match self.pick(&["value_count", "cardinality", "sum", "min", "max", "avg", "stats"]) {
            kind @ ("value_count" | "cardinality") => json!({kind: self.values(&SORTABLE)}),
            kind => json!({kind: self.values(&SORTABLE[..6])}),
        }
    }

    fn terms(&mut self, subs: &mut Value) -> Value {
        let mut terms = self.values(&SORTABLE);
        terms["size"] = self.pick(&[1, 2, 3, 10]).into();
        self.maybe(&mut terms, 10, "show_term_doc_count_error", |_| json!(true));
        self.maybe(&mut terms, 30, "min_doc_count", |it| it.pick(&[0, 2, 5]).into());
        self.maybe(&mut terms, 50, "order", |it| it.order(subs));
        terms
    }

    fn order(&mut self, subs: &mut Value) -> Value {
        subs["s"] = json!({"stats": self.values(&NUMBERS)});
        let distinct = json!({"cardinality": self.values(&SORTABLE)});
        subs["f"] = json!({"filter": self.query(0), "aggs": {"n": distinct}});
        let keys = ["_count", "_count", "_key", "s.avg", "s.sum", "s.min", "f", "f>n"];
        self.some(2, |it| json!({it.pick(&keys): it.pick(&["asc", "desc"])})).into()
    }

    fn ranges(&mut self) -> Value {
        let mut ranges = self.values(&["count", "ratio", "price", "at"]);
        let field = ranges["field"].as_str().unwrap().to_owned();
        let range = |it: &mut Self| {
            let mut range = json!({});
            it.maybe(&mut range, 70, "from", |it| it.value(&field));
            it.maybe(&mut range, 70, "to", |it| it.value(&field));
            range
        };
        ranges["ranges"] = self.some(4, range).into();
        ranges
    }

    fn histogram(&mut self, subs: &mut Value) -> Value {
        let (kind, mut histogram) = self.steps();
        let field = histogram["field"].as_str().unwrap().to_owned();
        self.maybe(&mut histogram, 20, "missing", |it| it.value(&field));
        self.maybe(&mut histogram, 20, "keyed", |_| json!(true));
        self.maybe(&mut histogram, 30, "order", |it| it.order(subs));
        self.maybe(&mut histogram, 50, "min_doc_count", |it| it.pick(&[1, 3]).into());
        if histogram.get("min_doc_count").is_none() {
            let bounds = |it: &mut Self| json!({it.pick(&["min", "max"]): it.value(&field)});
            self.maybe(&mut histogram, 30, "extended_bounds", bounds);
        }
        json!({kind: histogram})
    }

    fn steps(&mut self) -> (&'static str, Value) {
        if self.random.percent(50) {
            let field = self.field(&NUMBERS);
            let interval = self.pick(&[0.7, 3.0, 10.0]);
            return ("histogram", json!({"field": field, "interval": interval}));
        }
        let calendar = "calendar_interval";
        let fixed = "fixed_interval";
        let (name, interval) =
            self.pick(&[(calendar, "week"), (calendar, "month"), (fixed, "50h")]);
        let mut steps = json!({"field": "at", name: interval});
        self.maybe(&mut steps, 50, "time_zone", |it| it.pick(&["Europe/Paris", "-03:30"]).into());
        self.maybe(&mut steps, 20, "offset", |_| json!("+6h"));
        ("date_histogram", steps)
    }

    fn composite(&mut self) -> Value {
        let mut sources = Vec::new();
        let mut after = json!({});
        for name in ["x", "y", "z"].into_iter().take(self.random.within(1..=3) as usize) {
            let terms = ("terms", json!({"field": self.field(&SORTABLE)}));
            let (kind, mut source) = if self.random.percent(70) { terms } else { self.steps() };
            after[name] = self.value(source["field"].as_str().unwrap());
            source["order"] = self.pick(&["asc", "desc"]).into();
            if self.random.percent(40) {
                source["missing_bucket"] = true.into();
                self.maybe(&mut source, 50, "missing_order", |it| {
                    it.pick(&["first", "last"]).into()
                });
                self.maybe(&mut after, 30, name, |_| Value::Null);
            }
            sources.push(json!({name: {kind: source}}));
        }
        let mut composite = json!({"sources": sources, "size": self.pick(&[1, 4, 30])});
        self.maybe(&mut composite, 50, "after", |_| after);
        composite
    }

    fn values(&mut self, fields: &[&'static str]) -> Value {
        let field = self.field(fields);
        let mut values = json!({"field": field});
        self.maybe(&mut values, 25, "missing", |it| it.value(field));
        values
    }

    fn field(&mut self, suitable: &[&'static str]) -> &'static str {
        let mut favourites = self.favourite_fields.clone();
        favourites.retain(|field| suitable.contains(field));
        self.pick(if favourites.is_empty() { suitable } else { &favourites })
    }

    fn value(&mut self, field: &str) -> Value {
        let around_zero = self.random.below(21) as i64 - 10;
        let is_extreme = self.random.percent(5);
        match field {
            "count" if is_extreme => (edge(64, &mut self.random) as i64).into(),
            "small" if is_extreme => (edge(32, &mut self.random) as i64).into(),
            "price" if is_extreme && around_zero > 5 => "NaN".into(),
            "at" if is_extreme => self.pick(&["infinity", "-infinity"]).into(),
            "price" if is_extreme => {
                serde_json::from_str(&format!("{}e-2", edge(128, &mut self.random))).unwrap()
            }
            "name" | "tags" => self.pick(&NAMES).into(),
            "code" => format!("c{}", skewed(&mut self.random, 60)).into(),
            "count" => around_zero.into(),
            "small" => self.random.below(5).into(),
            "ratio" | "price" => ((around_zero / 2) as f64 / 2.0).into(),
            "sold" => self.random.percent(50).into(),
            _ => (SPRING_MILLIS + around_zero * 3000 * 60_000).into(),
        }
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        pick(&mut self.random, choices)
    }

    fn some<T>(&mut self, most: u64, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.random.within(1..=most)).map(|_| make(self)).collect()
    }

    fn maybe(
        &mut self,
        to: &mut Value,
        percent: u64,
        name: &str,
        make: impl FnOnce(&mut Self) -> Value,
    ) {
        if self.random.percent(percent) {
            to[name] = make(self);
        }
    }
}
