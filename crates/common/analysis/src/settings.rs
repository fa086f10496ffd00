//! An index's `settings.analysis`, and the analysers that it defines.

use std::fmt;
use std::sync::{Arc, LazyLock, OnceLock};

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value, json};

use crate::char_filter::CharFilter;
use crate::filter::{self, Filter};
use crate::options::Options;
use crate::tokenizer::Tokenizer;
use crate::{Analyzer, Result, built_in};

const SECTIONS: [&str; 5] = ["analyzer", "normalizer", "tokenizer", "filter", "char_filter"];
/// The definitions in one section.
const MAX_DEFINITIONS: usize = 256;
/// The token filters of one analyser, and its character filters.
const MAX_FILTERS: usize = 64;
/// The size of the settings, which every segment and every node's map holds.
const MAX_SETTINGS_BYTES: usize = 1 << 20;
/// The same, counting a definition once for each analyser that uses it. It bounds their memory.
const MAX_USED_BYTES: usize = 8 << 20;
/// The most that a normalizer may multiply a length by. A `terms` query holds all its output.
const MAX_NORMALIZER_GROWTH: usize = 100;
const DEFAULT_POSITION_GAP: usize = 100;

/// The analysers and normalizers of an index. It is stored as its settings, and cheap to clone.
#[derive(Clone, Default)]
pub struct Analysis(Arc<Settings>);

#[derive(Default)]
struct Settings {
    /// Empty if there are none.
    json: String,
    /// Most copies that are read back, such as a segment's, are never used.
    compiled: OnceLock<Result<Compiled>>,
}

#[derive(Default)]
struct Compiled {
    analyzers: HashMap<String, Analyzer>,
    normalizers: HashMap<String, Analyzer>,
}

/// Makes the parts that settings define or name.
struct Compiler<'a> {
    settings: &'a Value,
    used_bytes: std::cell::Cell<usize>,
}

impl Analysis {
    /// Checks the value of `settings.analysis`.
    pub fn new(settings: &Value) -> Result<Analysis> {
        let analysis = Analysis::of_json(settings.to_string());
        analysis.check()?;
        Ok(analysis)
    }

    fn of_json(json: String) -> Analysis {
        Analysis(Arc::new(Settings { json, compiled: OnceLock::new() }))
    }

    /// Checks settings that come from another process.
    pub fn check(&self) -> Result<()> {
        self.compiled().map(drop)
    }

    /// The settings, or `null` if there are none.
    pub fn settings(&self) -> Value {
        serde_json::from_str(&self.0.json).unwrap_or_default()
    }

    /// Whether the settings define an analyser of this name.
    pub fn defines(&self, name: &str) -> bool {
        !self.0.json.is_empty() && self.compiled().is_ok_and(|it| it.analyzers.contains_key(name))
    }

    /// An analyser that the settings define, or a built-in one.
    pub fn analyzer(&self, name: &str) -> Result<&Analyzer> {
        static BUILT_IN: LazyLock<HashMap<&str, OnceLock<Analyzer>>> = LazyLock::new(|| {
            let names = [built_in::OTHERS, built_in::SNOWBALL_LANGUAGES].map(|it| it.split(' '));
            names.into_iter().flatten().map(|name| (name, OnceLock::new())).collect()
        });
        if self.defines(name) {
            return Ok(&self.compiled()?.analyzers[name]);
        }
        let name = if name == "default" { "standard" } else { name };
        let Some(built_in) = BUILT_IN.get(name) else {
            refuse!("the analyzer [{name}] is not defined, or not supported")
        };
        Ok(built_in.get_or_init(|| {
            let analyzer = Compiler::new(&Value::Null).analyzer(name, &json!({"type": name}));
            analyzer.expect("a built-in analyser is valid")
        }))
    }

    /// A normalizer that the settings define, or the built-in `lowercase`.
    pub fn normalizer(&self, name: &str) -> Result<&Analyzer> {
        static LOWERCASE: LazyLock<Analyzer> = LazyLock::new(|| {
            let definition = json!({"filter": "lowercase"});
            let normalizer = Compiler::new(&Value::Null).normalizer("lowercase", &definition);
            normalizer.expect("the built-in normalizer is valid")
        });
        match self.compiled()?.normalizers.get(name) {
            Some(normalizer) => Ok(normalizer),
            None if name == "lowercase" => Ok(&LOWERCASE),
            None => refuse!("the normalizer [{name}] is not defined"),
        }
    }

