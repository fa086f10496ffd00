//! When to seal, and what to rewrite. Nothing here can change an answer.
//!
//! There are three reasons to rewrite segments, and the most pressing goes first:
//!
//! 1. Nobody reads one, so it can go without a byte being written.
//! 2. There are too many of one kind: see [`tiers`].
//! 3. Too much of one is *waste*, which its readers step over.
//!
//! Rewriting at a waste of one in n copies n versions for each that it clears. So a busy replica
//! puts up with much more than one at rest, where the work is done once and the gain lasts. Once
//! writes have stopped altogether it removes everything that it can, the sooner the smaller it is.
//! There is no clock here: the node's regular calls for a checkpoint are the ticks.

mod census;
mod tiers;

pub use self::census::{Census, Kind, Output};
use self::tiers::{BUILDING, BUSY, HISTORY, Patience, RESTING};
use crate::folder::FileId;

/// The most waste in a segment while the replica is busy.
const BUSY_WASTE: f64 = 0.2;

/// The most waste in a segment while the replica is at rest.
const RESTING_WASTE: f64 = 0.03;

/// A replica is at rest while a tick brings less than one change for this many current versions.
const RESTING_VERSIONS: u64 = 10_000;

/// Each tick without any change pays for copying this many versions, however little that clears.
const SILENT_TICK_VERSIONS: u64 = 100_000;

/// The sizes at which a replica acts. They change speed and memory, never an answer.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A tail of this size is due to be sealed.
    pub tail_bytes: usize,
    /// With this much in tails, sealed too slowly or not at all, the replica is backlogged.
    pub unsealed_bytes: usize,
    /// No merge makes a segment with more versions than this.
    pub segment_docs: u32,
    /// A part's latest history stays in the manifest until it names more docs than this.
    pub manifest_docs: usize,
    /// A snapshot's views are cached if making them undoes or applies more changes than this.
    pub undone_versions: u64,
    /// A part's cached views may take as much memory as this many that share nothing.
    pub cached_views: usize,
    /// The most writers whose views of their own changes are cached.
    pub cached_writers: usize,
    /// With this many outcomes waiting for the stream, the replica takes no more of the feed.
    pub queued_outcomes: usize,
}

impl Limits {
    /// The same with tails of another size, of which as many may be unsealed.
    pub(crate) fn with_tail_bytes(self, tail_bytes: usize) -> Self {
        let tails = self.unsealed_bytes / self.tail_bytes.max(1);
        Limits { tail_bytes, unsealed_bytes: tail_bytes * tails, ..self }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            tail_bytes: 32 << 20,
            unsealed_bytes: 160 << 20,
            segment_docs: 20_000_000,
            manifest_docs: 4096,
            undone_versions: 64,
            cached_views: 64,
            cached_writers: 32,
            queued_outcomes: 1 << 20,
        }
    }
}

/// Whether a replica removes, by itself, the versions that no kept snapshot sees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cleanup {
    /// It does, when that is worth a rewrite.
    #[default]
    Automatic,
    /// It removes none. They are still moved out of the way of fresh searches.
    Off,
}

/// A part's id, and what it holds.
pub type Holding = (FileId, Census);

/// What a replica has been told and has seen, as far as it bears on rewrites.
#[derive(Default)]
pub struct Policy {
    pub cleanup: Cleanup,
    request: Option<Request>,
    /// The changes that have come since the last tick, and those of the tick before.
    changes: [u64; 2],
    /// The whole ticks since the last change.
    silent_ticks: u64,
}

/// An operator's wish that nothing removable be left.
///
/// Under steady writes that never comes true, and chasing it would rewrite the shard over and over.
/// So it covers the parts that there were, and goes on to later ones only when writes pause.
struct Request {
    /// The last id that it covers.
    through: FileId,
    /// Whether changes have come since it was made, and since the last tick without any.
    is_outrun: bool,
}

impl Policy {
    /// A build's changes say nothing of the traffic that will follow it.
    pub fn note_changes(&mut self, changes: usize, is_building: bool) {
        if changes > 0 {
            self.changes = if is_building {
                [1, 0]
            } else {
                [self.changes[0] + changes as u64, self.changes[1]]
            };
            self.silent_ticks = 0;
            self.request.iter_mut().for_each(|request| request.is_outrun = true);
        }
    }

    pub fn tick(&mut self) {
        if self.changes[0] == 0 {
            self.silent_ticks += 1;
            self.request.iter_mut().for_each(|request| request.is_outrun = false);
        }
        self.changes = [0, self.changes[0]];
    }

    /// Asks for every part up to `through` to be rid of its removable versions.
    pub fn request(&mut self, through: FileId) {
        self.request = Some(Request { through, is_outrun: false });
    }

