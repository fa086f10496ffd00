//! Whether the server can be shown to be the primary still.
//!
//! Epochs fence only connectors. A standby can be promoted while its old primary lives on, and a
//! connector beside the old one would then miss the new one's commits. A token proves which server its
//! client uses. Without one, the proof is a commit that every standby has received since the search
//! began, because a promoted standby receives no more. The standbys' own positions must show that. The
//! server also ends a commit's wait when it is cancelled, when the settings change, or when another
//! receiver has the awaited name.

use std::time::Duration;

use snapdex_protocol::to_database::DatabaseError;
use snapdex_schema::{Error, ErrorKind};
use tokio::time::{Instant, sleep};

use crate::tenure::Tenure;

/// A slot's position is updated just after the commits that waited for its standby are released.
const PROOF_PATIENCE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standbys {
    /// The server has none that the connector knows of.
    None,
    /// A barrier is committed and decoded only once all of them have it.
    AllAwaited,
    /// One might have been promoted unnoticed.
    SomeNotAwaited,
}

impl Standbys {
    /// The two columns from which [`Standbys::new`] learns how many are waited for.
    pub const SETTINGS: &str = "current_setting('synchronous_standby_names'),
        coalesce(current_setting('synchronized_standby_slots', true), '')";

    /// `known` is how many standbys could be promoted.
    pub fn new(known: i32, synchronous_names: &str, synchronized_slots: &str) -> Standbys {
        let slots = synchronized_slots.split(',').map(str::trim).filter(|slot| !slot.is_empty());
        let by_decoding = std::collections::BTreeSet::from_iter(slots).len() as i32;
        let by_commits = match synchronous_names.split_once('(') {
            Some((method, _)) => {
                method.split_whitespace().last().and_then(|count| count.parse().ok()).unwrap_or(1)
            }
            None => (!synchronous_names.trim().is_empty()).into(),
        };
        match known {
            0 => Standbys::None,
            _ if known <= by_decoding.max(by_commits) => Standbys::AllAwaited,
            _ => Standbys::SomeNotAwaited,
        }
    }

    fn refusal() -> Error {
        ErrorKind::Unavailable.because(
            "this search needs a token from snapdex.snapshot(), because the database has a standby \
             that could have been promoted unnoticed. To search without one, have the database wait \
             for every standby, in synchronized_standby_slots or synchronous_standby_names, or start \
             the connector with --old-primary-is-fenced. After removing a standby, call \
             snapdex.forget_standbys()",
        )
    }
}

impl Tenure {
    /// Fails unless no standby had been promoted before this call.
    pub async fn confirm_primary(&self, standbys: Standbys) -> Result<(), DatabaseError> {
        let barrier = match standbys {
            _ if self.is_old_primary_fenced => return Ok(()),
            Standbys::None => return Ok(()),
            Standbys::AllAwaited => self.barrier().await?,
            Standbys::SomeNotAwaited => return Err(Standbys::refusal().into()),
        };
        self.wait_until_applied(barrier).await?;
        let deadline = Instant::now() + PROOF_PATIENCE;
        while self.probe(Vec::new()).await?.flushed_by_standbys < barrier {
            if Instant::now() >= deadline {
                let reason = "this search needs a token from snapdex.snapshot(), because a standby \
                    in snapdex.installation has not been seen to receive the latest commit, and could \
                    have been promoted. To see one that has no slot, the connector's role needs \
                    pg_monitor. After removing or renaming a standby, call snapdex.forget_standbys()";
                return Err(ErrorKind::Unavailable.because(reason).into());
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_standby_must_be_waited_for() {
        for (known, names, slots, expected) in [
            (0, "", "", Standbys::None),
            (1, "", "", Standbys::SomeNotAwaited),
            (1, "a", "", Standbys::AllAwaited),
            (2, "a, b", "", Standbys::SomeNotAwaited),
            (2, "ANY 1 (a, b)", "a", Standbys::SomeNotAwaited),
            (2, "FIRST 2 (a, b)", "", Standbys::AllAwaited),
            (2, "2(a, b)", "", Standbys::AllAwaited),
            (2, "", "a, b", Standbys::AllAwaited),
        ] {
            assert_eq!(Standbys::new(known, names, slots), expected, "{known} {names} {slots}");
        }
    }
}
