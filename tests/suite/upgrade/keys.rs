//! The scoped keys of the release 0a4003d0, which kept no trace of a revocation.

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Release, wait_for};

#[test]
fn its_keys_reach_the_table_and_no_old_map_brings_back_one_that_it_revoked() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format8)? else { return Ok(()) };
    let admin = cluster.http(0);
    let issue = |name: &str| {
        let path = format!("/_keys/{name}?timeout=60s");
        let made = admin.request("PUT", &path, r#"{"indexes": ["shop"]}"#)?.ok()?;
        let bearer = format!("Bearer {}", made["key"].as_str().context("there is no key")?);
        anyhow::Ok(cluster.http(2).with_headers(&[("authorization", &bearer)]))
    };
    let holders = [issue("kept")?, issue("revoked")?];
    // This route needs nothing but the key's check, and is a 403 if that passes.
    let verdicts = || {
        wait_for("the verdicts", || {
            let statuses = [holders[0].get("/_status")?.status, holders[1].get("/_status")?.status];
            ensure!(!statuses.contains(&503));
            Ok(statuses)
        })
    };
    assert_eq!(verdicts()?, [403, 403]);
    cluster.kill("node-3")?;
    admin.request("DELETE", "/_keys/revoked?timeout=60s", "")?.ok()?;

    cluster.kill_all()?;
    cluster.upgrade()?;
    assert_eq!(verdicts()?, [403, 401]);
    let mut sql = cluster.sql()?;
    sql.run("ALTER EXTENSION snapdex UPDATE")?;
    wait_for("the row", || {
        ensure!(sql.value("SELECT count(*) FROM snapdex.keys")? == "1");
        Ok(())
    })?;
    assert_eq!(verdicts()?, [403, 401]);
    Ok(())
}
