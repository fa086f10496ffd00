//! Finding the cluster's secret, and `snapdex keys`, which prints what clients need.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use serde::{Deserialize, Serialize};
use snapdex_protocol::{Credential, Secret};

use crate::cluster_manifest::SECRET_FILE;
use crate::config::Config;
use crate::terminal::say;

const VARIABLE: &str = "SNAPDEX_SECRET_FILE";

#[derive(Args)]
pub struct SecretFileArgument {
    /// The file that holds the cluster's secret [default: $SNAPDEX_SECRET_FILE, or else
    /// `secret_file` in the TOML file]
    #[arg(long, value_name = "PATH")]
    pub secret_file: Option<PathBuf>,
}

/// What clients show in order to be served.
#[derive(Serialize, Deserialize)]
pub struct ClientCredentials {
    pub sql_password: String,
    pub keys: HttpKeys,
}

#[derive(Serialize, Deserialize)]
pub struct HttpKeys {
    pub search: String,
    pub admin: String,
}

impl SecretFileArgument {
    /// Reads the file that the flag names, or else the environment, or else the configuration.
    pub fn read_if_named(self, config: Option<&Config>) -> Result<Option<Secret>> {
        let variable = std::env::var_os(VARIABLE).filter(|path| !path.is_empty());
        let path = self.secret_file.or(variable.map(PathBuf::from));
        let path = path.or_else(|| config?.secret_file.clone());
        Ok(path.as_deref().map(Secret::read).transpose()?)
    }

    /// The same, but it fails if none of them names a file.
    pub fn read(self, config: Option<&Config>) -> Result<Secret> {
        self.read_if_named(config)?.with_context(|| {
            format!(
                "the cluster's secret is needed; name its file with --secret-file or {VARIABLE}. \
                 For a new cluster, make one with \
                 `(umask 077; head -c 32 /dev/urandom | base64 > FILE)`"
            )
        })
    }
}

impl ClientCredentials {
    pub fn of(secret: &Secret) -> ClientCredentials {
        let search = secret.derive(Credential::SearchKey);
        let admin = secret.derive(Credential::AdminKey);
        let sql_password = secret.derive(Credential::SqlPassword);
        ClientCredentials { sql_password, keys: HttpKeys { search, admin } }
    }
}

/// Print the keys and the SQL password that clients need
///
/// They are derived from the cluster's secret, so no member needs to be running. Without WHICH, all
/// three are printed as JSON.
#[derive(Args)]
pub struct KeysArguments {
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

pub fn print_keys(arguments: KeysArguments) -> Result<()> {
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
