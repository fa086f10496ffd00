//! Other people's clients, unmodified. The programs that use them are in `tests/clients`.
//!
//! Each is given every store, with the leader last, so that it has to find its own way there. Each
//! needs the password or the search key.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use snapdex_protocol::Credential;
use snapdex_tests::{Cluster, secret, sql_password};

#[test]
fn psql() -> Result<()> {
    let cluster = Cluster::start()?.requiring_credentials()?;
    let mut psql = client("sh", &cluster)?;
    psql.args(["-c", r#"psql -X -a -d "$SNAPDEX_SQL" -f psql.sql 2>&1"#]);
    let seen = run(psql.stdin(File::open(programs().join("psql.csv"))?))?;
    let expected = fs::read_to_string(programs().join("psql.out"))?;
    ensure!(seen == expected, "psql.out is not what psql printed:\n{seen}");
    Ok(())
}

#[test]
fn pgbench() -> Result<()> {
    const CLIENTS: usize = 4;
    const TRANSACTIONS_EACH: usize = 50;
    let cluster = Cluster::start()?.requiring_credentials()?;
    let mut sql = cluster.sql()?;
    let rows: Vec<_> = (1..=100).map(|id| format!("({id}, 1000, 0)")).collect();
    sql.run("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, moves integer)")?;
    sql.run(&format!("INSERT INTO accounts VALUES {}", rows.join(", ")))?;
    sql.run(
        r#"SELECT snapdex.create_index('accounts', '{"settings": {"number_of_shards": 3},
           "mappings": {"properties": {"balance": {"type": "long"}}}}')"#,
    )?;
    let runs = [
        ("simple", "transfer"),
        ("extended", "transfer"),
        ("prepared", "transfer"),
        ("extended", "pipeline"),
        ("prepared", "pipeline"),
    ];
    for (mode, script) in runs {
        let options = format!("-M {mode} -f {script}.pgbench -c {CLIENTS} -t {TRANSACTIONS_EACH}");
        let line = format!(r#"pgbench -n --max-tries 1000 {options} "$SNAPDEX_SQL""#);
        run(client("sh", &cluster)?.args(["-c", &line]))?;
    }
    let moves = runs.len() * CLIENTS * TRANSACTIONS_EACH;
    assert_eq!(sql.value("SELECT sum(moves) FROM accounts")?, moves.to_string());
    assert_eq!(sql.value("SELECT sum(balance) FROM accounts")?, "100000");
    cluster.verify("accounts")
}

#[test]
fn psycopg() -> Result<()> {
    python("with_psycopg.py")
}

#[test]
fn opensearch_py() -> Result<()> {
    python("with_opensearch.py")
}

#[test]
fn jdbc() -> Result<()> {
    let driver = installed("postgresql.jar")?;
    let cluster = Cluster::start()?.requiring_credentials()?;
    run(client("java", &cluster)?.arg("-cp").arg(driver).arg("WithJdbc.java"))?;
    cluster.verify("stock")
}

fn python(program: &str) -> Result<()> {
    let python = installed("venv/bin/python")?;
    let cluster = Cluster::start()?.requiring_credentials()?;
    run(client(python, &cluster)?.arg(program)).map(drop)
}

pub fn programs() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("clients")
}

pub fn installed(name: &str) -> Result<PathBuf> {
    let path = programs().join("../../target/clients").join(name);
    ensure!(path.exists(), "{name} is missing; run tests/clients/install");
    Ok(path)
}

/// A command that is told where the cluster is.
pub fn client(program: impl AsRef<Path>, cluster: &Cluster) -> Result<Command> {
    let mut stores = cluster.stores();
    if stores.len() > 1 {
        let leader = cluster.store_leader()?;
        stores.sort_by_key(|store| store.name == leader);
    }
    let stores: Vec<_> = stores.iter().map(|store| store.address.as_str()).collect();
    let nodes: Vec<_> = cluster.nodes().iter().map(|node| node.address.as_str()).collect();
    let mut command = Command::new(program.as_ref());
    command.current_dir(programs()).env("LC_ALL", "C.UTF-8").env("no_proxy", "127.0.0.1");
    command.env("SNAPDEX_SQL", format!("postgresql://postgres@{}/postgres", stores.join(",")));
    command.env("SNAPDEX_JDBC", format!("jdbc:postgresql://{}/postgres", stores.join(",")));
    command.env("SNAPDEX_HTTP", nodes.join(","));
    command.env("PGPASSWORD", sql_password());
    command.env("SNAPDEX_SEARCH_KEY", secret().derive(Credential::SearchKey));
    Ok(command)
}

/// What a command prints, provided that it succeeds.
pub fn run(command: &mut Command) -> Result<String> {
    let name = format!("{:?}", command.get_program());
    let output = command.output().with_context(|| format!("cannot run {name}; see tests/run"))?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|out| String::from_utf8_lossy(out));
    ensure!(output.status.success(), "{name} failed\n{stdout}{stderr}");
    Ok(stdout.into())
}
