//! Clusters that an earlier release has made, and their upgrade.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};

use crate::{Cluster, Options, extension, postgres_version};

/// An earlier release, by the format of its folders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// The commit 86db9f1a.
    Format7,
    /// The commit 0a4003d0.
    Format8,
    /// The commit 15ecc4aa.
    Format9,
    /// The commit cb9dfb1e.
    Format10,
}

impl Release {
    /// The folder with its binary and extension, which are built from this repository's history.
    pub fn folder(self) -> Result<PathBuf> {
        let commit = match self {
            Release::Format7 => "86db9f1a",
            Release::Format8 => "0a4003d0",
            Release::Format9 => "15ecc4aa",
            Release::Format10 => "cb9dfb1e",
        };
        let mut build = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/build-released"));
        let output = build.arg(commit).env_remove("PG_CONFIG").stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "tests/build-released failed");
        Ok(String::from_utf8(output.stdout)?.trim().into())
    }
}

impl Options {
    /// With that release's binary and extension, until [`Cluster::upgrade`]. Call it last.
    pub fn released(mut self, release: Release) -> Result<Self> {
        let folder = release.folder()?;
        self.binary = Some(folder.join("snapdex"));
        Ok(self.env("SNAPDEX_EXTENSION", &folder.join("extension").to_string_lossy()))
    }
}

impl Cluster {
    /// Starts a release beside PostgreSQL, unless its extension is not built for the version under test.
    pub fn released_on_postgres(release: Release) -> Result<Option<Cluster>> {
        (postgres_version() == 15)
            .then(|| Cluster::options().postgres().released(release)?.start())
            .transpose()
    }

    /// Runs this workspace's `dev` on the folders of the earlier release's, which must have ended.
    pub fn upgrade(&mut self) -> Result<()> {
        self.options.binary = None;
        if self.is_postgres() {
            self.options = self.options.clone().env("SNAPDEX_EXTENSION", extension());
        }
        self.processes = self.run_dev()?;
        Ok(())
    }
}
