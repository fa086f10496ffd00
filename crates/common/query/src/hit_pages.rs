//! The pages in which `snapdex.hits` reads any number of hits at one snapshot.
//!
//! SQL sends the caller's body with the member `hit_page`, which is empty at first, and then the `next`
//! of the last reply. That holds all that a page depends on, so any node can serve it. A reply is
//!
//! ```text
//! {"keys": ["7", "3"], "scores": [1.5, 0.25], "next": "…" or null}
//! ```
//!
//! The first page is the caller's own search, so whatever works in a search works within its window.
//! Later pages end the sort with `_id`, and use `search_after`. A caller can make up a `hit_page`, but
//! can ask nothing by it that it could not ask in the body.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use snapdex_schema::{ErrorKind, Result};

use crate::Body;
use crate::limits::{MAX_HIT_PAGE, MAX_RESULT_WINDOW};
use crate::options::{finite, list, text};

const MEMBER: &str = "hit_page";
/// It tells the parser to leave out what a query adds to its hits: names and inner hits.
pub(crate) const KEYS_ONLY_MEMBER: &str = "keys_and_scores_only";
const MIN_PAGE: usize = 100;
/// Pages grow until their responses have about this size.
const PAGE_BYTES: usize = 8 << 20;
/// The members that add to a response, and change no hit's key, score or place.
const UNUSED: &str = "highlight fields docvalue_fields stored_fields explain version \
    seq_no_primary_term profile rest_total_hits_as_int";
/// The members that `search_after` cannot go on from.
const UNPAGED: [&str; 1] = ["collapse"];

/// One page of a search's hits.
pub struct HitPage {
    /// The caller's search, for keys and scores alone.
    body: Body,
    place: Place,
}

/// How far the hits have been read.
#[derive(Serialize, Deserialize)]
struct Place {
    /// `now` is the same for every page, or rows could move from one to another.
    now_micros: i64,
    /// What is left of `from`.
    skip: u64,
    /// What is left of `size`.
    left: u64,
    page_size: usize,
    /// The sort values of the last hit, as JSON, unless this is the first page.
    after: Option<String>,
}

/// A node's reply, as SQL reads it.
#[derive(Deserialize)]
pub struct HitPageReply {
    /// Each hit's `_id`.
    pub keys: Vec<String>,
    /// Each hit's `_score`.
    pub scores: Vec<Option<f64>>,
    /// What to ask for the next page with, if there is one.
    pub next: Option<String>,
}

#[derive(Deserialize)]
struct JsonResponse<'a> {
    #[serde(borrow)]
    hits: JsonHits<'a>,
}

#[derive(Deserialize)]
struct JsonHits<'a> {
    total: JsonTotal,
    #[serde(borrow)]
    hits: Vec<JsonHit<'a>>,
}

#[derive(Deserialize)]
struct JsonTotal {
    value: u64,
}

#[derive(Deserialize)]
struct JsonHit<'a> {
    #[serde(borrow, rename = "_id")]
    id: &'a RawValue,
    #[serde(borrow, rename = "_score")]
    score: &'a RawValue,
    #[serde(borrow)]
    sort: Option<&'a RawValue>,
}

impl JsonHit<'_> {
    /// The values that order it before its key does, with commas between them.
    fn sort_values(&self) -> &str {
        let within_brackets = self.sort.and_then(|it| it.get().get(1..it.get().len() - 1));
        within_brackets.unwrap_or(self.score.get())
    }

    fn ties_with(&self, other: &JsonHit) -> bool {
        self.id.get() == other.id.get() && self.sort_values() == other.sort_values()
    }
}

impl Body {
    /// The request for the page that a reply's `next` stands for, or for the first if that is empty.
    pub fn for_hit_page(&self, next: &str) -> Result<Body> {
        let mut body = self.clone();
        if body.members.insert(MEMBER.into(), next.into()).is_some() {
            refuse!("the key [{MEMBER}] is repeated or reserved");
        }
        Ok(body)
    }

