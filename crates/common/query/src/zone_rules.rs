//! The rules of time zones. Editions of them differ, and a search must use its database's.
//!
//! Each program has one edition built in. Where the database's differs, the node that coordinates a search
//! puts that zone's rules into the body, so that every leaf parses it alike.

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use serde_json::{Value, json};
use snapdex_schema::Result;

use crate::Body;
use crate::derived_bodies::nested_members;
use crate::parse::wrapped_query;

/// The member of a body that has the rules, by the names that the body gives their zones.
pub(crate) const MEMBER: &str = "time_zone_rules";
/// The year 2200. Every zone has long been following one yearly rule by then.
const COMPARED_UNTIL: Timestamp = Timestamp::constant(7_258_118_400, 0);

/// The rules of one zone, as a TZif file in base 64.
#[derive(Clone, Debug)]
pub struct ZoneRules(String);

impl ZoneRules {
    /// The IANA's spelling of a zone's name. An offset has none.
    pub fn proper_name(name: &str) -> Option<String> {
        let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|it| *it != TimeZone::UTC)?;
        zone.iana_name().map(String::from)
    }

    /// The rules in a TZif file, unless they always give the same offset as the built-in zone `name`.
    pub fn unless_built_in(name: &str, tzif: &[u8]) -> Result<Option<ZoneRules>> {
        let zones = [crate::format::time_zone(name)?, read(name, tzif)?];
        let changes = zones.iter().flat_map(|zone| {
            let all = zone.following(Timestamp::MIN).map(|change| change.timestamp());
            all.take_while(|&at| at < COMPARED_UNTIL)
        });
        let mut instants = changes.chain([Timestamp::MIN]);
        let differ = instants.any(|at| zones[0].to_offset(at) != zones[1].to_offset(at));
        Ok(differ.then(|| ZoneRules(BASE64_STANDARD.encode(tzif))))
    }
}

/// The zone `name`, by the `rules` of a body or else by the built-in ones.
pub(crate) fn find(name: &str, rules: Option<&Value>) -> Result<TimeZone> {
    match rules.and_then(|it| it[name].as_str()) {
        Some(text) => read(name, &BASE64_STANDARD.decode(text).unwrap_or_default()),
        None => crate::format::time_zone(name),
    }
}

fn read(name: &str, tzif: &[u8]) -> Result<TimeZone> {
    match TimeZone::tzif(name, tzif) {
        Ok(zone) => Ok(zone),
        Err(error) => {
            refuse!("the database's rules for [time_zone] [{name}] are unreadable: {error}")
        }
    }
}

impl Body {
    /// Every `time_zone` in it.
    pub fn time_zones(&self) -> BTreeSet<String> {
        let zone = |(name, value): (&String, &Value)| {
            value.as_str().filter(|_| name == "time_zone").map(String::from)
        };
        let trees = self.members.values().chain(self.known.as_ref().map(|known| &known.tree));
        let mut zones = BTreeSet::new();
        for (name, value) in nested_members(trees) {
            zones.extend(zone((name, value)));
            if name == "wrapper"
                && let Ok(query) = wrapped_query(value)
            {
                zones.extend(nested_members([&query]).filter_map(zone));
            }
        }
        zones
    }

    /// The same body with just these rules, unless it needs none and has none.
    pub fn with_zone_rules(&self, rules: &BTreeMap<String, ZoneRules>) -> Option<Body> {
        if rules.is_empty() && self.get(MEMBER).is_none() {
            return None;
        }
        let mut members = self.members.clone();
        // Cached aggregations have been bound with the built-in rules.
        for (name, value) in &mut members {
            if let (Some(known), "aggs" | "aggregations") = (&self.known, name.as_str()) {
                *value = known.tree.clone();
            }
        }
        let rules = BTreeMap::from_iter(rules.iter().map(|(name, rules)| (name, &rules.0)));
        members.insert(MEMBER.into(), json!(rules));
        Some(Body { members, known: None, ..*self })
    }
}
