//! Clusters that the last release has made, and their upgrade.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use anyhow::{Result, ensure};

use crate::{Cluster, Options, extension, postgres_version};

/// The folder with that release's binary and extension: `$SNAPDEX_RELEASED`, or else one that is
/// built from this repository's history.
fn released() -> &'static Path {
    static FOLDER: LazyLock<PathBuf> =
        LazyLock::new(|| match std::env::var_os("SNAPDEX_RELEASED") {
            Some(path) => path.into(),
            None => build().expect("cannot build the last release"),
        });
    &FOLDER
}

fn build() -> Result<PathBuf> {
    let mut build = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/build-released"));
    let output = build.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "tests/build-released failed");
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

impl Options {
    /// With the last release's binary and extension, until [`Cluster::upgrade`]. Call it last.
    pub fn released(mut self) -> Self {
        self.binary = Some(released().join("snapdex"));
        self.env("SNAPDEX_EXTENSION", &released().join("extension").to_string_lossy())
    }
}

impl Cluster {
    /// Starts the last release beside PostgreSQL, unless it did not run on the version under test.
    pub fn released_on_postgres() -> Result<Option<Cluster>> {
        (postgres_version() == 15)
            .then(|| Cluster::options().postgres().released().start())
            .transpose()
    }

    /// Runs this workspace's `dev` on the folders of the last release's, which must have ended.
    pub fn upgrade(&mut self) -> Result<()> {
        self.options.binary = None;
        if self.is_postgres() {
            self.options = self.options.clone().env("SNAPDEX_EXTENSION", extension());
        }
        self.processes = self.run_dev()?;
        Ok(())
    }
}
