//! The body of a search before it is bound to a mapping.
//!
//! URL parameters are folded into the body, so that its text is the whole request and can be
//! passed from node to node.

use std::sync::Arc;
use std::time::Duration;

use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};
use snapdex_schema::Result;

use crate::cached_aggregations::CachedAggregations;
use crate::lenient_json::read_object;
use crate::limits::{MAX_HIT_PAGE, MAX_RESULT_WINDOW};
use crate::options::{JsonOptions, count, expect_no_null, flag, list, member, text};

/// JSON within the limits on size and depth, not yet bound to a mapping.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Body {
    pub(crate) members: Map<String, Value>,
    /// The aggregations, if they came from the [cache](crate::AggregationParseCache). They are then
    /// `null` in `members`.
    pub(crate) known: Option<Arc<CachedAggregations>>,
    /// See [`Body::made_by_node`].
    pub(crate) is_from_node: bool,
    /// See [`Body::from_sql`].
    pub(crate) is_from_sql: bool,
}

/// The snapshot that a request names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PointInTime {
    /// The token.
    pub id: String,
    /// How much longer a pinned snapshot should be kept.
    pub keep_alive: Option<Duration>,
}

/// Parameters that tune a search in OpenSearch or format its response, and that we ignore.
const IGNORED_PARAMETERS: &[&str] = &[
    "allow_partial_search_results",
    "batched_reduce_size",
    "ccs_minimize_roundtrips",
    "max_concurrent_shard_requests",
    "pre_filter_shard_size",
    "preference",
    "pretty",
    "routing",
    "search_type",
    "stats",
    "track_total_hits",
];

/// Parameters that are flags of the body. One with no value is true.
const FLAG_PARAMETERS: &[&str] = &[
    "explain",
    "request_cache",
    "rest_total_hits_as_int",
    "seq_no_primary_term",
    "track_scores",
    "typed_keys",
    "version",
];

impl Body {
    /// Reads a JSON object. Blank text is `{}`.
    pub fn parse(text: &str) -> Result<Body> {
        let members = read_object(text)?;
        // The parser would be too late, since a page or a URL's parameter can replace a member.
        expect_no_null(&members)?;
        Ok(Body { members, ..Body::default() })
    }

    /// Marks it as a node's, and not a client's. Its window may then be as long as a later page of
    /// `snapdex.hits`, and its `search_after` is known not to fall between two rows that tie.
    pub fn made_by_node(self) -> Body {
        Body { is_from_node: true, ..self }
    }

    /// The snapshot that the request names, if it does.
    pub fn pit(&self) -> Result<Option<PointInTime>> {
        let Some(pit) = self.get("pit") else { return Ok(None) };
        let options = JsonOptions::new("pit", pit, "id keep_alive")?;
        Ok(Some(PointInTime {
            id: text("pit.id", options.require("id")?)?.to_owned(),
            keep_alive: options.read("keep_alive", text)?.map(parse_duration).transpose()?,
        }))
    }

    /// How long the request may wait, if it says.
    pub fn timeout(&self) -> Result<Option<Duration>> {
        let given = self.get("timeout").map(|timeout| text("timeout", timeout)).transpose()?;
        // That is how OpenSearch's clients say that they set none.
        given.filter(|&it| it != "-1").map(parse_duration).transpose()
    }

    /// `from` and `size`.
    pub fn window(&self) -> Result<(usize, usize)> {
        let read = |name, default| self.get(name).map_or(Ok(default), |value| count(name, value));
        let from = read("from", 0)?;
        let size = read("size", 10)?;
        let limit = if self.is_from_node { MAX_HIT_PAGE } else { MAX_RESULT_WINDOW };
        if from + size > limit {
            refuse!(
                "[from] + [size] is {}, and the limit is {limit}; page with [search_after]",
                from + size
            );
        }
        Ok((from, size))
    }

    /// Whether a client asks for the page after some hit.
    pub fn has_search_after(&self) -> bool {
        !self.is_from_node && self.get("search_after").is_some()
    }

    /// Whether it asks for suggestions and has no query or aggregation. As in OpenSearch, it then finds no rows.
    pub(crate) fn only_suggests(&self) -> bool {
        let has = |name| self.get(name).is_some();
        has("suggest")
            && self.known.is_none()
            && !["query", "aggs", "aggregations"].into_iter().any(has)
    }

    /// Whether `hits.total` is to be a number, and not an object.
    pub fn is_total_a_number(&self) -> Result<bool> {
        let name = "rest_total_hits_as_int";
        self.get(name).map_or(Ok(false), |value| flag(name, value))
    }

    /// Whether the response is to say where its time went.
    pub fn wants_profile(&self) -> Result<bool> {
        self.get("profile").map_or(Ok(false), |value| flag("profile", value))
    }

