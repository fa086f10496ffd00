//! What processes have used, as `/proc` tells it.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::{Pid, SysconfVar, sysconf};

/// The processor time of all of a process's threads so far, in user and kernel mode.
pub fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat = read(pid, "stat")?;
    // The command's name may hold spaces, so fields are counted from its closing bracket.
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks: Result<u64, _> = fields.skip(11).take(2).map(str::parse::<u64>).sum();
    let ticks_a_second = sysconf(SysconfVar::CLK_TCK)?.context("the clock has no ticks")?;
    Ok(ticks? as f64 / ticks_a_second as f64)
}

/// The same by the process's own clock, for spans too short for the ticks of `/proc`.
pub fn exact_cpu_seconds(pid: u32) -> Result<f64> {
    let time = clock_getcpuclockid(Pid::from_raw(pid as i32)).and_then(ClockId::now);
    Ok(Duration::from(time.with_context(|| format!("process {pid} has died"))?).as_secs_f64())
}

/// The most memory that a process has had resident, mapped files included.
pub fn peak_memory_bytes(pid: u32) -> Result<u64> {
    size_bytes(pid, "VmHWM:")
}

/// The memory that a process has resident now: with mapped files, and without.
pub fn resident_bytes(pid: u32) -> Result<[u64; 2]> {
    Ok([size_bytes(pid, "VmRSS:")?, size_bytes(pid, "RssAnon:")?])
}

fn size_bytes(pid: u32, label: &str) -> Result<u64> {
    let status = read(pid, "status")?;
    let size = status.lines().find_map(|line| line.strip_prefix(label)?.strip_suffix("kB"));
    Ok(size.with_context(|| format!("process {pid} has died"))?.trim().parse::<u64>()? * 1024)
}

fn read(pid: u32, file: &str) -> Result<String> {
    fs::read_to_string(format!("/proc/{pid}/{file}"))
        .with_context(|| format!("process {pid} has died"))
}
