//! Indexes in several databases of one server, which are copied, renamed and dropped.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Sql, wait_for};

use super::{assert_fails, create_index, restart_relay, restart_with, wait_until, with_items};
use crate::command_line::printed;

const ITEMS: &str = "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint)";
const NAMED: &str = r#"{"settings": {"index_name": "wares"}}"#;

pub fn connect(cluster: &Cluster, database: &str) -> Result<Sql> {
    Sql::connect(&format!("{} dbname={database}", cluster.connection_string()))
}

pub fn total(sql: &mut Sql, table: &str) -> Result<u64> {
    sql.search(table, "{}")?["hits"]["total"]["value"].as_u64().context("no total")
}

/// How many rows a search over HTTP finds. Its hits must name the index as it was asked for.
pub fn total_over_http(cluster: &Cluster, index: &str) -> Result<u64> {
    let hits = &cluster.http(0).search(index, "{}")?["hits"];
    ensure!(hits["hits"][0]["_index"] == index, "{hits}");
    hits["total"]["value"].as_u64().context("no total")
}

pub fn is_missing(cluster: &Cluster, index: &str) -> Result<bool> {
    Ok(cluster.http(0).get(&format!("/{index}/_count"))?.status == 404)
}

/// A session in a new database, whose table `items` has this many rows and no index.
fn new_database(cluster: &Cluster, name: &str, rows: u64) -> Result<Sql> {
    cluster.sql()?.run(&format!("CREATE DATABASE {name}"))?;
    let mut sql = connect(cluster, name)?;
    sql.run(&format!("CREATE EXTENSION snapdex; {ITEMS}"))?;
    sql.run(&format!("INSERT INTO items SELECT n FROM generate_series(1, {rows}) n"))?;
    Ok(sql)
}

/// Lets the role `shop` use Snapdex in the databases that it creates.
fn prepare_for_test_databases(cluster: &Cluster) -> Result<()> {
    let setup = "CREATE EXTENSION snapdex; CREATE ROLE shop LOGIN CREATEDB PASSWORD 'shop'";
    connect(cluster, "template1")?.run(setup).map(drop)
}

fn wait_for_indexes(cluster: &Cluster, expected: &[&str]) -> Result<()> {
    wait_for("the cluster to have just these indexes", || {
        let status = cluster.status()?;
        let indexes = status["indexes"].as_array().context("no indexes")?;
        let mut names: Vec<_> = indexes.iter().filter_map(|it| it["name"].as_str()).collect();
        names.sort_unstable();
        ensure!(names == expected, "it has {names:?}");
        Ok(())
    })
}

#[test]
fn a_copy_has_indexes_of_its_own_as_soon_as_it_is_created() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    let mut shop = new_database(&cluster, "shop", 10)?;
    create_index(&mut shop)?;
    drop(shop);
    let mut admin = cluster.sql()?;
    for (name, strategy) in [("first", "wal_log"), ("second", "file_copy")] {
        admin.run(&format!("CREATE DATABASE {name} TEMPLATE shop STRATEGY {strategy}"))?;
        let mut copy = connect(&cluster, name)?;
        copy.run("BEGIN; DELETE FROM items WHERE id <= 3")?;
        assert_eq!(total(&mut copy, "items")?, 7);
        assert_eq!(total_over_http(&cluster, &format!("{name}.items"))?, 10);
        copy.run("COMMIT")?;
    }
    connect(&cluster, "first")?.run("TRUNCATE items; DROP TABLE items")?;

    cluster.kill("store-1")?;
    cluster.restart("store-1")?;
    assert_eq!(wait_for("a search", || total_over_http(&cluster, "shop.items"))?, 10);
    assert_eq!(wait_for("a search", || total_over_http(&cluster, "second.items"))?, 7);
    assert!(is_missing(&cluster, "first.items")? && is_missing(&cluster, "items")?);
    printed(cluster.command(&["rebuild", "second.items"])?)?;
    printed(cluster.command(&["verify", "second.items"])?)?;

    cluster.sql()?.run("DROP DATABASE second")?;
    assert!(is_missing(&cluster, "second.items")?);
    wait_for_indexes(&cluster, &["shop.items"])
}

#[test]
fn indexes_follow_the_names_of_their_databases_without_a_rebuild() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    create_index(&mut new_database(&cluster, "next", 4)?)?;
    drop(sql);
    let mut admin = connect(&cluster, "template1")?;
    admin
        .run("ALTER DATABASE postgres RENAME TO former; ALTER DATABASE next RENAME TO postgres")?;

    assert_eq!(total_over_http(&cluster, "items")?, 4);
    assert!(is_missing(&cluster, "next.items")?);
    let mut former = connect(&cluster, "former")?;
    former.run("DELETE FROM items WHERE id = 1")?;
    assert_eq!(former.search("items", "{}")?["hits"]["hits"][0]["_index"], "former.items");
    assert_eq!(total_over_http(&cluster, "former.items")?, 9);
    wait_for_indexes(&cluster, &["former.items", "items"])
}

