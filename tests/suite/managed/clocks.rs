//! Which transactions began before a change is not judged by the server's clock.

use super::restores::await_upkeep;
use super::*;

#[test]
fn only_the_transactions_from_before_an_attach_are_refused_whatever_the_clock_does() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY LIST (id)")?;
    create_index(&mut sql, BODY)?;
    let mut reader = cluster.sql()?;
    for (id, ahead_seconds) in [(1, -3600), (2, 3600)] {
        reader.run("BEGIN; TABLE items")?;
        sql.run(&format!(
            "CREATE TABLE items{id} (LIKE items); ALTER TABLE items ATTACH PARTITION items{id} FOR VALUES IN ({id})"
        ))?;
        wait_until_exact(&cluster, &mut sql)?;
        sql.run(&insert(id, id))?;
        await_upkeep(&mut sql)?;
        // This is what the server would have recorded if its clock had been wrong during the change.
        sql.run(&format!("UPDATE snapdex.cached SET changed_before = changed_before + interval '{ahead_seconds} s'"))?;
        assert_fails(reader.search("items", "{}"), "72000", "begin it again");
        reader.run("ROLLBACK")?;
        compare(&mut reader)?;
    }
    wait_until(&mut sql, "SELECT count(*) = 0 FROM snapdex.earlier_transactions")
}
