//! A key or a revocation counts for as long as any copy of it survives, and no stranger's copy counts.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Http, Sql, wait_for};

use super::scoped_keys::{issue, verdict};
use crate::postgres::dumps::shell;
use crate::sample_table::{self, expect_error};

fn issue_for_shop(admin: &Http, name: &str) -> Result<Http> {
    issue(admin, name, json!({"indexes": ["shop"], "rights": ["search", "pin"]}))
}

fn revoke(admin: &Http, name: &str) -> Result<()> {
    admin.request("DELETE", &format!("/_keys/{name}?timeout=60s"), "")?.ok().map(drop)
}

/// This route needs nothing but the key's check, and is a 403 if that passes.
fn is_admitted(holder: &Http) -> Result<bool> {
    wait_for("a verdict", || {
        let answer = holder.get("/_status")?;
        ensure!(matches!(answer.status, 401 | 403), "{answer:?}");
        Ok(answer.status == 403)
    })
}

fn empty(cluster: &Cluster, names: &[&str]) -> Result<()> {
    let steps = [Cluster::kill, Cluster::wipe, Cluster::restart];
    steps.iter().try_for_each(|step| names.iter().try_for_each(|name| step(cluster, name)))
}

#[test]
fn a_revocation_stands_although_the_map_goes_back_to_before_it() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    sample_table::create(&cluster, 2)?;
    let leaked = issue_for_shop(&cluster.http(0), "leaked")?;
    assert_eq!(verdict(&leaked)?, 200);
    cluster.wait_for_green()?;

    cluster.kill("node-1")?;
    revoke(&cluster.http(1), "leaked")?;
    let later = issue_for_shop(&cluster.http(1), "later")?.at(&cluster.nodes()[0].address);
    empty(&cluster, &["node-2", "node-3"])?;
    cluster.restart("node-1")?;
    assert_eq!([is_admitted(&leaked)?, is_admitted(&later)?], [false, true]);
    Ok(())
}

