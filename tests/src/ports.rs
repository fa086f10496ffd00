//! Ranges of ports that no other test is using, in this process or any other.
//!
//! They lie below 32768, where the kernel gives out no ports of its own accord, so a killed process
//! finds its ports free when it comes back. A lock on a file reserves each range.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpStream};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::wait_for;

const ALL: Range<u16> = 10_000..32_500;
const EACH: u16 = 500;

/// 500 loopback ports, reserved until this is dropped.
#[derive(Debug)]
pub struct Ports {
    first: u16,
    _lock: File,
}

impl Ports {
    /// Reserves a range, waiting if all are taken.
    pub fn reserve() -> Result<Ports> {
        wait_for("a free range of ports", || {
            let mut firsts = ALL.step_by(EACH.into());
            firsts.find_map(|first| Ports::reserve_at(first).ok()).context("all are taken")
        })
    }

    /// The lowest port of the range.
    pub fn first(&self) -> u16 {
        self.first
    }

    fn reserve_at(first: u16) -> Result<Ports> {
        // Ports belong to the whole machine, so their locks must not follow `TMPDIR`.
        let locks = Path::new("/tmp/snapdex-test-ports");
        fs::create_dir_all(locks)?;
        let lock = File::create(locks.join(first.to_string()))?;
        lock.try_lock()?;
        // A trial listener would not do: another thread's fork could keep it open for a while.
        for port in first..first + EACH {
            ensure!(TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err(), "{port} is in use");
        }
        Ok(Ports { first, _lock: lock })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_given_out_once() {
        let held = Ports::reserve().unwrap();
        assert!(Ports::reserve_at(held.first()).is_err());
    }
}
