//! The test programs that Cargo has built, and the tests in each.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

/// Variables that a test gets on top of the queue's own.
pub type Environment = Vec<(&'static str, OsString)>;

/// The executable of one of Cargo's targets, built as a test.
#[derive(Clone)]
pub struct Program {
    /// The name of its package's folder and the target's, such as `tests/suite`.
    pub name: String,
    /// Whether its tests are those within a library's source.
    pub is_library: bool,
    executable: PathBuf,
    package_folder: PathBuf,
}

impl Program {
    /// Reads what `cargo test --no-run --message-format json` has printed.
    pub fn read_all(messages: &Path) -> Result<Vec<Program>> {
        let text = fs::read_to_string(messages).with_context(|| messages.display().to_string())?;
        let messages: Vec<Value> =
            text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        Ok(messages.iter().filter_map(Program::of_message).collect())
    }

    fn of_message(message: &Value) -> Option<Program> {
        if message["profile"]["test"] != true {
            return None;
        }
        let package_folder = Path::new(message["manifest_path"].as_str()?).parent()?;
        let target = &message["target"];
        Some(Program {
            name: format!("{}/{}", package_folder.file_name()?.display(), target["name"].as_str()?),
            is_library: target["kind"][0] == "lib",
            executable: message["executable"].as_str()?.into(),
            package_folder: package_folder.into(),
        })
    }

    /// The names of its tests, without those that are ignored.
    pub fn test_names(&self, environment: &Environment) -> Result<Vec<String>> {
        let list = |flags: &[&str]| -> Result<Vec<String>> {
            let mut command = self.command(environment);
            let output = command.arg("--list").args(flags).stderr(Stdio::inherit()).output()?;
            ensure!(output.status.success(), "{} cannot list its tests", self.name);
            let text = String::from_utf8(output.stdout)?;
            Ok(text.lines().filter_map(|it| it.strip_suffix(": test")).map(Into::into).collect())
        };
        let ignored: HashSet<_> = list(&["--ignored"])?.into_iter().collect();
        Ok(list(&[])?.into_iter().filter(|name| !ignored.contains(name)).collect())
    }

    /// Runs it as Cargo would.
    pub fn command(&self, environment: &Environment) -> Command {
        let mut command = Command::new(&self.executable);
        command.current_dir(&self.package_folder).env("CARGO_MANIFEST_DIR", &self.package_folder);
        command.envs(environment.iter().cloned()).stdin(Stdio::null());
        command
    }
}
