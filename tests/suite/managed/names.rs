//! What a name means over HTTP when tables are renamed.

use super::definitions::{dump, first_source, restore};
use super::*;

#[test]
fn a_name_or_an_alias_keeps_its_meaning_when_another_index_gets_it_too() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    for (table, aliases) in [
        ("drafts", json!({})),
        ("orders", json!({})),
        ("listings", json!({"shop": {}, "orders": {}})),
    ] {
        sql.run(&format!(
            "CREATE TABLE {table} (id text PRIMARY KEY); INSERT INTO {table} VALUES ('{table}');
             SELECT snapdex.create_index('{table}', '{}')",
            json!({"aliases": aliases})
        ))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    let expect_meanings = || {
        for (name, rows) in [("shop", "listings"), ("public.shop", "drafts"), ("orders", "orders")]
        {
            assert_eq!(first_source(&cluster, name)?["id"], rows, "{name}");
        }
        anyhow::Ok(())
    };
    sql.run("ALTER TABLE drafts RENAME TO shop")?;
    expect_meanings()?;
    assert_eq!(sql.search("shop", "{}")?["hits"]["hits"][0]["_id"], "drafts");

    for table in ["shop", "listings", "orders"] {
        sql.run(&format!("SELECT snapdex.rebuild_index('{table}', '{{}}')"))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
        expect_meanings()?;
    }
    super::restores::await_upkeep(&mut sql)?;
    dump(&cluster)?;
    restore(&cluster)?;
    expect_meanings()?;

    cluster.sql()?.run(r#"SELECT snapdex.alter_index('listings', '{"aliases": {}}')"#)?;
    assert_eq!(first_source(&cluster, "shop")?["id"], "drafts");
    Ok(())
}
