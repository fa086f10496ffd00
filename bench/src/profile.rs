//! Records where a node spends its time, with Linux's `perf`.

use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::options::Options;

/// Records until it is dropped.
pub struct Profiler(Child);

impl Profiler {
    /// Starts to record a process, into a file that is named after `subject`.
    pub fn start(options: &Options, pid: u32, subject: &str) -> Result<Profiler> {
        let file = options.dir.join(format!("{}.perf", subject.replace(['/', ' '], "-")));
        println!("perf report --input {}", file.display());
        let mut perf = Command::new("perf");
        perf.args(["record", "--quiet", "--no-buildid", "--no-buildid-cache", "--freq", "2000"]);
        perf.arg("--pid").arg(pid.to_string()).arg("--output").arg(file).stdout(Stdio::null());
        Ok(Profiler(perf.spawn().context("cannot run perf")?))
    }
}

impl Drop for Profiler {
    fn drop(&mut self) {
        _ = kill(Pid::from_raw(self.0.id() as i32), Signal::SIGINT);
        _ = self.0.wait();
    }
}
