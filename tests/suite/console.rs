//! The console in Chromium, and who may use its demo's writes. The browser's parts are in
//! `tests/clients/javascript`.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_protocol::Credential;
use snapdex_tests::{Cluster, Http, Options, secret, wait_for};

use crate::front_ends::javascript;
use crate::third_party_clients::run;

const SELLER: &str = "/_demo/seller";
const DELETE: &str = r#"{"write": {"delete": {"id": 1}}}"#;
const COMMIT: &str = r#""commit""#;

fn small() -> Options {
    Cluster::options().nodes(1).stores(1)
}

fn transaction(http: &Http) -> Result<Value> {
    Ok(http.get(SELLER)?.ok()?["transaction"].take())
}

#[test]
fn each_pane_shows_its_snapshot_with_the_stand_in() -> Result<()> {
    let cluster = small().shop_demo(2000).start()?;
    run(&mut javascript("console_demo.js", &cluster)?).map(drop)
}

#[test]
fn each_pane_shows_its_snapshot_of_a_view() -> Result<()> {
    let cluster = small().postgres().shop_demo(2000).start()?;
    let mut browser = javascript("console_demo.js", &cluster)?;
    browser.env("SNAPDEX_ADMIN_KEY", secret().derive(Credential::AdminKey));
    run(browser.env("HAS_VIEW", "1"))?;
    cluster.verify("catalogue")
}

#[test]
fn each_pane_shows_its_snapshot_with_the_connector() -> Result<()> {
    let cluster = small().managed().shop_demo(2000).start()?;
    let mut browser = javascript("console_demo.js", &cluster)?;
    run(browser.env("SNAPDEX_ADMIN_KEY", secret().derive(Credential::AdminKey))).map(drop)
}

#[test]
fn it_shows_and_searches_any_cluster_over_tls() -> Result<()> {
    let cluster = Cluster::options().postgres().flag("--secure").start()?;
    let pid = cluster.process("node-3")?.pid()?;
    run(javascript("console_cluster.js", &cluster)?.env("NODE_3_PID", pid.to_string())).map(drop)
}

#[test]
fn vouching_is_advised_only_while_survivors_wait_for_a_member() -> Result<()> {
    let cluster = Cluster::options().demo(10).start()?;
    cluster.wait_for_green()?;
    let status = || cluster.http(0).get("/_status")?.ok();
    let advises_it = |status: &Value| status["problems"].to_string().contains("cannot come back");

    cluster.kill("node-3")?;
    let mut advice = None;
    wait_for("the other nodes to take over", || {
        let status = status()?;
        advice = advice.take().or_else(|| advises_it(&status).then(|| status.clone()));
        ensure!(status["health"] == "yellow", "{status}");
        Ok(())
    })?;
    assert_eq!(advice, None);

    // After a restart of all, two stores cannot tell whether the third has later commits.
    cluster.restart("node-3")?;
    cluster.wait_for_green()?;
    cluster.kill_all()?;
    ["store-1", "store-2", "node-1", "node-2"]
        .into_iter()
        .try_for_each(|it| cluster.restart(it))?;
    wait_for("the advice", || {
        let status = status()?;
        ensure!(advises_it(&status) && status["health"] == "red", "{status}");
        Ok(())
    })
}

#[test]
fn a_plain_node_has_no_writes() -> Result<()> {
    let cluster = small().demo(10).start()?;
    let response = cluster.http(0).post(SELLER, DELETE)?;
    ensure!(response.status == 400 && response.text.contains("no handler"), "{response:?}");
    Ok(())
}

#[test]
fn writes_need_the_admin_key_if_sql_needs_a_password() -> Result<()> {
    let cluster = small().postgres().shop_demo(10).start()?;
    let admin = cluster.http(0);
    let search_key = format!("Bearer {}", secret().derive(Credential::SearchKey));
    assert_eq!(admin.with_headers(&[]).post(SELLER, DELETE)?.status, 401);
    let searcher = admin.with_headers(&[("authorization", &search_key)]);
    assert_eq!(searcher.post(SELLER, DELETE)?.status, 403);
    // The transaction's token would show its uncommitted rows.
    assert_eq!(searcher.get(SELLER)?.status, 403);
    assert_eq!(transaction(&admin)?, Value::Null);
    Ok(())
}

#[test]
fn no_other_site_can_write_even_if_it_may_search() -> Result<()> {
    let cluster = small().flag("--cors-origin=https://shop.example").shop_demo(10).start()?;
    let http = cluster.http(0);
    for header in [
        ("origin", "https://shop.example"),
        ("origin", "https://other.example"),
        ("sec-fetch-site", "cross-site"),
        ("host", "rebound.example"),
    ] {
        assert_eq!(http.with_headers(&[header]).post(SELLER, DELETE)?.status, 403, "{header:?}");
    }
    assert_eq!(transaction(&http)?, Value::Null);
    Ok(())
}

#[test]
fn a_failed_edit_rolls_back_and_a_malformed_one_does_nothing() -> Result<()> {
    let cluster = small().postgres().shop_demo(10).start()?;
    let http = cluster.http(0);
    http.post(SELLER, DELETE)?.ok()?;
    assert_eq!(http.post(SELLER, r#"{"write": {"delete": {"id": "1 OR true"}}}"#)?.status, 400);
    assert_eq!(transaction(&http)?["statements"][0]["rows"], 1);

    let edit = json!({"write": {"edit": {"id": 2, "title": "\0", "price": 1}}});
    assert!(http.post(SELLER, &edit.to_string())?.text.contains("rolled back"));
    assert_eq!(http.post(SELLER, COMMIT)?.status, 409);
    assert_eq!(http.get("/listings/_count")?.ok()?["count"], 10);
    Ok(())
}

#[test]
fn a_commit_is_never_reported_as_anything_else() -> Result<()> {
    let cluster = small().shop_demo(10).start()?;
    let http = cluster.http(0);
    http.post(SELLER, DELETE)?.ok()?;
    for _ in 0..2 {
        assert_eq!(http.post(SELLER, COMMIT)?.ok()?["last_end"], "committed");
    }
    assert!(http.post(SELLER, r#""rollback""#)?.text.contains("has been committed"));
    assert_eq!(http.get("/listings/_count")?.ok()?["count"], 9);
    Ok(())
}

#[test]
fn an_abandoned_transaction_is_rolled_back() -> Result<()> {
    for options in [small(), small().postgres()] {
        let cluster = options.env("SNAPDEX_DEMO_IDLE_SECONDS", "1").shop_demo(10).start()?;
        let http = cluster.http(0);
        // On an overloaded machine, the second may pass between the request's statements.
        wait_for("a transaction", || http.post(SELLER, DELETE)?.ok())?;
        // This waits for the row's lock.
        let update = "UPDATE listings SET stock = 0 WHERE id = 1 RETURNING id";
        assert_eq!(cluster.sql()?.value(update)?, "1");
        wait_for("the node to notice", || {
            ensure!(transaction(&http)?.is_null());
            Ok(())
        })?;
        assert_eq!(http.get(SELLER)?.ok()?["last_end"], "abandoned");
        assert!(http.post(SELLER, COMMIT)?.text.contains("nothing was committed"));
    }
    Ok(())
}
