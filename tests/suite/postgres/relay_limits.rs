//! A relay that reaches one of its own limits starts again, and PostgreSQL goes on.

use std::fs;

use anyhow::{Context, Result, anyhow, ensure};
use snapdex_mvcc::Generation;
use snapdex_protocol::to_node::{ChangeMap, GenerationChange};
use snapdex_protocol::{ClusterIdentity, Network};
use snapdex_tests::{Cluster, wait_for};
use tokio::runtime::Runtime;

use super::{create_index, with_items};

#[test]
fn it_ends_by_itself_before_it_takes_too_much_memory() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET snapdex.relay_memory = '16MB'")?;
    sql.run("SELECT pg_reload_conf()")?;
    let log = cluster.dir().join("logs/store-1.log");
    let mut holders = Vec::new();
    wait_for("the relay to end", || {
        // Each of these takes a few megabytes.
        if holders.len() < 20 {
            let mut holder = cluster.sql()?;
            holder
                .run(&format!("CREATE ROLE r{0}; SET SESSION AUTHORIZATION r{0}", holders.len()))?;
            _ = holder.run("BEGIN; SELECT count(snapdex.snapshot()) FROM generate_series(1, 9000)");
            holders.push(holder);
        }
        ensure!(fs::read_to_string(&log)?.contains("more than snapdex.relay_memory allows"));
        Ok(())
    })?;

    // A crash would have ended this session too.
    sql.run("ALTER SYSTEM RESET snapdex.relay_memory")?;
    sql.run("SELECT pg_reload_conf()")?;
    wait_for("the next relay", || sql.run("DELETE FROM items WHERE id = 1"))?;
    let answer = wait_for("an answer", || sql.search("items", "{}"))?;
    assert_eq!(answer["hits"]["total"]["value"], 9);
    Ok(())
}

/// Adds a generation to the map, as if this incarnation had made all but its last two.
fn skip_most_generations(cluster: &Cluster) -> Result<()> {
    let runtime = Runtime::new()?;
    let _within = runtime.enter();
    let mut store = cluster.as_member()?;
    let folder = tempfile::tempdir()?;
    let id = cluster.process("store-1")?.dir.join("data/snapdex/cluster-id");
    fs::copy(id, folder.path().join("cluster-id"))?;
    store.identity = ClusterIdentity::open(folder.path(), &store, &store.stores[0]);
    let network = Network::new(&store);
    let change = |epoch, change| {
        let change = ChangeMap { epoch, change };
        wait_for("the map to change", || {
            let reply = runtime.block_on(network.call(store.nodes[0].id(), &change))?;
            reply.map_err(|_| anyhow!("the map has no leader"))
        })
    };
    let map = change(Default::default(), GenerationChange::Drop(Vec::new()))?;
    let routing = map.routings.values().next().context("there is no index")?;
    let generation = Generation::new((map.latest.number() | 0xf_ffff) - 2, 0);
    let definition = routing.definition.clone();
    let add = GenerationChange::Add { generation, definition, start: routing.start };
    let map = change(map.record.epoch, add)?;
    assert_eq!(map.latest, generation);
    Ok(())
}

#[test]
fn it_starts_again_when_it_has_used_up_its_generations() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
    create_index(&mut sql)?;
    skip_most_generations(&cluster)?;
    for _ in 0..4 {
        wait_for("a truncation", || sql.run("TRUNCATE items"))?;
    }
    sql.run("INSERT INTO items VALUES (1, 'apple', 10)")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 1);
    Ok(())
}
