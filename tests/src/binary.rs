//! Finds the binary under test. Cargo does not build another package's binary for a test, so this module
//! runs Cargo to build it.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

/// The path of `snapdex`: `$SNAPDEX_BINARY`, or else this workspace's, brought up to date. It is a
/// release build if the caller is one.
pub fn binary() -> &'static Path {
    static BINARY: LazyLock<PathBuf> = LazyLock::new(|| match std::env::var_os("SNAPDEX_BINARY") {
        Some(path) => path.into(),
        None => built_binary("snapdex").expect("cannot build snapdex"),
    });
    &BINARY
}

/// The folder of PostgreSQL's extension: `$SNAPDEX_EXTENSION`, or else this workspace's, brought up
/// to date.
pub fn extension() -> &'static str {
    static FOLDER: LazyLock<String> = LazyLock::new(|| {
        std::env::var("SNAPDEX_EXTENSION")
            .unwrap_or_else(|_| build_extension().expect("cannot build the extension"))
    });
    &FOLDER
}

fn build_extension() -> Result<String> {
    let mut build = build_command(concat!(env!("CARGO_MANIFEST_DIR"), "/../postgres/build"));
    let output = build.arg("--quiet").stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "postgres/build failed");
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

/// Brings the binary of one of this workspace's packages up to date, and returns its path.
pub fn built_binary(package: &str) -> Result<PathBuf> {
    let output = build_command(env!("CARGO"))
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .args([
            "build",
            "--quiet",
            "--package",
            package,
            "--message-format=json-render-diagnostics",
        ])
        .args((!cfg!(debug_assertions)).then_some("--release"))
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(output.status.success(), "cargo failed");
    serde_json::Deserializer::from_slice(&output.stdout)
        .into_iter::<Value>()
        .find_map(|message| Some(message.ok()?["executable"].as_str()?.into()))
        .context("cargo named no executable")
}

/// The major version of the PostgreSQL under test, which `PG_CONFIG` chooses.
pub fn postgres_version() -> u32 {
    let text = pg_config("--version");
    let mut numbers = text.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse);
    numbers.next().expect("pg_config prints a version")
}

/// A command that has the programs of that PostgreSQL first on its path.
pub fn postgres_command(program: &str) -> Command {
    let mut command = Command::new(program);
    let usual = std::env::var("PATH").unwrap_or_default();
    command.env("PATH", format!("{}:{usual}", pg_config("--bindir")));
    command
}

/// What that PostgreSQL's `pg_config` prints for an option.
pub fn pg_config(option: &str) -> String {
    let program =
        std::env::var_os("PG_CONFIG").unwrap_or("/usr/lib/postgresql/15/bin/pg_config".into());
    let output = Command::new(program).arg(option).output().expect("cannot run pg_config");
    String::from_utf8_lossy(&output.stdout).trim().into()
}

/// A command without the variables that Cargo sets for a test. Some build scripts watch those, so Cargo
/// would otherwise build everything again, and replace programs that other tests are running.
fn build_command(program: &str) -> Command {
    let mut command = Command::new(program);
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}
