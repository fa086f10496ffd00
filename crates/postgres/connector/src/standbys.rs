//! Whether the server can be shown to be the primary still.
//!
//! Epochs fence only connectors. A standby can be promoted while its old primary lives on, and a
//! connector beside the old one would then miss the new one's commits. A token proves which server its
//! client uses. Without one, the proof is a commit that every standby has received since the search
//! began, because a promoted standby receives no more.

use snapdex_schema::{Error, ErrorKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standbys {
    /// The server has had none since it became the primary.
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

    /// `known` is the most standbys that the server has had at once.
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

    pub fn refusal() -> Error {
        ErrorKind::Unavailable.because(
            "this search needs a token from snapdex.snapshot(), because the database has a standby \
             that could have been promoted unnoticed. To search without one, have the database wait \
             for every standby, in synchronized_standby_slots or synchronous_standby_names, or start \
             the connector with --old-primary-is-fenced. After removing a standby, call \
             snapdex.forget_standbys()",
        )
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
