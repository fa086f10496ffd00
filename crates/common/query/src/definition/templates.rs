//! `dynamic_templates`, which map the columns that `properties` leaves out.
//!
//! They are applied once, to the table's columns and their types. OpenSearch applies them to the first
//! document that has a field, but here that row might be rolled back.

use serde_json::Value;
use snapdex_schema::{Column, FieldType, Result};

use crate::options::{JsonOptions, array, check_pattern, choice, fits, object, single, text};
use crate::source::leads_into;

const PATTERNS: [(&str, bool); 4] =
    [("match", true), ("path_match", true), ("unmatch", false), ("path_unmatch", false)];
const OPTIONS: &str =
    "mapping match unmatch path_match path_unmatch match_mapping_type match_pattern";
const MAPPING_TYPES: [&str; 8] =
    ["*", "string", "long", "double", "boolean", "date", "object", "binary"];

/// The templates of one mapping, in order.
pub struct Templates<'a>(Vec<JsonOptions<'a>>);

impl<'a> Templates<'a> {
    pub fn read(templates: &'a Value) -> Result<Self> {
        let one = |named| {
            let (name, template) = single("dynamic_templates", named)?;
            let template = JsonOptions::new(name, template, OPTIONS)?;
            object("mapping", template.require("mapping")?)?;
            template.only("match_pattern", "simple")?;
            let types = MAPPING_TYPES.map(|it| (it, ()));
            template.read("match_mapping_type", |name, it| choice(name, it, &types))?;
            for (option, _) in PATTERNS {
                template.read(option, |name, it| check_pattern(text(name, it)?))?;
            }
            Ok(template)
        };
        array("dynamic_templates", templates)?.iter().map(one).collect::<Result<_>>().map(Self)
    }

    /// What the first template that fits makes of a column whose usual type is `kind`.
    pub fn of_column(&self, column: &Column, kind: FieldType) -> Option<Value> {
        let (matched, usual) = match kind {
            _ if column.kind.is_json() => ("object", "object"),
            _ if kind.is_string() => ("string", kind.name()),
            _ if kind.is_integer() => ("long", kind.name()),
            FieldType::Double | FieldType::Float | FieldType::ScaledFloat { .. } => {
                ("double", kind.name())
            }
            _ => (kind.name(), kind.name()),
        };
        let applies = |template: &&JsonOptions| {
            let given = |option| template.get(option).and_then(|it| text(option, it).ok());
            let is_met = |&(option, wanted): &(_, bool)| {
                given(option).is_none_or(|pattern| fits(pattern, &column.name) == wanted)
            };
            given("match_mapping_type")
                .is_none_or(|it| it == "*" || it.eq_ignore_ascii_case(matched))
                && PATTERNS.iter().all(is_met)
        };
        Some(property(*self.0.iter().find(applies)?, &column.name, usual))
    }

    /// The members of a JSON column that templates name, each with its property.
    pub fn of_members(&self, column: &Column) -> Result<Vec<(&'a str, Value)>> {
        let mut members = Vec::new();
        for &template in self.0.iter().filter(|_| column.kind.is_json()) {
            match template.read("path_match", text)?.filter(|it| leads_into(it, &column.name)) {
                Some(path) if path.contains('*') => refuse!(
                    "[path_match] does not support [{path}], since the members of the JSON column \
                     [{}] are not known; list them under its [properties]",
                    column.name
                ),
                Some(path) => {
                    let name = path.rsplit('.').next().unwrap_or(path);
                    members.push((path, property(template, name, "keyword")));
                }
                None => {}
            }
        }
        Ok(members)
    }
}

fn property(template: JsonOptions, name: &str, usual_type: &str) -> Value {
    let fill = |text: &str| text.replace("{dynamic_type}", usual_type).replace("{name}", name);
    let mut property = filled(template.get("mapping").expect("it was checked"), &fill);
    if property.get("type").is_none() {
        property["type"] = usual_type.into();
    }
    property
}

fn filled(value: &Value, fill: &dyn Fn(&str) -> String) -> Value {
    match value {
        Value::String(text) => fill(text).into(),
        Value::Array(items) => items.iter().map(|item| filled(item, fill)).collect(),
        Value::Object(members) => {
            members.iter().map(|(name, it)| (fill(name), filled(it, fill))).collect()
        }
        other => other.clone(),
    }
}
