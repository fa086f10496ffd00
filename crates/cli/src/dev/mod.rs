//! `snapdex dev`: a whole cluster on this machine, one process a member.
//!
//! ```text
//!   PATH/dev.json        the cluster's name and shape, kept from one run to the next
//!   PATH/cluster.json    its processes, while it answers
//!   PATH/logs/           a log for each process, which outlives the loss of its folder
//!   PATH/store-1/ …      each process's own folder
//! ```
//!
//! It starts the processes and stops them, and in between leaves them alone, so that anyone may
//! kill, pause or restart them to see what happens.

mod demo;
mod home;
mod layout;
mod processes;
mod welcome;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Args, value_parser};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use self::home::{Database, Demo, Home};
use self::processes::Children;
use crate::client::Client;
use crate::manifest::{DEFAULT_DIR, Manifest};
use crate::postgres::Installation;
use crate::retry::POLL_INTERVAL;
use crate::terminal::{say, spinner, warn};
use crate::upkeep::set_cleanup;

const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

/// Run a local cluster, until Ctrl-C
///
/// Starts one process for each node and store, prints how to connect, and writes PATH/cluster.json,
/// which says how to reach and restart each one. A process that dies is not restarted. Run again on
/// the same folder, it resumes with its data.
#[derive(Args)]
pub struct Arguments {
    /// Where the cluster keeps its data and logs
    #[arg(long, value_name = "PATH", default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Search nodes. More than before adds to the cluster [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(layout::NODES))]
    nodes: Option<u16>,
    /// Replicas of the database [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(layout::STORES))]
    stores: Option<u16>,
    /// Deal the nodes in turn to this many zones [default: none, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(layout::NODES))]
    zones: Option<u16>,
    /// Every listener takes a loopback port from P to P+499 [default: 9200, or as before]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(layout::FIRST_PORTS))]
    port: Option<u16>,
    /// Load and index a catalogue of this many listings, unless one was loaded before
    #[arg(long, value_name = "ROWS", value_parser = value_parser!(u64).range(..=1 << 40))]
    demo: Option<u64>,
    /// Turn cleanup off, as `snapdex cleanup --off` does, before loading anything
    #[arg(long)]
    no_cleanup: bool,
    /// Use a real PostgreSQL as the one store. postgres/install installs it and the extension
    /// [default: the stand-in database, or as before]
    #[arg(long)]
    postgres: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut home = Home::open(&arguments).await?;
    let mut children = Children::new(&home);

    Manifest::remove(home.path());
    let outcome = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        outcome = serve(&mut home, &mut children, &arguments) => outcome,
    };
    Manifest::remove(home.path());
    outcome.and(children.stop_all().await)?;
    say(format_args!("Stopped. The data stays in {}.", home.path().display()));
    Ok(())
}

/// Brings the cluster up, and then watches it for ever.
async fn serve(home: &mut Home, children: &mut Children, arguments: &Arguments) -> Result<()> {
    let mut manifest = layout::plan(home)?;
    if home.shape().database == Database::Postgres {
        Installation::find()?;
    }
    // An earlier run that was killed may have left its processes behind.
    children.stop_all().await?;
    layout::expect_free_ports(home.shape()).await?;
    home.save()?;
    for process in &mut manifest.processes {
        process.pid = children.start(process)?;
    }

    let client = Client::of(&manifest)?;
    let prepare = async {
        wait_until_ready(&client).await;
        if arguments.no_cleanup {
            set_cleanup(&client, false).await?;
        }
        if demo::load(home, &client, arguments.demo).await? {
            wait_until_ready(&client).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        biased;
        death = children.next_death() => bail!("{}", death.with_last_words()),
        prepared = prepare => prepared?,
    }

    manifest.write(home.path())?;
    say(welcome::text(home, &client, matches!(home.shape().demo, Some(Demo::Loaded { .. }))));
    loop {
        let death = children.next_death().await;
        warn(format_args!("{death}. Its command in cluster.json starts it again."));
    }
}

/// Waits until health is green and the database takes sessions, saying now and then why not.
async fn wait_until_ready(client: &Client) {
    let spinner = spinner("Waiting for the cluster");
    let mut next_complaint = Instant::now() + COMPLAINT_INTERVAL;
    while let Err(error) = check_ready(client).await {
        if Instant::now() >= next_complaint {
            spinner.suspend(|| warn(format_args!("Still waiting: {error:#}")));
            next_complaint += COMPLAINT_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn check_ready(client: &Client) -> Result<()> {
    let health = client.get("/_cluster/health").await?;
    if health["status"] != "green" {
        let details = format!("snapdex status --http {}", client.nodes[0]);
        return Err(anyhow!("health is {}; `{details}` shows why", health["status"]));
    }
    let enrolled = health["number_of_nodes"].as_u64().unwrap_or(0);
    ensure!(enrolled >= client.nodes.len() as u64, "only {enrolled} nodes have joined");
    client.session().await?;
    Ok(())
}
