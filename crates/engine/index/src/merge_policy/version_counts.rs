//! What a part holds, and so what kind of segment it is and what a rewrite should make of it.
//!
//! A segment carries no label. Its kind follows from what its ledger says now, so a live segment
//! whose last version ends becomes a history segment without being written again, and one whose
//! last pin goes is simply deleted.

use std::iter::Sum;

/// Versions of a later kind stay with an output that has this many times as many, since a segment
/// of their own would cost another pass over the inputs.
const SEPARATE_SEGMENT_RATIO: u64 = 128;

/// Versions that are about to go stay with this many times as many live ones.
const SOON_REMOVABLE_RATIO: u64 = 8;

/// Who reads a segment, or the versions that belong in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionKind {
    /// Fresh searches do.
    Live,
    /// Only searches at old snapshots: it is a history segment.
    Pinned,
    /// Nobody.
    Removable,
}

/// The kinds of version that one new segment takes. The first is its own.
pub type OutputVersionKinds = Vec<VersionKind>;

/// The versions of some parts, by kind.
#[derive(Clone, Copy, Debug, Default)]
pub struct VersionCounts {
    /// The live and the unresolved.
    pub current: u64,
    pub pinned: u64,
    pub removable: u64,
    /// Whether there are unresolved changes. They may be side records alone.
    pub awaits_outcomes: bool,
}

impl VersionKind {
    pub const ALL: [VersionKind; 3] =
        [VersionKind::Live, VersionKind::Pinned, VersionKind::Removable];
}

impl VersionCounts {
    pub fn kind(&self) -> VersionKind {
        VersionKind::ALL.into_iter().find(|&kind| self.has(kind)).unwrap_or(VersionKind::Removable)
    }

    pub fn count(&self, kind: VersionKind) -> u64 {
        match kind {
            VersionKind::Live => self.current,
            VersionKind::Pinned => self.pinned,
            VersionKind::Removable => self.removable,
        }
    }

    /// The share of its versions that its readers step over.
    pub fn waste(&self) -> f64 {
        let all = self.current + self.pinned + self.removable;
        (all - self.count(self.kind())) as f64 / all.max(1) as f64
    }

    /// One segment for all of the `kept` kinds, if there is anything to put in it.
    pub fn together(&self, kept: &[VersionKind]) -> Option<OutputVersionKinds> {
        let kinds: OutputVersionKinds =
            kept.iter().copied().filter(|&kind| self.has(kind)).collect();
        (!kinds.is_empty()).then_some(kinds)
    }

    /// A segment for each of the `kept` kinds of which there is enough, not counting those of the
    /// pinned that are only `soon_removable`, if they are few.
    pub fn apart(&self, kept: &[VersionKind], soon_removable: u64) -> Vec<OutputVersionKinds> {
        let soon_removable =
            if soon_removable * SOON_REMOVABLE_RATIO < self.current { soon_removable } else { 0 };
        let lasting = VersionCounts { pinned: self.pinned.saturating_sub(soon_removable), ..*self };
        let mut outputs: Vec<OutputVersionKinds> = Vec::new();
        for kind in self.together(kept).unwrap_or_default() {
            match outputs.last_mut() {
                Some(last)
                    if lasting.count(kind) * SEPARATE_SEGMENT_RATIO < self.count(last[0]) =>
                {
                    last.push(kind)
                }
                _ => outputs.push(vec![kind]),
            }
        }
        outputs
    }

    fn has(&self, kind: VersionKind) -> bool {
        self.count(kind) > 0 || (kind == VersionKind::Live && self.awaits_outcomes)
    }
}

impl Sum for VersionCounts {
    fn sum<I: Iterator<Item = VersionCounts>>(parts: I) -> VersionCounts {
        parts.fold(VersionCounts::default(), |sum, part| VersionCounts {
            current: sum.current + part.current,
            pinned: sum.pinned + part.pinned,
            removable: sum.removable + part.removable,
            awaits_outcomes: sum.awaits_outcomes || part.awaits_outcomes,
        })
    }
}
