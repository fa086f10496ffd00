//! An array that one thread appends to while others read it, without locks.
//!
//! Elements are written once, beyond the published length, and the length is raised afterwards. A
//! reader therefore only ever sees elements that are complete and will not change.
//!
//! A full array is copied to a larger buffer. Readers may still be in the old one, so it is freed
//! by *epoch-based reclamation*. Each state of a tail holds the [`ReclamationEpoch`] in which it
//! was published. An epoch owns the buffers that were outgrown while it lasted, and it holds the
//! next epoch:
//!
//! ```text
//!   an old state ──► epoch 1 ──► epoch 2 ──► epoch 3 ◄── the newest state
//!                    buffers     buffers
//! ```
//!
//! So whatever a reader can reach lives for as long as its state does, and is freed with the last
//! state that could reach it. Buffers double, so the oldest state can keep no more outgrown memory
//! than the tail has in use.
//!
//! # Safety
//!
//! All of the tail's `unsafe` code is here. It relies on one rule, which the parent module
//! enforces, and which is why nothing here is visible outside that module: **an array is only used
//! with the epochs and the appenders of the tail that owns it.**

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::marker::PhantomData;
use std::ptr::{self, NonNull};
use std::slice;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};
use std::sync::{Arc, OnceLock};

/// The size of an array's first buffer.
const MIN_BUFFER_BYTES: usize = 16;

/// An append-only array. Its capacity follows from its length, which keeps it at two words.
pub(super) struct AppendVec<T> {
    buffer: AtomicPtr<T>,
    len: AtomicUsize,
    elements: PhantomData<T>,
}

/// Proof that no buffer which a tail had when this epoch began, or has had since, is freed.
#[derive(Default)]
pub(super) struct ReclamationEpoch {
    /// The buffers that were outgrown in this epoch, and the next epoch.
    end: OnceLock<(Vec<RawBuffer>, Arc<ReclamationEpoch>)>,
}

/// The right to append to one tail's arrays. A tail has at most one at a time.
pub(super) struct Appender<'a> {
    epoch: &'a ReclamationEpoch,
    outgrown: Vec<RawBuffer>,
    added_bytes: usize,
}

/// Memory that is freed without dropping what is in it.
struct RawBuffer(NonNull<u8>, Layout);

// SAFETY: a buffer gives no access to its memory, and any thread may free it.
unsafe impl Send for RawBuffer {}
// SAFETY: a shared reference to a buffer can do nothing.
unsafe impl Sync for RawBuffer {}

impl<T: Send + Sync> AppendVec<T> {
    /// The elements so far.
    #[inline]
    pub fn read<'a>(&'a self, _: &'a ReclamationEpoch) -> &'a [T] {
        // The length is loaded first. The buffer is then the one that it was published in, or a
        // later one, to which those elements were copied before it was published.
        let len = self.len.load(Acquire);
        let buffer = self.buffer.load(Acquire);
        // SAFETY: so the first `len` elements are initialised, and they are never written again
        // except through their own atomics. If the buffer is outgrown, the epoch keeps it.
        unsafe { slice::from_raw_parts(buffer, len) }
    }

    /// Adds an element. This may move the others, after which a change through an earlier reference
    /// to one of them would be lost.
    #[inline]
    pub fn push(&self, element: T, appender: &mut Appender) {
        let len = self.len.load(Relaxed);
        let buffer = self.reserve(len, 1, appender);
        // SAFETY: there is room, no reader looks beyond `len`, and there is no other appender.
        unsafe { buffer.add(len).write(element) };
        self.len.store(len + 1, Release);
    }

    /// Adds several elements.
    #[inline]
    pub fn extend(&self, elements: &[T], appender: &mut Appender)
    where
        T: Copy,
    {
        let len = self.len.load(Relaxed);
        let buffer = self.reserve(len, elements.len(), appender);
        // SAFETY: as in `push`. No slice can exist of the elements beyond `len`, so nothing
        // overlaps.
        unsafe { ptr::copy_nonoverlapping(elements.as_ptr(), buffer.add(len), elements.len()) };
        self.len.store(len + elements.len(), Release);
    }

    /// A buffer with room for `more` elements. The caller must add exactly that many.
    #[inline]
    fn reserve(&self, len: usize, more: usize, appender: &mut Appender) -> *mut T {
        if len + more > Self::capacity(len) {
            self.grow(len, len + more, appender);
        }
        self.buffer.load(Relaxed)
    }

    #[cold]
    fn grow(&self, len: usize, new_len: usize, appender: &mut Appender) {
        let old = self.buffer.load(Relaxed);
        let layout = Self::layout(new_len);
        // Nothing may panic between here and the new length, from which the buffer's size is known.
        appender.outgrown.reserve(1);
        appender.added_bytes += layout.size() - Self::layout(len).size();
        // SAFETY: `new_len` is above 0 and so is the size of an element, as `capacity` divides by
        // it.
        let new = unsafe { alloc(layout) }.cast::<T>();
        if new.is_null() {
            handle_alloc_error(layout);
        }
        // SAFETY: both buffers have room for `len` elements, and only this thread writes to either.
        // The elements now belong to the new one. Readers may go on using the old copies, which are
        // never dropped: what those point to is kept either by the new copies or by the epoch.
        unsafe { ptr::copy_nonoverlapping(old, new, len) };
        self.buffer.store(new, Release);
        appender.outgrown.extend(Self::as_buffer(old, len));
    }
}

