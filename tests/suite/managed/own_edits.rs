//! A transaction's searches of its own uncommitted edits.

use super::*;

#[test]
fn a_transaction_sees_its_own_edits_and_nobody_else_does() -> Result<()> {
    let (cluster, mut sql) = with_items(6000)?;
    let mut other = cluster.sql()?;
    sql.run("BEGIN; UPDATE items SET price = 2 * price, name = 'sale' WHERE id <= 5000")?;
    // Its own id is now below its snapshots' xmax, and in no list of running ones.
    other.run("DELETE FROM items WHERE id = 6000")?;
    compare(&mut sql)?;
    let first = sql.value("SELECT snapdex.snapshot()")?;
    let then = in_sql(&mut sql)?;

    sql.run(
        "SAVEPOINT s; DELETE FROM items WHERE id % 2 = 0; UPDATE items SET id = -id WHERE id < 9",
    )?;
    sql.run(&insert(7000, 7010))?;
    let second = sql.value("SELECT snapdex.snapshot()")?;
    assert_eq!(over_http(&cluster, Some(&second))?, in_sql(&mut sql)?);
    assert_eq!(over_http(&cluster, Some(&first))?, then);
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut other)?);

    sql.run("ROLLBACK TO s")?;
    assert_refused(over_http(&cluster, Some(&second)), 404, "not open");
    compare(&mut sql)?;
    // A command does not see what it does itself.
    let counts = sql.run(
        "DELETE FROM items WHERE id <= 3 RETURNING snapdex.search('items', '{}') #>> '{hits,total,value}'",
    )?;
    assert_eq!(counts, vec![[Some("5999".into())]; 3]);
    compare(&mut sql)?;
    // The next connector begins after this commit, and so after the token that carried the edits.
    other.run("DELETE FROM items WHERE id = 5999")?;
    compare(&mut other)?;
    cluster.kill(CONNECTOR)?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut other)?;
    compare(&mut sql)?;
    sql.run("COMMIT")?;
    compare(&mut other)?;
    assert_eq!(builds(&cluster)?, 1);
    cluster.verify("items")
}

#[test]
fn a_repeatable_read_transaction_may_see_a_key_twice() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")?;
    cluster.sql()?.run("DELETE FROM items WHERE id = 1")?;
    for edit in [&insert(1, 1), "UPDATE items SET price = 9 WHERE id = 1 AND xmax = 0"] {
        sql.run(edit)?;
        compare(&mut sql)?;
    }
    assert_eq!(sql.value("SELECT count(*) FROM snapdex.hits('items', '{\"size\": 20}')")?, "11");
    Ok(())
}

#[test]
fn columns_that_the_index_does_not_read_are_left_out_of_a_token() -> Result<()> {
    let (_cluster, mut sql) = with_items(5000)?;
    sql.run("ALTER TABLE items ADD story text; UPDATE items SET story = repeat('x', 16000)")?;
    sql.run("BEGIN; UPDATE items SET price = 1")?;
    compare(&mut sql)
}

#[test]
fn a_key_may_have_a_domain_that_forbids_null() -> Result<()> {
    let cluster = Cluster::options().managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE DOMAIN sku AS bigint NOT NULL")?;
    sql.run("CREATE TABLE items (id sku PRIMARY KEY, name text, price bigint)")?;
    sql.run(&insert(1, 5))?;
    create_index(&mut sql, BODY)?;
    sql.run(&format!("BEGIN; {}; DELETE FROM items WHERE id = 1", insert(6, 7)))?;
    compare(&mut sql)
}

/// From PostgreSQL 16 its worker becomes the table's owner for each row, and then undoes all settings.
#[test]
fn a_subscription_does_not_take_a_lock_for_each_row() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    let mut administrator = cluster.administrator("store-1")?;
    administrator.run("CREATE DATABASE source")?;
    let login = cluster.connection_string() + " user=administrator dbname=source";
    let mut source = Sql::connect(&login)?;
    source.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint);
         CREATE TABLE gate (id int); CREATE PUBLICATION whole FOR ALL TABLES",
    )?;
    source.run("SELECT pg_create_logical_replication_slot('copy', 'pgoutput')")?;
    sql.run("CREATE TABLE gate (id int)")?;
    administrator.run(&format!(
        "CREATE SUBSCRIPTION copy CONNECTION $${login}$$ PUBLICATION whole
         WITH (create_slot = false, copy_data = false)"
    ))?;
    administrator.run("BEGIN; LOCK gate IN SHARE MODE")?;
    source.run(&format!("{}; INSERT INTO gate VALUES (1)", insert(1, 1000)))?;
    wait_until(
        &mut sql,
        "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'gate'::regclass AND NOT granted",
    )?;
    let marks = sql.value("SELECT count(*) FROM pg_locks WHERE classid = 1936613476")?;
    assert!(marks.parse::<u32>()? <= 2, "{marks} locks");
    administrator.run("COMMIT")?;
    wait_until(&mut sql, "SELECT count(*) = 1000 FROM items")?;
    compare(&mut sql)
}

