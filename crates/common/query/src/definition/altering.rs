//! The changes that `alter_index` makes to an index without a rebuild.

use serde_json::{Map, Value};
use snapdex_schema::Result;

use super::{BODY_MEMBERS, merge_bodies, names, replicas};
use crate::json::read_object;
use crate::options::{JsonOptions, object};

const REPLICAS: &str = "number_of_replicas";

/// An index's body after `alter_index`, and the parts of its definition that can have changed.
pub struct AlteredBody {
    /// Its text.
    pub body: String,
    /// All its aliases.
    pub aliases: Vec<String>,
    /// Copies of each shard beyond the first.
    pub replicas: u16,
}

/// Merges `given` into `former`, unless it asks for anything but other aliases or more replicas.
/// The connector's `alterations.sql` refuses the same bodies.
pub fn alter_body(former: &str, given: &str) -> Result<AlteredBody> {
    if given.trim().is_empty() {
        refuse!("the body is empty; give [aliases] or [{REPLICAS}]");
    }
    let changes = read_object(given)?;
    let changes = JsonOptions::of_definition("alter_index", &changes, BODY_MEMBERS)?;
    let mut settings = Vec::new();
    if let Some(given) = changes.read("settings", object)? {
        list_settings("", given, &mut settings);
    }
    let mappings = changes.get("mappings").map(|_| "mappings");
    if let Some(name) = mappings.or(settings.iter().map(String::as_str).find(|&it| it != REPLICAS))
    {
        refuse!("snapdex.alter_index cannot change [{name}]; call snapdex.rebuild_index");
    }
    let before = AlteredBody::read(former.into())?.replicas;
    let altered = AlteredBody::read(merge_bodies(former, given)?.body)?;
    if altered.replicas < before {
        refuse!(
            "snapdex.alter_index cannot lower [{REPLICAS}] from {before}; call snapdex.rebuild_index"
        );
    }
    Ok(altered)
}

/// The dotted names of all the settings, even those that a build ignores.
fn list_settings(prefix: &str, settings: &Map<String, Value>, names: &mut Vec<String>) {
    for (name, value) in settings {
        let path = format!("{prefix}{name}");
        match value {
            Value::Object(inner) => list_settings(&format!("{path}."), inner, names),
            _ => names.push(path.strip_prefix("index.").unwrap_or(&path).into()),
        }
    }
}

impl AlteredBody {
    fn read(body: String) -> Result<AlteredBody> {
        let members = read_object(&body)?;
        let members = JsonOptions::of_definition("alter_index", &members, BODY_MEMBERS)?;
        let mut settings = Map::new();
        if let Some(given) = members.read("settings", object)? {
            super::flatten("", given, &mut settings)?;
        }
        settings.retain(|name, _| name == REPLICAS);
        let replicas = replicas(JsonOptions::of_definition("settings", &settings, REPLICAS)?)?;
        Ok(AlteredBody { aliases: names::aliases(members)?, replicas, body })
    }
}
