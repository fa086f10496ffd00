//! Counts of a part's versions by kind. They decide the kind of a segment, and the outputs of a
//! rewrite.
//!
//! A segment's kind is not stored, but follows from its current counts. So a live segment whose
//! last version ends becomes a history segment without being rewritten, and a history segment whose
//! last pin is released is simply deleted.

use std::iter::Sum;

/// Versions of a later kind stay in an output that has this many times as many versions, because a
/// separate segment would cost another pass over the inputs.
const SEPARATE_SEGMENT_RATIO: u64 = 128;

/// Versions that will soon be removable stay with live versions that outnumber them by this factor.
const SOON_REMOVABLE_RATIO: u64 = 8;

/// The kind of a version or of a segment, by which searches read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionKind {
    /// Read by fresh searches.
    Live,
    /// Read only by searches at old snapshots. Such a segment is a history segment.
    Pinned,
    /// Read by no search.
    Removable,
}

/// The kinds of version that one new segment takes. The first is the kind of the segment.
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

    /// The fraction of its versions that its readers have to skip.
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

    /// One segment for each of the `kept` kinds that has enough versions. Pinned versions that are
    /// `soon_removable` are not counted, if there are few of them.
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
