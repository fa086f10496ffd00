//! Parses OpenSearch's request bodies into small typed trees.
//!
//! The index and the oracle must give the same answer without sharing any counting code. So all
//! interpretation of a request happens here, once: names become ids, text is analysed, bounds take
//! their field's type, and equivalent forms become one. `query/README.md` says what a [`Request`]
//! means, down to the order of the float operations.
//!
//! Text is first parsed into a [`Body`], which is enough to find the snapshot. The snapshot decides
//! which mapping applies, and with that mapping the body becomes a [`Request`].

/// Returns from the function with a 400 and this reason.
macro_rules! refuse {
    ($($reason:tt)*) => {
        return Err(snapdex_schema::ErrorKind::Invalid.because(format!($($reason)*)))
    };
}

mod analyze;
mod body;
mod cached_aggregations;
mod definition;
mod derived_bodies;
mod explanation;
mod format;
mod hashing;
mod hit_pages;
mod json;
mod lenient_json;
pub mod limits;
mod options;
mod parse;
mod parse_cache;
mod pattern;
mod request;
mod row_condition;
mod scroll_id;
mod source;
mod sql_bodies;
mod suggest;
mod zone_rules;

pub use analyze::analyze;
pub use body::{Body, PointInTime, parse_duration};
pub use definition::{
    AlteredBody, InferredBody, MergedBody, alter_body, body_json, check_definition,
    expect_known_exclusions, index_name_setting, infer_mapping, mapping_json, merge_bodies,
    parse_definition, rename_column, widen_fields,
};
pub use explanation::{Explanation, ScoreEvidence, TermEvidence, explain};
pub use format::Format;
pub use hit_pages::{HitPage, HitPageReply};
pub use json::read_object;
pub use options::{check_pattern, fits};
pub use parse::{ParseStep, RangedKeywords, key_filter};
pub use parse_cache::AggregationParseCache;
pub use pattern::{PatternState, TermPattern};
pub use request::*;
pub use row_condition::{ColumnTest, RowCondition};
pub use scroll_id::{ScrollId, ScrollIdKind};
pub use snapdex_schema::date::{CalendarUnit, DateBucketing, DateInterval, iso_8601};
use snapdex_schema::decimal;
pub use source::{SourceColumn, array_value, real_json};
pub use sql_bodies::mark_as_jsonb;
pub use suggest::{CountAnswer, CountQuestion, Suggest, SuggestProgress, TermCounts};
pub use zone_rules::ZoneRules;
