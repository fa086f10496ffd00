//! The process's limit on open files, and how it is divided.
//!
//! Whatever keeps descriptors open in proportion to its load has a share. The last eighth is for the
//! log, connections to peers, and the files that are open for a moment.

use std::io;
use std::time::Duration;

use nix::libc::{EMFILE, ENFILE};
use nix::sys::resource::{Resource, getrlimit};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Half a minute. A shortage that lasts longer will not end by itself.
const MAX_RETRIES: usize = 1500;

/// The most descriptors that each part of a process may keep open.
#[derive(Clone, Copy, Debug)]
pub struct OpenFileShares {
    /// Connections from clients.
    pub clients: usize,
    /// Connections from other members of the cluster.
    pub members: usize,
    /// The files of segments.
    pub segments: usize,
}

impl OpenFileShares {
    /// The shares of this process's current limit.
    pub fn current() -> OpenFileShares {
        let limit =
            getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize);
        OpenFileShares { clients: limit / 2, members: limit / 4, segments: limit / 8 }
    }
}

/// Calls `open` again for as long as it fails only because no descriptor is free. That says nothing
/// about the file or its disk, and passes when others close theirs.
pub fn wait_for_descriptor<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..MAX_RETRIES {
        match open() {
            Err(error) if matches!(error.raw_os_error(), Some(EMFILE | ENFILE)) => {
                std::thread::sleep(RETRY_PAUSE);
            }
            result => return result,
        }
    }
    open()
}
