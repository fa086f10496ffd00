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
use snapdex_protocol::map::ClusterMap;
use snapdex_schema::Result;

use super::connection::{await_deposition, shared};
use super::session::BackendSession;
use super::{triggerless_tables, with_session, with_session_if_free};
use crate::epoch_obstacle::EpochObstacle;
use crate::pg::{self, ChangedRowCounts, TableId, after_commit, shared_memory, transaction};
use crate::relay::promotion::Promotion;
use crate::waiver::{Waiver, may_have_rival, word_needed};
use crate::wire::Call;
use crate::xid::Xid;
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
        let written = self.transaction.written;
        let is_indexed = match written {
            _ if !transaction::has_xid() => false,
            _ if self.transaction.index_changes.change_rows() => true,
            // Dropping an index is a way out of an outage, as suspending it is.
            _ if self.transaction.index_changes.has_any() && !has_rival() => false,
            _ if self.transaction.index_changes.has_any() => true,
            WrittenTables::Indexed => true,
            _ if self.has_written_without_triggers(deadline)? => true,
            WrittenTables::Unindexed => false,
            WrittenTables::WithTriggers => {
                self.call_any_relay(|| Call::MayHaveStaleIndex, deadline)?
            }
        };
        if is_indexed {
            self.confirm_epoch(Some(transaction::xid()), deadline)?;
        }
        Ok(is_indexed)
    }

    fn has_written_without_triggers(&mut self, deadline: Instant) -> Result<bool> {
        // A subscription names no targets, and with `track_counts` off nothing is counted.
        let mut written = self.transaction.targets.clone();
        written.extend(ChangedRowCounts::written_tables());
        // A lone server's restore must not fail between dropping a table and loading it.
        let is_concerned =
            || if pg::is_restoring_a_dump() { has_rival() } else { is_member(&known_map()) };
        let has_relay = || shared().incarnation().is_some();
        Ok(match triggerless_tables::include_any(written.clone()) {
            Some(is_indexed) => is_indexed && is_concerned(),
            // Only a stale index has such tables. A lone server's commits do not wait for a relay to start.
            None if is_concerned() && (has_relay() || has_rival()) => {
                // A mere guess must not fail the commit, if the lock ends in time to tell.
                self.confirm_if_any_is_stale(deadline).or_else(|refusal| {
                    triggerless_tables::await_whether_any(&written, deadline).ok_or(refusal)
                })?
            }
            None => false,
        })
    }

    fn confirm_if_any_is_stale(&mut self, deadline: Instant) -> Result<bool> {
        let is_stale = self.call_any_relay(|| Call::MayHaveStaleIndex, deadline)?;
        if is_stale {
            self.confirm_epoch(None, deadline)?;
        }
        Ok(is_stale)
    }

    fn confirm_epoch(&mut self, writer: Option<Xid>, deadline: Instant) -> Result<()> {
        let is_restoring = pg::is_restoring_a_dump();
        self.call_any_relay(|| Call::ConfirmEpoch { writer, is_restoring }, deadline)
    }
}

/// Notes that a statement is about to write or empty the table.
pub fn note_target(table: TableId) {
    with_session_if_free(|session| _ = session.transaction.targets.insert(table));
}

/// Has the second confirmation made, if the current transaction commits.
pub fn confirm_after_commit() {
    after_commit::run(|| {
        let deadline = Instant::now() + settings::timeout().max(MIN_DOUBT_TIMEOUT);
        if let Err(error) = with_session(|session| session.confirm_epoch(None, deadline)) {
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
            |()| with_session(|it| it.confirm_epoch(None, Instant::now() + settings::timeout()));
        await_deposition().and_then(confirm).map_err(|error| word_needed(&error.reason))?;
    }
    Ok(waiver)
}

/// The same for a superuser who gives the whole feed up.
pub fn waiver_for_starting_over() -> Result<Option<Waiver>> {
    let refusal = || shared().obstacle().filter(|it| it.needs_operator());
    let if_refused =
        || refusal().map(|it| Waiver::after_refusal(it, settings::is_only_primary()).map(Some));
    // The refusal may come while the map is being asked.
    if_refused()
        .unwrap_or_else(|| waiver_for_command().or_else(|it| if_refused().unwrap_or(Err(it))))
}

/// Confirms a `COMMIT PREPARED` on a promoted standby that is not enrolled. That may lack the transaction's
/// spool, and so cannot tell whether it has written an indexed table.
pub fn confirm_if_promoted() -> Result<()> {
    await_deposition()?;
    let obstacle = shared_memory::get().and_then(|it| it.obstacle());
    if obstacle == Some(EpochObstacle::NotEnrolled) && Promotion::read().is_some() {
        with_session(|it| it.confirm_epoch(None, Instant::now() + settings::timeout()))?;
    }
    Ok(())
}

fn has_rival() -> bool {
    let map = known_map();
    is_member(&map) && may_have_rival(&map, &settings::address())
}

fn known_map() -> ClusterMap {
    NodeDiscovery::known_map(Path::new(folder::DIR))
}

fn is_member(known_map: &ClusterMap) -> bool {
    shared_memory::get().is_some()
        && match settings::cluster() {
            Ok(_) => true,
            Err(settings::SettingsError::SecretFile(_)) => !known_map.is_placeholder(),
            Err(settings::SettingsError::Invalid(_)) => false,
        }
}
