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
use crate::json::read_object;
use crate::options::{JsonOptions, member, text};

/// JSON within the limits on size and depth, not yet bound to a mapping.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Body {
    pub(crate) members: Map<String, Value>,
    /// The aggregations, if they came from the [cache](crate::AggregationParseCache). They are then
    /// `null` in `members`.
    pub(crate) known: Option<Arc<CachedAggregations>>,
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
    "allow_no_indices",
    "allow_partial_search_results",
    "batched_reduce_size",
    "ccs_minimize_roundtrips",
    "error_trace",
    "expand_wildcards",
    "human",
    "ignore_throttled",
    "max_concurrent_shard_requests",
    "pre_filter_shard_size",
    "preference",
    "pretty",
    "search_type",
    "track_total_hits",
];

impl Body {
    /// Reads a JSON object. Blank text is `{}`.
    pub fn parse(text: &str) -> Result<Body> {
        read_object(text).map(|members| Body { members, known: None })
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
        self.get("timeout").map(|timeout| parse_duration(text("timeout", timeout)?)).transpose()
    }

    /// Applies a URL parameter, which wins over what the body says.
    pub fn set_parameter(&mut self, name: &str, value: &str) -> Result<()> {
        let items = || value.split(',').map(str::trim);
        let (member, value) = match name {
            "size" | "from" | "timeout" => (name, value.into()),
            "typed_keys" | "track_scores" | "request_cache" if value.is_empty() => {
                (name, true.into())
            }
            "typed_keys" | "track_scores" | "request_cache" => (name, value.into()),
            "sort" => (name, items().map(sort_key).collect()),
            "_source" if matches!(value, "" | "true" | "false") => {
                (name, (value != "false").into())
            }
            "_source" | "_source_includes" => {
                ("_source", self.source_with("includes", items().collect()))
            }
            "_source_excludes" => ("_source", self.source_with("excludes", items().collect())),
            "ignore_unavailable" | "rest_total_hits_as_int" if value == "false" => return Ok(()),
            _ if IGNORED_PARAMETERS.contains(&name) => return Ok(()),
            _ => refuse!("the parameter [{name}] is not supported"),
        };
        self.members.insert(member.to_owned(), value);
        Ok(())
    }

    /// Turns the body of a `_count` into the search whose total is that count.
    pub fn into_count(mut self) -> Result<Body> {
        JsonOptions::of("_count", &self.members, "query pit timeout request_cache")?;
        self.members.insert("size".to_owned(), 0.into());
        Ok(self)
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

    fn get(&self, name: &str) -> Option<&Value> {
        member(&self.members, name)
    }

    /// Takes `_source` out of the body, and sets one of its lists. It must not be copied, because a
    /// URL may repeat the parameter thousands of times.
    fn source_with(&mut self, side: &str, patterns: Value) -> Value {
        let mut source = match self.members.get_mut("_source").map(Value::take) {
            Some(source @ Value::Object(_)) => source,
            Some(includes @ (Value::Array(_) | Value::String(_))) => json!({"includes": includes}),
            _ => json!({}),
        };
        source[side] = patterns;
        source
    }
}

fn sort_key(text: &str) -> Value {
    text.rsplit_once(':').map_or_else(|| text.into(), |(field, order)| json!({field: order}))
}

/// Reads a length of time such as `500ms`, `30s`, `5m`, `2h` or `7d`, of up to a hundred years.
pub fn parse_duration(text: &str) -> Result<Duration> {
    const MAX_DURATION: Duration = Duration::from_secs(36_525 * 86_400);
    let (digits, unit) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    let unit_nanos: Option<u64> = match unit {
        "" if digits == "0" => Some(0),
        "nanos" => Some(1),
        "micros" => Some(1_000),
        "ms" => Some(1_000_000),
        "s" => Some(1_000_000_000),
        "m" => Some(60_000_000_000),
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A URL can repeat the parameter thousands of times, and the body's member can have megabytes.
    #[test]
    fn a_source_parameter_does_not_copy_the_bodys_source() {
        let mut body = Body::parse(r#"{"_source": {"excludes": ["a", "b"]}}"#).unwrap();
        let excludes =
            |body: &Body| body.members["_source"]["excludes"].as_array().unwrap().as_ptr();
        let before = excludes(&body);
        body.set_parameter("_source", "c").unwrap();
        assert_eq!(excludes(&body), before);
    }
}
