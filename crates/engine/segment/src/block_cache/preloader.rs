//! The thread that loads blocks before they are needed.
//!
//! A node that has restarted answers at once, and loads what its searches need. If there is room for
//! all files, this loads the rest of each that is being searched, so that its readers can stop
//! checking its blocks. If there is not, it loads the rest of each chunk that is mostly hot, so that
//! the chunk can have a huge page.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, LazyLock, Weak};

use super::cached_file::CachedFile;

/// A file, and one of its chunks or else all of it.
type Request = (Weak<CachedFile>, Option<usize>);

static QUEUE: LazyLock<Sender<Request>> = LazyLock::new(|| {
    let (sender, requests) = channel::<Request>();
    let preload = move || {
        // A file that fails has been marked, and is not asked for again.
        for (file, chunk) in requests {
            match (file.upgrade(), chunk) {
                (Some(file), None) => file.is_queued.store(file.preload().is_err(), Relaxed),
                (Some(file), Some(chunk)) => _ = file.complete_hot_chunk(chunk),
                (None, _) => {}
            }
        }
    };
    // Without the thread, searches load what they need by themselves.
    let _ = std::thread::Builder::new().name("preloader".into()).spawn(preload);
    sender
});

/// Has a file preloaded soon, unless that has been asked for already or memory is short.
#[inline]
pub(super) fn request_file(file: &Arc<CachedFile>) {
    if !file.is_queued.load(Relaxed)
        && file.cache.fits_everything()
        && !file.is_queued.swap(true, Relaxed)
    {
        let _ = QUEUE.send((Arc::downgrade(file), None));
    }
}

/// Has the rest of a chunk loaded soon.
pub(super) fn request_chunk(file: &Arc<CachedFile>, chunk: usize) {
    let _ = QUEUE.send((Arc::downgrade(file), Some(chunk)));
}
