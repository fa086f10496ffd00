//! Reading the files that hold secrets and keys, and noticing when they are replaced.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Reads up to `max_bytes` of a file, unless other users may use it too.
pub(crate) fn read(path: &Path, max_bytes: usize) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = Vec::new();
    (&file).take(max_bytes as u64).read_to_end(&mut bytes)?;
    let metadata = file.metadata()?;
    let mode = metadata.mode() & 0o777;
    if !is_private(metadata.uid(), mode) {
        return Err(io::Error::other(format!(
            "its mode is {mode:04o}, which lets other users in; run `chmod 600` on it, or give it \
             to root and the service's group with mode 0640"
        )));
    }
    Ok(bytes)
}

/// This is PostgreSQL's rule for its key. Only root can say who reads a file of root's, so such a
/// file may be readable by a group, or through an ACL, whose mask shows as the group's bits.
fn is_private(owner: u32, mode: u32) -> bool {
    mode & if owner == 0 { 0o037 } else { 0o077 } == 0
}

/// Calls `reload` for ever, and logs each new failure. Kubernetes and most issuers of certificates
/// replace a file without sending a signal, so files are polled.
pub(crate) async fn keep_reloading<E: ToString + Send + 'static>(
    reload: impl Fn() -> Result<(), E> + Clone + Send + 'static,
) -> ! {
    let mut last_problem = None;
    loop {
        let failure = spawn_blocking(reload.clone()).await.ok().and_then(Result::err);
        let problem = failure.map(|error| error.to_string());
        if let Some(problem) = problem.as_ref().filter(|_| problem != last_problem) {
            tracing::warn!("{problem}; what was read before stays in use");
        }
        last_problem = problem;
        sleep(RELOAD_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_root_may_let_a_group_read() {
        for mode in [0o440, 0o640] {
            assert!(is_private(0, mode) && !is_private(1000, mode));
        }
        for mode in [0o444, 0o660, 0o602] {
            assert!(!is_private(0, mode));
        }
        assert!(is_private(1000, 0o600));
    }
}
