//! Decides when to seal, and which segments to rewrite. Nothing here can change an answer.
//!
//! There are three reasons to rewrite segments, in order of priority:
//!
//! 1. No search reads a segment, so it can be deleted without writing anything.
//! 2. There are too many segments of one kind: see [`tiered_merge`].
//! 3. Too much of a segment is *waste*: versions that its readers have to skip.
//!
//! Rewriting a segment in which one version in n is waste copies n versions for each that it
//! removes. So a busy replica tolerates much more waste than an idle one, where the work is done
//! once and the gain lasts. Once writes have stopped completely, a replica removes everything that
//! it can, and a smaller replica does so sooner.
//!
//! There is no clock here. Each of the node's regular calls for a checkpoint is one *tick*.

mod room;
mod tiered_merge;
mod version_counts;

pub use self::room::{MergeNeeds, MergeRoom};
use self::tiered_merge::{BUILDING, BUSY, HISTORY, IDLE, MergeThresholds};
pub use self::version_counts::{OutputVersionKinds, VersionCounts, VersionKind};
use crate::folder::FileId;

/// The most waste in a segment while the replica is busy.
const MAX_WASTE_WHEN_BUSY: f64 = 0.2;

/// The most waste in a segment while the replica is idle.
const MAX_WASTE_WHEN_IDLE: f64 = 0.03;

/// A replica is idle while a tick brings less than one change for this many current versions.
const IDLE_VERSIONS_PER_CHANGE: u64 = 10_000;

/// Each tick without any change allows this many versions to be copied, however few that removes.
const VERSIONS_PER_SILENT_TICK: u64 = 100_000;

/// With more live segments than this still to be merged, a replica is *crowded*: searches and commits
/// cost several times as much. It leaves room for a full merge beside the segments that are usual.
const MAX_LIVE_SEGMENTS: usize = 24;

/// The sizes at which a replica acts. They change speed and memory, never an answer.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaSizeThresholds {
    /// A tail of this size is due to be sealed.
    pub tail_bytes: usize,
    /// With this much in tails, sealed too slowly or not at all, the replica is backlogged.
    pub unsealed_bytes: usize,
    /// No merge makes a segment with more versions than this.
    pub segment_docs: u32,
    /// A part's latest undo records stay in the manifest until they name more docs than this.
    pub manifest_docs: usize,
    /// A snapshot's views are cached if making them undoes or applies more changes than this.
    pub undone_versions: u64,
    /// A part's cached views may take as much memory as this many that share nothing.
    pub cached_views: usize,
    /// The most writers whose views of their own changes are cached.
    pub cached_writers: usize,
    /// How many of a view's rows one slice of assembly reads. Large ones count as several.
    pub assembly_slice_rows: usize,
    /// A search is refused if assembling documents for it alone would read more rows than this.
    pub overlay_rows: usize,
    /// A view's document is too large if indexing it would take more memory than this.
    pub indexing_bytes: usize,
}

impl ReplicaSizeThresholds {
    /// The same with tails of another size, of which as many may be unsealed.
    pub(crate) fn with_tail_bytes(self, tail_bytes: usize) -> Self {
        let tails = self.unsealed_bytes / self.tail_bytes.max(1);
        ReplicaSizeThresholds { tail_bytes, unsealed_bytes: tail_bytes * tails, ..self }
    }
}

impl Default for ReplicaSizeThresholds {
    fn default() -> Self {
        ReplicaSizeThresholds {
            tail_bytes: 32 << 20,
            unsealed_bytes: 160 << 20,
            segment_docs: 20_000_000,
            manifest_docs: 4096,
            undone_versions: 64,
            cached_views: 64,
            cached_writers: 32,
            assembly_slice_rows: 1024,
            overlay_rows: 2_000_000,
            indexing_bytes: usize::MAX,
        }
    }
}

/// Whether a replica removes, by itself, the versions that no kept snapshot sees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CleanupMode {
    /// It does, when that is worth a rewrite.
    #[default]
    Automatic,
    /// It removes none. They are still moved out of the way of fresh searches.
    Off,
}

/// A part's id, and what it holds.
pub type PartVersionCounts = (FileId, VersionCounts);

