//! What a part holds, and so what kind of segment it is and what a rewrite should make of it.
//!
//! A segment carries no label. Its kind follows from what its ledger says now, so a live segment
//! whose last version ends becomes a history segment without being written again, and one whose
//! last pin goes is simply deleted.

use std::iter::Sum;

/// Versions of a later kind stay with an output that has this many times as many, since a segment
/// of their own would cost another pass over the inputs.
const STAY_BELOW: u64 = 128;

/// Versions that are about to go stay with this many times as many live ones.
const PASSING_BELOW: u64 = 8;

/// Who reads a segment, or the versions that belong in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Fresh searches do.
    Live,
    /// Only searches at old snapshots: it is a history segment.
    Pinned,
    /// Nobody.
    Removable,
}

/// The kinds of version that one new segment takes. The first is its own.
pub type Output = Vec<Kind>;

/// The versions of some parts, by kind.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    /// The live and the unresolved.
    pub current: u64,
    pub pinned: u64,
    pub removable: u64,
    /// Whether there are unresolved changes. They may be side records alone.
    pub awaits_outcomes: bool,
}

impl Kind {
    pub const ALL: [Kind; 3] = [Kind::Live, Kind::Pinned, Kind::Removable];
}

impl Census {
    pub fn kind(&self) -> Kind {
        Kind::ALL.into_iter().find(|&kind| self.has(kind)).unwrap_or(Kind::Removable)
    }

    pub fn count(&self, kind: Kind) -> u64 {
        match kind {
            Kind::Live => self.current,
            Kind::Pinned => self.pinned,
            Kind::Removable => self.removable,
        }
    }

    /// The share of its versions that its readers step over.
    pub fn waste(&self) -> f64 {
        let all = self.current + self.pinned + self.removable;
        (all - self.count(self.kind())) as f64 / all.max(1) as f64
    }

    /// One segment for all of the `kept` kinds, if there is anything to put in it.
    pub fn together(&self, kept: &[Kind]) -> Option<Output> {
        let kinds: Output = kept.iter().copied().filter(|&kind| self.has(kind)).collect();
        (!kinds.is_empty()).then_some(kinds)
    }

    /// A segment for each of the `kept` kinds of which there is enough, not counting those of the
    /// pinned that are only `passing`, if they are few.
    pub fn apart(&self, kept: &[Kind], passing: u64) -> Vec<Output> {
        let passing = if passing * PASSING_BELOW < self.current { passing } else { 0 };
        let lasting = Census { pinned: self.pinned.saturating_sub(passing), ..*self };
        let mut outputs: Vec<Output> = Vec::new();
        for kind in self.together(kept).unwrap_or_default() {
            match outputs.last_mut() {
                Some(last) if lasting.count(kind) * STAY_BELOW < self.count(last[0]) => {
                    last.push(kind)
                }
                _ => outputs.push(vec![kind]),
            }
        }
        outputs
    }

    fn has(&self, kind: Kind) -> bool {
        self.count(kind) > 0 || (kind == Kind::Live && self.awaits_outcomes)
    }
}

impl Sum for Census {
    fn sum<I: Iterator<Item = Census>>(parts: I) -> Census {
        parts.fold(Census::default(), |sum, part| Census {
            current: sum.current + part.current,
            pinned: sum.pinned + part.pinned,
            removable: sum.removable + part.removable,
            awaits_outcomes: sum.awaits_outcomes || part.awaits_outcomes,
        })
    }
}
