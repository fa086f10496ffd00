//! Prints a definition as a body, for a database that keeps only the definition.

use serde_json::{Map, Value, json};
use snapdex_schema::{Bm25Parameters, IndexDefinition};

use super::mapping_json;

/// A body of `create_index` that gives this definition, apart from its name and the order of its fields.
pub fn body_json(definition: &IndexDefinition) -> Value {
    let IndexDefinition {
        name: _,
        aliases,
        shards,
        replicas,
        routing_column,
        caches_counts,
        mapping,
    } = definition;
    let mut settings = json!({
        "number_of_shards": shards,
        "number_of_replicas": replicas,
        "requests.cache.enable": caches_counts,
    });
    if let Some(column) = routing_column {
        settings["routing_column"] = column.as_str().into();
    }
    if !mapping.sort.is_empty() {
        let keys = mapping.sort.iter();
        settings["sort.field"] = keys.clone().map(|it| &*mapping.field(it.field).name).collect();
        settings["sort.order"] =
            keys.map(|it| if it.descending { "desc" } else { "asc" }).collect();
    }
    if let analysis @ Value::Object(_) = mapping.analysis.settings() {
        settings["analysis"] = analysis;
    }
    for (_, field) in mapping.searchable() {
        let Bm25Parameters { k1, b } = field.options.bm25;
        let name = field.options.similarity.as_deref().unwrap_or("default");
        if field.options.similarity.is_some() || field.options.bm25 != Bm25Parameters::default() {
            settings["similarity"][name] = json!({"type": "BM25", "k1": k1, "b": b});
        }
    }
    let aliases = Map::from_iter(aliases.iter().map(|name| (name.clone(), json!({}))));
    json!({"settings": settings, "mappings": mapping_json(definition), "aliases": aliases})
}
