//! `snapdex`, the one binary.
//!
//! `node` and `store` are the processes of a cluster, and `dev` runs a set of them on one machine.
//! The other commands are ordinary clients: they speak only HTTP and SQL.

mod cluster_http_client;
mod cluster_location;
mod cluster_manifest;
mod config;
mod connection_string;
mod connector;
mod credentials;
mod database_commands;
mod database_tls;
mod demo_seller;
mod dev;
mod indexed_table;
mod keys;
mod logging;
mod maintenance;
mod node_admin_commands;
mod node_memory;
mod postgres;
mod rebuild;
mod retry;
mod scoped_keys;
mod serve;
mod sql_session;
mod status;
mod terminal;
mod termination;
mod tls;
mod verify;

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use snapdex_node::BookmarkKeeper;
use snapdex_protocol::Shutdown;
use snapdex_runtime::priority::Priority;

use crate::logging::LogFormat;

#[global_allocator]
static ALLOCATOR: snapdex_runtime::memory::Allocator = snapdex_runtime::memory::Allocator;

/// The exit code of a command that failed. `verify` uses 1 to report a difference.
const ERROR_EXIT_CODE: u8 = 2;

/// Search and aggregation beside a transactional database, answered exactly as the database would
/// answer at your transaction's snapshot.
#[derive(Parser)]
#[command(name = "snapdex", version, after_help = "To try it: snapdex dev --demo 100000")]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// How to write the log. JSON has one object on each line
    #[arg(long, global = true, env = "SNAPDEX_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT", display_order = usize::MAX)]
    log_format: LogFormat,
}

#[derive(Parser)]
enum Command {
    Dev(dev::Arguments),
    Node(serve::NodeArguments),
    Store(serve::StoreArguments),
    Connector(connector::ConnectorArguments),
    CheckDatabase(connector::CheckArguments),
    Keys(keys::KeysArguments),
    Status(status::Arguments),
    Verify(verify::Arguments),
    Rebuild(rebuild::Arguments),
    Drain(node_admin_commands::DrainArguments),
    Remove(node_admin_commands::RemoveArguments),
    Admit(node_admin_commands::AdmitArguments),
    Settings(node_admin_commands::SettingsArguments),
    Cleanup(maintenance::CleanupArguments),
    Pins(maintenance::PinsArguments),
    Vouch(maintenance::VouchArguments),
    AcceptLoss(maintenance::AcceptLossArguments),
    Adopt(database_commands::AdoptArguments),
    Detach(database_commands::DetachArguments),
    Forget(database_commands::ForgetArguments),
    /// Print the script that completes these commands in a shell
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let CommandLine { command, log_format } = CommandLine::parse();
    logging::start(log_format);
    run(command).unwrap_or_else(|error| {
        match log_format {
            LogFormat::Text => terminal::warn(format_args!("error: {error:#}")),
            LogFormat::Json => tracing::error!("{error:#}"),
        }
        ExitCode::from(ERROR_EXIT_CODE)
    })
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    // The generator panics if it cannot write, as when the reader of a pipe has gone.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "snapdex", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

/// Switches on the bug that the environment names, so that a check can be tried against it.
#[cfg(feature = "planted-bugs")]
fn plant_bug() -> Result<()> {
    const _: () =
        assert!(snapdex_planted_bugs::ARE_BUILT_IN, "build with --profile checked, not --release");
    if let Ok(name) = std::env::var("SNAPDEX_PLANTED_BUG") {
        name.parse::<snapdex_planted_bugs::Bug>().map_err(anyhow::Error::msg)?.plant();
        tracing::error!("the bug {name} is planted, so answers may be wrong and commits lost");
    }
    Ok(())
}

fn run(command: Command) -> Result<ExitCode> {
    #[cfg(feature = "planted-bugs")]
    plant_bug()?;
    let bookmark = BookmarkKeeper::default();
    let shutdown = Shutdown::default();
    let is_stand_in = matches!(&command, Command::Store(store) if !store.postgres);
    if is_stand_in || matches!(command, Command::Node(_) | Command::Connector(_)) {
        termination::handle_signals(shutdown.clone(), bookmark.clone())?;
    }
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.enable_all();
    let workers = match &command {
        Command::Store(_) => Some(snapdex_store::workers()),
        // These threads only carry messages. Requests, searches and replicas have their own. Tokio
        // wakes a spare thread for most messages, which costs more than they do, so there are few.
        Command::Node(node) => Some(node.cores().div_ceil(4).min(8)),
        Command::Connector(_) => Some(std::thread::available_parallelism()?.get().clamp(2, 8)),
        _ => None,
    };
    let runtime = match workers {
        Some(workers) => {
            snapdex_runtime::memory::runtime(builder.worker_threads(workers), Priority::Urgent)
        }
        None => builder.build(),
    }?;
    let done = |()| ExitCode::SUCCESS;
    let outcome = runtime.block_on(async {
        match command {
            Command::Dev(arguments) => dev::run(arguments).await.map(done),
            Command::Node(arguments) => serve::node(arguments, bookmark, shutdown).await.map(done),
            Command::Store(arguments) => serve::store(arguments, shutdown).await.map(done),
            Command::Connector(arguments) => connector::run(arguments).await.map(done),
            Command::CheckDatabase(arguments) => connector::check(arguments).await,
            Command::Keys(arguments) => keys::run(arguments).await.map(done),
            Command::Status(arguments) => status::run(arguments).await.map(done),
            Command::Verify(arguments) => verify::run(arguments).await,
            Command::Rebuild(arguments) => rebuild::run(arguments).await.map(done),
            Command::Drain(arguments) => node_admin_commands::drain(arguments).await.map(done),
            Command::Remove(arguments) => node_admin_commands::remove(arguments).await.map(done),
            Command::Settings(arguments) => {
                node_admin_commands::settings(arguments).await.map(done)
            }
            Command::Cleanup(arguments) => maintenance::cleanup(arguments).await.map(done),
            Command::Pins(arguments) => maintenance::pins(arguments).await.map(done),
            Command::Vouch(arguments) => maintenance::vouch(arguments).await.map(done),
            Command::AcceptLoss(arguments) => maintenance::accept_loss(arguments).await.map(done),
            Command::Admit(arguments) => node_admin_commands::admit(arguments).await.map(done),
            Command::Adopt(arguments) => database_commands::adopt(arguments).await.map(done),
            Command::Forget(arguments) => database_commands::forget(arguments).await.map(done),
            Command::Detach(arguments) => database_commands::detach(arguments).await.map(done),
            Command::Completions { shell } => print_completions(shell).map(done),
        }
    });
    // A server that has failed must report the error and exit, even if other threads are stuck.
    runtime.shutdown_background();
    outcome
}
