//! What a name means over HTTP when tables are renamed.

use super::definitions::{dump, first_source, restore};
use super::restores::await_upkeep;
use super::*;

/// Adds an indexed table, whose one row has the table's name.
fn add_table(sql: &mut Sql, table: &str, aliases: &Value) -> Result<()> {
    sql.run(&format!(
        "CREATE TABLE {table} (id text PRIMARY KEY); INSERT INTO {table} VALUES ('{table}');
             SELECT snapdex.create_index('{table}', '{}')",
        json!({"aliases": aliases})
    ))?;
    sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    Ok(())
}

#[test]
fn a_name_or_an_alias_keeps_its_meaning_when_another_index_gets_it_too() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    for (table, aliases) in [
        ("drafts", json!({})),
        ("orders", json!({})),
        ("listings", json!({"shop": {}, "orders": {}})),
    ] {
        add_table(&mut sql, table, &aliases)?;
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
    await_upkeep(&mut sql)?;
    dump(&cluster)?;
    restore(&cluster)?;
    expect_meanings()?;

    cluster.sql()?.run(r#"SELECT snapdex.alter_index('listings', '{"aliases": {}}')"#)?;
    assert_eq!(first_source(&cluster, "shop")?["id"], "drafts");
    Ok(())
}

#[test]
fn a_hidden_alias_stays_hidden_through_a_swap_but_not_once_it_has_come_to_light() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    for (table, aliases) in
        [("shop", json!({})), ("next", json!({})), ("archive", json!({"shop": {}}))]
    {
        add_table(&mut sql, table, &aliases)?;
    }
    sql.run("ALTER TABLE shop RENAME TO former; ALTER TABLE next RENAME TO shop")?;
    await_upkeep(&mut sql)?;
    assert_eq!(first_source(&cluster, "shop")?["id"], "next");

    sql.run("ALTER TABLE shop RENAME TO next")?;
    await_upkeep(&mut sql)?;
    sql.run("ALTER TABLE former RENAME TO shop")?;
    assert_eq!(first_source(&cluster, "shop")?["id"], "archive");
    Ok(())
}
