//! `snapdex dev`: a whole cluster on this machine, one process a member.
//!
//! ```text
//!   PATH/dev.json        the cluster's name and shape, kept from one run to the next
//!   PATH/secret          what its members prove to each other
//!   PATH/cluster.json    its processes and credentials, while it answers
//!   PATH/pgpass          if needed, the password for psql
//!   PATH/search-header   if needed, the search key for curl
//!   PATH/ca.pem, tls.*   with --secure, the authority, and the certificate that members show
//!   PATH/sql-password    with PostgreSQL, the password for a connector
//!   PATH/logs/           a log for each process, which outlives the loss of its folder
//!   PATH/store-1/ …      each process's own folder
//! ```
//!
//! It starts the processes and stops them, and in between leaves them alone, so that anyone may
//! kill, pause or restart them to see what happens.

mod certificates;
mod demo;
mod dev_folder;
mod process_plan;
mod processes;
mod welcome;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Args, value_parser};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use self::dev_folder::{DatabaseKind, DevFolder};
use self::processes::ChildProcesses;
use crate::cluster_http_client::ClusterHttpClient;
use crate::cluster_manifest::{DEFAULT_DIR, Manifest};
use crate::maintenance::set_cleanup;
use crate::postgres::Installation;
use crate::retry::POLL_INTERVAL;
use crate::terminal::{say, spinner, warn};

const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(20);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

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
    /// Number of search nodes. A larger number than before adds nodes [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(process_plan::NODES))]
    nodes: Option<u16>,
    /// Number of database replicas [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(process_plan::STORES))]
    stores: Option<u16>,
    /// Spread the nodes over this many zones [default: none, or as before]
    // Zones gain nothing on one machine, so there are none by default. Set this to try the loss of
    // a zone. See journal/placement.md.
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(process_plan::NODES))]
    zones: Option<u16>,
    /// Use loopback ports from P to P+499 [default: 9200, or as before]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(process_plan::FIRST_PORTS))]
    port: Option<u16>,
    #[command(flatten)]
    demo: demo::DemoArguments,
    /// Let the pages of these sites search from a browser, as in http://localhost:3000
    // Off by default. The comment on `NodeArguments::cors_origin` has the reasons.
    #[arg(long, value_name = "ORIGIN,…", value_delimiter = ',')]
    cors_origin: Vec<snapdex_node::WebOrigin>,
    /// Turn cleanup off, as `snapdex cleanup --off` does, before loading anything
    // Off by default. The comment on `CleanupArguments::off` has the gain and the reasons, and
    // journal/cleanup-policy.md the figures.
    #[arg(long)]
    no_cleanup: bool,
    /// Use a real PostgreSQL as the one store. postgres/install installs it and the extension
    /// [default: the stand-in database, or as before]
    // This runs the real extension, and gains no speed. It is off because PostgreSQL and the
    // extension must be installed first. Turn it on to try Snapdex with PostgreSQL's own SQL. See
    // journal/testing-beside-postgres.md, and journal/postgres-commit-cost.md for what a commit
    // costs.
    #[arg(long)]
    postgres: bool,
    /// Use a PostgreSQL without the extension, as a managed service has it, and a connector
    // Off for the same reason as `postgres`. Turn it on to try docs/managed.md. See journal/connector.md.
    #[arg(long, conflicts_with = "postgres")]
    managed: bool,
    /// Require TLS and credentials of every client, with a certificate made for this cluster
    /// [default: no, or as before]
    // This keeps out the machine's other users, and tries a client as in production. It is off
    // because every client then needs the authority and a key. Turn it on for either purpose. See
    // journal/tls.md for its cost.
    #[arg(long)]
    secure: bool,
    /// Number of streaming standbys of that PostgreSQL. A larger number than before adds standbys
    /// [default: none, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(process_plan::STANDBYS))]
    standbys: Option<u16>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = (!is_hangup_ignored()).then(|| signal(SignalKind::hangup())).transpose()?;
    let mut home = DevFolder::open(&arguments).await?;
    let mut children = ChildProcesses::new(&home);

    Manifest::remove(home.path());
    let outcome = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        Some(()) = async { hangup.as_mut()?.recv().await } => Ok(()),
        outcome = serve(&mut home, &mut children, &arguments) => outcome,
    };
    Manifest::remove(home.path());
    outcome.and(children.stop_all().await)?;
    say(format_args!("Stopped. The data stays in {}.", home.path().display()));
    Ok(())
}

