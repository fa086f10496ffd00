//! Many shards on a small node seal small segments, each of which takes memory for every field.

use anyhow::{Context, Result, ensure};
use serde_json::{Map, json};
use snapdex_tests::Cluster;

use super::{MEMORY_MIB, count, create_index};

#[test]
fn seals_do_not_outrun_merges() -> Result<()> {
    const ROWS: usize = 20_000;
    let options = Cluster::options().nodes(1).stores(1);
    let cluster = options.env("SNAPDEX_MEMORY", &MEMORY_MIB.to_string()).start()?;
    let mut sql = cluster.sql()?;
    let names = Vec::from_iter((0..40).map(|number| format!("c{number}")));
    sql.run(&format!("CREATE TABLE t (id bigint PRIMARY KEY, {} text)", names.join(" text, ")))?;
    let properties = names.iter().map(|name| (name.clone(), json!({"type": "text"})));
    create_index(&mut sql, 60, Map::from_iter(properties).into())?;

    let texts = ", repeat('some words ' || n % 1000 || ' ', 7)".repeat(names.len());
    let mut most = 0;
    for first in (0..ROWS).step_by(500) {
        let last = first + 499;
        sql.run(&format!("INSERT INTO t SELECT n{texts} FROM generate_series({first}, {last}) n"))?;
        let metrics = cluster.http(0).get("/metrics")?.text;
        let lines = metrics.lines().filter(|line| line.starts_with("snapdex_segments{"));
        let counts =
            lines.map(|it| Ok(it.rsplit(' ').next().context("no value")?.parse::<u64>()?));
        most = counts.sum::<Result<u64>>()?.max(most);
    }
    println!("the node had {most} segments");
    ensure!((1..640).contains(&most), "the node had {most} segments");
    assert_eq!(count(&cluster, json!({"match_all": {}}))?, ROWS);
    Ok(())
}
