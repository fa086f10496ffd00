//! How `verify` and `rebuild` find an index's table, and connect to its database.

use std::net::TcpStream;
use std::process::{Command, Output};
use std::{fs, thread};

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Ports, Sql, binary, server_user, sql_password, wait_for};

use super::{create_index, wait_until, with_items};
use crate::command_line::printed;

/// Runs a command that is given these addresses for SQL.
fn command_at(cluster: &Cluster, stores: &str, arguments: [&str; 2]) -> Result<Output> {
    let mut command = Command::new(binary());
    command.args(arguments).args(["--http", &cluster.process("node-1")?.address, "--sql", stores]);
    Ok(command.arg("--secret-file").arg(cluster.secret_file()).output()?)
}

#[test]
fn they_need_nothing_of_the_database_postgres_and_ignore_the_applications_settings() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    cluster.sql()?.run("CREATE DATABASE shop TEMPLATE template0")?;
    cluster.sql()?.run("DROP EXTENSION snapdex CASCADE")?;
    let mut shop = Sql::connect(&format!("{} dbname=shop", cluster.connection_string()))?;
    shop.run("CREATE EXTENSION snapdex; CREATE TABLE t (id bigint PRIMARY KEY, title text)")?;
    shop.run(r#"SELECT snapdex.create_index('t', '{"settings": {"index_name": "books"}}')"#)?;
    for change in [
        "shop SET default_transaction_read_only = on",
        "shop SET default_transaction_isolation = serializable",
        "postgres ALLOW_CONNECTIONS false",
    ] {
        shop.run(&format!("ALTER DATABASE {change}"))?;
        printed(cluster.command(&["rebuild", "books"])?)?;
        cluster.verify("books")?;
    }
    Ok(())
}

#[test]
fn verify_takes_the_name_of_a_table_whose_index_has_another() -> Result<()> {
    let (cluster, mut sql) = with_items(3)?;
    sql.run(r#"SELECT snapdex.create_index('items', '{"settings": {"index_name": "books"}}')"#)?;
    cluster.verify("items")?;
    let said = String::from_utf8(cluster.command(&["verify", "nothing"])?.stderr)?;
    assert!(said.contains("no such index"), "{said}");
    Ok(())
}

#[test]
fn rebuild_finds_names_that_the_nodes_do_not_list() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    cluster.sql()?.run("CREATE DATABASE shop TEMPLATE template0")?;
    let mut shop = Sql::connect(&format!("{} dbname=shop", cluster.connection_string()))?;
    shop.run("CREATE EXTENSION snapdex; CREATE TABLE a (id bigint PRIMARY KEY, title text)")?;
    shop.run("CREATE TABLE b (LIKE a INCLUDING ALL); SELECT snapdex.create_index('a')")?;
    shop.run(r#"SELECT snapdex.create_index('b', '{"settings": {"index_name": "books"}}')"#)?;
    // After a restore they list none. Nor do they for a command that lacks the secret.
    for (name, exists) in [("shop.a", true), ("books", true), ("a", false)] {
        let mut command = Command::new(binary());
        command.args(["rebuild", name, "--http", &cluster.process("node-1")?.address]);
        command.args(["--sql", &cluster.process("store-1")?.address]);
        let output =
            command.env_remove("SNAPDEX_SECRET_FILE").env("PGPASSWORD", sql_password()).output()?;
        assert_eq!(output.status.success(), exists, "{output:?}");
    }
    Ok(())
}

#[test]
fn they_pass_over_a_deposed_primary() -> Result<()> {
    let cluster = Cluster::options().postgres().standbys(1).start()?;
    cluster.sql()?.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)")?;
    create_index(&mut cluster.sql()?)?;
    let mut standby = cluster.sql_on("store-2")?;
    wait_for("the standby to have the index", || standby.search("items", "{}"))?;
    wait_for("the standby to be enrolled", || {
        ensure!(cluster.status()?["database"]["standbys"][0].is_string());
        Ok(())
    })?;
    standby.run("SELECT pg_promote()")?;
    wait_for("a commit", || standby.run("INSERT INTO items VALUES (1) ON CONFLICT DO NOTHING"))?;

    let old = &cluster.process("store-1")?.address;
    let both = format!("{old},{}", cluster.process("store-2")?.address);
    wait_for("the nodes to follow", || printed(command_at(&cluster, &both, ["verify", "items"])?))?;
    let said = String::from_utf8(command_at(&cluster, old, ["rebuild", "items"])?.stderr)?;
    assert!(said.contains("follows another server") && !said.contains("adopt"), "{said}");
    Ok(())
}

