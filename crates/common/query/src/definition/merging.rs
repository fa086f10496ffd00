//! Merges the body of `rebuild_index` into the one that the index has.
//!
//! Whatever the new body leaves out stays as it is. Above all, a mapping is inferred only if the new
//! body asks for that, since an inferred one shows every column.

use std::collections::HashSet;

use serde_json::{Map, Value};
use snapdex_schema::Result;

use super::inference::says_dynamic;
use super::{BODY_MEMBERS, flatten};
use crate::json::read_object;
use crate::options::{JsonOptions, member, object};

/// A whole body, as `create_index` takes it.
pub struct MergedBody {
    /// Its text.
    pub body: String,
    /// Whether its fields are the former body's. They must then still mean the columns that they did.
    pub keeps_fields: bool,
    /// Whether its `_source` has the former body's `includes` or `excludes`.
    keeps_source_names: bool,
}

impl MergedBody {
    /// Call it if the former body's names may mean other columns now, as after a restore.
    pub fn expect_own_source(&self) -> Result<()> {
        if self.keeps_source_names {
            refuse!(
                "the names in the index's [_source] may no longer mean the columns that they did; give \
                 its [includes] or [excludes] again in the body's [mappings]"
            );
        }
        Ok(())
    }
}

/// The body that has what `given` says, and otherwise what `former` does.
///
/// `aliases` are replaced as a whole. So are `mappings` that say which fields there are, apart from
/// `_source`; any others only change the options that they give. Settings are replaced one by one, and
/// a `null` resets one.
pub fn merge_bodies(former: &str, given: &str) -> Result<MergedBody> {
    if given.trim().is_empty() {
        refuse!("the body is empty; to keep the index's definition, leave the body out");
    }
    let given = read_object(given)?;
    let given = JsonOptions::of_definition("rebuild_index", &given, BODY_MEMBERS)?;
    let mut body = read_object(former)?;
    if let Some(aliases) = given.get("aliases") {
        body.insert("aliases".into(), aliases.clone());
    }
    if let Some(settings) = given.read("settings", object)? {
        let former = member(&body, "settings").map(|it| object("settings", it)).transpose()?;
        let merged = merge_settings(former.unwrap_or(&Map::new()), settings)?;
        body.insert("settings".into(), merged.into());
    }
    let mappings = given.read("mappings", object)?;
    let keeps_fields = !mappings.is_some_and(chooses_fields);
    let is_kept = |name: &str| {
        let former = body.get("mappings").map(|it| &it["_source"][name]);
        let given = mappings.and_then(|it| it.get("_source")).map(|it| &it[name]);
        former.is_some_and(|it| length(it) > 0) && given.is_none_or(Value::is_null)
    };
    let keeps_source_names = is_kept("includes") || is_kept("excludes");
    if let Some(mappings) = mappings {
        let former = member(&body, "mappings").and_then(Value::as_object);
        let mut merged = former.cloned().unwrap_or_default();
        merged.retain(|name, _| keeps_fields || name == "_source");
        let is_about_fields = |name: &str| matches!(name, "properties" | "dynamic_templates");
        for (name, value) in mappings {
            if !(is_about_fields(name) && (keeps_fields || value.is_null())) {
                merge_option(&mut merged, name, value);
            }
        }
        body.insert("mappings".into(), merged.into());
    }
    Ok(MergedBody { body: Value::from(body).to_string(), keeps_fields, keeps_source_names })
}

/// Whether `mappings` list their fields, or ask for them to be inferred.
fn chooses_fields(mappings: &Map<String, Value>) -> bool {
    let has_templates = member(mappings, "dynamic_templates").is_some_and(|it| length(it) > 0);
    member(mappings, "properties").is_some() || has_templates || says_dynamic(mappings)
}

/// The options of `_source` are replaced one by one too, so that enabling it shows no excluded column.
/// Nor does a `null`, which is what a missing value becomes in SQL.
fn merge_option(options: &mut Map<String, Value>, name: &str, value: &Value) {
    match (options.get_mut(name), value) {
        (_, Value::Null) if name == "_source" => {}
        (_, Value::Null) => _ = options.shift_remove(name),
        (Some(Value::Object(former)), Value::Object(given)) if name == "_source" => {
            former.extend(given.clone().into_iter().filter(|(_, value)| !value.is_null()));
        }
        _ => _ = options.insert(name.into(), value.clone()),
    }
}

/// The result has dotted names, so that it does not matter how either side spells a setting.
fn merge_settings(
    former: &Map<String, Value>,
    given: &Map<String, Value>,
) -> Result<Map<String, Value>> {
    let mut merged = Map::new();
    flatten("", former, &mut merged)?;
    let mut changes = Map::new();
    flatten("", given, &mut changes)?;

    let resets = changes.iter().filter(|(_, value)| value.is_null()).map(|(name, _)| name.as_str());
    let mut replaced = HashSet::<&str>::from_iter(resets);
    replaced.extend(changes.keys().filter_map(|name| redefined_part(name)));
    // Each order belongs to the field in its place.
    if let Some(fields) = changes.get("sort.field")
        && merged.get("sort.order").is_some_and(|orders| length(orders) != length(fields))
    {
        replaced.insert("sort.order");
    }
    merged.retain(|name, _| {
        let groups = name.match_indices('.').map(|(end, _)| &name[..end]);
        !groups.chain([name.as_str()]).any(|it| replaced.contains(it))
    });
    merged.extend(changes.into_iter().filter(|(_, value)| !value.is_null()));
    Ok(merged)
}

/// The analyser, filter or similarity that this setting defines anew. Its former options may not suit it.
fn redefined_part(setting: &str) -> Option<&str> {
    let (part, option) = setting.rsplit_once('.')?;
    let is_part =
        matches!(Vec::from_iter(part.split('.'))[..], ["analysis", _, _] | ["similarity", _]);
    (is_part && matches!(option, "type" | "tokenizer")).then_some(part)
}

fn length(list: &Value) -> usize {
    list.as_array().map_or(usize::from(!list.is_null()), Vec::len)
}
