//! Each thread keeps free memory of its own.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::Cluster;

use super::{MEMORY_MIB, create_index};

#[test]
fn replicas_that_open_together_do_not_get_a_thread_each() -> Result<()> {
    let options = Cluster::options().nodes(1).stores(1).env("SNAPDEX_CORES", "2");
    let cluster = options.env("SNAPDEX_MEMORY", &MEMORY_MIB.to_string()).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY)")?;
    create_index(&mut sql, 300, json!({"id": {"type": "long"}}))?;
    let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.process("node-1")?.pid()?))?;
    let names = tasks.flatten().flat_map(|task| std::fs::read_to_string(task.path().join("comm")));
    let threads = names.filter(|name| name.trim() == "replica").count();
    ensure!((2..48).contains(&threads), "its replicas have {threads} threads");
    Ok(())
}
