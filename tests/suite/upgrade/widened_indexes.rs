//! The release 15ecc4aa could widen an index to every column, and the changelog says how to find those.

use anyhow::{Context, Result};
use snapdex_tests::{Cluster, Release, Signal};

const CHANGELOG: &str = include_str!("../../../CHANGELOG.md");

#[test]
fn the_changelog_has_the_operator_check_an_index_that_was_widened() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format9)? else { return Ok(()) };
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE shop (id int PRIMARY KEY, doc jsonb, billing jsonb, words tsvector)")?;
    let narrow = r#"{"mappings": {"properties": {"doc.title": {"type": "text"}}}}"#;
    sql.run(&format!("SELECT snapdex.create_index('shop', '{narrow}')"))?;
    sql.run(r#"SELECT snapdex.rebuild_index('shop', '{"settings": {"number_of_shards": 2}}')"#)?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;

    let steps = CHANGELOG.split_once("### Upgrading from 15ecc4aa").context("it has no steps")?.1;
    let query = steps.split("```").nth(1).and_then(|it| it.strip_prefix("sql"));
    let listed = format!("{:?}", cluster.sql()?.run(query.context("they have no query")?)?);
    assert!(listed.contains("shop") && listed.contains("billing"), "{listed}");
    Ok(())
}