    /// The most hits that `snapdex.hits` returns for this search, if it has a `size`.
    pub fn hit_limit(&self) -> Result<Option<u64>> {
        self.unbounded_count("size")
    }

    /// Whether anything in it can keep a row from being a hit.
    pub fn has_conditions(&self) -> bool {
        let is_condition = |it: &Value| it.get("match_all").is_none();
        ["query", "post_filter"].into_iter().filter_map(|name| self.get(name)).any(is_condition)
    }

    fn unbounded_count(&self, name: &str) -> Result<Option<u64>> {
        let Some(value) = self.get(name) else { return Ok(None) };
        let number = finite(name, value)?;
        if number.fract() != 0.0 || number < 0.0 {
            refuse!("[{name}] must be a whole number from 0, not [{value}]");
        }
        Ok(Some(number as u64))
    }

    fn for_keys_and_scores(&self) -> Result<Body> {
        if self.get("stored_fields").is_some_and(|it| list(it).iter().any(|it| it == "_none_")) {
            refuse!("[stored_fields] cannot be [_none_] in snapdex.hits");
        }
        let mut body = self.for_later_pages();
        body.members.retain(|name, _| name != MEMBER && !UNUSED.split(' ').any(|it| it == name));
        body.members.extend([("_source".into(), false.into()), ("from".into(), 0.into())]);
        body.members.insert(KEYS_ONLY_MEMBER.into(), true.into());
        if let Some(Value::Object(collapse)) = body.members.get_mut("collapse") {
            collapse.remove("inner_hits");
        }
        if self.only_suggests() {
            body.members.insert("query".into(), json!({"match_none": {}}));
        }
        Ok(body)
    }
}

impl HitPage {
    /// The page that a body asks for, unless it is an ordinary search.
    pub fn of(body: &Body, now_micros: i64) -> Result<Option<HitPage>> {
        let Some(next) = body.get(MEMBER) else { return Ok(None) };
        let place = match text(MEMBER, next)? {
            "" => Place::first(body, now_micros)?,
            next => Place::decode(next)?,
        };
        Ok(Some(HitPage { body: body.for_keys_and_scores()?, place }))
    }

    /// The value of `now` in the search.
    pub fn now_micros(&self) -> i64 {
        self.place.now_micros
    }

    /// The search for this page.
    pub fn search(&self) -> Result<Body> {
        let mut body = self.body.clone();
        if let Some(after) = &self.place.after {
            body.end_sort_with_id();
            body = body.after(Some(after))?.made_by_node();
        }
        body.members.insert("size".into(), self.place.size().into());
        Ok(body)
    }

    /// Makes the page shorter, and returns whether it could. The pages that follow it grow again.
    pub fn shrink(&mut self) -> bool {
        let size = self.place.size();
        // The depth of a `hybrid` is the page's size, unless it is given.
        let can_page = self.unpaged_member().is_none() && self.body.expect_fixed_depth().is_ok();
        let can_shrink = size > MIN_PAGE && can_page;
        if can_shrink {
            self.place.page_size = (size / 4).max(MIN_PAGE);
        }
        can_shrink
    }

