//! Frameworks that would normally write to the index themselves. Each file here has a table, and the
//! kinds of mapping and of request that one framework sends by default.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;

use crate::both::{BothSystems, agree, expect_all};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/opensearch/frameworks");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Framework {
    columns: String,
    index: Value,
    rows: Value,
    /// Each is a path under the index, and a body.
    requests: Vec<(String, Value)>,
    /// The right hits, if they need a plug-in that the tests' OpenSearch does not have.
    hits: Option<Value>,
}

#[test]
fn the_defaults_of_frameworks_are_answered_as_opensearch_answers_them() -> Result<()> {
    let both = BothSystems::start()?;
    let mut outcomes = Vec::new();
    for entry in std::fs::read_dir(FOLDER)? {
        let entry = entry?;
        if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".json") {
            let framework = serde_json::from_slice(&std::fs::read(entry.path())?)?;
            outcomes.push(check(&both, name, framework).context(name.to_owned()));
        }
    }
    ensure!(!outcomes.is_empty(), "{FOLDER} has no framework");
    expect_all(outcomes.into_iter())
}

fn check(both: &BothSystems, name: &str, framework: Framework) -> Result<()> {
    let Framework { columns, index, rows, requests, hits } = framework;
    both.create_in_snapdex(name, &columns, &index, &rows)?;
    if let Some(hits) = hits {
        return requests.iter().try_for_each(|(path, body)| {
            let found =
                both.cluster.http(0).post(&format!("/{name}/{path}"), &body.to_string())?.ok()?;
            ensure!(agree(&found["hits"]["hits"], &hits), "{found}");
            Ok(())
        });
    }
    both.create_in_opensearch(name, &index, &rows)?;
    expect_all(requests.iter().map(|(path, body)| {
        let found = both.compare(&format!("POST /{name}/{path} {body}"))?;
        let has_rows = found["hits"]["total"]["value"] != 0 && found["count"] != 0;
        ensure!(found.get("error").is_none() && has_rows, "{path} {body} gave {found}");
        Ok(())
    }))
}
