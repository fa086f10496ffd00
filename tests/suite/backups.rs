//! Follows the procedures for backup and restore in `docs/backup.md`. Their commands are read from
//! that page and run as they stand, and a step that is added, removed or begins with other words fails the test.

use std::collections::VecDeque;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use snapdex_tests::{Cluster, Process, binary, sql_password, wait_for};

use crate::command_line::printed;
use crate::sample_table::{self, expect_prices, reprice};
use crate::store_histories::expect_reported_loss;

const PAGE: &str = include_str!("../../docs/backup.md");

#[test]
fn the_stand_in_is_backed_up_and_restored_as_documented() -> Result<()> {
    let cluster = start(Cluster::start()?)?;
    let stores = cluster.stores();
    for store in &stores {
        let mut steps = Steps::under("Backing up the stand-in")?;
        steps.next("Wait until this says that health is green.")?.run_until_green(&cluster)?;
        steps.next("Stop the store")?.run(&cluster, store)?;
        steps.next("Copy its folder.")?.run(&cluster, store)?;
        steps.last("Start the store again.")?;
        start_again(&cluster, store)?;
    }
    // The floor lags the commits, but the claim after a restart raises it before anything is served.
    stores.iter().try_for_each(|store| cluster.kill(&store.name))?;
    stores.iter().try_for_each(|store| cluster.restart(&store.name))?;
    go_on(&cluster)?;

    let mut steps = Steps::under("Restoring the stand-in")?;
    for words in ["Stop every store", "Give every store a copy of its own backup."] {
        let step = steps.next(words)?;
        stores.iter().try_for_each(|store| step.run(&cluster, store).map(drop))?;
    }
    steps.next("Start every store.")?;
    stores.iter().try_for_each(|store| start_again(&cluster, store))?;
    let accept = steps.next("Give up the commits that the backup lacks")?;
    expect_reported_loss(&cluster)?;
    wait_for("the loss to be accepted", || accept.run(&cluster, stores[0]))?;
    steps.next("Wait until this says that health is green.")?.run_until_green(&cluster)?;
    steps.last("Check each index against its table.")?.run(&cluster, stores[0])?;
    expect_the_backup(&cluster)
}

#[test]
fn postgres_is_backed_up_and_restored_as_documented() -> Result<()> {
    let cluster = start(Cluster::options().postgres().start()?)?;
    let server = cluster.stores()[0];
    Steps::under("Backing up PostgreSQL")?.last("Take a base backup")?.run(&cluster, server)?;
    go_on(&cluster)?;

    let mut steps = Steps::under("Restoring PostgreSQL")?;
    steps.next("Stop the server.")?;
    cluster.kill(&server.name)?;
    steps.next("Give it a copy of the backup")?.run(&cluster, server)?;
    steps.next("Start the server.")?;
    cluster.restart(&server.name)?;
    let refusal = format!("{:?}", cluster.sql()?.search("shop", "{}").expect_err("it is stale"));
    assert!(refusal.contains("is stale"), "{refusal}");
    assert_eq!(cluster.http(0).get("/shop/_count?timeout=1s")?.status, 503);
    reprice(&cluster, 1)?;
    let rebuild = steps.next("Rebuild each index.")?;
    wait_for("a rebuild", || rebuild.run(&cluster, server))?;
    steps.last("Check each index against its table.")?.run(&cluster, server)?;
    expect_the_backup(&cluster)
}

/// The steps of a procedure that have yet to be followed.
struct Steps(VecDeque<Step>);

struct Step {
    words: &'static str,
    commands: Vec<&'static str>,
}

impl Steps {
    fn under(heading: &str) -> Result<Steps> {
        let (_, rest) =
            PAGE.split_once(&format!("\n### {heading}\n")).context("no such heading")?;
        let mut steps = VecDeque::new();
        for line in rest.lines().take_while(|line| !line.starts_with('#')) {
            if let Some(words) = line.strip_prefix(&format!("{}. ", steps.len() + 1)) {
                steps.push_back(Step { words, commands: Vec::new() });
            } else if let Some(step) = steps.back_mut().filter(|_| !line.contains("```")) {
                step.commands.push(line);
            }
        }
        Ok(Steps(steps))
    }

