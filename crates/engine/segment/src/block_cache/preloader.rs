//! The thread that loads whole files while there is room for all of them.
//!
//! A node that has restarted answers at once, and loads what its searches need. This loads the rest
//! of each file that is being searched, so that its readers can stop checking its blocks.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, LazyLock, Weak};

use super::cached_file::CachedFile;

static QUEUE: LazyLock<Sender<Weak<CachedFile>>> = LazyLock::new(|| {
    let (sender, files) = channel::<Weak<CachedFile>>();
    let preload = move || {
        for file in files.into_iter().filter_map(|file| file.upgrade()) {
            // A file that fails has been marked, and is not asked for again.
            file.is_queued.store(file.preload().is_err(), Relaxed);
        }
    };
    // Without the thread, searches load the files by themselves.
    let _ = std::thread::Builder::new().name("preloader".into()).spawn(preload);
    sender
});

/// Has a file preloaded soon, unless that has been asked for already or memory is short.
#[inline]
pub(super) fn request(file: &Arc<CachedFile>) {
    if !file.is_queued.load(Relaxed)
        && file.cache.fits_everything()
        && !file.is_queued.swap(true, Relaxed)
    {
        let _ = QUEUE.send(Arc::downgrade(file));
    }
}