#[test]
fn a_chosen_name_stays_with_its_index() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let create = format!("SELECT snapdex.create_index('items', '{NAMED}')");
    new_database(&cluster, "shop", 4)?.run(&create)?;
    assert!(is_missing(&cluster, "shop.items")?);
    assert_fails(sql.run(&create), "42P07", "in the database");
    for name in ["", "_all", "a,b", "a*", "a/b", "Wares"] {
        assert_fails(sql.run(&create.replace("wares", name)), "22023", "index_name");
    }

    sql.run("CREATE DATABASE copy TEMPLATE shop")?;
    let mut copy = connect(&cluster, "copy")?;
    copy.run("DELETE FROM items WHERE id = 1")?;
    connect(&cluster, "shop")?.run("ALTER TABLE items RENAME TO things")?;
    assert_eq!(total_over_http(&cluster, "wares")?, 4);
    printed(cluster.command(&["verify", "wares"])?)?;

    sql.run("DROP DATABASE shop")?;
    copy.run("SELECT snapdex.rebuild_index('items')")?;
    assert_eq!(total_over_http(&cluster, "copy.wares")?, 3);
    assert!(is_missing(&cluster, "wares")?);
    Ok(())
}

#[test]
fn a_new_index_does_not_take_over_an_alias() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run(r#"SELECT snapdex.create_index('items', '{"aliases": {"wares": {}}}')"#)?;
    let claim = |table| format!("SELECT snapdex.create_index('{table}', '{NAMED}')");
    assert_fails(
        new_database(&cluster, "shop", 4)?.run(&claim("items")),
        "42P07",
        "in the database",
    );
    sql.run("CREATE TABLE wares (id bigint PRIMARY KEY); INSERT INTO wares VALUES (1)")?;
    assert_fails(sql.run(&claim("wares")), "42P07", "public.items");
    sql.run("SELECT snapdex.create_index('wares')")?;
    assert_eq!(total_over_http(&cluster, "public.wares")?, 1);
    assert_eq!(cluster.http(0).search("wares", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

#[test]
fn the_owner_of_a_database_reaches_no_index_of_another() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    prepare_for_test_databases(&cluster)?;
    let as_shop = |database| connect(&cluster, &format!("{database} user=shop password=shop"));
    as_shop("postgres")?.run("CREATE DATABASE mine")?;
    let mut mine = as_shop("mine")?;
    mine.run(&format!("{ITEMS}; INSERT INTO items VALUES (1)"))?;

    assert_fails(mine.search("items", "{}"), "42P01", "no such index");
    assert_fails(mine.search("postgres.public.items", "{}"), "0A000", "cross-database");
    let claim =
        format!("SELECT snapdex.create_index('items', '{}')", NAMED.replace("wares", "items"));
    assert_fails(mine.run(&claim), "42P07", "already exists");
    assert_fails(mine.run("DELETE FROM snapdex.indexes"), "42501", "");
    sql.run("BEGIN")?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    let import =
        format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{token}'");
    assert_fails(mine.run(&import), "72000", "");
    mine.run("ROLLBACK")?;

    create_index(&mut mine)?;
    assert_eq!(total(&mut mine, "items")?, 1);
    assert_eq!(total_over_http(&cluster, "items")?, 10);
    Ok(())
}

#[test]
fn copying_a_database_does_not_make_the_cluster_adopt_its_server() -> Result<()> {
    let cluster = Cluster::options().postgres().start()?;
    create_index(&mut new_database(&cluster, "shop", 10)?)?;
    restart_with(&cluster, "max_worker_processes = 0")?;
    cluster.sql()?.run("SELECT pg_drop_replication_slot('snapdex')")?;
    restart_with(&cluster, "max_worker_processes = 8")?;
    let mut shop = wait_for("PostgreSQL", || connect(&cluster, "shop"))?;
    wait_for("the relay", || shop.run("DELETE FROM items WHERE id = 1"))?;

    shop.run("CREATE DATABASE copy TEMPLATE shop")?;
    let mut copy = connect(&cluster, "copy")?;
    assert_fails(copy.search("items", "{}"), "57014", "rebuild_index");
    shop.run("SELECT snapdex.rebuild_index('items')")?;
    assert_eq!(wait_for("a build", || total(&mut copy, "items"))?, 9);
    Ok(())
}

#[test]
fn a_database_that_cannot_be_read_holds_up_no_other() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let mut shop = new_database(&cluster, "shop", 4)?;
    create_index(&mut shop)?;
    let mut blocker = connect(&cluster, "shop")?;
    blocker.run("BEGIN; LOCK pg_enum")?;
    super::prevent_catalogue_handover(&cluster)?;
    restart_relay(&mut sql)?;

    shop.run("DELETE FROM items WHERE id = 1")?;
    assert_eq!(wait_for("a search", || total_over_http(&cluster, "items"))?, 10);
    assert_eq!(cluster.http(0).get("/shop.items/_count")?.status, 503);
    blocker.run("ROLLBACK")?;
    assert_eq!(wait_for("a search", || total_over_http(&cluster, "shop.items"))?, 3);
    Ok(())
}

#[test]
fn a_rebuilder_makes_way_for_the_dropping_of_its_database() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    prepare_for_test_databases(&cluster)?;
    let mut admin = cluster.sql()?;
    admin.run(ITEMS)?;
    create_index(&mut admin)?;
    admin.run("ALTER SYSTEM SET snapdex.timeout = '1h'")?;
    admin.run("SELECT pg_reload_conf()")?;
    let mut owner = connect(&cluster, "postgres user=shop password=shop")?;
    for options in ["", "(FORCE)"] {
        owner.run("CREATE DATABASE mine")?;
        let restore = format!(
            "{ITEMS}; INSERT INTO items SELECT generate_series(1, 1000000);
             INSERT INTO snapdex.indexes VALUES ('items', '{{}}', '', 'items')"
        );
        connect(&cluster, "mine")?.run(&restore)?;
        // A rebuilder starts only while the cluster is up.
        let is_running =
            "SELECT count(*) = 1 FROM pg_stat_activity WHERE backend_type = 'snapdex rebuilder'";
        wait_until(&mut admin, is_running)?;
        cluster.pause("node-1")?;
        wait_until(&mut admin, &format!("{is_running} AND wait_event = 'Extension'"))?;
        owner.run(&format!("DROP DATABASE mine {options}"))?;
        cluster.resume("node-1")?;
    }
    // Neither has merely given up on the cluster.
    assert_eq!(cluster.log("store-1")?.matches("snapdex rebuilder: ERROR").count(), 0);
    Ok(())
}