impl<T> AppendVec<T> {
    #[inline]
    fn capacity(len: usize) -> usize {
        let least = const { MIN_BUFFER_BYTES.div_ceil(size_of::<T>()).next_power_of_two() };
        if len == 0 { 0 } else { len.next_power_of_two().max(least) }
    }

    fn layout(len: usize) -> Layout {
        Layout::array::<T>(Self::capacity(len))
            .expect("a tail is far smaller than the address space")
    }

    /// Takes over the memory of an array of this length, if it has any.
    fn as_buffer(buffer: *mut T, len: usize) -> Option<RawBuffer> {
        NonNull::new(buffer.cast()).filter(|_| len > 0).map(|it| RawBuffer(it, Self::layout(len)))
    }
}

impl<T> Default for AppendVec<T> {
    fn default() -> Self {
        let buffer = AtomicPtr::new(ptr::dangling_mut());
        AppendVec { buffer, len: AtomicUsize::new(0), elements: PhantomData }
    }
}

impl<T> Drop for AppendVec<T> {
    fn drop(&mut self) {
        let buffer = *self.buffer.get_mut();
        let len = *self.len.get_mut();
        // SAFETY: these elements are initialised, and nobody borrows the array any more.
        unsafe { ptr::drop_in_place(ptr::slice_from_raw_parts_mut(buffer, len)) };
        drop(Self::as_buffer(buffer, len));
    }
}

impl Drop for RawBuffer {
    fn drop(&mut self) {
        // SAFETY: it was allocated with this layout, and its array has let go of it.
        unsafe { dealloc(self.0.as_ptr(), self.1) };
    }
}

impl Drop for ReclamationEpoch {
    /// Frees the later epochs in a loop, since a long chain would overflow the stack.
    fn drop(&mut self) {
        let mut end = self.end.take();
        while let Some((_, next)) = end {
            end = Arc::into_inner(next).and_then(|mut next| next.end.take());
        }
    }
}

impl<'a> Appender<'a> {
    /// Begins to append in a tail's newest epoch, to which the caller has the only right.
    pub fn new(epoch: &'a mut Arc<ReclamationEpoch>) -> Self {
        assert!(epoch.end.get().is_none(), "an earlier append to this tail panicked");
        Appender { epoch, outgrown: Vec::new(), added_bytes: 0 }
    }

    /// The epoch, for reading while appending.
    #[inline]
    pub fn epoch(&self) -> &'a ReclamationEpoch {
        self.epoch
    }

    /// By how much the arrays' buffers have grown.
    pub fn added_bytes(&self) -> usize {
        self.added_bytes
    }

    /// Ends the epoch if any buffer was outgrown, and then returns the next.
    pub fn finish(mut self) -> Option<Arc<ReclamationEpoch>> {
        self.end_epoch()
    }

    fn end_epoch(&mut self) -> Option<Arc<ReclamationEpoch>> {
        if self.outgrown.is_empty() {
            return None;
        }
        let outgrown = std::mem::take(&mut self.outgrown);
        Some(self.epoch.end.get_or_init(|| (outgrown, Arc::default())).1.clone())
    }
}

impl Drop for Appender<'_> {
    /// If an append panics, readers must still find the outgrown buffers there.
    fn drop(&mut self) {
        self.end_epoch();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append(epoch: &mut Arc<ReclamationEpoch>, work: impl FnOnce(&mut Appender)) {
        let mut appender = Appender::new(epoch);
        work(&mut appender);
        if let Some(next) = appender.finish() {
            *epoch = next;
        }
    }

    #[test]
    fn what_was_read_outlives_any_growth() {
        let lists = AppendVec::<AppendVec<usize>>::default();
        let mut epoch = Arc::default();
        append(&mut epoch, |appender| {
            lists.push(AppendVec::default(), appender);
            lists.read(appender.epoch())[0].extend(&[0, 1, 2], appender);
        });
        let old_epoch = epoch.clone();
        let old_lists = lists.read(&old_epoch);
        let old_list = old_lists[0].read(&old_epoch);
        for number in 3..1000 {
            append(&mut epoch, |appender| {
                lists.read(appender.epoch())[0].push(number, appender);
                lists.push(AppendVec::default(), appender);
            });
        }
        assert_eq!(old_list, [0, 1, 2]);
        assert!(old_lists[0].read(&old_epoch).starts_with(old_list));
        assert!(lists.read(&epoch)[0].read(&epoch).iter().copied().eq(0..1000));
    }

    #[test]
    fn outgrown_buffers_are_freed_with_the_last_state_that_could_read_them() {
        let mut epoch = Arc::<ReclamationEpoch>::default();
        let oldest = epoch.clone();
        let mut second = None;
        // So many epochs would overflow the stack if each dropped the next.
        for _ in 0..if cfg!(miri) { 10 } else { 200_000 } {
            let list = AppendVec::default();
            append(&mut epoch, |appender| (0..3u64).for_each(|it| list.push(it, appender)));
            second.get_or_insert_with(|| Arc::downgrade(&epoch));
        }
        let second = second.unwrap();
        assert!(second.upgrade().is_some());
        drop(oldest);
        assert!(second.upgrade().is_none());
    }
}
