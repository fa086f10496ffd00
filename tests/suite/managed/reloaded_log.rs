//! A dump of the data has `snapdex.log` in it too.

use anyhow::{Result, ensure};
use snapdex_tests::wait_for;

use super::{compare, with_items};

#[test]
fn trimmed_entries_that_are_put_back_are_ignored() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    sql.run("CREATE TABLE dump AS TABLE snapdex.log")?;
    let is_trimmed = "SELECT min(sequence) > (SELECT max(sequence) + 5 FROM dump) FROM snapdex.log";
    wait_for("the log to be trimmed", || {
        sql.run("UPDATE items SET price = price + 1")?;
        ensure!(sql.value(is_trimmed)? == "t");
        Ok(())
    })?;
    let connector = &cluster.connector().expect("it is managed").name;
    cluster.kill(connector)?;
    sql.run("INSERT INTO snapdex.log TABLE dump")?;
    cluster.restart(connector)?;
    wait_for("an answer", || sql.search("items", "{}"))?;
    compare(&mut sql)
}