    /// The JSON of the [`HitPageReply`], given the response to [`HitPage::search`].
    pub fn reply(&self, response: &str) -> Result<String> {
        let parsed: JsonResponse = serde_json::from_str(response)
            .map_err(|_| ErrorKind::Unavailable.because("a node sent a malformed page"))?;
        let JsonHits { total, mut hits } = parsed.hits;
        // A `hybrid` with no depth has fused only a page of each query. With `collapse`, that need not
        // fill the page.
        if total.value.min(self.place.wanted()) > self.place.size() as u64 {
            self.body.expect_fixed_depth()?;
        }
        let has_more = hits.len() == self.place.size() && (hits.len() as u64) < self.place.wanted();
        let next = has_more.then(|| self.place_after(&mut hits, response.len())).transpose()?;

        let shown = hits.get(self.place.skip as usize..).unwrap_or_default();
        let keys = Vec::from_iter(shown.iter().map(|it| it.id.get())).join(",");
        let scores = Vec::from_iter(shown.iter().map(|it| it.score.get())).join(",");
        let next = Value::from(next.map(|it| it.encode()));
        Ok(format!(r#"{{"keys":[{keys}],"scores":[{scores}],"next":{next}}}"#))
    }

    /// Ends a full page, and returns where the next begins.
    fn place_after(&self, hits: &mut Vec<JsonHit>, response_bytes: usize) -> Result<Place> {
        if let Some(name) = self.unpaged_member() {
            refuse!(
                "snapdex.hits cannot page through a search with [{name}]; give a [size], so that \
                 [from] + [size] is at most {MAX_RESULT_WINDOW}"
            );
        }
        // A writer's snapshot can see one key twice, and `search_after` would skip the second row. So
        // the last hit is left to the next page, with any that tie with it.
        let size = hits.len();
        let Some(last) = hits.iter().rposition(|it| !it.ties_with(&hits[size - 1])) else {
            refuse!("snapdex.hits cannot page through {size} rows that have the same key");
        };
        hits.truncate(last + 1);
        let values = hits[last].sort_values();
        let after = match self.place.after {
            None => format!("[{values},{}]", hits[last].id),
            Some(_) => format!("[{values}]"),
        };
        let skipped = self.place.skip.min(hits.len() as u64);
        Ok(Place {
            now_micros: self.place.now_micros,
            skip: self.place.skip - skipped,
            left: self.place.left - (hits.len() as u64 - skipped),
            page_size: (2 * size).min(PAGE_BYTES / (response_bytes / size).max(1)),
            after: Some(after),
        })
    }

    fn unpaged_member(&self) -> Option<&'static str> {
        UNPAGED.into_iter().find(|name| self.body.get(name).is_some())
    }
}

impl Place {
    fn first(body: &Body, now_micros: i64) -> Result<Place> {
        let skip = body.unbounded_count("from")?.unwrap_or(0);
        if skip > 0 && body.has_search_after() {
            refuse!("[from] must be 0 with [search_after]");
        }
        if skip > 0 {
            body.expect_fixed_depth()?;
        }
        let left = body.hit_limit()?.unwrap_or(u64::MAX);
        Ok(Place { now_micros, skip, left, page_size: MAX_RESULT_WINDOW, after: None })
    }

    /// How many more hits must be read, if there are that many.
    fn wanted(&self) -> u64 {
        if self.left == 0 { 0 } else { self.skip.saturating_add(self.left) }
    }

    /// How many hits the page's search asks for.
    fn size(&self) -> usize {
        self.wanted().min(self.page_size.clamp(MIN_PAGE, MAX_HIT_PAGE) as u64) as usize
    }

    fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(postcard::to_stdvec(self).expect("plain data always encodes"))
    }

