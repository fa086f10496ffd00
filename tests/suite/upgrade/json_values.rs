//! The release 15ecc4aa misread some values inside JSON, and left others out.

use anyhow::{Context, Result};
use serde_json::json;
use snapdex_tests::{Cluster, Release, Signal};

use super::from_format_7::first_answer;

fn expect_only_json_fields_rebuilt(mut cluster: Cluster) -> Result<()> {
    let mut sql = cluster.sql()?;
    let members = json!({"properties": {"year": {"type": "date"}, "size": {"type": "long"}}});
    for (name, attrs) in [("mended", members), ("kept", json!({"type": "object"}))] {
        let body = json!({"mappings": {"properties": {"id": {"type": "long"}, "attrs": attrs}}});
        sql.run(&format!(
            r#"CREATE TABLE {name} (id bigint PRIMARY KEY, attrs json);
            INSERT INTO {name} VALUES (1, '{{"year": "1999", "size": 7.5}}'), (2, '{{"size": "large"}}')"#
        ))?;
        sql.run(&format!("SELECT snapdex.create_index('{name}', '{body}')"))?;
        if cluster.connector().is_some() {
            sql.run(&format!("SELECT snapdex.wait_for_index('{name}')"))?;
        }
    }
    let year = json!({"term": {"attrs.year": "1999"}});
    assert_eq!(first_answer(&cluster, "mended", year.clone())?, 0);
    let kept = generation(&cluster, "kept")?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;

    for query in
        [year, json!({"term": {"attrs.size": 7}}), json!({"term": {"_ignored": "attrs.size"}})]
    {
        assert_eq!(first_answer(&cluster, "mended", query)?, 1);
    }
    assert_eq!(first_answer(&cluster, "kept", json!({"match_all": {}}))?, 2);
    assert_eq!(generation(&cluster, "kept")?, kept);
    Ok(())
}

fn generation(cluster: &Cluster, name: &str) -> Result<String> {
    let listed = cluster.http(0).get(&format!("/_cat/indices/{name}?format=json"))?.ok()?;
    listed[0]["uuid"].as_str().map(String::from).context("the index has no generation")
}

#[test]
fn the_extension_rebuilds_only_indexes_with_fields_in_json() -> Result<()> {
    Cluster::released_on_postgres(Release::Format9)?.map_or(Ok(()), expect_only_json_fields_rebuilt)
}

#[test]
fn the_connector_rebuilds_only_indexes_with_fields_in_json() -> Result<()> {
    let options = Cluster::options().nodes(1).managed();
    expect_only_json_fields_rebuilt(options.released(Release::Format9)?.start()?)
}

#[test]
fn the_stand_in_rebuilds_only_indexes_with_fields_in_json() -> Result<()> {
    let options = Cluster::options().nodes(1).stores(1);
    expect_only_json_fields_rebuilt(options.released(Release::Format9)?.start()?)
}
