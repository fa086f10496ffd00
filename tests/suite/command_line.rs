//! `dev`, `node`, `store`, `status` and `verify`, used as their help says.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Http, Ports, ProcessGroup, Signal, Sql, binary, wait_for};

pub fn snapdex(arguments: &[&str]) -> Result<Output> {
    Ok(Command::new(binary()).args(arguments).env_remove("SNAPDEX_SECRET_FILE").output()?)
}

/// What a command that must succeed prints.
pub fn printed(output: Output) -> Result<String> {
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

#[track_caller]
pub fn assert_refused(output: Output, advice: &str) {
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && complaint.contains(advice), "{complaint}");
}

pub fn text(path: &Path) -> &str {
    path.to_str().expect("temporary paths are UTF-8")
}

/// Runs each `$` command of the welcome, and returns what they print.
pub fn try_everything(cluster: &Cluster) -> Result<Vec<String>> {
    let welcome = wait_for("the welcome", || {
        let log = fs::read_to_string(cluster.dir().join("logs/dev.log"))?;
        ensure!(log.contains("Ctrl-C"), "{log}");
        Ok(log)
    })?;
    let commands = welcome.split("  $ ").skip(1).filter_map(|rest| rest.split("\n\n").next());
    commands
        .map(|command| {
            let output = Command::new("sh").args(["-c", command]).env("no_proxy", "*").output()?;
            ensure!(output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
            printed(output).with_context(|| command.to_owned())
        })
        .collect()
}

#[test]
fn what_the_demo_suggests_works() -> Result<()> {
    let cluster = Cluster::options().shop_demo(12_345).start()?;
    try_the_demo(&cluster)
}

/// Runs the welcome's commands and the README's example, on a demo of 12,345 listings.
pub fn try_the_demo(cluster: &Cluster) -> Result<()> {
    let [search, _psql, status, verify] = &try_everything(cluster)?[..] else { panic!() };
    let search: serde_json::Value = serde_json::from_str(search)?;
    let best = search["hits"]["hits"][0]["_source"]["title"].as_str().context("no hit")?;
    assert!(best.starts_with("Vintage") && best.contains("boots"), "{best}");
    assert!(status.contains("6 shards, 12,345 live versions"), "{status}");
    assert!(verify.contains("equal: 12,345 rows"), "{verify}");
    let admin_key = snapdex_tests::secret().derive(snapdex_protocol::Credential::AdminKey);
    assert!(!cluster.log("dev")?.contains(&admin_key));

    let unicorn = r#"{"query": {"match": {"title": "unicorn"}}}"#;
    let mut seller = cluster.sql()?;
    seller.run("BEGIN; UPDATE listings SET title = 'hand-knitted unicorn' WHERE id = 1")?;
    assert_eq!(seller.search("listings", unicorn)?["hits"]["total"]["value"], 1);
    assert_eq!(cluster.http(0).search("listings", unicorn)?["hits"]["total"]["value"], 0);
    Ok(())
}

#[test]
fn what_an_empty_cluster_suggests_works() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let [sql, http, _, verify] = &try_everything(&cluster)?[..] else { panic!() };
    assert!(sql.contains("Feed the unicorn") && http.contains("Feed the unicorn"), "{sql}{http}");
    assert!(verify.contains("equal: 1 row"), "{verify}");
    Ok(())
}

#[test]
fn dev_stops_every_process_and_resumes_with_its_data() -> Result<()> {
    let cluster = Cluster::options().shop_demo(100).start()?;
    cluster.sql()?.run("DELETE FROM listings WHERE id <= 10")?;
    cluster.kill("node-1")?;
    cluster.wipe("node-1")?;
    cluster.restart("node-1")?;
    cluster.wait_for_green()?;
    cluster.pause("node-1")?;
    cluster.pause("store-2")?;

    assert!(cluster.signal_dev(Signal::SIGINT)?.success());
    assert!(cluster.processes().iter().all(|process| !process.is_alive()));
    assert!(!cluster.dir().join("cluster.json").exists());
    assert_refused(cluster.command(&["status"])?, "no cluster is running");
    assert_refused(cluster.command(&["dev", "--nodes", "2"])?, "has --nodes 3");
    assert_refused(cluster.command(&["dev", "--stores", "5"])?, "made with --stores 3");

    cluster.restart_all()?;
    assert_eq!(cluster.http(0).get("/listings/_count")?.ok()?["count"], 90);
    cluster.verify("listings")
}

#[test]
fn dev_replaces_the_processes_that_a_killed_dev_left() -> Result<()> {
    let cluster = Cluster::options().demo(100).start()?;
    let orphan = cluster.process("node-1")?.pid()?;
    cluster.signal_dev(Signal::SIGKILL)?;
    cluster.restart_all()?;
    assert_ne!(cluster.process("node-1")?.pid()?, orphan);
    cluster.verify("listings")
}

