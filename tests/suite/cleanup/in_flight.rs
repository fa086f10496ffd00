//! Searches that cleanup might overtake.
//!
//! An index has two shards, each on one node, and a third node coordinates. Pausing the node with
//! the empty shard holds a search in its first round for as long as a test likes, while the one row
//! goes on changing. The inner aggregation needs a second round, which then asks for that row as it
//! used to be. A search of one round would already have the row, and could rightly answer with it.

use std::thread::{self, JoinHandle};

use snapdex_tests::Response;

use super::*;

const SEARCH: &str = r#"{"query": {"match": {"title": "boots"}},
    "aggs": {"outer": {"terms": {"field": "n"}, "aggs": {"inner": {"terms": {"field": "n"}}}}}}"#;
const INDEX: &str = r#"{"settings": {"number_of_shards": 2, "number_of_replicas": 0},
    "mappings": {"properties": {"title": {"type": "text"}, "n": {"type": "long"}}}}"#;

struct StalledSearchFixture {
    cluster: Cluster,
    sql: Sql,
    coordinator: String,
    with_the_row: String,
    stalled: String,
}

impl StalledSearchFixture {
    fn set() -> Result<StalledSearchFixture> {
        // Commits need most of the nodes, and a test may pause two.
        let cluster = Cluster::options().stores(1).nodes(5).start()?;
        let mut sql = cluster.sql()?;
        sql.run("CREATE TABLE t (id bigint PRIMARY KEY, title text, n bigint)")?;
        sql.run("INSERT INTO t VALUES (1, 'boots', 0)")?;
        sql.run(&format!("SELECT snapdex.create_index('t', '{INDEX}')"))?;
        let holder = |rows: u64| {
            wait_for("both shards to be ready", || {
                let status = cluster.status()?;
                let shards = each(&status["indexes"][0]["shards"]);
                let mut replicas = shards.map(|shard| &shard["replicas"][0]);
                let replica = replicas
                    .find(|r| r["report"]["ready"] == true && r["report"]["live_versions"] == rows);
                Ok(replica.and_then(|r| r["node"].as_str()).context("none is")?.to_owned())
            })
        };
        let with_the_row = holder(1)?;
        let stalled = holder(0)?;
        let mut names = cluster.nodes().into_iter().map(|node| node.name.clone());
        let coordinator = names.find(|name| ![&with_the_row, &stalled].contains(&name));
        let coordinator = coordinator.context("every node has a shard")?;
        cluster.pause(&stalled)?;
        Ok(StalledSearchFixture { cluster, sql, coordinator, with_the_row, stalled })
    }

    fn node(&self, name: &str) -> Result<Http> {
        Ok(Http::new(&self.cluster.process(name)?.address))
    }

    fn start_search(&self, body: String) -> Result<JoinHandle<Result<Response>>> {
        let node = self.node(&self.coordinator)?;
        Ok(thread::spawn(move || node.post("/t/_search?timeout=110s", &body)))
    }

    fn update(&mut self) -> Result<u64> {
        Ok(self.sql.value("UPDATE t SET n = n + 1 RETURNING n")?.parse()?)
    }

    /// Changes the row until the database knows of a search, and returns the last value that the
    /// search can have seen.
    fn update_until_held(&mut self) -> Result<u64> {
        let held = format!(
            r#"snapdex_cleanup_held_seconds{{holder="a fresh search on {}"}}"#,
            self.coordinator
        );
        wait_for("the search to hold the horizon", || {
            let last = self.update()?;
            self.node(&self.with_the_row)?.metric(&held).map(|_| last)
        })
    }

    /// Changes the row, cleans up, and returns the new value and how many old ones are left.
    fn update_and_clean(&mut self) -> Result<(u64, u64)> {
        let value = self.update()?;
        let node = self.node(&self.with_the_row)?;
        ensure!(node.post("/_cleanup?timeout=100s", "")?.ok()?["done"] == true);
        Ok((value, node.metric("snapdex_dead_versions")?))
    }

    fn finish(&self, search: JoinHandle<Result<Response>>) -> Result<Response> {
        self.cluster.resume(&self.stalled)?;
        search.join().expect("the search does not panic")
    }

    fn restarts(&self) -> Result<u64> {
        self.node(&self.coordinator)?.metric("snapdex_search_restarts_total")
    }
}

fn value_in(response: Response) -> Result<u64> {
    response.ok()?["hits"]["hits"][0]["_source"]["n"].as_u64().context("the row was not found")
}

/// The other tests rest on this.
#[test]
fn the_search_takes_two_rounds() -> Result<()> {
    let stage = StalledSearchFixture::set()?;
    stage.cluster.resume(&stage.stalled)?;
    let node = stage.node(&stage.coordinator)?;
    // A retry would count as a round too, so one search is not enough to tell.
    for _ in 0..10 {
        let before = node.metric("snapdex_search_rounds_total")?;
        node.post("/t/_search", SEARCH)?.ok()?;
        assert!(node.metric("snapdex_search_rounds_total")? >= before + 2);
    }
    Ok(())
}

#[test]
fn cleanup_waits_for_a_long_fresh_search() -> Result<()> {
    let mut stage = StalledSearchFixture::set()?;
    let search = stage.start_search(SEARCH.into())?;
    let latest_seen = stage.update_until_held()?;
    let (_, left) = stage.update_and_clean()?;
    assert!(left > 0);
    assert!(value_in(stage.finish(search)?)? <= latest_seen);
    assert_eq!(stage.restarts()?, 0);
    Ok(())
}

#[test]
fn a_fresh_search_whose_lease_ran_out_starts_again() -> Result<()> {
    let mut stage = StalledSearchFixture::set()?;
    let search = stage.start_search(SEARCH.into())?;
    stage.update_until_held()?;
    stage.cluster.pause(&stage.coordinator)?;
    let present = wait_for("the search's version to go", || {
        let (present, left) = stage.update_and_clean()?;
        ensure!(left == 0);
        Ok(present)
    })?;
    stage.cluster.resume(&stage.coordinator)?;
    assert_eq!(value_in(stage.finish(search)?)?, present);
    assert_eq!(stage.restarts()?, 1);
    Ok(())
}

#[test]
fn a_search_whose_pin_is_released_under_it_is_refused() -> Result<()> {
    let mut stage = StalledSearchFixture::set()?;
    let node = stage.node(&stage.coordinator)?;
    let pit = json!({"id": node.pin("t")?, "keep_alive": "10h"});
    let search = stage.start_search(format!(r#"{{"pit": {pit}, {}"#, &SEARCH[1..]))?;
    wait_for("the search to extend the pin", || {
        let pins = node.get("/_pins")?.ok()?;
        ensure!(pins["pins"][0]["expires_in_seconds"].as_u64() > Some(3600));
        Ok(())
    })?;
    node.request("DELETE", "/_pins/1", "")?.ok()?;
    wait_for("the pin's version to go", || {
        ensure!(stage.update_and_clean()?.1 == 0);
        Ok(())
    })?;
    assert_eq!(stage.finish(search)?.status, 404);
    Ok(())
}
