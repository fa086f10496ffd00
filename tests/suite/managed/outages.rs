//! Waits that must end although a shard or a connector does not come back.

use super::*;

#[test]
fn an_index_whose_shard_is_down_can_be_dropped_or_rebuilt() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let body = r#"{"settings": {"number_of_shards": 3, "number_of_replicas": 0}}"#;
    for table in ["dropped", "rebuilt"] {
        sql.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY)"))?;
        sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')"))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    cluster.wait_for_green()?;
    cluster.kill("node-3")?;
    sql.run(
        "INSERT INTO dropped SELECT generate_series(1, 100); INSERT INTO rebuilt TABLE dropped",
    )?;
    sql.run("SELECT snapdex.drop_index('dropped'), snapdex.rebuild_index('rebuilt')")?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    wait_until_exact(&cluster, &mut sql)?;
    let found = wait_for("the rebuild", || sql.search("rebuilt", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], 100);
    Ok(())
}

#[test]
fn a_search_in_sql_ends_although_the_connector_freezes() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut administrator = cluster.administrator("store-1")?;
    // A search stays in the connector while that waits for the slot's sender.
    let sender = sql.value("SELECT active_pid FROM pg_replication_slots")?;
    let sender = nix::unistd::Pid::from_raw(sender.parse()?);
    let mut timed = cluster.sql()?;
    let pid = sql.value("SELECT pg_backend_pid()")?;
    nix::sys::signal::kill(sender, nix::sys::signal::SIGSTOP)?;
    let searches = [
        std::thread::spawn(move || (sql.search("items", r#"{"timeout": "1h"}"#), sql)),
        std::thread::spawn(move || (timed.search("items", r#"{"timeout": "1ms"}"#), timed)),
    ];
    let are_sent = "SELECT count(*) = 2 FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    let paused = wait_until(&mut administrator, are_sent).and_then(|()| cluster.pause(CONNECTOR));
    nix::sys::signal::kill(sender, nix::sys::signal::SIGCONT)?;
    paused?;
    administrator.run(&format!("SELECT pg_cancel_backend({pid})"))?;
    wait_for("the searches to end", || {
        ensure!(searches.iter().all(|search| search.is_finished()));
        Ok(())
    })?;
    cluster.resume(CONNECTOR)?;
    for search in searches {
        let (outcome, mut sql) = search.join().unwrap();
        assert_fails(outcome, "57014", "");
        assert_eq!(sql.value("SELECT dblink_get_connections() IS NULL")?, "t");
    }
    Ok(())
}

#[test]
fn a_successor_cancels_no_statement_of_a_transaction_that_has_reached_it() -> Result<()> {
    let (mut cluster, mut sql) = with_items(10)?;
    sql.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    compare(&mut sql)?;
    cluster.kill(CONNECTOR)?;
    let ports = snapdex_tests::Ports::reserve()?;
    let connector = cluster.processes_mut().iter_mut().find(|it| it.name == CONNECTOR).unwrap();
    connector.set_flag("--dblink", &format!("127.0.0.1:{}", ports.first()))?;
    let command = connector.command.clone();
    cluster.spawn("successor", std::process::Command::new(&command[0]).args(&command[1..]))?;
    wait_until_exact(&cluster, &mut cluster.sql()?)?;
    compare(&mut sql)?;
    let slow = "'SELECT pg_sleep(4)') it (nothing text)";
    sql.run(&format!("SELECT FROM dblink($${}$$, {slow}", cluster.connection_string())).map(drop)
}

#[test]
fn edits_that_an_outage_kept_from_the_shards_are_sent_again() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    cluster.wait_for_green()?;
    let victims = ["node-2", "node-3"];
    victims.iter().try_for_each(|name| cluster.kill(name))?;
    // Sending waits for a shard only once its queue is full.
    sql.run("BEGIN; UPDATE items SET name = repeat('x', 20000)")?;
    wait_for("the edits to be refused", || {
        sql.run("UPDATE items SET price = price + 1; SELECT snapdex.snapshot(); SAVEPOINT s")?;
        let outcome = sql.search("items", r#"{"timeout": "500ms"}"#);
        sql.run("ROLLBACK TO s")?;
        let refusal = format!("{:?}", outcome.expect_err("most nodes are down"));
        ensure!(refusal.contains("of index [items]"), "{refusal}");
        Ok(())
    })?;
    victims.iter().try_for_each(|name| cluster.restart(name))?;
    wait_for("the edits to be searched", || {
        sql.run("ROLLBACK TO s")?;
        compare(&mut sql)
    })
}

#[test]
fn a_search_in_sql_ends_although_the_connector_was_frozen_before_it() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    cluster.pause(CONNECTOR)?;
    sql.run("SET statement_timeout = '50s'")?;
    assert_fails(sql.search("items", "{}"), "57014", "does not answer");
    cluster.resume(CONNECTOR)
}

#[test]
fn the_waits_that_cannot_be_cancelled_end_with_the_statement_timeout() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    cluster.pause(CONNECTOR)?;
    sql.run("SET statement_timeout = '1s'")?;
    // No attempt can end this soon if the connection has its usual timeout.
    wait_for("a search to end within 10 s", || {
        let began = std::time::Instant::now();
        assert_fails(sql.search("items", "{}"), "57014", "");
        ensure!(began.elapsed().as_secs() < 9);
        Ok(())
    })?;
    assert_eq!(sql.value("RESET statement_timeout; SELECT dblink_get_connections() IS NULL")?, "t");
    cluster.resume(CONNECTOR)
}

#[test]
fn an_index_whose_shard_is_down_is_not_given_up_for_an_alias() -> Result<()> {
    let cluster = Cluster::options().managed().start()?;
    let mut sql = cluster.sql()?;
    let body = r#"{"settings": {"number_of_shards": 3, "number_of_replicas": 0}}"#;
    for table in ["aliased", "rebuilt"] {
        sql.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY); SELECT snapdex.create_index('{table}', '{body}')"))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    cluster.wait_for_green()?;
    cluster.kill("node-3")?;
    sql.run("INSERT INTO aliased SELECT generate_series(1, 100)")?;
    sql.run("INSERT INTO rebuilt TABLE aliased")?;
    sql.run(r#"SELECT snapdex.alter_index('aliased', '{"aliases": {"shop": {}}}'), snapdex.rebuild_index('rebuilt')"#)?;
    // The older table is looked at first.
    wait_for("the other index to be given up", || {
        ensure!(cluster.log(CONNECTOR)?.contains("[rebuilt] is given up"));
        Ok(())
    })?;
    cluster.restart("node-3")?;
    let found = wait_for("an answer", || cluster.http(0).search("shop", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], 100);
    assert!(!cluster.log(CONNECTOR)?.contains("[aliased] is given up"));
    Ok(())
}