#[test]
fn dev_reaps_a_dead_process_and_spares_the_next_owner_of_its_pid() -> Result<()> {
    let cluster = Cluster::start()?;
    let node = cluster.process("node-1")?;
    let pid = node.pid()?;
    cluster.kill("node-1")?;
    wait_for("dev to reap the node", || {
        ensure!(nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid), None).is_err(), "a zombie");
        Ok(())
    })?;
    assert!(printed(cluster.command(&["status"])?)?.contains("down"));

    let group = ProcessGroup::new()?;
    let mut stranger = group.spawn(Command::new("sleep").arg("1000"))?;
    fs::write(node.dir.join("pid"), stranger.id().to_string())?;
    assert!(cluster.signal_dev(Signal::SIGTERM)?.success());
    assert_eq!(stranger.try_wait()?, None);
    Ok(())
}

#[test]
fn dev_leaves_a_running_cluster_alone() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    assert_refused(cluster.command(&["dev"])?, "in use by another snapdex");
    assert_eq!(cluster.status()?["health"], "green");
    Ok(())
}

#[test]
fn dev_says_why_it_cannot_start_and_leaves_no_process() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let ports = Ports::reserve()?;
    let dev = ["dev", "--dir", text(dir.path()), "--port", &ports.first().to_string()];
    let squatter = TcpListener::bind(("127.0.0.1", ports.first() + 1))?;
    assert_refused(snapdex(&dev)?, "choose others with --port");
    drop(squatter);

    fs::create_dir(dir.path().join("node-3"))?;
    fs::write(dir.path().join("node-3/thesis.tex"), "")?;
    assert_refused(snapdex(&dev)?, "not Snapdex's");
    for name in ["node-1", "node-2", "store-1", "store-2", "store-3"] {
        let folder = fs::File::open(dir.path().join(name));
        assert!(folder.is_err() || folder?.try_lock().is_ok(), "{name} is still running");
    }
    Ok(())
}

#[test]
fn members_start_from_a_shared_file() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let ports = Ports::reserve()?;
    let [a, http, s, sql] = [0, 1, 2, 3].map(|offset| ports.first() + offset);
    let file = dir.path().join("snapdex.toml");
    let config = format!(
        r#"cluster = "shop"
           secret_file = "secret"
           nodes.a = {{ address = "localhost:{a}", http = "127.0.0.1:{http}", dir = "a" }}
           stores.s = {{ address = "localhost:{s}", sql = "127.0.0.1:{sql}", dir = "s" }}"#
    );
    fs::write(&file, config)?;
    let secret = dir.path().join("secret");
    snapdex_protocol::Secret::create(&secret)?;
    let group = ProcessGroup::new()?;
    for (role, name) in [("node", "a"), ("store", "s")] {
        let arguments = [role, "--name", name, "--config", text(&file)];
        group.spawn(Command::new(binary()).args(arguments).stderr(Stdio::null()))?;
    }

    let password = printed(snapdex(&["keys", "sql", "--config", text(&file)])?)?;
    let connection = format!("host=127.0.0.1 port={sql} user=anyone password={password}");
    let mut session = wait_for("the store", || Sql::connect(&connection))?;
    session.run("CREATE TABLE t (id bigint PRIMARY KEY, n bigint); INSERT INTO t VALUES (1, 2)")?;
    session.run(r#"SELECT snapdex.create_index('t', '{"mappings": {"properties": {"n": {"type": "long"}}}}')"#)?;
    assert!(printed(snapdex(&["verify", "t", "--config", text(&file)])?)?.contains("equal"));
    let http = format!("127.0.0.1:{http}");
    let status = printed(snapdex(&["status", "--http", &http, "--secret-file", text(&secret)])?)?;
    assert!(status.starts_with("Cluster shop is"), "{status}");
    Ok(())
}

/// A cluster whose table `things` has a text key, and an awkward value of every type.
fn cluster_with_every_type() -> Result<Cluster> {
    let cluster = Cluster::start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        r#"CREATE TABLE things (code text PRIMARY KEY, "Odd Name" text, tags text[], big bigint,
             small integer, ratio double precision, cost numeric(38,4), sold boolean, at timestamptz);
           INSERT INTO things (code) VALUES (''), ('10'), ('9'), ('é');
           INSERT INTO things VALUES
             ('a', 'say "hi"', '{b,NULL,a,b}', -9223372036854775808, -1, '-0',
              1234567890123456789012345678901234.5670, true, '1969-12-31 23:59:59.999999+00'),
             ('b', '', '{}', 9223372036854775807, 0, 'NaN', -0.0001, false, '9999-12-30 00:00:00+00'),
             ('c', 'x', '{""}', 0, 2147483647, 0.30000000000000004, 0, NULL, '0001-01-01 00:00:00+00')"#,
    )?;
    sql.run(
        r#"SELECT snapdex.create_index('things', '{"settings": {"number_of_shards": 4},
             "mappings": {"properties": {"code": {"type": "keyword"}, "Odd Name": {"type": "text"},
               "tags": {"type": "keyword"}, "big": {"type": "long"}, "small": {"type": "integer"},
               "ratio": {"type": "double"}, "cost": {"type": "scaled_float", "scaling_factor": 100},
               "sold": {"type": "boolean"}, "at": {"type": "date"}}}}')"#,
    )?;
    Ok(cluster)
}

