//! Migrating the log and the checkpoint of folder format 6, whose terms have no nonces.
//!
//! The checkpoint is replaced first, and then the log. The nonce does not depend on how far the
//! checkpoint reaches, so after a crash between the two the next start does the same again.

use anyhow::{Result, ensure};
use snapdex_consensus::LogWithoutNonces;

use super::checkpoints::{CheckpointManager, CheckpointOutcome};
use super::log_operation::LogOperation;
use super::state::ReplicatedState;

/// Gives `log` a nonce, and `state`, which has been read from the checkpoint, the same one.
pub fn migrate(
    log: LogWithoutNonces,
    state: &ReplicatedState,
    checkpoints: &mut CheckpointManager,
) -> Result<()> {
    // A checkpoint that was damaged has been set aside, and a peer's will replace it.
    let meets_log = state.log_index() >= log.base();
    let mut last_incarnation = state.incarnation_start().nonce.random;
    for (index, entry) in log.entries_after(state.log_index()) {
        for operation in LogOperation::decode(&entry)? {
            if let LogOperation::Incarnation { random }
            | LogOperation::IncarnationAbove { random, .. } = operation
            {
                last_incarnation = random;
            }
        }
        if meets_log && index <= log.commit() {
            state.apply(index, &entry)?;
        }
    }
    // A leader may have been elected, and not have logged its incarnation yet.
    let nonce = last_incarnation.wrapping_add(log.last_term());
    if state.log_index() > 0 {
        state.set_lineage(LogWithoutNonces::lineage(nonce));
        let written = checkpoints.writer(state.checkpoint_input(), state.items())()?;
        ensure!(
            matches!(written, CheckpointOutcome::Complete(_)),
            std::io::Error::from(nix::Error::ENOSPC)
        );
        checkpoints.finish(written)?;
    }
    log.rewrite(state.log_index(), nonce)?;
    tracing::info!("the log has been migrated from format 6");
    Ok(())
}
