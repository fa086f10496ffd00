//! Finding the cluster's secret, and the credentials that are derived from it.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde::{Deserialize, Serialize};
use snapdex_protocol::{Credential, Secret};

use crate::config::Config;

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
