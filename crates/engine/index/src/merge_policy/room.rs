//! What a merge needs, and whether the disk has room for it.

use std::path::PathBuf;

/// The disk space that a new rewrite may write.
#[derive(Clone, Copy, Debug)]
pub struct MergeRoom {
    /// For several segments. Merging them only saves time, so it must not make the disk run short.
    pub merge_bytes: u64,
    /// For a single segment. Rewriting it frees space, so it may use more.
    pub cleanup_bytes: u64,
}

/// What a merge or a cleanup is estimated to take.
pub struct MergeNeeds {
    /// The docs of its inputs, or their terms where those are more. Its memory is in proportion.
    pub docs: u64,
    /// The size of its outputs.
    pub disk_bytes: u64,
    pub(crate) inputs: usize,
    pub(crate) outputs: Vec<PathBuf>,
}

impl MergeRoom {
    /// Room for anything.
    pub const UNLIMITED: MergeRoom = MergeRoom { merge_bytes: u64::MAX, cleanup_bytes: u64::MAX };

    pub(crate) fn fits(self, inputs: usize, bytes: u64) -> bool {
        bytes <= if inputs > 1 { self.merge_bytes } else { self.cleanup_bytes }
    }
}

impl MergeNeeds {
    /// Whether it rewrites a single segment, to free space.
    pub fn is_cleanup(&self) -> bool {
        self.inputs == 1
    }

    /// How much the merge has yet to write, judging by its files.
    pub fn unwritten_bytes(&self) -> u64 {
        let sizes = self.outputs.iter().filter_map(|path| Some(path.metadata().ok()?.len()));
        self.disk_bytes.saturating_sub(sizes.sum())
    }
}
