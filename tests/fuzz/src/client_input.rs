//! What HTTP clients send: bodies, query strings, and tokens.

use snapdex_link::Token;
use snapdex_protocol::map::KeyHash;
use snapdex_query::{AggregationParseCache, Body, ScrollId};

use crate::Target;
use crate::sample_index::{VIEWS, search};

pub const BODIES: &str = include_str!("../seeds/requests.ndjson");

/// A search's body, which is parsed, passed on as text, run and printed.
pub const REQUEST: Target = Target {
    name: "request",
    seeds: || BODIES.lines().map(Vec::from).collect(),
    run: |input| {
        let body = AggregationParseCache::default().parse(str::from_utf8(input).ok()?).ok()?;
        search(&Body::parse(&body.to_text()).ok()?, &*VIEWS, 0).ok().map(drop)
    },
};

/// The two languages of query strings. Further lines are the URL's other parameters.
pub const QUERY_STRING: Target = Target {
    name: "query-string",
    seeds: || {
        let lines = include_str!("../seeds/query-strings.txt").lines();
        lines.map(|line| line.replace(" & ", "\n").into()).collect()
    },
    run: |input| {
        let mut lines = str::from_utf8(input).ok()?.lines();
        let query = lines.next()?;
        let simple = serde_json::json!({"query": {"simple_query_string": {"query": query}}});
        let _ = search(&Body::parse(&simple.to_string()).ok()?, &*VIEWS, 0);

        let parameters = lines.filter_map(|line| line.split_once('=')).chain([("q", query)]);
        let mut body = Body::default();
        body.set_parameters(&Vec::from_iter(parameters.map(|(a, b)| (a.into(), b.into())))).ok()?;
        search(&body, &*VIEWS, 0).ok().map(drop)
    },
};

/// A snapshot's token, a key, or a scroll's id, whose next page is then searched for.
pub const TOKEN: Target = Target {
    name: "token",
    seeds: || {
        let scroll = ScrollId {
            token: "0123456789abcdef".repeat(2),
            body:
                r#"{"query": {"range": {"listed": {"gt": "now-1d/M"}}}, "sort": ["price", "_id"]}"#
                    .into(),
            has_own_sort: true,
            now_micros: 1 << 40,
            places: vec![("shop".into(), Some(r#"[1.99, "1"]"#.into()))],
            kind: snapdex_query::ScrollIdKind::Later,
            signature: None,
        };
        let encoded = postcard::to_stdvec(&scroll).expect("plain data always encodes");
        vec![scroll.encode().into(), encoded, scroll.token.into(), "sdx_0123".into()]
    },
    run: |input| {
        let text = String::from_utf8_lossy(input);
        if let Some(token) = Token::parse(&text) {
            assert_eq!(token.to_string(), text, "a token has one spelling");
            return Some(());
        }
        // A fuzzer makes little headway through Base64, so it may leave that out.
        let Some(scroll) = ScrollId::decode(&text).ok().or(postcard::from_bytes(input).ok()) else {
            return KeyHash::of(input).map(drop);
        };
        let body =
            Body::parse(&scroll.body).ok()?.after(scroll.places.first()?.1.as_deref()).ok()?;
        search(&body, &*VIEWS, scroll.now_micros).ok().map(drop)
    },
};