/// The settings and the recent write traffic by which a replica chooses its rewrites.
#[derive(Default)]
pub struct MergePolicy {
    pub cleanup: CleanupMode,
    request: Option<CleanupRequest>,
    /// The changes that have come since the last tick, and those of the tick before.
    changes: [u64; 2],
    /// The whole ticks since the last change.
    silent_ticks: u64,
}

/// An operator's request to remove every removable version.
///
/// Under steady writes that can never be completed, and trying would rewrite the shard over and
/// over. So a request covers the parts that existed when it was made, and extends to later parts
/// only when writes pause.
struct CleanupRequest {
    /// The last id that it covers.
    through: FileId,
    /// Whether changes have come since it was made, and since the last tick without any.
    has_newer_changes: bool,
}

impl MergePolicy {
    /// Records new changes. Those of a build say nothing about the traffic that will follow it.
    pub fn note_changes(&mut self, changes: usize, is_building: bool) {
        if changes > 0 {
            self.changes = if is_building {
                [1, 0]
            } else {
                [self.changes[0] + changes as u64, self.changes[1]]
            };
            self.silent_ticks = 0;
            self.request.iter_mut().for_each(|request| request.has_newer_changes = true);
        }
    }

    pub fn tick(&mut self) {
        if self.changes[0] == 0 {
            self.silent_ticks += 1;
            self.request.iter_mut().for_each(|request| request.has_newer_changes = false);
        }
        self.changes = [0, self.changes[0]];
    }

    /// Asks for every part up to `through` to be rid of its removable versions.
    pub fn request(&mut self, through: FileId) {
        self.request = Some(CleanupRequest { through, has_newer_changes: false });
    }

    /// Ends a request that is complete, or extends it up to `last` if writes have paused.
    pub fn review_request(&mut self, parts: &[PartVersionCounts], last: FileId) {
        match &mut self.request {
            _ if parts.iter().all(|(_, version_counts)| version_counts.removable == 0) => {
                self.request = None
            }
            Some(request) if !request.has_newer_changes => request.through = last,
            _ => {}
        }
    }

    pub fn is_requested(&self, id: FileId) -> bool {
        self.request.as_ref().is_some_and(|request| id <= request.through)
    }

    /// The kinds of version that a rewrite keeps, if this is the lowest id among its inputs.
    pub fn kept(&self, id: FileId) -> &'static [VersionKind] {
        if self.removes_from(id) {
            &[VersionKind::Live, VersionKind::Pinned]
        } else {
            &VersionKind::ALL
        }
    }

    /// The indexes of the segments to rewrite next. A rewrite that does not fit on the disk blocks
    /// no other, or else a nearly full disk would never be cleaned.
    pub fn choose(
        &self,
        segments: &[PartVersionCounts],
        segment_docs: u32,
        is_building: bool,
        has_room: impl Fn(&[usize]) -> bool,
    ) -> Option<Vec<usize>> {
        let awaited = self.awaited(segments, |place| !is_building && has_room(&[place]));
        let is_in_turn =
            |run: &[usize]| awaited.is_empty() || run.iter().any(|place| awaited.contains(place));
        let unread = places(segments, |&(id, version_counts)| {
            version_counts.kind() == VersionKind::Removable
                && (self.removes_from(id) || version_counts.removable == 0)
        });
        if let Some(place) = unread.into_iter().find(|&place| is_in_turn(&[place])) {
            return Some(vec![place]);
        }
        let may_rewrite = |run: &[usize]| is_in_turn(run) && has_room(run);
        let merge = |kind, thresholds| {
            merge(segments, kind, segment_docs, thresholds, &has_room).filter(|it| is_in_turn(it))
        };
        if is_building {
            return VersionKind::ALL.into_iter().find_map(|kind| merge(kind, BUILDING));
        }
        let live = if self.is_idle(segments) { IDLE } else { BUSY };
        let thresholds = |kind| if kind == VersionKind::Live { live } else { HISTORY };
        VersionKind::ALL.into_iter().find_map(|kind| merge(kind, thresholds(kind))).or_else(|| {
            let place = self.most_wasteful(segments, |place| may_rewrite(&[place]))?;
            let run = with_smaller_neighbours(segments, place, segment_docs);
            Some(if has_room(&run) { run } else { vec![place] })
        })
    }

    /// The segments that an operator is waiting for while writes go on. They go first, because those
    /// writes may make other work faster than it can be done.
    fn awaited(
        &self,
        segments: &[PartVersionCounts],
        can_rewrite: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let is_written = self.request.as_ref().is_some_and(|request| request.has_newer_changes);
        let mut awaited = places(segments, |&(id, version_counts)| {
            is_written && self.is_requested(id) && version_counts.removable > 0
        });
        awaited.retain(|&place| can_rewrite(place));
        awaited
    }

    fn is_idle(&self, segments: &[PartVersionCounts]) -> bool {
        let current: u64 = segments.iter().map(|(_, version_counts)| version_counts.current).sum();
        self.changes.iter().all(|changes| changes * IDLE_VERSIONS_PER_CHANGE <= current)
    }

    fn most_wasteful(
        &self,
        segments: &[PartVersionCounts],
        has_room: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let limit = if self.is_idle(segments) { MAX_WASTE_WHEN_IDLE } else { MAX_WASTE_WHEN_BUSY };
        let unclean = segments.iter().filter(|(_, version_counts)| version_counts.removable > 0);
        let copied: u64 =
            unclean.map(|(_, version_counts)| version_counts.current + version_counts.pinned).sum();
        let is_paid_for = self.cleanup == CleanupMode::Automatic
            && copied < self.silent_ticks * VERSIONS_PER_SILENT_TICK;
        let due = places(segments, |&(id, version_counts)| {
            version_counts.waste() > limit
                || (version_counts.removable > 0 && (is_paid_for || self.is_requested(id)))
        });
        let waste = |&place: &usize| segments[place].1.waste();
        due.into_iter()
            .filter(|&place| has_room(place))
            .max_by(|a, b| waste(a).total_cmp(&waste(b)))
    }

    fn removes_from(&self, id: FileId) -> bool {
        self.cleanup == CleanupMode::Automatic || self.is_requested(id)
    }
}

