//! Reads `settings.analysis`, and the options of a field that say how its strings are indexed.

use serde_json::{Map, Value, json};
use snapdex_schema::analysis::Analysis;
use snapdex_schema::{Field, FieldOptions, FieldType, Result};

use crate::options::{JsonOptions, choice, count, flag, text};

const OF_TEXT: &str = "analyzer search_analyzer search_quote_analyzer position_increment_gap \
    term_vector index_options fielddata";
const OF_KEYWORD: &str = "normalizer ignore_above";
/// The names of all these options, in groups.
pub const OPTIONS: [&str; 3] = [OF_TEXT, OF_KEYWORD, "index copy_to norms similarity format"];

/// A larger gap would soon run a long array out of positions.
const MAX_POSITION_GAP: usize = 10_000;

/// Takes the settings under `analysis.` out of all the settings, whose names are dotted.
pub fn take_analysis(settings: &mut Map<String, Value>) -> Result<Analysis> {
    let mut analysis = json!({});
    let names: Vec<_> = settings.keys().filter(|it| it.starts_with("analysis.")).cloned().collect();
    for name in &names {
        let value = settings.swap_remove(name).unwrap_or_default();
        match name.splitn(4, '.').collect::<Vec<_>>()[..] {
            [_, section, part, option] => analysis[section][part][option] = value,
            // PHP writes an empty object so.
            _ if value == json!([]) => {}
            _ => refuse!("the setting [{name}] must be an object"),
        }
    }
    Ok(if names.is_empty() { Analysis::default() } else { Analysis::new(&analysis)? })
}

pub fn read(name: &str, kind: FieldType, options: JsonOptions) -> Result<FieldOptions> {
    for (names, suited) in [(OF_TEXT, FieldType::Text), (OF_KEYWORD, FieldType::Keyword)] {
        // The standard analyser may be named for any type, where it does nothing.
        let is_given = |option: &&str| options.get(option).is_some_and(|it| it != "standard");
        if let Some(option) = names.split_whitespace().find(is_given).filter(|_| kind != suited) {
            refuse!("[{option}] of [{name}] is only for a {} field", suited.name());
        }
    }
    if kind != FieldType::Text {
        options.only("norms", "false")?;
    }
    options.only("fielddata", "false")?;
    // These only make OpenSearch's highlighting quicker.
    options.read("term_vector", text)?;
    let with_positions = [("positions", ()), ("offsets", ())];
    options.read("index_options", |name, value| choice(name, value, &with_positions))?;

    let position_gap = options.read("position_increment_gap", count)?;
    if position_gap > Some(MAX_POSITION_GAP) {
        refuse!("[position_increment_gap] of [{name}] must be at most {MAX_POSITION_GAP}");
    }
    let named = |option| options.read(option, text).map(|name| name.map(String::from));
    let targets = options.list("copy_to").iter().map(|it| text("copy_to", it).map(String::from));
    Ok(FieldOptions {
        analyzer: named("analyzer")?,
        search_analyzer: named("search_analyzer")?,
        search_quote_analyzer: named("search_quote_analyzer")?,
        position_gap: position_gap.map(|gap| gap as u32),
        similarity: named("similarity")?,
        normalizer: named("normalizer")?,
        ignore_above: options.read("ignore_above", count)?.map(|units| units as u32),
        omits_norms: kind == FieldType::Text && options.read("norms", flag)? == Some(false),
        is_unindexed: options.read("index", flag)? == Some(false),
        copy_to: targets.collect::<Result<_>>()?,
        ..FieldOptions::default()
    })
}

/// Adds the options that are not the defaults to a field's JSON.
pub fn print(options: &FieldOptions, property: &mut Value) {
    let members = [
        ("analyzer", json!(options.analyzer)),
        ("search_analyzer", json!(options.search_analyzer)),
        ("search_quote_analyzer", json!(options.search_quote_analyzer)),
        ("position_increment_gap", json!(options.position_gap)),
        ("similarity", json!(options.similarity)),
        ("normalizer", json!(options.normalizer)),
        ("ignore_above", json!(options.ignore_above)),
        ("format", json!(options.format)),
        ("norms", json!(options.omits_norms.then_some(false))),
        ("index", json!(options.is_unindexed.then_some(false))),
        ("copy_to", json!(Some(&options.copy_to).filter(|targets| !targets.is_empty()))),
    ];
    for (name, value) in members.into_iter().filter(|(_, value)| !value.is_null()) {
        property[name] = value;
    }
}

/// Gives the targets of each `copy_to`, and their multi-fields, the origins of the field that has it.
/// A copy is not copied on.
pub fn copy_origins(fields: &mut [Field]) -> Result<()> {
    let sources = fields.iter().filter(|field| !field.options.copy_to.is_empty());
    let mut copies = 0;
    for source in sources.cloned().collect::<Vec<_>>() {
        for target in &source.options.copy_to {
            if fields.iter().all(|field| field.name != *target) {
                refuse!("[{}] is copied to [{target}], which is not mapped", source.name);
            }
            let receives = |field: &&mut Field| {
                let suffix = field.name.strip_prefix(target.as_str());
                suffix.is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('.'))
            };
            for field in fields.iter_mut().filter(receives) {
                if !field.kind.is_string() {
                    refuse!(
                        "[copy_to] supports only text and keyword fields, not [{}]",
                        field.name
                    );
                }
                copies += source.origins.len();
                if copies > crate::limits::MAX_FIELDS {
                    refuse!("[copy_to] makes over {} copies", crate::limits::MAX_FIELDS);
                }
                field.origins.extend_from_slice(&source.origins);
                field.is_multi_valued = true;
            }
        }
    }
    Ok(())
}