/// The dump is made by a role that may read no secret, and of another database than the default one.
#[test]
fn a_dump_brings_back_its_keys_and_undoes_no_revocation() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let admin = cluster.http(0);
    let [kept, revoked] = ["kept", "revoked"].map(|name| issue_for_shop(&admin, name).unwrap());
    let mut sql = cluster.sql()?;
    sql.run("CREATE ROLE app")?;
    sql.run("CREATE DATABASE app OWNER app")?;
    shell(&cluster, r#"psql -X "$DB dbname=app" -c 'CREATE EXTENSION snapdex'"#)?;
    let last = issue_for_shop(&admin, "last")?;
    let dumps = tempfile::tempdir()?;
    let path = |name: &str| dumps.path().join(name).display().to_string();
    let dump = |name| {
        shell(&cluster, &format!(r#"pg_dump --role app "$DB dbname=app" -f {}"#, path(name)))
    };
    dump("earlier")?;
    revoke(&admin, "revoked")?;
    dump("later")?;
    let text = std::fs::read_to_string(path("earlier"))?;
    assert!(!text.contains("revoked") && !text.contains("7265766f6b6564"), "{text}");

    empty(&cluster, &["node-1", "store-1"])?;
    wait_for("the new server", || cluster.sql())?;
    assert!(!is_admitted(&kept)?);
    for name in ["later", "earlier"] {
        cluster.sql()?.run(&format!("CREATE DATABASE {name}"))?;
        let restore =
            format!(r#"psql -X -v ON_ERROR_STOP=1 "$DB dbname={name}" -f {}"#, path(name));
        shell(&cluster, &restore)?;
        wait_for("the keys", || {
            ensure!(is_admitted(&kept)? && is_admitted(&last)?);
            Ok(())
        })?;
    }
    // This is acknowledged only after the earlier dump's rows have been merged.
    issue_for_shop(&admin, "new")?;
    assert!(!is_admitted(&revoked)?);
    Ok(())
}

#[test]
fn the_connectors_database_has_the_keys_when_every_folder_is_lost() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let admin = cluster.http(0);
    let [kept, revoked] = ["kept", "revoked"].map(|name| issue_for_shop(&admin, name).unwrap());
    revoke(&admin, "revoked")?;
    empty(&cluster, &["node-1", &cluster.connector().unwrap().name])?;
    wait_for("the key", || {
        ensure!(is_admitted(&kept)?);
        Ok(())
    })?;
    assert!(!is_admitted(&revoked)?);
    Ok(())
}

fn set_replace_after(cluster: &Cluster, seconds: u64) -> Result<()> {
    let body = json!({"replace_after_seconds": seconds}).to_string();
    cluster.http(0).request("PUT", "/_placement?timeout=60s", &body)?.ok()?;
    // This is acknowledged only once the tables are up to date.
    issue_for_shop(&cluster.http(0), &format!("after-{seconds}")).map(drop)
}

fn await_replace_after(cluster: &Cluster, seconds: u64) -> Result<()> {
    wait_for("the settings", || {
        let settings = cluster.http(0).get("/_placement")?.ok()?;
        ensure!(settings["replace_after_seconds"] == seconds, "they are {settings}");
        Ok(())
    })
}

#[test]
fn it_has_the_settings_too_until_they_are_reset() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    for seconds in [3600, 300] {
        set_replace_after(&cluster, seconds)?;
        empty(&cluster, &["node-1", &cluster.connector().unwrap().name])?;
        wait_for("a new key", || {
            issue_for_shop(&cluster.http(0), &format!("{:x}", rand::random::<u64>()))
        })?;
        await_replace_after(&cluster, seconds)?;
    }
    Ok(())
}

#[test]
fn a_dump_brings_back_the_settings_unless_they_have_been_reset() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    sample_table::create(&cluster, 0)?;
    set_replace_after(&cluster, 3600)?;
    let folder = tempfile::tempdir()?;
    let dump = folder.path().join("dump").display().to_string();
    shell(&cluster, &format!(r#"pg_dump "$DB" -f {dump}"#))?;
    empty(&cluster, &["node-1", "store-1"])?;
    await_replace_after(&cluster, 300)?;
    wait_for("the new server", || cluster.sql())?.run("CREATE DATABASE restored")?;
    shell(&cluster, &format!(r#"psql -X -v ON_ERROR_STOP=1 "$DB dbname=restored" -f {dump}"#))?;
    await_replace_after(&cluster, 3600)?;

    // The tables still have the earlier map's row, as if they had been silent since it was taken over.
    set_replace_after(&cluster, 300)?;
    cluster.sql()?.run("CREATE DATABASE again")?;
    shell(&cluster, &format!(r#"psql -X -v ON_ERROR_STOP=1 "$DB dbname=again" -f {dump}"#))?;
    let mut again = Sql::connect(&format!("{} dbname=again", cluster.connection_string()))?;
    wait_for("that row to be deleted", || {
        ensure!(again.value("SELECT count(*) FROM snapdex.keys WHERE hash = 'settings'")? == "0");
        Ok(())
    })?;
    assert_eq!(cluster.http(0).get("/_placement")?.ok()?["replace_after_seconds"], 300);
    Ok(())
}

#[test]
fn a_key_can_be_revoked_while_the_database_is_down() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let admin = cluster.http(0);
    let holder = issue_for_shop(&admin, "leaked")?;
    assert!(is_admitted(&holder)?);
    cluster.kill("store-1")?;
    wait_for("the revocation", || {
        expect_error(
            admin.request("DELETE", "/_keys/leaked?timeout=5s", "")?,
            503,
            "no node accepts",
        )
    })?;
    assert!(!is_admitted(&holder)?);

    cluster.restart("store-1")?;
    assert_eq!(admin.request("DELETE", "/_keys/leaked?timeout=60s", "")?.status, 404);
    empty(&cluster, &["node-1"])?;
    assert!(!is_admitted(&holder)?);
    Ok(())
}

fn revoke_beside_pins(cluster: &Cluster, fault: impl Fn() -> Result<()>) -> Result<()> {
    let mut sql = sample_table::create(cluster, 0)?;
    if cluster.connector().is_some() {
        sql.run("SELECT snapdex.wait_for_index('shop')")?;
    }
    let admin = cluster.http(0);
    let holders =
        [issue_for_shop(&admin, "leaked")?, issue_for_shop(&admin, "other")?, cluster.http(0)];
    let pins = holders.map(|holder| holder.pin("shop").unwrap());
    fault()?;
    revoke(&admin, "leaked")?;
    let status = |pin: String| admin.post("/_search", &sample_table::at(&pin)).unwrap().status;
    assert_eq!(pins.map(status), [404, 200, 200]);
    Ok(())
}

#[test]
fn revoking_a_key_releases_its_pins_and_no_others() -> Result<()> {
    revoke_beside_pins(&Cluster::options().nodes(1).postgres().start()?, || Ok(()))
}

#[test]
fn so_it_does_with_the_connector() -> Result<()> {
    revoke_beside_pins(&Cluster::options().nodes(1).managed().start()?, || Ok(()))
}

#[test]
fn so_it_does_for_pins_that_the_stand_in_has_inherited() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    revoke_beside_pins(&cluster, || {
        cluster.kill("store-1").and_then(|()| cluster.restart("store-1"))
    })
}