#[test]
fn edits_that_are_too_many_or_unknown_are_refused_and_still_commit() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let edit = "UPDATE items SET price = price + 1 WHERE id";
    sql.run(&format!("BEGIN; {}", insert(101, 20_100)))?;
    compare(&mut sql)?;
    sql.run("ROLLBACK")?;
    for (statements, code, advice) in [
        (insert(101, 20_101), "53000", "more than 20000 rows"),
        (format!("{edit} = 1; RESET ALL"), "22023", "RESET ALL"),
        (format!("{edit} = 1; RESET ALL; {edit} = 2"), "22023", "RESET ALL"),
        ("ALTER TABLE items DISABLE TRIGGER USER".into(), "22023", "has altered"),
        (format!("{edit} = 1"), "22023", "ENABLE ALWAYS"),
        ("TRUNCATE items".into(), "22023", "truncated"),
    ] {
        sql.run(&format!("BEGIN; {statements}; SAVEPOINT s"))?;
        assert_fails(sql.search("items", "{}"), code, advice);
        sql.run("ROLLBACK TO s; COMMIT")?;
        wait_until_exact(&cluster, &mut sql)?;
    }

    assert!(cluster.command(&["rebuild", "items"])?.status.success());
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    cluster.sql()?.run("ALTER TABLE items DISABLE TRIGGER USER")?;
    sql.run(&insert(1, 1))?;
    assert_fails(sql.search("items", "{}"), "22023", "ENABLE ALWAYS");
    Ok(())
}

#[test]
fn a_writer_whose_index_has_been_dropped_is_told_so() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    cluster.sql()?.run("SELECT snapdex.drop_index('items')")?;
    sql.run(&insert(11, 11))?;
    assert_fails(sql.search("items", "{}"), "42P01", "dropped");
    Ok(())
}

#[test]
fn edits_whose_notes_a_refresh_has_undone_are_refused() -> Result<()> {
    let (_cluster, mut sql) = with_items(10)?;
    sql.run(
        "CREATE FUNCTION expire() RETURNS bigint LANGUAGE sql
             AS 'DELETE FROM public.items WHERE id = (SELECT min(id) FROM public.items) RETURNING id';
         CREATE MATERIALIZED VIEW expired AS SELECT expire() WITH NO DATA",
    )?;
    sql.run("BEGIN; SELECT expire()")?;
    compare(&mut sql)?;
    sql.run("SAVEPOINT s; REFRESH MATERIALIZED VIEW expired")?;
    assert_fails(compare(&mut sql), "22023", "REFRESH MATERIALIZED VIEW");
    sql.run("ROLLBACK TO s")?;
    compare(&mut sql)
}

#[test]
fn a_row_counts_once_although_its_key_changes() -> Result<()> {
    let (_cluster, mut sql) = with_items(11_000)?;
    sql.run("BEGIN; UPDATE items SET id = -id")?;
    compare(&mut sql)
}

#[test]
fn a_token_ends_with_its_savepoint_although_an_earlier_one_had_the_same_rows() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    sql.run("BEGIN; UPDATE items SET price = 7; SELECT snapdex.snapshot()")?;
    sql.run("UPDATE items SET price = 8; SAVEPOINT s; UPDATE items SET price = 7")?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    sql.run("ROLLBACK TO s")?;
    assert_refused(over_http(&cluster, Some(&token)), 404, "not open");
    Ok(())
}

#[test]
fn asking_for_a_rebuild_replaces_only_the_triggers_that_are_wrong() -> Result<()> {
    let (cluster, mut sql) = with_items(5)?;
    let mut seller = cluster.sql()?;
    seller.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    sql.run(&format!("SELECT snapdex.rebuild_index('items', '{}')", BODY.replace("long", "lnog")))?;
    seller.run("DELETE FROM items WHERE id = 1")?;
    compare(&mut seller)?;

    seller
        .run("ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (name, id); COMMIT")?;
    wait_until_exact(&cluster, &mut sql)?;
    seller.run("BEGIN; DELETE FROM items WHERE id = 2")?;
    compare(&mut seller)
}

/// Deletes the first row, and loses the table's lock when the cursor fails.
const WRITE_WITHOUT_A_LOCK: &str = "
    CREATE OR REPLACE FUNCTION remove(divisor int) RETURNS void LANGUAGE plpgsql
        AS 'BEGIN DELETE FROM items WHERE id = (SELECT min(id) FROM items) / divisor; END';
    COMMIT; BEGIN; DECLARE edits CURSOR FOR SELECT remove(it) FROM generate_series(1, 0, -1) it;
    FETCH edits; SAVEPOINT s; FETCH edits";

#[test]
fn the_writes_of_a_cursor_that_has_failed_are_not_missed() -> Result<()> {
    let (cluster, mut sql) = with_items(5)?;
    sql.run("SELECT snapdex.drop_index('items')")?;
    let mut writer = cluster.sql()?;
    assert_fails(writer.run(WRITE_WITHOUT_A_LOCK), "22012", "");
    writer.run("ROLLBACK TO s")?;
    sql.run(&format!("SELECT snapdex.create_index('items', '{BODY}')"))?;
    wait_for_status(&cluster, "waits for transaction")?;
    writer.run("COMMIT")?;
    wait_until_exact(&cluster, &mut sql)?;

    assert_fails(writer.run(WRITE_WITHOUT_A_LOCK), "22012", "");
    writer.run("ROLLBACK TO s")?;
    assert_fails(compare(&mut writer), "22023", "cursor");
    Ok(())
}