#[test]
fn they_work_through_a_pool_of_transactions() -> Result<()> {
    let (cluster, mut sql) = with_items(3)?;
    create_index(&mut sql)?;
    let ports = Ports::reserve()?;
    let settings = cluster.dir().join("pgbouncer.ini");
    let text = format!(
        "[databases]\npostgres = host=127.0.0.1 port={} user=postgres password={}\n[pgbouncer]\n\
         listen_addr = 127.0.0.1\nlisten_port = {}\nunix_socket_dir =\nauth_type = any\n\
         pool_mode = transaction\nserver_reset_query_always = 1\n",
        sql.value("SHOW port")?,
        sql_password(),
        ports.first()
    );
    fs::write(&settings, text)?;
    let user = server_user().map(|_| "--user=nobody");
    cluster.spawn("pgbouncer", Command::new("pgbouncer").args(user).arg(settings))?;
    let pool = format!("127.0.0.1:{}", ports.first());
    wait_for("the pool", || Ok(TcpStream::connect(&pool)?))?;
    for command in ["verify", "rebuild", "verify"] {
        printed(command_at(&cluster, &pool, [command, "items"])?)?;
    }
    Ok(())
}

#[test]
fn they_say_how_to_reach_a_database_without_tls() -> Result<()> {
    let (cluster, _) = with_items(0)?;
    let mut command = Command::new(binary());
    command.args(["verify", "items", "--http", &cluster.process("node-1")?.address]);
    command.args(["--sql", &cluster.process("store-1")?.address]).env("PGSSLMODE", "require");
    let said = String::from_utf8(command.output()?.stderr)?;
    assert!(said.contains("PGSSLMODE=disable"), "{said}");
    Ok(())
}

#[test]
fn verify_follows_a_swap_of_names_that_it_waits_for() -> Result<()> {
    let (cluster, mut sql) = with_items(3)?;
    create_index(&mut sql)?;
    sql.run("CREATE TABLE fresh (LIKE items INCLUDING ALL); SELECT snapdex.create_index('fresh')")?;
    let mut migrator = cluster.sql()?;
    migrator.run(
        "BEGIN; INSERT INTO fresh SELECT * FROM items LIMIT 2;
         ALTER TABLE items RENAME TO former; ALTER TABLE fresh RENAME TO items",
    )?;
    let said = thread::scope(|scope| {
        let verifying = scope.spawn(|| printed(cluster.command(&["verify", "items"])?));
        let waited = wait_until(&mut sql, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted");
        migrator.run("COMMIT")?;
        waited.and(verifying.join().unwrap())
    })?;
    assert!(said.contains("equal: 2 rows"), "{said}");
    Ok(())
}

#[test]
fn verify_reads_no_column_for_a_field_that_only_copies_fill() -> Result<()> {
    let (cluster, mut sql) = with_items(3)?;
    sql.run(
        r#"SELECT snapdex.create_index('items', '{"mappings": {"properties": {
            "name": {"type": "text", "copy_to": "all"},
            "all": {"type": "text"}}}}')"#,
    )?;
    cluster.verify("items")
}

#[test]
fn a_databases_name_is_not_taken_for_a_schemas() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE SCHEMA shop")?;
    sql.run("CREATE DATABASE shop")?;
    snapdex_tests::Sql::connect(&format!("{} dbname=shop", cluster.connection_string()))?.run(
        "CREATE EXTENSION snapdex; CREATE TABLE items (id int PRIMARY KEY); SELECT snapdex.create_index('items')",
    )?;
    printed(cluster.command(&["rebuild", "shop.items"])?)?;

    sql.run(
        "CREATE TABLE shop.items (id int PRIMARY KEY); SELECT snapdex.create_index('shop.items')",
    )?;
    let refusal = cluster.command(&["rebuild", "shop.items"])?;
    let said = String::from_utf8(refusal.stderr)?;
    assert!(!refusal.status.success() && said.contains("the table of the index items"), "{said}");
    Ok(())
}
