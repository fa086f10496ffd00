//! The secret of the clusters that this process starts or uses.
//!
//! They all share one, so that a client needs only an address. Tests of who may do what make other
//! secrets themselves.

use std::path::Path;
use std::sync::{LazyLock, OnceLock};

use anyhow::{Result, anyhow};
use snapdex_protocol::{Credential, Secret};

use crate::Cluster;

static SECRET: OnceLock<Secret> = OnceLock::new();

/// Makes this process a client of a cluster that is already running. It must come before any use of
/// the secret.
pub fn use_secret_file(path: &Path) -> Result<()> {
    SECRET.set(Secret::read(path)?).map_err(|_| anyhow!("another secret is in use already"))
}

/// The secret that was read from a file, or else a random one.
pub fn secret() -> &'static Secret {
    SECRET.get_or_init(|| rand::random::<[u8; 32]>().into())
}

/// The value of an `Authorization` header with the admin key.
pub fn authorization() -> &'static str {
    static VALUE: LazyLock<String> =
        LazyLock::new(|| format!("Bearer {}", secret().derive(Credential::AdminKey)));
    &VALUE
}

/// The password of the stand-in, and of the PostgreSQL that `dev` runs.
pub fn sql_password() -> String {
    secret().derive(Credential::SqlPassword)
}

impl Cluster {
    /// Starts every member again without `--open-on-loopback`, as on separate hosts.
    pub fn requiring_credentials(mut self) -> Result<Cluster> {
        self.kill_all()?;
        for process in self.processes_mut() {
            process.command.retain(|word| word != "--open-on-loopback");
        }
        self.processes().iter().try_for_each(|process| self.restart(&process.name))?;
        self.wait_for_green()?;
        Ok(self)
    }
}
