//! The release 0a4003d0 indexed other values for a `real[]` that is mapped as a `double`.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Release};

use super::from_format_7::first_answer;

#[test]
fn an_array_of_reals_as_a_double_is_rebuilt_with_the_values_of_sql() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format8)? else { return Ok(()) };
    let body = json!({"mappings": {"properties": {"sizes": {"type": "double"}}}});
    cluster.sql()?.run(&format!(
        "CREATE TABLE t (id bigint PRIMARY KEY, sizes real[]); INSERT INTO t VALUES (1, '{{0.1}}');
         SELECT snapdex.create_index('t', '{body}')"
    ))?;
    cluster.kill_all()?;
    cluster.upgrade()?;
    // As a double, that real is 0.10000000149.
    let above = || first_answer(&cluster, "t", json!({"range": {"sizes": {"gt": 0.1}}}));
    assert_eq!(above()?, 1);
    cluster.sql()?.run("INSERT INTO t VALUES (2, '{0.1}')")?;
    assert_eq!(above()?, 2);
    Ok(())
}