/// Stands in front of `node`, and changes `from` to `to` in all that it answers.
fn liar(node: Http, from: &'static str, to: &'static str) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    std::thread::spawn(move || {
        loop {
            let mut stream = BufReader::new(listener.accept()?.0);
            let lines = stream.by_ref().lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
            let mut body = String::new();
            stream.by_ref().take(length.unwrap_or("0").parse()?).read_to_string(&mut body)?;
            let [method, path, _] = head[0].split(' ').collect::<Vec<_>>()[..] else { break };
            let answer = node.request(method, path, &body)?.text.replace(from, to);
            write!(stream.get_mut(), "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{answer}")?;
        }
        anyhow::Ok(())
    });
    Ok(address)
}

#[test]
fn verify_reaches_a_table_that_is_named_like_an_endpoint() -> Result<()> {
    let cluster = Cluster::start()?;
    cluster.sql()?.run(
        r#"CREATE TABLE _pins (id bigint PRIMARY KEY, n bigint);
           INSERT INTO _pins VALUES (1, 1);
           SELECT snapdex.create_index('_pins', '{"mappings": {"properties": {"n": {"type": "long"}}}}')"#,
    )?;
    cluster.verify("_pins")
}

#[test]
fn verify_does_not_call_an_index_equal_whose_values_it_cannot_read() -> Result<()> {
    let cluster = Cluster::start()?;
    cluster.sql()?.run(
        r#"CREATE TABLE items (id bigint PRIMARY KEY, n bigint);
           INSERT INTO items VALUES (1, 1);
           SELECT snapdex.create_index('items',
             '{"mappings": {"_source": {"enabled": false}, "properties": {"n": {"type": "long"}}}}')"#,
    )?;
    assert_refused(cluster.command(&["verify", "items"])?, "values cannot be compared");
    cluster.verify_keys("items")
}

#[test]
fn verify_compares_every_type_to_the_last_digit() -> Result<()> {
    let cluster = cluster_with_every_type()?;
    cluster.verify("things")?;
    assert_refused(cluster.command(&["verify", "nothing"])?, "nothing");

    let stores: Vec<_> = cluster.stores().iter().map(|store| store.address.as_str()).collect();
    for (from, to, finding) in [
        ("901234.567", "901234.568", "key a: cost is"),
        ("59.999999", "59.999998", "key a: at is"),
        ("0.30000000000000004", "0.3", "key c: ratio is"),
        (r#""b",null,"a""#, r#""b","a""#, "key a: tags is"),
        (r#""_id":"9""#, r#""_id":"8""#, "key 9: the index lacks this row"),
        (r#""value":7"#, r#""value":8"#, "the index counts 8 rows"),
    ] {
        let http = liar(cluster.http(0), from, to)?;
        let output = snapdex(&["verify", "things", "--http", &http, "--sql", &stores.join(",")])?;
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(
            output.status.code() == Some(1) && report.contains(finding),
            "{finding}: {output:?}"
        );
    }
    Ok(())
}

#[test]
fn verify_keeps_to_one_snapshot_while_the_table_changes() -> Result<()> {
    let cluster = Cluster::options().demo(25_000).start()?;
    let mut sql = cluster.sql()?;
    std::thread::scope(|scope| {
        let verify = scope.spawn(|| cluster.verify("listings"));
        for id in (1..=25_000).step_by(997).cycle().take_while(|_| !verify.is_finished()) {
            sql.run(&format!("UPDATE listings SET price = price + 1 WHERE id = {id}"))?;
        }
        verify.join().expect("verify does not panic")
    })
}

/// A paused node would carry its copy out when it resumed, and so undo later commands.
#[test]
fn no_command_leaves_a_change_with_a_silent_node() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let check = |command: &str| {
        let silent = TcpListener::bind("127.0.0.1:0")?;
        let nodes = format!("{},{}", silent.local_addr()?, cluster.nodes()[0].address);
        // The running node refuses some of these, which does not matter here.
        snapdex(&Vec::from_iter(command.split(' ').chain(["--http", &nodes])))?;
        silent.set_nonblocking(true)?;
        let mut requests = Vec::new();
        while let Ok((socket, _)) = silent.accept() {
            requests.extend(BufReader::new(socket).lines().next().transpose()?);
        }
        ensure!(!requests.is_empty(), "{command} has not tried the silent node");
        requests.retain(|it| !it.starts_with("GET "));
        Ok(requests)
    };
    let commands = [
        "settings --replace-after 20m",
        "drain node-1 --no-wait",
        "drain node-1 --undo",
        "remove node-1 --no-wait",
        "cleanup --off",
        &format!("detach 127.0.0.1:{}", cluster.stores()[0].peer_port()?),
    ];
    let left = std::thread::scope(|scope| {
        let checks = commands.map(|command| scope.spawn(move || check(command)));
        Result::<Vec<_>>::from_iter(checks.map(|it| it.join().expect("it does not panic")))
    })?;
    assert_eq!(left.concat(), [""; 0]);
    Ok(())
}
