//! `dynamic_templates`, which map the columns that `properties` leaves out, and the members of JSON
//! columns that it lists without a type.
//!
//! They are applied once, to names and to the columns' types. OpenSearch applies them to the first
//! document that has a field, but here that row might be rolled back.

use serde_json::Value;
use snapdex_schema::analysis::AnchoredPattern;
use snapdex_schema::{Column, FieldType, Result};

use crate::options::{JsonOptions, array, check_pattern, choice, fits, object, single, text};
use crate::source::leads_into;

const OPTIONS: &str =
    "mapping match unmatch path_match path_unmatch match_mapping_type match_pattern";
const MAPPING_TYPES: [&str; 8] =
    ["*", "string", "long", "double", "boolean", "date", "object", "binary"];
/// Each may compile four regular expressions.
const MAX_TEMPLATES: usize = 256;

/// The templates of one mapping, in order.
pub struct Templates<'a>(Vec<Template<'a>>);

struct Template<'a> {
    mapping: &'a Value,
    /// `match_mapping_type`, unless any will do.
    mapping_type: Option<&'static str>,
    /// For the last part of a field's name.
    name: Condition<'a>,
    /// For its whole name.
    path: Condition<'a>,
}

struct Condition<'a> {
    must: Option<NamePattern<'a>>,
    must_not: Option<NamePattern<'a>>,
}

enum NamePattern<'a> {
    Simple(&'a str),
    Regex(AnchoredPattern),
}

impl<'a> Templates<'a> {
    pub fn read(templates: &'a Value) -> Result<Self> {
        let templates = array("dynamic_templates", templates)?;
        if templates.len() > MAX_TEMPLATES {
            refuse!("the mapping has too many [dynamic_templates]: the limit is {MAX_TEMPLATES}");
        }
        templates.iter().map(Template::read).collect::<Result<_>>().map(Self)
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
        let name = &column.name;
        Some(self.first(name, name, Some(matched))?.property(name, usual))
    }

    /// The same for a member of a JSON column. Its type is not known, so no `match_mapping_type` fits.
    pub fn of_member(&self, path: &str) -> Option<Value> {
        let name = path.rsplit('.').next().unwrap_or(path);
        Some(self.first(name, path, None)?.property(name, "keyword"))
    }

    /// The members of a JSON column that templates name in full.
    pub fn named_members(&self, column: &Column) -> impl Iterator<Item = &'a str> {
        self.0.iter().filter_map(move |template| match template.path.must {
            Some(NamePattern::Simple(path)) if !path.contains('*') => {
                leads_into(path, &column.name).then_some(path)
            }
            _ => None,
        })
    }

    /// Whether a `path_match` may fit members of a JSON column that nothing names.
    pub fn reach_into(&self, column: &Column) -> bool {
        let inside = format!("{}.", column.name);
        self.0.iter().filter_map(|it| it.path.must.as_ref()).any(|pattern| match pattern {
            NamePattern::Regex(_) => true,
            NamePattern::Simple(path) => path
                .split_once('*')
                .is_some_and(|(start, _)| start.starts_with(&inside) || inside.starts_with(start)),
        })
    }

    fn first(&self, name: &str, path: &str, mapping_type: Option<&str>) -> Option<&Template<'a>> {
        self.0.iter().find(|it| {
            it.mapping_type.is_none_or(|wanted| Some(wanted) == mapping_type)
                && it.name.holds(name)
                && it.path.holds(path)
        })
    }
}

impl<'a> Template<'a> {
    fn read(named: &'a Value) -> Result<Self> {
        let (name, template) = single("dynamic_templates", named)?;
        let options = JsonOptions::in_definition(name, template, OPTIONS)?;
        let mapping = options.require("mapping")?;
        object("mapping", mapping)?;
        let syntaxes = [("simple", false), ("regex", true)];
        let is_regex = options.read("match_pattern", |name, it| choice(name, it, &syntaxes))?;
        let pattern = |option| -> Result<_> {
            let Some(source) = options.read(option, text)? else { return Ok(None) };
            check_pattern(source)?;
            Ok(Some(match is_regex {
                Some(true) => NamePattern::Regex(AnchoredPattern::new(source)?),
                _ => NamePattern::Simple(source),
            }))
        };
        let types = MAPPING_TYPES.map(|it| (it, it));
        let mapping_type =
            options.read("match_mapping_type", |name, it| choice(name, it, &types))?;
        Ok(Template {
            mapping,
            mapping_type: mapping_type.filter(|&it| it != "*"),
            name: Condition { must: pattern("match")?, must_not: pattern("unmatch")? },
            path: Condition { must: pattern("path_match")?, must_not: pattern("path_unmatch")? },
        })
    }

    fn property(&self, name: &str, usual_type: &str) -> Value {
        let fill = |text: &str| text.replace("{dynamic_type}", usual_type).replace("{name}", name);
        let mut property = filled(self.mapping, &fill);
        if property.get("type").or(property.get("properties")).is_none() {
            property["type"] = usual_type.into();
        }
        property
    }
}

impl Condition<'_> {
    fn holds(&self, name: &str) -> bool {
        let matches = |pattern: &NamePattern| match pattern {
            NamePattern::Simple(pattern) => fits(pattern, name),
            NamePattern::Regex(pattern) => pattern.matches(name),
        };
        self.must.as_ref().is_none_or(matches) && !self.must_not.as_ref().is_some_and(matches)
    }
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