#[test]
fn a_change_that_was_prepared_under_an_earlier_relay_is_noticed() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("BEGIN; DELETE FROM snapdex.indexes; PREPARE TRANSACTION 'p'")?;
    // The second relay begins at a checkpoint from after the announcement.
    for _ in 0..2 {
        restart_relay(&mut sql)?;
        assert_eq!(wait_for("a search", || total(&mut sql, "items"))?, 10);
    }
    sql.run("COMMIT PREPARED 'p'")?;
    assert_fails(sql.search("items", "{}"), "42P01", "no such index");
    wait_for_indexes(&cluster, &[])
}

#[test]
fn searches_stay_exact_while_databases_come_and_go() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    create_index(&mut sql)?;
    create_index(&mut new_database(&cluster, "shop", 10)?)?;
    let churn = |name: &str| {
        let mut admin = cluster.sql()?;
        for deleted in 1..=4 {
            admin.run(&format!("CREATE DATABASE {name} TEMPLATE shop"))?;
            let mut copy = connect(&cluster, name)?;
            copy.run(&format!("DELETE FROM items WHERE id <= {deleted}"))?;
            copy.run("ALTER TABLE items RENAME TO things")?;
            assert_eq!(total_over_http(&cluster, &format!("{name}.things"))?, 10 - deleted);
            admin.run(&format!("DROP DATABASE {name} (FORCE)"))?;
        }
        anyhow::Ok(())
    };
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for id in (1..).take_while(|_| !is_over.load(SeqCst)) {
                sql.run(&format!("INSERT INTO items VALUES ({id})"))?;
                assert_eq!(total_over_http(&cluster, "items")?, id);
                assert_eq!(total_over_http(&cluster, "shop.items")?, 10);
            }
            anyhow::Ok(())
        });
        let churned = ["a", "b"].map(|name| scope.spawn(move || churn(name))).map(|it| it.join());
        is_over.store(true, SeqCst);
        churned.into_iter().chain([writer.join()]).try_for_each(|it| it.expect("a thread panicked"))
    })?;
    wait_for_indexes(&cluster, &["items", "shop.items"])
}

#[test]
fn the_django_example_passes_its_tests_twice() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let python = root.join("target/django/bin/python");
    ensure!(python.exists(), "Django is missing; run examples/django/check");
    let cluster = Cluster::options().postgres().start()?;
    prepare_for_test_databases(&cluster)?;
    let (host, port) = cluster.stores()[0].address.rsplit_once(':').context("no port")?;
    let mut test = Command::new(python);
    test.current_dir(root.join("examples/django")).args(["manage.py", "test", "--parallel"]);
    test.envs([("PGHOST", host), ("PGPORT", port), ("PGUSER", "shop"), ("PGPASSWORD", "shop")]);
    // Django would not clone the database on a machine with one core.
    test.env("DJANGO_TEST_PROCESSES", "3");
    for _ in 0..2 {
        let output = test.output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success() && said.contains("Cloning test database"), "{said}");
    }
    wait_for_indexes(&cluster, &[])
}
