//! Children at nested paths, and the requests about them.
//!
//! A child has a member for each of the table's plain columns. So whatever can be asked of rows is
//! asked of children too, by putting the path before the names of its fields.

use serde_json::{Value, json};

use super::Random;
use super::table::{COLUMNS, COUNTABLE, json_value};

const PATHS: &[&str] = &["variants", "variants", "shop.offers"];

impl Random {
    /// A value for one of the JSON columns.
    pub(super) fn json_column(&mut self, column: &str) -> Value {
        let most = if self.chance(self.extreme_share) { 40 } else { self.pick(&[1, 3, 6]) };
        let children = if self.chance(0.05) {
            self.child()
        } else {
            self.several(0, most, Self::child).into()
        };
        if column == "shop" { json!({"offers": children}) } else { children }
    }

    fn child(&mut self) -> Value {
        let mut child = json!({});
        for (name, ..) in COLUMNS {
            let count = if matches!(name, "views" | "brand") && self.chance(self.extreme_share) {
                3
            } else {
                1
            };
            match &self.several(1, count, |random| json_value(&random.value(name)))[..] {
                [Value::Null] if self.chance(0.5) => {}
                [only] => child[name] = only.clone(),
                values => child[name] = values.into(),
            }
        }
        child
    }

    /// True with this probability, where rows are meant and they have children.
    pub(super) fn goes_to_children(&mut self, probability: f64) -> bool {
        self.has_children && self.path.is_none() && self.chance(probability)
    }

    /// Makes something about the children at a path.
    fn within(&mut self, path: &'static str, make: impl FnOnce(&mut Self) -> Value) -> Value {
        self.path = Some(path);
        let mut made = make(self);
        self.path = None;
        add_path(&mut made, path);
        made
    }

    pub(super) fn nested_query(&mut self, depth: usize) -> Value {
        if self.chance(0.02) {
            return json!({"nested": {"path": "none", "query": {"match_all": {}}, "ignore_unmapped": true}});
        }
        let path = self.pick(PATHS);
        let query = self.within(path, |random| random.query(depth.min(1)));
        let mut options = json!({"path": path, "query": query});
        self.maybe_one_of(0.7, &mut options, "score_mode", &["avg", "sum", "min", "max", "none"]);
        self.maybe(0.4, &mut options, "inner_hits", |random| {
            random.within(path, Self::hits_of_children)
        });
        json!({"nested": self.boosted(options)})
    }

    fn hits_of_children(&mut self) -> Value {
        let mut options = if self.chance(0.3) { json!({}) } else { self.hits_of_a_group() };
        options["name"] = format!("n{}", self.below(1 << 40)).into();
        self.add_hit_members(&mut options);
        self.maybe_one_of(0.05, &mut options, "explain", &[true]);
        self.maybe(0.2, &mut options, "highlight", |random| {
            random.highlight(&["title", "tags", "*"])
        });
        options
    }

    pub(super) fn nested_sort(&mut self, mut options: Value) -> Value {
        let path = self.pick(PATHS);
        let field = self.pick(COUNTABLE);
        let modes = ["min", "max", "sum", "avg", "median"];
        let has_sums =
            matches!(field, "views" | "weight") || field == "stock" && !self.is_within_opensearch;
        self.maybe_one_of(0.6, &mut options, "mode", &modes[..if has_sums { 5 } else { 2 }]);
        let missing = ["_first".into(), self.term(field)];
        self.maybe_one_of(0.3, &mut options, "missing", &missing);
        options["nested"] = json!({"path": path});
        self.maybe(0.5, &mut options["nested"], "filter", |random| {
            random.within(path, Self::range)
        });
        json!({format!("{path}.{field}"): options})
    }

    pub(super) fn nested_aggregation(&mut self, depth: usize) -> Value {
        let path = self.pick(PATHS);
        let subs = self.within(path, |random| random.level(depth));
        json!({"nested": {"path": path}, "aggs": subs})
    }

    pub(super) fn reverse_nested(&mut self, depth: usize) -> Value {
        let path = self.path.take();
        let subs = if self.chance(0.4) { self.level(depth.saturating_sub(1)) } else { json!({}) };
        self.path = path;
        json!({"reverse_nested": {}, "aggs": subs})
    }
}

/// Puts a path before the name of each field.
fn add_path(request: &mut Value, path: &str) {
    let is_column = |name: &str| COLUMNS.iter().any(|column| column.0 == name);
    if let Some(Value::String(text)) = request.pointer_mut("/query_string/query") {
        for name in COLUMNS.map(|column| column.0).into_iter().chain(["no\\*"]) {
            *text = text.replace(&format!("{name}:"), &format!("{path}.{name}:"));
        }
        *text = text.replace("_exists_:", &format!("_exists_:{path}.")).replace("_id:", "");
    }
    match request {
        Value::Array(items) => items.iter_mut().for_each(|item| add_path(item, path)),
        Value::Object(members) if !members.contains_key("reverse_nested") => {
            for (name, mut value) in std::mem::take(members) {
                if name.ends_with("field") || name.ends_with("fields") || name == "_source" {
                    add_path_to_names(&mut value, path);
                }
                add_path(&mut value, path);
                // A function's `weight` is a number.
                let is_field = is_column(&name) && !value.is_number();
                members.insert(if is_field { format!("{path}.{name}") } else { name }, value);
            }
        }
        _ => {}
    }
}

fn add_path_to_names(names: &mut Value, path: &str) {
    match names {
        Value::Array(names) => names.iter_mut().for_each(|name| add_path_to_names(name, path)),
        Value::String(name) if name != "*" => *name = format!("{path}.{name}"),
        _ => {}
    }
}