#[test]
fn a_cursor_cannot_search_a_table_to_which_its_transaction_has_attached_another() -> Result<()> {
    let (_cluster, mut sql) = with_items(0)?;
    sql.run(
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE two (LIKE t);
         INSERT INTO two VALUES (2); SELECT snapdex.create_index('t')",
    )?;
    sql.run("SELECT snapdex.wait_for_index('t')")?;
    sql.run("BEGIN; DECLARE report CURSOR FOR SELECT snapdex.search('t', '{}')")?;
    sql.run("ALTER TABLE t ATTACH PARTITION two FOR VALUES IN (2)")?;
    assert_fails(sql.run("FETCH report"), "22023", "has altered");
    Ok(())
}

/// Such a commit runs its deferred triggers with no current query, as a subscription's worker has none.
#[test]
fn a_deferred_trigger_can_search_its_edits_at_the_extended_protocols_commit() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    sql.run(
        "CREATE TABLE orders (id int);
         CREATE FUNCTION settle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO items VALUES (NEW.id);
             ASSERT (SELECT count(*) = 1 FROM snapdex.hits('items', '{}'));
             RETURN NULL;
         END $$;
         CREATE CONSTRAINT TRIGGER settle AFTER INSERT ON orders INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION settle()",
    )?;
    let mut driver = ::postgres::Client::connect(&cluster.connection_string(), ::postgres::NoTls)?;
    driver.execute("INSERT INTO orders VALUES ($1)", &[&1])?;
    Ok(())
}

/// The processor time that the backend with this process id has used.
fn user_ticks(pid: &str) -> Result<u64> {
    let statistics = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    Ok(statistics.split(' ').nth(13).unwrap_or_default().parse()?)
}

#[test]
fn a_functions_writes_cost_no_more_in_a_long_statement() -> Result<()> {
    let (_cluster, mut sql) = with_items(1)?;
    let pid = sql.value("SELECT pg_backend_pid()")?;
    let mut ticks = Vec::new();
    for length in [1, 1 << 20] {
        let insert = insert(2, 5000) + &format!(" /* {} */ WHERE true", "x".repeat(length));
        let before = user_ticks(&pid)?;
        sql.run(&format!("BEGIN; DO $$ BEGIN {insert}; END $$"))?;
        ticks.push(user_ticks(&pid)? - before);
        sql.run("DELETE FROM items WHERE id = 1")?;
        compare(&mut sql)?;
        sql.run("ROLLBACK")?;
    }
    assert!(ticks[1] < 4 * ticks[0] + 30, "{ticks:?}");
    Ok(())
}

#[test]
fn a_functions_writes_cost_no_more_beside_many_deferred_triggers() -> Result<()> {
    let (_cluster, mut sql) = with_items(1)?;
    // It stands for one that a cancelled write has left.
    sql.run(r#"PREPARE "probe of Snapdex" AS SELECT"#)?;
    sql.run("CREATE TABLE orders (item bigint REFERENCES items DEFERRABLE INITIALLY DEFERRED)")?;
    let pid = sql.value("SELECT pg_backend_pid()")?;
    let mut ticks = Vec::new();
    for deferred in [0, 500_000] {
        sql.run(&format!(
            "BEGIN; INSERT INTO orders SELECT 1 FROM generate_series(1, {deferred})"
        ))?;
        let before = user_ticks(&pid)?;
        sql.run("DO $$ BEGIN FOR n IN 2..2000 LOOP INSERT INTO items (id, price) VALUES (n, n); END LOOP; END $$")?;
        ticks.push(user_ticks(&pid)? - before);
        assert_eq!(sql.search("items", "{}")?["hits"]["total"]["value"], 2000);
        sql.run("ROLLBACK")?;
    }
    assert!(ticks[1] < 4 * ticks[0] + 30, "{ticks:?}");
    assert_eq!(sql.value("SELECT count(*) FROM pg_prepared_statements WHERE from_sql")?, "0");
    Ok(())
}

#[test]
fn a_writer_that_began_while_a_replaced_column_was_being_indexed_finds_its_edits() -> Result<()> {
    let (cluster, mut sql) = with_items(1)?;
    let mut writer = cluster.sql()?;
    let connector = &cluster.connector().expect("it is managed").name;
    sql.run("ALTER TABLE items ADD cents bigint")?;
    let body = sql.value("SELECT body FROM snapdex.indexes")?;
    cluster.kill(connector)?;
    sql.run(&format!(
        "ALTER TABLE items DROP price; ALTER TABLE items RENAME cents TO price;
         SELECT snapdex.rebuild_index('items', '{body}')"
    ))?;
    writer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    cluster.restart(connector)?;
    sql.run("SELECT snapdex.wait_for_index('items')")?;
    writer.run("UPDATE items SET price = 5")?;
    compare(&mut writer)
}