    /// An analyser from a `tokenizer`, `filter` and `char_filter`, which may name the settings'.
    pub fn custom(&self, definition: &Value) -> Result<Analyzer> {
        Compiler::new(&self.settings()).analyzer("_analyze", definition)
    }

    fn compiled(&self) -> Result<&Compiled> {
        let compile = || match self.0.json.len() {
            0 => Ok(Compiled::default()),
            1..=MAX_SETTINGS_BYTES => Compiler::new(&self.settings()).all(),
            bytes => refuse!("[analysis] has {bytes} bytes, and the limit is {MAX_SETTINGS_BYTES}"),
        };
        self.0.compiled.get_or_init(compile).as_ref().map_err(Clone::clone)
    }
}

impl<'a> Compiler<'a> {
    fn new(settings: &'a Value) -> Self {
        Compiler { settings, used_bytes: Default::default() }
    }

    fn all(&self) -> Result<Compiled> {
        let options = Options::new("analysis", self.settings)?;
        let mut compiled = Compiled::default();
        for section in SECTIONS {
            let none = Map::new();
            let definitions = match options.get(section) {
                Some(Value::Object(definitions)) if definitions.len() <= MAX_DEFINITIONS => {
                    definitions
                }
                // PHP writes an empty object so.
                Some(Value::Array(items)) if items.is_empty() => &none,
                None => &none,
                _ => {
                    refuse!("[{section}] must be an object of up to {MAX_DEFINITIONS} definitions")
                }
            };
            for (name, definition) in definitions {
                // A part that no analyser uses is checked all the same.
                let user = match section {
                    "analyzer" => {
                        compiled.analyzers.insert(name.clone(), self.analyzer(name, definition)?);
                        continue;
                    }
                    "normalizer" => {
                        compiled
                            .normalizers
                            .insert(name.clone(), self.normalizer(name, definition)?);
                        continue;
                    }
                    "tokenizer" => json!({"tokenizer": name}),
                    _ => json!({"tokenizer": "whitespace", section: [name]}),
                };
                self.analyzer(name, &user)?;
            }
        }
        options.finish()?;
        Ok(compiled)
    }

    fn analyzer(&self, name: &str, definition: &Value) -> Result<Analyzer> {
        let options = Options::new(name, definition)?;
        let analyzer = match options.text("type")? {
            None | Some("custom") => {
                let Some(tokenizer) = options.get("tokenizer") else {
                    refuse!("the analyzer [{name}] needs a [type] or a [tokenizer]")
                };
                // ElasticPress sets this, and it does nothing.
                options.get("language");
                self.chain(tokenizer, &options, None)?
            }
            Some(kind) => {
                let definition_of_type = built_in::definition(kind, &options)?;
                let is_plain = definition.as_object().is_some_and(|members| members.len() == 1);
                let analyzer = Compiler::new(&Value::Null).analyzer(name, &definition_of_type)?;
                Analyzer { is_standard: kind == "standard" && is_plain, ..analyzer }
            }
        };
        options.finish()?;
        Ok(analyzer)
    }

    fn normalizer(&self, name: &str, definition: &Value) -> Result<Analyzer> {
        let options = Options::new(name, definition)?;
        if options.text("type")?.is_some_and(|kind| kind != "custom") {
            refuse!("the normalizer [{name}] supports [type] only as [custom]");
        }
        let tokenizer = json!({"type": "keyword"});
        let normalizer = self.chain(&tokenizer, &options, Some(filter::NORMALIZING))?;
        options.finish()?;
        if normalizer.growth() > MAX_NORMALIZER_GROWTH {
            refuse!("[{name}] could make a keyword over {MAX_NORMALIZER_GROWTH} times as long");
        }
        if normalizer.stacks() {
            refuse!("the normalizer [{name}] must make one term of a value, and makes several");
        }
        Ok(normalizer)
    }