    /// The next step, which must begin with these words.
    fn next(&mut self, words: &str) -> Result<Step> {
        let step = self.0.pop_front().context("the procedure has ended")?;
        ensure!(step.words.starts_with(words), "the next step is: {}", step.words);
        Ok(step)
    }

    fn last(mut self, words: &str) -> Result<Step> {
        ensure!(self.0.len() == 1, "{} steps are left", self.0.len());
        self.next(words)
    }
}

impl Step {
    /// Runs the commands for one store, and returns what they print.
    fn run(&self, cluster: &Cluster, store: &Process) -> Result<String> {
        let tools = binary().parent().context("the binary is in a folder")?;
        let (host, port) = store.address.split_once(':').context("an address has a port")?;
        let mut shell = Command::new("sh");
        shell.args(["-euc", &self.commands.join("\n")]).current_dir(cluster.dir());
        shell.env(
            "PATH",
            format!(
                "{}:{}:{}",
                tools.display(),
                snapdex_tests::pg_config("--bindir"),
                std::env::var("PATH")?
            ),
        );
        shell.env("DIR", &store.dir).env("PGDATA", store.dir.join("data"));
        shell.env("BACKUP", cluster.dir().join(format!("backup-of-{}", store.name)));
        shell.envs([("TABLE", "shop"), ("PGHOST", host), ("PGPORT", port), ("PGUSER", "postgres")]);
        printed(shell.env("PGPASSWORD", sql_password()).output()?).context(self.words)
    }

    fn run_until_green(&self, cluster: &Cluster) -> Result<()> {
        wait_for("green health", || {
            let status = self.run(cluster, cluster.stores()[0])?;
            ensure!(status.lines().next().is_some_and(|line| line.contains("green")), "{status}");
            Ok(())
        })
    }
}

/// Loads the table that will be backed up, and writes the `snapdex.toml` that the commands name.
fn start(cluster: Cluster) -> Result<Cluster> {
    sample_table::create(&cluster, 2)?;
    reprice(&cluster, 1)?;
    let name = cluster.nodes()[0].flag("--cluster")?;
    let mut config = format!("cluster = {name:?}\nsecret_file = {:?}\n", cluster.secret_file());
    for (kind, port, members) in
        [("nodes", "http", cluster.nodes()), ("stores", "sql", cluster.stores())]
    {
        for member in members {
            let Process { name, dir, address, .. } = member;
            let peers = format!("127.0.0.1:{}", member.peer_port()?);
            config += &format!(
                "{kind}.{name} = {{ address = {peers:?}, {port} = {address:?}, dir = {dir:?} }}\n"
            );
        }
    }
    fs::write(cluster.dir().join("snapdex.toml"), config)?;
    Ok(cluster)
}

/// Starts a store once its ports are free, which may be a moment later than its folder.
fn start_again(cluster: &Cluster, store: &Process) -> Result<()> {
    store.wait_until_gone()?;
    cluster.restart(&store.name)
}

/// Gives the nodes commits and an incarnation that the backup lacks.
fn go_on(cluster: &Cluster) -> Result<()> {
    cluster.wait_for_green()?;
    let leader = cluster.store_leader()?;
    cluster.kill(&leader)?;
    cluster.restart(&leader)?;
    reprice(cluster, 2)?;
    wait_for("an answer", || expect_prices(&cluster.http(0), 2))?;
    cluster.wait_for_green()
}

/// Checks that every node shows the rows of the backup, and then a new commit.
fn expect_the_backup(cluster: &Cluster) -> Result<()> {
    let expect = |raised| {
        (0..3).try_for_each(|node| {
            wait_for("an answer", || expect_prices(&cluster.http(node), raised))
        })
    };
    expect(1)?;
    reprice(cluster, 3)?;
    expect(3)
}
