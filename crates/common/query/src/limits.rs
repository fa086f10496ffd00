//! What one request may ask for. Passing a limit is a 400.

use snapdex_schema::{Error, ErrorKind};

/// The size of a body.
pub const MAX_BODY_BYTES: usize = 4 << 20;
/// The size of a response. It must fit a message between processes.
pub const MAX_RESPONSE_BYTES: usize = 250 << 20;
/// The JSON values in a body, at all levels. Each takes about a hundred bytes once it is parsed.
pub const MAX_JSON_VALUES: usize = 5 * MAX_TERMS;
/// How deep a body's objects and arrays may nest.
pub const MAX_DEPTH: usize = 64;
/// The queries in a request, counting each analysed word as one.
pub const MAX_CLAUSES: usize = 1024;
/// The texts of a request, each times the most that its analyser can lengthen it.
pub const MAX_ANALYSED_BYTES: usize = 64 << 20;
/// The text of an `_analyze` that brings its own patterns, times the most that its analyser can
/// lengthen it. Finding all the matches of a pattern can take quadratic time.
pub const MAX_PATTERN_INPUT_BYTES: usize = 32 << 10;
/// The text of any `_analyze`. Some filters hold all its tokens at once.
pub const MAX_ANALYZE_TEXT_BYTES: usize = 128 << 10;
/// The tokens in a response of `_analyze`.
pub const MAX_ANALYZED_TOKENS: usize = 10_000;
/// The values in one `terms` or `ids` query, and all the terms that a request's words expand to.
pub const MAX_TERMS: usize = 65_536;
/// The copies of a request's queries that each `_name`, and the `filter` of a `hybrid`, call for.
pub const MAX_COPIED_QUERY_BYTES: usize = 16 << 20;
/// The `k` of a `knn` query.
pub const MAX_NEIGHBOURS: usize = 10_000;
/// The most that `from + size` may be.
pub const MAX_RESULT_WINDOW: usize = 10_000;
/// The same in a later page of `snapdex.hits`, whose hits have only keys and scores.
pub const MAX_HIT_PAGE: usize = 100_000;
/// The same in `top_hits` and `inner_hits`.
pub const MAX_INNER_RESULT_WINDOW: usize = 1000;
/// The clauses of a `hybrid`, and the items of a `rescore`.
pub const MAX_STAGED_QUERIES: usize = 16;
/// The keys of one `sort` or `order`, and the sources of one `composite`.
pub const MAX_KEYS: usize = 16;
/// The aggregations in a request, at all levels.
pub const MAX_AGGREGATIONS: usize = 256;
/// The buckets in a response: the members of every `buckets`, at all levels.
pub const MAX_BUCKETS: usize = 65_535;
/// The aggregations in a response, counting a sub-aggregation once in each of its buckets.
pub const MAX_RESULTS: usize = 1_000_000;
/// The shards of an index.
pub const MAX_SHARDS: u16 = 1024;
/// The fields of an index.
pub const MAX_FIELDS: usize = 1000;
/// The product of the boosts above a query, so that no score overflows.
pub const MAX_BOOST: f32 = 1e20;
/// The names in `_source`'s `includes`, and in its `excludes`.
pub const MAX_SOURCE_NAMES: usize = 1024;
/// A pattern for the names of fields, such as `title*`.
pub const MAX_PATTERN_BYTES: usize = 255;
/// A wildcard, a regular expression, a text in any case, or a word with typos.
pub const MAX_TERM_PATTERN_CHARS: usize = 1000;
/// The characters in the classes of a regular expression in any case, each of which is folded by itself.
pub const MAX_FOLDED_CHARS: usize = 10_000_000;
/// The automaton of one such pattern.
pub const MAX_AUTOMATON_BYTES: usize = 1 << 20;
/// The automata of all the patterns of a request's queries.
pub const MAX_REQUEST_AUTOMATON_BYTES: usize = 8 << 20;
/// The text of a `query_string` or a `simple_query_string`.
pub const MAX_QUERY_STRING_BYTES: usize = 128 << 10;
/// How deep the clauses of such a text may nest.
pub const MAX_QUERY_STRING_DEPTH: usize = 32;
/// The words of all the unfinished phrases that the suggesters of a request compare.
pub const MAX_SUGGEST_STEPS: usize = 1_000_000;
/// A name, a `missing` or a sub-aggregation's `meta`, which a response may repeat in every bucket.
pub const MAX_REPEATED_BYTES: usize = 255;
/// The `percents` of one `percentiles`.
pub const MAX_PERCENTS: usize = 1024;

/// The error for a row that is in more than [`MAX_BUCKETS`] groups of a `multi_terms`.
pub fn too_many_combinations() -> Error {
    ErrorKind::Invalid.because(format!(
        "a row's values in the fields of a [multi_terms] pass the limit of {MAX_BUCKETS} \
         combinations; page through them with [composite]"
    ))
}

/// The error for passing [`MAX_RESPONSE_BYTES`].
pub fn response_too_large() -> Error {
    ErrorKind::Invalid.because(format!(
        "the response, or one node's part of it, would pass the limit of {} MiB; ask for fewer \
         hits, fields or buckets at a time",
        MAX_RESPONSE_BYTES >> 20
    ))
}

/// The error for a key beyond [`ExactSteps::MAX_KEY`](crate::ExactSteps::MAX_KEY).
pub fn histogram_key_too_long() -> Error {
    ErrorKind::Invalid.because(
        "a key of a [histogram] passes the limit of 38 digits; give [interval] and [offset] with \
         fewer decimals",
    )
}
