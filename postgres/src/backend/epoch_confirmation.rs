//! A backend's part in the rule that a server which has been replaced acknowledges no indexed commit.
//!
//! ```text
//!   confirm the epoch ─► commit ─► release the locks ─► confirm it again ─► tell the client
//! ```
//!
//! The first confirmation lets a replaced server abort. Only the second is exact, since any time can
//! pass in between, as in a wait for a synchronous standby. If that one fails, the commit is in doubt:
//! this server has it, and its successor may not.

use std::path::Path;
use std::time::{Duration, Instant};

use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_schema::Result;

use super::connection::{await_deposition, shared};
use super::session::BackendSession;
use super::with_session;
use crate::pg::{self, after_commit, shared_memory, transaction};
use crate::waiver::{Waiver, names_rival};
use crate::wire::Call;
use crate::{folder, settings};

/// A short `snapdex.timeout` must not turn an election or a restart of the relay into doubt.
const MIN_DOUBT_TIMEOUT: Duration = Duration::from_secs(5);

/// What a transaction may have written, in increasing order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum WrittenTables {
    #[default]
    Unindexed,
    /// A table that has our triggers and no capture target. Its index is stale, or its build has failed.
    WithTriggers,
    Indexed,
}

impl BackendSession {
    /// The first confirmation, for a transaction that has no changes for the shards. Returns whether it
    /// needed one.
    pub fn confirm_if_indexed(&mut self, deadline: Instant) -> Result<bool> {
        let is_indexed = match self.transaction.written {
            _ if !transaction::has_xid() => false,
            _ if self.transaction.index_changes.change_rows() => true,
            // Dropping an index is a way out of an outage, as suspending it is.
            _ if self.transaction.index_changes.has_any() && !has_rival() => false,
            _ if self.transaction.index_changes.has_any() => true,
            WrittenTables::Unindexed => false,
            WrittenTables::WithTriggers => {
                self.call_any_relay(|| Call::MayHaveStaleIndex, deadline)?
            }
            WrittenTables::Indexed => true,
        };
        if is_indexed {
            self.confirm_epoch(deadline)?;
        }
        Ok(is_indexed)
    }

    fn confirm_epoch(&mut self, deadline: Instant) -> Result<()> {
        self.call_any_relay(|| Call::ConfirmEpoch, deadline)
    }
}

/// Has the second confirmation made, if the current transaction commits.
pub fn confirm_after_commit() {
    after_commit::run(|| {
        let deadline = Instant::now() + settings::timeout().max(MIN_DOUBT_TIMEOUT);
        if let Err(error) = with_session(|session| session.confirm_epoch(deadline)) {
            pg::end_session_in_doubt(&format!(
                "the outcome of this commit is unknown: it is on this server's disk, but the search \
                 cluster has not confirmed that this server is still the primary ({})",
                error.reason
            ));
        }
    });
}

/// The waiver that goes with giving indexes up. If the caller's word is not enough for one, the map
/// must be within reach, or the command would cost a rebuild and let no write go on.
pub fn waiver_for_command() -> Result<Option<Waiver>> {
    let waiver = Waiver::of_command(settings::is_only_primary(), has_rival());
    if waiver.is_none() {
        let confirm =
            |()| with_session(|it| it.confirm_epoch(Instant::now() + settings::timeout()));
        await_deposition().and_then(confirm).map_err(|error| {
            error.kind.because(format!(
                "another server may be the primary: {}. If every other one is stopped or fenced, a \
                 superuser can SET snapdex.only_primary = on, and try again",
                error.reason
            ))
        })?;
    }
    Ok(waiver)
}

/// The same for a superuser who gives the whole feed up. On a server that the map has refused, that
/// is the decision to run it apart from the cluster.
pub fn waiver_for_starting_over() -> Result<Option<Waiver>> {
    let is_refused = || shared().obstacle().is_some_and(|it| it.needs_operator());
    match (!is_refused()).then(waiver_for_command) {
        Some(outcome) if !is_refused() => outcome,
        _ => Ok(Some(Waiver::Apart)),
    }
}

fn has_rival() -> bool {
    shared_memory::get().is_some()
        && names_rival(&NodeDiscovery::known_map(Path::new(folder::DIR)), &settings::address())
        && !matches!(settings::cluster(), Err(settings::SettingsError::Invalid(_)))
}