/// Whether this was started by `nohup` or the like, and so is meant to outlive its terminal.
fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    // SIGHUP is signal 1, and so the mask's lowest bit.
    ignored
        .and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask & 1 == 1)
}

/// Starts the cluster, and then reports each process that exits. It returns only on an error.
async fn serve(
    home: &mut DevFolder,
    children: &mut ChildProcesses,
    arguments: &Arguments,
) -> Result<()> {
    let mut manifest =
        process_plan::plan(home, &arguments.cors_origin, arguments.demo.gives_shop(home))?;
    if home.topology().database != DatabaseKind::StandIn {
        Installation::find(home.topology().database == DatabaseKind::Postgres)?;
    }
    // An earlier run that was killed may have left its processes behind.
    children.stop_all().await?;
    process_plan::expect_free_ports(home.topology()).await?;
    home.save()?;
    if !home.topology().is_open() {
        home.save_credentials(&manifest.credentials)?;
    }
    for process in &mut manifest.processes {
        process.pid = children.start(process)?;
    }

    let client = ClusterHttpClient::of(&manifest)?;
    let standbys = &client.stores[home.topology().stores.into()..];
    let prepare = async {
        wait_until_ready(&client, standbys).await;
        wait_until_enrolled(&client, standbys.len()).await;
        if arguments.no_cleanup {
            set_cleanup(&client, false).await?;
        }
        if demo::load(home, &client, &arguments.demo).await? {
            wait_until_ready(&client, standbys).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        biased;
        exit = children.next_exit() => bail!("{}", exit.with_log_tail()),
        prepared = prepare => prepared?,
    }

    manifest.write(home.path())?;
    say(welcome::text(home, &client, &manifest.credentials.keys.admin));
    loop {
        let exit = children.next_exit().await;
        warn(format_args!("{exit}. Its command in cluster.json starts it again."));
    }
}

/// Waits until health is green and the database and its standbys accept sessions. It regularly prints why it is
/// waiting.
async fn wait_until_ready(client: &ClusterHttpClient, standbys: &[String]) {
    let spinner = spinner("Waiting for the cluster");
    let mut next_warning = Instant::now() + WARNING_INTERVAL;
    while let Err(error) = check_ready(client, standbys).await {
        if Instant::now() >= next_warning {
            spinner.suspend(|| warn(format_args!("Still waiting: {error:#}")));
            next_warning += WARNING_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits until a promotion of any standby would be a failover. After one, fewer may be standbys.
async fn wait_until_enrolled(client: &ClusterHttpClient, standbys: usize) {
    let deadline = Instant::now() + ENROLMENT_TIMEOUT;
    let enrolled = async || {
        client.get("/_status").await.ok()?["database"]["standbys"].as_array().map(Vec::len)
    };
    while standbys > 0 && enrolled().await.unwrap_or(0) < standbys {
        if Instant::now() >= deadline {
            return warn(format_args!(
                "Not every standby is enrolled; `snapdex status` lists them."
            ));
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn check_ready(client: &ClusterHttpClient, standbys: &[String]) -> Result<()> {
    let health = client.get("/_cluster/health").await?;
    if health["status"] != "green" {
        let details = format!("snapdex status --http {}", client.nodes[0]);
        return Err(anyhow!("health is {}; `{details}` shows why", health["status"]));
    }
    let enrolled = health["number_of_nodes"].as_u64().unwrap_or(0);
    ensure!(enrolled >= client.nodes.len() as u64, "only {enrolled} nodes have joined");
    client.session().await?;
    for standby in standbys {
        client.session_on(standby).await?;
    }
    Ok(())
}
