//! Finding PostgreSQL's programs, and the extension that they are to load.
//!
//! A checkout's own build comes before the system's copy, so that several checkouts can each run
//! their own. PostgreSQL 18, and Debian's build of any version, can load an extension from anywhere.
//! Any other must have it installed.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::unistd::Uid;

const DEBIAN_PG_CONFIG: &str = "/usr/lib/postgresql/15/bin/pg_config";
const REMEDY: &str = "run postgres/install in Snapdex's source folder, which installs the \
                      extension in the PostgreSQL that PG_CONFIG names, or else installs \
                      PostgreSQL 15 too";

pub const LIBRARY: &str = "snapdex.so";
const CONTROL: &str = "snapdex.control";

/// One installation of PostgreSQL, which can load the extension.
pub struct Installation {
    programs: PathBuf,
    /// Where it looks for libraries.
    pub libraries: PathBuf,
    /// Where it looks for extensions' control files and scripts.
    pub scripts: PathBuf,
    /// The folder that `postgres/build` made, if it is to be loaded instead of the system's copy.
    pub build: Option<PathBuf>,
    major: u32,
}

impl Installation {
    /// The one that `PG_CONFIG` names, or else Debian's, or else the first on the path.
    pub fn find(needs_extension: bool) -> Result<Installation> {
        let usual =
            || if Path::new(DEBIAN_PG_CONFIG).exists() { DEBIAN_PG_CONFIG } else { "pg_config" };
        let pg_config = std::env::var_os("PG_CONFIG").unwrap_or_else(|| usual().into());
        let version = printed(Command::new(&pg_config).arg("--version"));
        let folders =
            printed(Command::new(pg_config).args(["--bindir", "--pkglibdir", "--sharedir"]));
        let folders: Vec<_> = folders.lines().map(PathBuf::from).collect();
        let [programs, libraries, shared] = <[PathBuf; 3]>::try_from(folders)
            .ok()
            .filter(|[programs, ..]| programs.join("initdb").exists())
            .with_context(|| format!("PostgreSQL is not installed; {REMEDY}"))?;

        let scripts = shared.join("extension");
        let mut numbers = version.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse);
        let major = numbers.next().unwrap_or_default();
        let mut found = Installation { programs, libraries, scripts, build: None, major };
        if !needs_extension {
            return Ok(found);
        }
        found.build = own_build(major).filter(|_| found.scripts_setting("").is_some());
        let is_installed =
            found.libraries.join(LIBRARY).exists() && found.scripts.join(CONTROL).exists();
        ensure!(
            is_installed || found.build.is_some(),
            "the snapdex extension is not installed in {}; {REMEDY}",
            found.libraries.display()
        );
        Ok(found)
    }

    pub fn program(&self, name: &str) -> PathBuf {
        self.programs.join(name)
    }

    /// The setting that makes it look for [`Installation::scripts`] under `root` first, if it has one.
    pub fn scripts_setting(&self, root: &str) -> Option<(&'static str, String)> {
        if self.major >= 18 {
            let shared = self.scripts.parent()?.display();
            return Some(("extension_control_path", format!("{root}{shared}:$system")));
        }
        let settings = printed(Command::new(self.program("postgres")).arg("--describe-config"));
        settings.contains("extension_destdir").then(|| ("extension_destdir", root.into()))
    }
}

/// What `SNAPDEX_EXTENSION` names, or else, if this is `target/release/snapdex`, the folder in
/// `target` that `postgres/build` makes for this version of PostgreSQL.
fn own_build(major: u32) -> Option<PathBuf> {
    let name = if major <= 15 { "extension".into() } else { format!("extension-{major}") };
    let beside = || {
        let binary = std::env::current_exe().ok()?;
        let folder = binary.parent()?.parent()?.join(name);
        let owners = [fs::metadata(binary).ok()?.uid(), Uid::effective().as_raw()];
        is_only_writable_by(&folder, owners).ok()?.then_some(folder)
    };
    let folder = std::env::var_os("SNAPDEX_EXTENSION").map(PathBuf::from).or_else(beside)?;
    [LIBRARY, CONTROL].iter().all(|file| folder.join(file).exists()).then_some(folder)
}

/// Whether a folder and its build belong to `owners`, and are not open to every user's writes. The
/// folder above a binary may be one like `/tmp`, in which anybody can leave a library.
fn is_only_writable_by(folder: &Path, owners: [u32; 2]) -> io::Result<bool> {
    for path in [folder.to_owned(), folder.join(LIBRARY), folder.join(CONTROL)] {
        // The owner of a symbolic link can point it elsewhere at any time.
        let link = fs::symlink_metadata(&path)?;
        let target = fs::metadata(&path)?;
        let is_owned = owners.contains(&link.uid()) && owners.contains(&target.uid());
        if !is_owned || target.mode() & 0o002 != 0 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A command's output, which is empty if the command cannot be run.
fn printed(command: &mut Command) -> String {
    command
        .output()
        .map(|output| String::from_utf8_lossy(&output.stdout).into())
        .unwrap_or_default()
}