/// Whether fresh searches must read too many of these segments, of those that could be merged.
pub fn is_crowded(segments: &[PartVersionCounts], segment_docs: u32) -> bool {
    let is_small_and_live = |(_, version_counts): &&PartVersionCounts| {
        version_counts.kind() == VersionKind::Live
            && version_counts.current <= u64::from(segment_docs / 2)
    };
    segments.iter().filter(is_small_and_live).count() > MAX_LIVE_SEGMENTS
}

/// Adjacent segments of one kind that are worth merging, judged by the versions that would remain.
fn merge(
    segments: &[PartVersionCounts],
    kind: VersionKind,
    segment_docs: u32,
    thresholds: MergeThresholds,
    has_room: impl Fn(&[usize]) -> bool,
) -> Option<Vec<usize>> {
    let places = places(segments, |(_, version_counts)| version_counts.kind() == kind);
    let sizes: Vec<u32> = places.iter().map(|&at| segments[at].1.count(kind) as u32).collect();
    let run =
        tiered_merge::choose_merge(&sizes, segment_docs, thresholds, |run| has_room(&places[run]))?;
    Some(places[run].to_vec())
}

/// The segments to rewrite together with the one at `place`. If writes have left much waste in it,
/// the small segments of its kind that follow it are included. They add little work, and would
/// otherwise soon cause it to be rewritten again.
fn with_smaller_neighbours(
    segments: &[PartVersionCounts],
    place: usize,
    segment_docs: u32,
) -> Vec<usize> {
    let kind = segments[place].1.kind();
    if segments[place].1.waste() <= MAX_WASTE_WHEN_IDLE {
        return vec![place];
    }
    let size = |at: usize| segments[at].1.count(kind);
    let mut total = 0;
    let most = u64::min(size(place) * 3 / 2, segment_docs.into());
    let run = places(segments, |(_, version_counts)| version_counts.kind() == kind).into_iter();
    let fits = |&at: &usize| {
        total += size(at);
        at == place || total <= most
    };
    run.filter(|&at| at >= place).take_while(fits).collect()
}

fn places(
    segments: &[PartVersionCounts],
    accept: impl Fn(&PartVersionCounts) -> bool,
) -> Vec<usize> {
    (0..segments.len()).filter(|&place| accept(&segments[place])).collect()
}