    /// An analyser of this tokenizer and the filters among the options. `allowed` limits their types.
    fn chain(
        &self,
        tokenizer: &Value,
        options: &Options,
        allowed: Option<&str>,
    ) -> Result<Analyzer> {
        let mut filters = Vec::new();
        let tokenizer = self.part("tokenizer", tokenizer, |kind, options| {
            if kind == "lowercase" {
                filters.push(filter::new(kind, &Options::none(kind))?);
            }
            Tokenizer::new(kind, options)
        })?;
        let position_gap = options.count("position_increment_gap", 0, DEFAULT_POSITION_GAP)? as u32;
        let mut analyzer = Analyzer {
            char_filters: Vec::new(),
            tokenizer: Arc::new(tokenizer),
            normalizing_filters: filters.clone(),
            filters,
            is_standard: false,
            with_shingles: Default::default(),
            position_gap,
        };
        for filter in listed(options, "char_filter")? {
            analyzer.char_filters.push(Arc::new(self.part(
                "char_filter",
                &filter,
                CharFilter::new,
            )?));
        }
        analyzer.check_growth(options.name)?;
        for filter in listed(options, "filter")? {
            let filter = self.part("filter", &filter, |kind, own| {
                if allowed.is_some_and(|kinds| kinds.split(' ').all(|it| it != kind)) {
                    refuse!(
                        "the normalizer [{}] cannot have the filter [{}]",
                        options.name,
                        own.name
                    );
                }
                let filter = token_filter(kind, own, &analyzer)?;
                if filter::NORMALIZING.split(' ').any(|it| it == kind) {
                    analyzer.normalizing_filters.push(filter.clone());
                }
                Ok(filter)
            })?;
            analyzer.filters.push(filter);
            analyzer.check_growth(options.name)?;
        }
        Ok(analyzer)
    }

    /// Makes a part from its type and options. `reference` is a definition, the name of one in this
    /// section of the settings, or a type.
    fn part<T>(
        &self,
        section: &str,
        reference: &Value,
        make: impl FnOnce(&str, &Options) -> Result<T>,
    ) -> Result<T> {
        let (name, definition) = match reference.as_str() {
            Some(name) => match self.settings[section].get(name) {
                Some(definition) => (name, definition),
                None => return make(name, &Options::none(name)),
            },
            None => (reference["type"].as_str().unwrap_or(section), reference),
        };
        self.used_bytes.update(|bytes| bytes + definition.to_string().len());
        if self.used_bytes.get() > MAX_USED_BYTES {
            refuse!("the analysers use over {MAX_USED_BYTES} bytes of definitions between them");
        }
        let options = Options::new(name, definition)?;
        let part = make(options.require("type")?, &options)?;
        options.finish()?;
        Ok(part)
    }
}

/// The filters of one kind that an analyser lists.
fn listed(options: &Options, option: &'static str) -> Result<Vec<Value>> {
    let filters = match options.get(option) {
        Some(Value::Array(items)) => items.clone(),
        _ => options.list(option)?.into_iter().flatten().map(Value::from).collect(),
    };
    if filters.len() > MAX_FILTERS {
        refuse!("[{option}] of [{}] may have at most {MAX_FILTERS} filters", options.name);
    }
    Ok(filters)
}

fn token_filter(kind: &str, options: &Options, before: &Analyzer) -> Result<Filter> {
    if !matches!(kind, "synonym" | "synonym_graph") {
        return filter::new(kind, options);
    }
    let for_rules = before.for_rules(options.name)?;
    // One token too many for a rule is as good as all of them.
    let analyze = |text: &str| for_rules.tokens(&[text], 256).unwrap_or_default();
    filter::synonym::new(kind == "synonym_graph", options, analyze)
}

impl PartialEq for Analysis {
    fn eq(&self, other: &Analysis) -> bool {
        self.0.json == other.0.json
    }
}

impl fmt::Debug for Analysis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Analysis({})", self.0.json)
    }
}

impl Serialize for Analysis {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        self.0.json.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Analysis {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        String::deserialize(deserializer).map(Analysis::of_json)
    }
}
