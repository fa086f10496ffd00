//! Logical replication writes rows with no statement, in a worker and with ordinary triggers off.

use anyhow::{Result, ensure};
use snapdex_tests::wait_for;

use super::{create_index, with_items};

#[test]
fn a_subscriber_indexes_what_it_is_sent() -> Result<()> {
    let (source, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET wal_level = logical")?;
    source.kill("store-1")?;
    source.restart("store-1")?;
    let mut publisher = source.sql()?;
    publisher.run("CREATE PUBLICATION shop FOR TABLE items")?;

    let (cluster, mut subscriber) = with_items(0)?;
    create_index(&mut subscriber)?;
    let connection = source.connection_string();
    subscriber
        .run(&format!("CREATE SUBSCRIPTION shop CONNECTION '{connection}' PUBLICATION shop"))?;
    for (change, takings) in [
        ("SELECT 1", "55"),
        ("UPDATE items SET price = price * 2, id = -id; DELETE FROM items WHERE id = -1", "108"),
        ("TRUNCATE items; INSERT INTO items VALUES (1, 'apple', 10)", "10"),
    ] {
        publisher.run(change)?;
        wait_for("the change to arrive", || {
            let found = subscriber.value("SELECT sum(price) FROM items")?;
            ensure!(found == takings, "the takings are {found}");
            Ok(())
        })?;
        source.verify("items")?;
        cluster.verify("items")?;
    }
    Ok(())
}