    /// Ends a request that has come true, or extends it up to `last` if writes have paused.
    pub fn review_request(&mut self, parts: &[Holding], last: FileId) {
        match &mut self.request {
            _ if parts.iter().all(|(_, census)| census.removable == 0) => self.request = None,
            Some(request) if !request.is_outrun => request.through = last,
            _ => {}
        }
    }

    pub fn is_requested(&self, id: FileId) -> bool {
        self.request.as_ref().is_some_and(|request| id <= request.through)
    }

    /// The kinds of version that a rewrite keeps, if this is the lowest id among its inputs.
    pub fn kept(&self, id: FileId) -> &'static [Kind] {
        if self.removes_from(id) { &[Kind::Live, Kind::Pinned] } else { &Kind::ALL }
    }

    /// The places of the segments to rewrite next. What there is no room for holds up nothing else,
    /// or a disk that is nearly full would never be cleaned.
    pub fn choose(
        &self,
        segments: &[Holding],
        segment_docs: u32,
        is_building: bool,
        has_room: impl Fn(&[usize]) -> bool,
    ) -> Option<Vec<usize>> {
        let unread = places(segments, |&(id, census)| {
            census.kind() == Kind::Removable && (self.removes_from(id) || census.removable == 0)
        });
        if let Some(&place) = unread.first() {
            return Some(vec![place]);
        }
        let merge = |kind, patience| {
            merge(segments, kind, segment_docs, patience).filter(|it| has_room(it))
        };
        if is_building {
            return Kind::ALL.into_iter().find_map(|kind| merge(kind, BUILDING));
        }
        let live = if self.is_resting(segments) { RESTING } else { BUSY };
        let patience = |kind| if kind == Kind::Live { live } else { HISTORY };
        Kind::ALL.into_iter().find_map(|kind| merge(kind, patience(kind))).or_else(|| {
            let place = self.most_wasteful(segments, |place| has_room(&[place]))?;
            let run = with_juniors(segments, place, segment_docs);
            Some(if has_room(&run) { run } else { vec![place] })
        })
    }

    fn is_resting(&self, segments: &[Holding]) -> bool {
        let current: u64 = segments.iter().map(|(_, census)| census.current).sum();
        self.changes.iter().all(|changes| changes * RESTING_VERSIONS <= current)
    }

    fn most_wasteful(
        &self,
        segments: &[Holding],
        has_room: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let limit = if self.is_resting(segments) { RESTING_WASTE } else { BUSY_WASTE };
        let unclean = segments.iter().filter(|(_, census)| census.removable > 0);
        let copied: u64 = unclean.map(|(_, census)| census.current + census.pinned).sum();
        let is_paid_for =
            self.cleanup == Cleanup::Automatic && copied < self.silent_ticks * SILENT_TICK_VERSIONS;
        let due = places(segments, |&(id, census)| {
            census.waste() > limit
                || (census.removable > 0 && (is_paid_for || self.is_requested(id)))
        });
        let waste = |&place: &usize| segments[place].1.waste();
        due.into_iter()
            .filter(|&place| has_room(place))
            .max_by(|a, b| waste(a).total_cmp(&waste(b)))
    }

    fn removes_from(&self, id: FileId) -> bool {
        self.cleanup == Cleanup::Automatic || self.is_requested(id)
    }
}

/// Neighbours among the segments of one kind that are worth merging, going by what would be left.
fn merge(
    segments: &[Holding],
    kind: Kind,
    segment_docs: u32,
    patience: Patience,
) -> Option<Vec<usize>> {
    let places = places(segments, |(_, census)| census.kind() == kind);
    let sizes: Vec<u32> = places.iter().map(|&at| segments[at].1.count(kind) as u32).collect();
    Some(places[tiers::choose_merge(&sizes, segment_docs, patience)?].to_vec())
}

/// A segment that is to be rewritten. If writes have worn it, the small ones of its kind that follow
/// it go too: they add little to the work, and would otherwise soon have it rewritten again.
fn with_juniors(segments: &[Holding], place: usize, segment_docs: u32) -> Vec<usize> {
    let kind = segments[place].1.kind();
    if segments[place].1.waste() <= RESTING_WASTE {
        return vec![place];
    }
    let size = |at: usize| segments[at].1.count(kind);
    let mut total = 0;
    let most = u64::min(size(place) * 3 / 2, segment_docs.into());
    let run = places(segments, |(_, census)| census.kind() == kind).into_iter();
    let fits = |&at: &usize| {
        total += size(at);
        at == place || total <= most
    };
    run.filter(|&at| at >= place).take_while(fits).collect()
}

fn places(segments: &[Holding], accept: impl Fn(&Holding) -> bool) -> Vec<usize> {
    (0..segments.len()).filter(|&place| accept(&segments[place])).collect()
}