    fn decode(text: &str) -> Result<Place> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok();
        let Some(place) = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()) else {
            refuse!("[{MEMBER}] is only for snapdex.hits");
        };
        Ok(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads the pages of a search of these keys, on a node that refuses the sizes that it is told to.
    /// Returns the hits, and the size of each page.
    fn read(
        body: &str,
        keys: &[u64],
        is_refused: impl Fn(usize) -> bool,
    ) -> (Vec<u64>, Vec<usize>) {
        let body = Body::parse(body).unwrap();
        let mut found = Vec::new();
        let mut sizes = Vec::new();
        let mut next = Some(String::new());
        while let Some(place) = next {
            let asked = body.for_hit_page(&place).unwrap();
            let mut page = HitPage::of(&asked, sizes.len() as i64).unwrap().unwrap();
            assert_eq!(page.now_micros(), 0);
            while is_refused(sizes.len()) && page.shrink() {}
            let search = page.search().unwrap();
            let (_, size) = search.window().unwrap();
            let after = search.get("search_after").map(|it| it[1].as_str().unwrap());
            let after = after.map(|key| key.parse::<u64>().unwrap());
            let hits = keys.iter().filter(|&&key| Some(key) > after).take(size).map(|key| {
                let sort = after.map(|_| json!([1.0, key.to_string()]));
                json!({"_id": key.to_string(), "_score": 1.0, "sort": sort})
            });
            let hits = json!({"total": {"value": keys.len()}, "hits": Value::from_iter(hits)});
            let response = json!({"hits": hits}).to_string();
            let reply: HitPageReply =
                serde_json::from_str(&page.reply(&response).unwrap()).unwrap();
            found.extend(reply.keys.iter().map(|key| key.parse::<u64>().unwrap()));
            sizes.push(size);
            next = reply.next;
        }
        (found, sizes)
    }

    #[test]
    fn pages_grow_again_after_a_refusal() {
        let keys = Vec::from_iter(0..30_000);
        let (found, sizes) = read("{}", &keys, |page| page == 1);
        assert_eq!(found, keys);
        assert_eq!(sizes, [10_000, 100, 200, 400, 800, 1600, 3200, 6400, 12_800]);
    }

    #[test]
    fn a_refusal_never_changes_the_depth_of_a_hybrid() {
        let shrinks = |hybrid: Value| {
            let body = Body::parse(&json!({"query": {"hybrid": hybrid}}).to_string()).unwrap();
            HitPage::of(&body.for_hit_page("").unwrap(), 0).unwrap().unwrap().shrink()
        };
        assert!(!shrinks(json!({"queries": []})));
        assert!(shrinks(json!({"queries": [], "pagination_depth": 500})));
    }

    #[test]
    fn a_hybrid_is_not_cut_off_at_a_depth_that_nobody_chose() {
        let is_answered = |mut body: Value, total: u64| {
            body["query"] = json!({"hybrid": {}});
            let body = Body::parse(&body.to_string()).unwrap().for_hit_page("").unwrap();
            let response = json!({"hits": {"total": {"value": total}, "hits": []}});
            HitPage::of(&body, 0).unwrap().unwrap().reply(&response.to_string()).is_ok()
        };
        assert!(is_answered(json!({}), 10_000));
        assert!(!is_answered(json!({}), 10_001));
        assert!(is_answered(json!({"size": 20}), 10_001));
    }

    #[test]
    fn a_page_has_no_names_of_queries() {
        let body = Body::parse(r#"{"query": {"match_all": {"_name": "all"}}}"#).unwrap();
        let page = HitPage::of(&body.for_hit_page("").unwrap(), 0).unwrap().unwrap();
        let mapping = crate::parse_definition("t", &[], &[], "{}").unwrap().mapping;
        let request = crate::Request::parse(&page.search().unwrap(), &mapping, 0).unwrap();
        assert!(request.named_queries.is_empty());
    }

    #[test]
    fn a_key_that_is_seen_twice_is_returned_twice_wherever_a_page_ends() {
        for first in [0, 1] {
            let keys = Vec::from_iter((first..1000).map(|it| it / 2));
            assert_eq!(read("{}", &keys, |_| true).0, keys);
        }
    }

    #[test]
    fn from_and_size_count_across_pages() {
        let keys = Vec::from_iter(0..500);
        for (from, size) in [(0, 0), (7, 0), (0, 100), (99, 1), (99, 2), (250, 199), (600, 5)] {
            let body = json!({"from": from, "size": size}).to_string();
            let expected = Vec::from_iter(keys.iter().copied().skip(from).take(size));
            assert_eq!(read(&body, &keys, |_| true).0, expected, "{body}");
        }
    }
}
