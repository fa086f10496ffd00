//! The bodies that come from SQL, which are held to stricter rules than OpenSearch's.
//!
//! There a search can drive an `UPDATE` or a `DELETE`, and any missing value becomes `null`. So a query
//! has no `null` anywhere, and an empty text is no body.
//!
//! `jsonb` keeps an object's members in an order of its own. The functions that take it mark the body,
//! and the parser refuses a marked one wherever that order could change the answer.

use snapdex_schema::Result;

use crate::Body;

/// The connector's `json_bodies.sql` adds this member too.
pub(crate) const JSONB_MEMBER: &str = "from_jsonb";

/// The text of a search's body, given the text of its `jsonb`.
pub fn mark_as_jsonb(text: &str) -> String {
    let Some(members) = text.strip_prefix('{') else { return text.into() };
    let comma = if members.starts_with('}') { "" } else { "," };
    format!(r#"{{"{JSONB_MEMBER}":true{comma}{members}"#)
}

impl Body {
    /// Reads the body of one of SQL's functions with `parse`.
    pub fn from_sql(text: &str, parse: impl FnOnce(&str) -> Result<Body>) -> Result<Body> {
        if text.trim().is_empty() {
            refuse!("the body is empty; to search every row, give '{{}}'");
        }
        parse(text).map(|body| Body { is_from_sql: true, ..body })
    }
}
