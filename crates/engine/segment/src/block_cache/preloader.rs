//! The thread that loads blocks before they are needed.
//!
//! A node that has restarted answers at once, and loads what its searches need. If there is room for
//! all files, this loads the rest of each that is being searched, so that its readers can stop
//! checking its blocks. If there is not, it loads the rest of each chunk that is mostly hot, so that
//! the chunk can have a huge page.

use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};

type Load = Box<dyn FnOnce() + Send>;

static QUEUE: LazyLock<Sender<Load>> = LazyLock::new(|| {
    let (sender, loads) = channel::<Load>();
    let preload = move || loads.into_iter().for_each(|load| load());
    // Without the thread, searches load what they need by themselves.
    let _ = std::thread::Builder::new().name("preloader".into()).spawn(preload);
    sender
});

pub(super) fn enqueue(load: impl FnOnce() + Send + 'static) {
    let _ = QUEUE.send(Box::new(load));
}
