//! `snapdex keys`, which prints what clients need.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use snapdex_protocol::Secret;

use crate::cluster_manifest::SECRET_FILE;
use crate::config::Config;
use crate::credentials::{ClientCredentials, SecretFileArgument};
use crate::scoped_keys::{self, KeyCommand};
use crate::terminal::say;

/// Print the keys and the SQL password that clients need, or manage scoped keys
///
/// The three are derived from the cluster's secret, so no member needs to be running. Without WHICH, all
/// three are printed as JSON.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct KeysArguments {
    #[command(subcommand)]
    command: Option<KeyCommand>,
    /// Print only this one
    which: Option<CredentialName>,
    /// The folder of a cluster that `snapdex dev` made
    #[arg(long, value_name = "PATH", conflicts_with_all = ["config", "secret_file"])]
    dir: Option<PathBuf>,
    /// The cluster's TOML file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    secret: SecretFileArgument,
}

#[derive(Clone, Copy, ValueEnum)]
enum CredentialName {
    /// The key that searches every index over HTTP
    Search,
    /// The key that also uses the operators' endpoints
    Admin,
    /// The password of the stand-in database, or of the PostgreSQL that `dev` runs
    Sql,
}

pub async fn run(arguments: KeysArguments) -> Result<()> {
    if let Some(command) = arguments.command {
        return scoped_keys::run(command).await;
    }
    let config = arguments.config.as_deref().map(Config::read).transpose()?;
    let secret = match arguments.dir {
        Some(dir) => Secret::read(&dir.join(SECRET_FILE))?,
        None => arguments.secret.read(config.as_ref())?,
    };
    let credentials = ClientCredentials::of(&secret);
    say(match arguments.which {
        Some(CredentialName::Search) => credentials.keys.search,
        Some(CredentialName::Admin) => credentials.keys.admin,
        Some(CredentialName::Sql) => credentials.sql_password,
        None => serde_json::to_string_pretty(&credentials)?,
    });
    Ok(())
}
