//! Commands and writes on a table whose index is stale.

use anyhow::Result;
use snapdex_tests::{Cluster, wait_for};

use super::assert_fails;
use super::databases::total;
use super::failover::promote;
use super::one_primary::{NODES, cut, with_proxies};

const PARTED: &str = r#"
    CREATE TABLE parted (id int PRIMARY KEY, v real[]) PARTITION BY LIST (id);
    CREATE TABLE first PARTITION OF parted FOR VALUES IN (1);
    CREATE TABLE loaded (LIKE parted INCLUDING ALL);
    SELECT snapdex.create_index('parted',
        '{"mappings": {"dynamic": true, "properties": {"v": {"type": "knn_vector", "dimension": 2}}}}')"#;
const GROW: &str = "
    CREATE TABLE middle PARTITION OF parted FOR VALUES IN (2, 3) PARTITION BY LIST (id);
    CREATE TABLE second PARTITION OF middle FOR VALUES IN (2)";
const ATTACH: &str = "ALTER TABLE middle ATTACH PARTITION loaded FOR VALUES IN (3)";
const SUSPEND: &str = "SELECT snapdex.suspend_index('parted')";

#[test]
fn a_new_partition_takes_no_row_that_would_stop_the_rebuild() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(PARTED)?;
    cluster.kill("node-1")?;
    sql.run(SUSPEND)?;
    let insert = "INSERT INTO parted VALUES (2, '{1}')";
    assert_fails(sql.run(&format!("{GROW}; {insert}")), "22023", "");
    sql.run(GROW)?;
    assert_fails(sql.run(insert), "22023", "");
    sql.run("INSERT INTO loaded VALUES (3, '{1}')")?;
    assert_fails(sql.run(ATTACH), "22023", "");
    sql.run(&format!("UPDATE loaded SET v = NULL; {ATTACH}; INSERT INTO parted VALUES (2)"))?;
    assert_fails(cluster.sql()?.run("UPDATE loaded SET v = '{1}'"), "22023", "");
    cluster.restart("node-1")?;
    assert_eq!(wait_for("the rebuild", || total(&mut sql, "parted"))?, 2);
    Ok(())
}

#[test]
fn a_deposed_primary_takes_no_command_on_a_partition() -> Result<()> {
    let (cluster, mut old, network, _machines) = with_proxies(1)?;
    old.run(PARTED)?;
    // An index that has missed a command is not rebuilt by itself.
    old.run(
        "ALTER EVENT TRIGGER snapdex_altered DISABLE;
         CREATE TABLE missed PARTITION OF parted FOR VALUES IN (9);
         ALTER EVENT TRIGGER snapdex_altered ENABLE ALWAYS",
    )?;
    assert_fails(old.search("parted", "{}"), "57014", "stale");
    old.run(GROW)?;
    cut(&network, "store-1", &NODES);
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;

    old.run("SET snapdex.timeout = '500ms'")?;
    for command in [
        "INSERT INTO parted VALUES (2)",
        ATTACH,
        "TRUNCATE first",
        "TRUNCATE second",
        "DROP TABLE second",
        "ALTER TABLE middle DETACH PARTITION second",
    ] {
        println!("{command}");
        assert_fails(old.run(command), "57014", "");
    }
    Ok(())
}
