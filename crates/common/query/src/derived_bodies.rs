//! The searches that a scroll, or a search of several indexes, is made of.

use serde_json::{Value, json};
use snapdex_schema::Result;

use crate::Body;
use crate::json::read_member;
use crate::options::{list, text};

/// The members whose answers do not depend on the page.
const BESIDE_HITS: [&str; 3] = ["aggs", "aggregations", "suggest"];

impl Body {
    /// Makes it the search of a scroll. Returns whether there was a sort.
    pub fn prepare_to_scroll(&mut self) -> Result<bool> {
        self.expect_none_of(&["pit", "search_after", "collapse"], "in a scroll")?;
        self.expect_fixed_depth()?;
        if !matches!(self.window()?, (0, 1..)) {
            refuse!("a scroll takes no [from], and its [size] must be at least 1");
        }
        Ok(self.end_sort_with_id())
    }

    /// Ends the sort with `_id`, so that `search_after` can go on from any hit. Returns whether
    /// there was a sort.
    pub(crate) fn end_sort_with_id(&mut self) -> bool {
        let given = self.get("sort").map_or(&[][..], list).iter();
        let mut keys = Vec::from_iter(
            given.filter(|it| it.as_object().is_none_or(|it| !it.is_empty())).cloned(),
        );
        let had_sort = !keys.is_empty();
        keys.extend((!had_sort).then(|| "_score".into()));
        keys.push("_id".into());
        self.members.insert("sort".into(), keys.into());
        had_sort
    }

    /// The same search for its hits alone.
    pub fn for_later_pages(&self) -> Body {
        let members = self.members.iter().filter(|(name, _)| !BESIDE_HITS.contains(&name.as_str()));
        Body {
            members: members.map(|(name, it)| (name.clone(), it.clone())).collect(),
            known: None,
            ..*self
        }
    }

    /// The same search after a hit, whose sort values are given as JSON.
    pub fn after(&self, sort_values: Option<&str>) -> Result<Body> {
        let mut body = self.clone();
        match sort_values.map(read_member) {
            None => body.members.shift_remove("search_after"),
            Some(None) => refuse!("the sort values to go on from are malformed"),
            Some(Some(values)) => body.members.insert("search_after".into(), values),
        };
        Ok(body)
    }

    /// The same search with `_index` at the end of its sort, if `search_after` has a name after the
    /// values of the sort's own keys.
    pub fn sorted_by_index_of_last_hit(&self) -> Option<Body> {
        let (name, values) = self.get("search_after")?.as_array()?.split_last()?;
        let keys = list(self.get("sort")?);
        let key_count: usize = keys.iter().map(|it| it.as_object().map_or(1, |it| it.len())).sum();
        (name.is_string() && values.len() == key_count && key_count > 0).then(|| {
            let mut body = self.clone();
            body.members.insert("sort".into(), [keys, &["_index".into()]].concat().into());
            body
        })
    }

    /// The search for the row that `search_after` goes on from, whose `_id` is at this place in it, and
    /// for any second row with that key.
    pub fn for_last_hit(&self, place_of_id: usize) -> Body {
        let id = self.get("search_after").map(|values| &values[place_of_id]);
        let of_id = json!({"ids": {"values": [id]}});
        let filters = Vec::from_iter(self.get("post_filter").into_iter().chain([&of_id]));
        let mut body = self.for_later_pages();
        body.members.extend([
            ("post_filter".into(), json!({"bool": {"filter": filters}})),
            ("size".into(), 2.into()),
        ]);
        body.members.shift_remove("search_after");
        body
    }

    /// Refuses what cannot be put together from the answers of several indexes.
    pub fn expect_to_suit_several_indexes(&self) -> Result<()> {
        const PLACE: &str = "in a search of several indexes";
        if self.members_of_aggregations().any(|(name, _)| name == "top_hits") {
            refuse!("[top_hits] is not supported {PLACE}");
        }
        if self.hybrid().is_some() {
            refuse!("[hybrid] is not supported {PLACE}");
        }
        self.expect_none_of(&["collapse", "suggest", "rescore"], PLACE)
    }

    /// The `field` of every aggregation.
    pub fn aggregated_fields(&self) -> Vec<&str> {
        let fields = self.members_of_aggregations().filter(|&(name, _)| name == "field");
        fields.filter_map(|(name, field)| text(name, field).ok()).collect()
    }

    /// The members of all the objects within `aggs`.
    fn members_of_aggregations(&self) -> impl Iterator<Item = (&String, &Value)> {
        let cached = self.known.as_ref().map(|known| &known.tree);
        nested_members(cached.or(self.get("aggs")).or(self.get("aggregations")))
    }

    /// The search for all the hits up to the end of the page.
    pub fn for_hits_up_to_page(&self) -> Result<Body> {
        let (from, size) = self.window()?;
        let mut body = self.for_later_pages();
        body.members.extend([("from".into(), 0.into()), ("size".into(), (from + size).into())]);
        Ok(body)
    }

    /// Refuses a `hybrid` whose list of hits would depend on the size of each page.
    pub(crate) fn expect_fixed_depth(&self) -> Result<()> {
        if self.hybrid().is_some_and(|it| it.get("pagination_depth").is_none()) {
            refuse!("[hybrid] needs a [pagination_depth] to be paged, the same on every page");
        }
        Ok(())
    }

    fn hybrid(&self) -> Option<&Value> {
        self.get("query")?.get("hybrid")
    }

    fn expect_none_of(&self, names: &[&str], place: &str) -> Result<()> {
        if let Some(name) = names.iter().find(|name| self.get(name).is_some()) {
            refuse!("[{name}] is not supported {place}");
        }
        Ok(())
    }
}

/// The members of all the objects within these trees.
pub(crate) fn nested_members<'a>(
    trees: impl IntoIterator<Item = &'a Value>,
) -> impl Iterator<Item = (&'a String, &'a Value)> {
    let mut unread = Vec::from_iter(trees);
    let values = std::iter::from_fn(move || {
        let value = unread.pop()?;
        unread.extend(value.as_array().into_iter().flatten());
        unread.extend(value.as_object().into_iter().flat_map(|members| members.values()));
        Some(value)
    });
    values.filter_map(Value::as_object).flatten()
}