    /// Applies a URL's parameters as OpenSearch does. Each replaces what the body says, except that
    /// sort keys follow the body's. Of a repeated parameter, the last counts.
    pub fn set_parameters(&mut self, parameters: &[(String, String)]) -> Result<()> {
        let mut sort = None;
        let mut source = None;
        let mut includes = None;
        let mut excludes = None;
        let mut query_string = Map::new();
        for (name, value) in parameters {
            let value = value.as_str();
            match name.as_str() {
                flag if FLAG_PARAMETERS.contains(&flag) => {
                    let value = if value.is_empty() { "true" } else { value };
                    self.members.insert(name.clone(), value.into());
                }
                "size" | "from" | "timeout" => {
                    self.members.insert(name.clone(), value.into());
                }
                "docvalue_fields" | "stored_fields" => {
                    self.members.insert(name.clone(), items(value).collect());
                }
                "q" => _ = query_string.insert("query".to_owned(), value.into()),
                "df" => _ = query_string.insert("default_field".to_owned(), value.into()),
                "default_operator" | "analyzer" | "analyze_wildcard" | "lenient" => {
                    query_string.insert(name.clone(), value.into());
                }
                "sort" => sort = Some(value),
                "_source" => source = Some(value),
                "_source_includes" => includes = Some(value),
                "_source_excludes" => excludes = Some(value),
                name if IGNORED_PARAMETERS.contains(&name) => {}
                _ => refuse!("the parameter [{name}] is not supported"),
            }
        }
        if query_string.contains_key("query") {
            self.members.insert("query".to_owned(), json!({"query_string": query_string}));
        } else if let Some(name) = query_string.keys().next() {
            refuse!("[{name}] is a parameter only beside [q]");
        }
        if let Some(sort) = sort {
            let of_body = self.get("sort").map_or(&[][..], list).iter().cloned();
            let keys = of_body.chain(items(sort).map(sort_key)).collect();
            self.members.insert("sort".to_owned(), keys);
        }
        // The three parameters together replace all of the body's `_source`.
        if source == Some("false") {
            self.members.insert("_source".to_owned(), false.into());
        } else if source.or(includes).or(excludes).is_some() {
            let includes = includes.or(source.filter(|&names| names != "true"));
            let [includes, excludes] =
                [includes, excludes].map(|names| Value::from_iter(items(names.unwrap_or(""))));
            let source = json!({"includes": includes, "excludes": excludes});
            self.members.insert("_source".to_owned(), source);
        }
        Ok(())
    }

    /// Turns the body and the parameters of a `_count` into the search whose total is that count.
    pub fn into_count(mut self, parameters: &[(String, String)]) -> Result<Body> {
        JsonOptions::of("_count", &self.members, "query restriction pit timeout request_cache")?;
        if self.get("query").is_some() && parameters.iter().any(|(name, _)| name == "q") {
            refuse!("[_count] takes the parameter [q] or a [query] in its body, not both");
        }
        self.members.insert("size".to_owned(), 0.into());
        self.set_parameters(parameters)?;
        Ok(self)
    }

    /// The same search of only the rows that match `query`. Nothing in the body can widen that.
    pub fn restricted_to(mut self, query: Value) -> Body {
        let both = match self.get("restriction") {
            Some(own) => json!({"bool": {"filter": [query, own]}}),
            None => query,
        };
        self.members.insert("restriction".to_owned(), both);
        self
    }

    /// Text that parses back to the same body.
    pub fn to_text(&self) -> String {
        #[derive(Serialize)]
        #[serde(untagged)]
        enum JsonBodyMember<'a> {
            Read(&'a Value),
            Known(&'a RawValue),
        }
        let members = self.members.iter().map(|(name, value)| match (&self.known, name.as_str()) {
            (Some(known), "aggs" | "aggregations") => (name, JsonBodyMember::Known(&known.text)),
            _ => (name, JsonBodyMember::Read(value)),
        });
        let mut text = Vec::with_capacity(1024);
        let printed = serde_json::Serializer::new(&mut text).collect_map(members);
        printed.ok().and_then(|()| String::from_utf8(text).ok()).expect("JSON can be printed")
    }

    /// Text for a log. Whoever reads it must not be able to search at the request's snapshot.
    pub fn to_text_without_token(&self) -> String {
        if self.get("pit").is_none() {
            return self.to_text();
        }
        let mut body = self.clone();
        body.members.insert("pit".to_owned(), json!({}));
        body.to_text()
    }

    pub(crate) fn get(&self, name: &str) -> Option<&Value> {
        member(&self.members, name)
    }
}

/// The items of a list in a URL.
fn items(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim).filter(|item| !item.is_empty())
}

fn sort_key(text: &str) -> Value {
    text.rsplit_once(':').map_or_else(|| text.into(), |(field, order)| json!({field: order}))
}

/// Reads a length of time such as `500ms`, `30s`, `5m`, `2h` or `7d`, of up to a hundred years.
pub fn parse_duration(text: &str) -> Result<Duration> {
    const MAX_DURATION: Duration = Duration::from_secs(36_525 * 86_400);
    let (digits, unit) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    let unit_nanos: Option<u64> = match unit.to_ascii_lowercase().as_str() {
        "" if digits == "0" => Some(0),
        "nanos" => Some(1),
        "micros" => Some(1_000),
        "ms" => Some(1_000_000),
        "s" => Some(1_000_000_000),
        // A capital might mean months.
        "m" if unit == "m" => Some(60_000_000_000),
        "h" => Some(3_600_000_000_000),
        "d" => Some(86_400_000_000_000),
        _ => None,
    };
    let (Ok(count), Some(unit_nanos)) = (digits.parse::<u64>(), unit_nanos) else {
        refuse!("[{text}] is not a length of time; use a whole number and ms, s, m, h or d");
    };
    match count.checked_mul(unit_nanos).map(Duration::from_nanos) {
        Some(duration) if duration <= MAX_DURATION => Ok(duration),
        _ => refuse!("[{text}] is longer than the limit of a hundred years"),
    }
}
