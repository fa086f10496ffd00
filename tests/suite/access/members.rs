//! The peer ports, and the secret file.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::{Result, ensure};
use snapdex_protocol::discovery::DescribeCluster;
use snapdex_protocol::{Channel, Credential, Network, Secret};
use snapdex_tests::{Cluster, secret, wait_for};
use tokio::runtime::Runtime;

use crate::command_line::{assert_refused, snapdex, text};

/// Asks every member the same question on every channel, with the secret and with others.
pub fn walk_peer_ports(cluster: &Cluster) -> Result<()> {
    let member = cluster.as_member()?;
    let admin_key = cluster.dir().join("admin-key");
    snapdex_protocol::write_privately(
        &admin_key,
        secret().derive(Credential::AdminKey).as_bytes(),
    )?;
    let runtime = Runtime::new()?;
    let _within = runtime.enter();
    for channel in [Channel::Control, Channel::Search] {
        for callee in member.members() {
            let ask = |secret: &Secret| {
                let caller = snapdex_protocol::Cluster { secret: secret.clone(), ..member.clone() };
                let network = Network::new(&caller).on(channel);
                runtime.block_on(network.call(callee.id(), &DescribeCluster)).map(drop)
            };
            wait_for("an answer", || Ok(ask(secret())?))?;
            for wrong in [Secret::from([0; 32]), Secret::read(&admin_key)?] {
                wait_for("a refusal", || {
                    let refusal = ask(&wrong).expect_err("a stranger was answered").to_string();
                    ensure!(refusal.contains("the same secret"), "{refusal}");
                    Ok(())
                })?;
            }
        }
    }
    Ok(())
}

#[test]
fn every_peer_port_needs_the_secret() -> Result<()> {
    walk_peer_ports(&Cluster::options().nodes(1).stores(1).start()?)
}

#[test]
fn not_even_members_can_take_all_of_a_nodes_files() -> Result<()> {
    const MAX_OPEN_FILES: usize = 400;
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    cluster.kill("node-1")?;
    let mut node = Command::new("prlimit");
    node.arg(format!("--nofile={MAX_OPEN_FILES}")).args(&cluster.process("node-1")?.command);
    cluster.spawn("node-1", &mut node)?;
    cluster.wait_for_green()?;

    let member = cluster.as_member()?;
    let runtime = Runtime::new()?;
    let connect =
        || Ok(runtime.block_on(Network::connect_at(&member, &member.nodes[0].address, None))?);
    let mut connections = Vec::new();
    while connections.len() < MAX_OPEN_FILES + 50 {
        connections.push(wait_for("a connection", connect)?);
        let logs = cluster.logs();
        ensure!(!logs.contains("Too many open files"), "{logs}");
    }
    drop(connections);
    cluster.wait_for_green()
}

#[test]
fn no_member_starts_without_a_good_secret_file() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    cluster.kill_all()?;
    let file = cluster.secret_file();
    let expect_refusal = |is_named: bool, advice| {
        for process in cluster.processes() {
            let words = process.command[1..].iter().map(String::as_str);
            let is_kept = |word: &&str| is_named || !["--secret-file", text(&file)].contains(word);
            assert_refused(snapdex(&Vec::from_iter(words.filter(is_kept)))?, advice);
        }
        anyhow::Ok(())
    };
    expect_refusal(false, "SNAPDEX_SECRET_FILE")?;
    fs::set_permissions(&file, Permissions::from_mode(0o644))?;
    expect_refusal(true, "chmod 600")?;
    snapdex_protocol::write_privately(&file, b"hunter2")?;
    expect_refusal(true, "from 32 to")?;
    fs::remove_file(&file)?;
    expect_refusal(true, text(&file))
}

#[test]
fn a_member_with_the_wrong_secret_is_named_without_a_flood() -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?;
    cluster.kill("node-2")?;
    let other = cluster.dir().join("other");
    Secret::create(&other)?;
    let own = cluster.secret_file();
    let command = &cluster.process("node-2")?.command;
    let words = command[1..].iter().map(|word| word.replace(text(&own), text(&other)));
    cluster.spawn("node-2", Command::new(&command[0]).args(words))?;

    let complaints = |words: &str| {
        let log = fs::read_to_string(cluster.dir().join("logs/node-1.log"))?;
        let lines = log.lines().filter(|line| line.contains("the same secret"));
        anyhow::Ok(lines.filter(|line| line.contains(words)).count())
    };
    wait_for("a complaint", || {
        ensure!(complaints("cannot reach node-2")? > 0, "there is none");
        Ok(())
    })?;
    let stranger =
        snapdex_protocol::Cluster { secret: Secret::read(&other)?, ..cluster.as_member()? };
    let runtime = Runtime::new()?;
    for _ in 0..200 {
        assert!(
            runtime
                .block_on(Network::connect_at(&stranger, &stranger.nodes[0].address, None))
                .is_err()
        );
    }
    assert!(complaints("cannot reach node-2")? <= 2, "there is one line for each channel");
    assert!(complaints("refused a connection")? < 100);
    Ok(())
}
