//! What processes have used, as `/proc` tells it.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::{Pid, SysconfVar, sysconf};

/// The processor time of these processes so far, with that of their children, living or not.
/// PostgreSQL does all its work in children.
pub fn family_cpu_seconds(parents: &[u32]) -> Result<f64> {
    let children = children(parents)?.into_iter().map(stat).filter(Result::is_ok);
    let family = parents.iter().copied().map(stat).chain(children);
    let ticks: u64 = family.map(|stat| Ok(stat?.1)).sum::<Result<_>>()?;
    seconds(ticks)
}

/// The living children of these processes.
pub fn children(parents: &[u32]) -> Result<Vec<u32>> {
    let names = fs::read_dir("/proc")?.flatten().map(|entry| entry.file_name());
    let pids = names.filter_map(|name| name.to_str()?.parse().ok());
    Ok(pids.filter(|&pid| stat(pid).is_ok_and(|(parent, _)| parents.contains(&parent))).collect())
}

/// A process's command line, which each of PostgreSQL's replaces with what it is.
pub fn title(pid: u32) -> Result<String> {
    read(pid, "cmdline")
}

/// The time that this machine's processors have spent on anything, the kernel's work included.
pub fn machine_cpu_seconds() -> Result<f64> {
    let stat = fs::read_to_string("/proc/stat")?;
    let ticks = stat.split_whitespace().skip(1).map_while(|field| field.parse::<u64>().ok());
    let [user, nice, system, _idle, _waiting, irq, soft_irq, ..] = ticks.collect::<Vec<_>>()[..]
    else {
        bail!("/proc/stat has too few fields");
    };
    seconds(user + nice + system + irq + soft_irq)
}

fn seconds(ticks: u64) -> Result<f64> {
    let ticks_a_second = sysconf(SysconfVar::CLK_TCK)?.context("the clock has no ticks")?;
    Ok(ticks as f64 / ticks_a_second as f64)
}

/// A process's parent, and the ticks that it and its ended children have used.
fn stat(pid: u32) -> Result<(u32, u64)> {
    let stat = read(pid, "stat")?;
    // The command's name may hold spaces, so fields are counted from its closing bracket.
    let mut fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let parent = fields.nth(1).unwrap_or_default().parse()?;
    Ok((parent, fields.skip(9).take(4).map(str::parse::<u64>).sum::<Result<_, _>>()?))
}

/// The processor time of one process by its own clock, which is finer than the ticks of `/proc`.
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

/// What a process has read from disks, and not from the page cache.
pub fn disk_read_bytes(pid: u32) -> Result<u64> {
    let counts = read(pid, "io")?;
    let bytes = counts.lines().find_map(|line| line.strip_prefix("read_bytes: "));
    Ok(bytes.context("the kernel does not count reads")?.parse()?)
}

/// How many threads a process has.
pub fn threads(pid: u32) -> Result<usize> {
    Ok(fs::read_dir(format!("/proc/{pid}/task"))?.count())
}

/// How many sockets a process has open.
pub fn sockets(pid: u32) -> Result<usize> {
    let files = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    let targets = files.filter_map(|file| fs::read_link(file.path()).ok());
    Ok(targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count())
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
