//! Reads `settings.similarity`, which names sets of BM25's parameters.

use std::collections::BTreeMap;

use serde_json::{Map, Value, json};
use snapdex_schema::{Bm25Parameters, Field, Result};

use crate::options::{JsonOptions, finite};

/// The similarities of an index, by name.
pub struct Similarities(BTreeMap<String, Bm25Parameters>);

impl Similarities {
    /// Takes the settings under `similarity.` out of all the settings, whose names are dotted.
    pub fn take(settings: &mut Map<String, Value>) -> Result<Similarities> {
        let mut definitions = BTreeMap::new();
        settings.retain(|name, value| {
            let own = name.strip_prefix("similarity.").and_then(|rest| rest.split_once('.'));
            let Some((name, option)) = own else { return true };
            definitions.entry(name.to_owned()).or_insert(json!({}))[option] = value.take();
            false
        });
        let read = |(name, definition): (String, Value)| {
            let options =
                JsonOptions::in_definition(&name, &definition, "type k1 b discount_overlaps")?;
            options.require("type")?;
            options.only("type", "BM25")?;
            options.only("discount_overlaps", "true")?;
            let usual = Bm25Parameters::default();
            let parameters = Bm25Parameters {
                k1: options.read("k1", finite)?.map_or(usual.k1, |k1| k1 as f32),
                b: options.read("b", finite)?.map_or(usual.b, |b| b as f32),
            };
            if !parameters.is_valid() {
                refuse!("[k1] of [{name}] must be from 0 to 1000, and [b] from 0 to 1");
            }
            Ok((name, parameters))
        };
        definitions.into_iter().map(read).collect::<Result<_>>().map(Similarities)
    }

    /// Gives each field the parameters that it names, or else those named `default`.
    pub fn apply(&self, fields: &mut [Field]) -> Result<()> {
        for Field { options, .. } in fields {
            let name = options.similarity.as_deref().unwrap_or("default");
            options.bm25 = match self.0.get(name) {
                Some(&parameters) => parameters,
                None if matches!(name, "default" | "BM25") => Bm25Parameters::default(),
                None => refuse!("the similarity [{name}] is not defined, or not supported"),
            };
            if options.omits_norms && options.bm25.b != 0.0 {
                refuse!("[norms] can be false only with a [similarity] whose [b] is 0");
            }
        }
        Ok(())
    }
}
