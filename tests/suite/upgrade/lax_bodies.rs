//! The release cb9dfb1e took bodies that are now refused, and made fewer fields of some.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Release, Signal};

use super::from_format_7::first_answer;

fn expect_to_open(mut cluster: Cluster) -> Result<()> {
    let change = |cluster: &Cluster, statement: &str| {
        let mut sql = cluster.sql()?;
        sql.run(statement)?;
        if cluster.connector().is_some() {
            sql.run("SELECT snapdex.wait_for_index('t')")?;
        }
        anyhow::Ok(())
    };
    cluster.sql()?.run(
        "CREATE TABLE t (id bigint PRIMARY KEY, place text); INSERT INTO t VALUES (1, 'nowhere')",
    )?;
    let body = json!({"aliases": null, "mappings": {"_source": {"excludes": ["misspelt"]},
        "properties": {"place": {"type": "geo_point", "store": null}}}});
    change(&cluster, &format!("SELECT snapdex.create_index('t', '{body}')"))?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;

    assert_eq!(first_answer(&cluster, "t", json!({"match_all": {}}))?, 1);
    change(&cluster, "INSERT INTO t VALUES (2, '50,8'), (3, '151,8')")?;
    assert_eq!(first_answer(&cluster, "t", json!({"exists": {"field": "place"}}))?, 1);
    for body in ["", r#", '{"settings": {"number_of_shards": 2}}'"#] {
        change(&cluster, &format!("SELECT snapdex.rebuild_index('t'{body})"))?;
        assert_eq!(first_answer(&cluster, "t", json!({"term": {"_ignored": "place"}}))?, 2);
    }
    Ok(())
}

#[test]
fn the_extension_opens_and_rebuilds_them() -> Result<()> {
    Cluster::released_on_postgres(Release::Format10)?.map_or(Ok(()), expect_to_open)
}

#[test]
fn the_connector_opens_and_rebuilds_them() -> Result<()> {
    expect_to_open(Cluster::options().nodes(1).managed().released(Release::Format10)?.start()?)
}

#[test]
fn the_stand_in_opens_and_rebuilds_them() -> Result<()> {
    expect_to_open(Cluster::options().nodes(1).stores(1).released(Release::Format10)?.start()?)
}
