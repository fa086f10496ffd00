//! Which transactions began before a change is not judged by the server's clock.

use snapdex_tests::FaultShim;

use super::restores::await_upkeep;
use super::*;

#[test]
fn only_the_transactions_from_before_an_attach_are_refused_whatever_the_clock_does() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(1).managed()).start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY LIST (id)")?;
    create_index(&mut sql, BODY)?;
    let mut reader = cluster.sql()?;
    for (id, ahead_seconds) in [(1, -3600), (2, 3600)] {
        reader.run("BEGIN; TABLE items")?;
        machines.set_clock("store-1", ahead_seconds)?;
        sql.run(&format!(
            "CREATE TABLE items{id} (LIKE items); ALTER TABLE items ATTACH PARTITION items{id} FOR VALUES IN ({id})"
        ))?;
        wait_until_exact(&cluster, &mut sql)?;
        sql.run(&insert(id, id))?;
        await_upkeep(&mut sql)?;
        machines.set_clock("store-1", 0)?;
        assert_fails(reader.search("items", "{}"), "72000", "begin it again");
        reader.run("ROLLBACK")?;
        compare(&mut reader)?;
    }
    wait_until(&mut sql, "SELECT count(*) = 0 FROM snapdex.earlier_transactions")
}
