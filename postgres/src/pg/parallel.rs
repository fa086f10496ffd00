//! Sharing a task between a backend and PostgreSQL's parallel workers.
//!
//! PostgreSQL gives each worker the backend's transaction, snapshot, role and settings. It raises a
//! worker's error in the backend, and ends the workers when the backend's transaction aborts.
//!
//! Every process claims numbered pieces of the task from one counter. The workers send what they find
//! to the backend, which reads their queues between its own messages, as a `Gather` does. So a task
//! gets done however few of its workers can be started.

use std::ffi::CStr;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pgrx::pg_sys::{self, shm_mq_result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdex_schema::{ErrorKind, Result};

use super::Snapshot;
use crate::error::OrRaise;

const QUEUE_BYTES: usize = 512 << 10;
/// The keys of our entries in the shared memory's table of contents.
const HEADER_KEY: u64 = 1;
const TASK_KEY: u64 = 2;
const QUEUES_KEY: u64 = 3;

/// Work that only reads, and that any process can do a piece of.
pub trait ParallelTask: Serialize + DeserializeOwned {
    /// The exported function that calls [`serve`] for this task.
    const ENTRY_POINT: &CStr;

    type Message: Serialize + DeserializeOwned;

    /// Does the pieces that `claims` gives, in ascending order, until one is beyond the last.
    fn work(
        &self,
        snapshot: &Snapshot,
        claims: impl Iterator<Item = u64>,
        send: impl FnMut(Self::Message) -> Result<()>,
    ) -> Result<()>;
}

struct Header {
    next_piece: AtomicU64,
    task_bytes: usize,
}

/// The workers that were started, until this is dropped or the transaction aborts.
struct Workers {
    context: *mut pg_sys::ParallelContext,
    header: *const Header,
    /// The queues of those that may still send.
    queues: Vec<*mut pg_sys::shm_mq_handle>,
}

/// How many workers the settings allow for reading this many pages.
pub fn workers_for(pages: u64) -> usize {
    // SAFETY: these read this process's own state.
    unsafe {
        if !pg_sys::IsUnderPostmaster || pg_sys::IsInParallelMode() {
            return 0;
        }
        let useful = pages / pg_sys::min_parallel_table_scan_size.max(1) as u64;
        useful.min(pg_sys::max_parallel_maintenance_workers as u64) as usize
    }
}

/// Does a task with the help of up to `workers`, and gives `receive` each process's messages in order.
pub fn run<T: ParallelTask>(
    task: &T,
    snapshot: &Snapshot,
    workers: usize,
    mut receive: impl FnMut(T::Message) -> Result<()>,
) -> Result<()> {
    if workers == 0 {
        return task.work(snapshot, 0.., receive);
    }
    let mut workers = Workers::launch(T::ENTRY_POINT, &encode(task), snapshot, workers);
    // SAFETY: the header lasts as long as `workers`.
    let claims = unsafe { &*workers.header }.claims();
    task.work(snapshot, claims, |own| {
        receive(own)?;
        // Passing on what the workers have comes first, or they would stand idle.
        while workers.receive_from_each(&mut receive)? {}
        Ok(())
    })?;
    while !workers.queues.is_empty() {
        if !workers.receive_from_each(&mut receive)? {
            wait_for_latch();
        }
    }
    // SAFETY: the context is alive. This raises the error of any worker that has failed.
    unsafe { pg_sys::WaitForParallelWorkersToFinish(workers.context) };
    Ok(())
}

/// A worker's main function.
///
/// # Safety
/// The arguments are those that PostgreSQL has passed to the task's entry point.
pub unsafe fn serve<T: ParallelTask>(
    segment: *mut pg_sys::dsm_segment,
    contents: *mut pg_sys::shm_toc,
) {
    // SAFETY: `Workers::launch` has made these entries, with a queue for each worker. The leader's
    // entry in the array of processes lasts as long as its group has a member.
    let (header, task, queue) = unsafe {
        // Whoever may end the leader may end its workers, as `DROP DATABASE … (FORCE)` must.
        (*pg_sys::MyProc).roleId = (*(*pg_sys::MyProc).lockGroupLeader).roleId;
        let find = |key| pg_sys::shm_toc_lookup(contents, key, false);
        let header = &*find(HEADER_KEY).cast::<Header>();
        let task = std::slice::from_raw_parts(find(TASK_KEY).cast(), header.task_bytes);
        let queue = find(QUEUES_KEY).byte_add(pg_sys::ParallelWorkerNumber as usize * QUEUE_BYTES);
        pg_sys::shm_mq_set_sender(queue.cast(), pg_sys::MyProc);
        (header, decode::<T>(task), pg_sys::shm_mq_attach(queue.cast(), segment, null_mut()))
    };
    let send = |message| {
        let bytes = encode(&message);
        // SAFETY: it copies the bytes, and waits for room in a way that can be interrupted.
        match unsafe { pg_sys::shm_mq_send(queue, bytes.len(), bytes.as_ptr().cast(), false, true) }
        {
            shm_mq_result::SHM_MQ_SUCCESS => Ok(()),
            _ => Err(ErrorKind::Cancelled.because("the parallel worker's statement has ended")),
        }
    };
    task.work(&Snapshot::executing(), header.claims(), send).or_raise();
    // SAFETY: we attached it, and the backend can still read what it holds.
    unsafe { pg_sys::shm_mq_detach(queue) };
}

impl Header {
    fn claims(&self) -> impl Iterator<Item = u64> {
        std::iter::repeat_with(|| self.next_piece.fetch_add(1, Relaxed))
    }
}

impl Workers {
    fn launch(entry_point: &CStr, task: &[u8], snapshot: &Snapshot, count: usize) -> Workers {
        let entries = [
            (HEADER_KEY, size_of::<Header>()),
            (TASK_KEY, task.len()),
            (QUEUES_KEY, count * QUEUE_BYTES),
        ];
        // SAFETY: these are the steps of PostgreSQL's `README.parallel`. Each entry is aligned for any
        // type, and is filled before a worker starts.
        unsafe {
            // The workers get the active snapshot.
            pg_sys::PushActiveSnapshot(snapshot.0);
            pg_sys::EnterParallelMode();
            let library = c"snapdex".as_ptr();
            let context = pg_sys::CreateParallelContext(library, entry_point.as_ptr(), count as _);
            for (_, bytes) in entries {
                let estimate = &mut (*context).estimator;
                estimate.space_for_chunks += bytes.next_multiple_of(pg_sys::ALIGNOF_BUFFER as _);
                estimate.number_of_keys += 1;
            }
            pg_sys::InitializeParallelDSM(context);
            let [header, shared_task, queues] = entries.map(|(key, bytes)| {
                let entry = pg_sys::shm_toc_allocate((*context).toc, bytes);
                pg_sys::shm_toc_insert((*context).toc, key, entry);
                entry
            });
            let header = header.cast::<Header>();
            header.write(Header { next_piece: AtomicU64::new(0), task_bytes: task.len() });
            shared_task.cast::<u8>().copy_from_nonoverlapping(task.as_ptr(), task.len());
            let queues = Vec::from_iter((0..count).map(|worker| {
                let queue =
                    pg_sys::shm_mq_create(queues.byte_add(worker * QUEUE_BYTES), QUEUE_BYTES);
                pg_sys::shm_mq_set_receiver(queue, pg_sys::MyProc);
                queue
            }));
            pg_sys::LaunchParallelWorkers(context);
            // With its worker's handle, a queue counts as detached if the worker never attaches.
            let attach = |worker: usize| {
                let handle = (*(*context).worker.add(worker)).bgwhandle;
                pg_sys::shm_mq_attach(queues[worker], (*context).seg, handle)
            };
            let queues = (0..(*context).nworkers_launched as usize).map(attach).collect();
            Workers { context, header, queues }
        }
    }

    /// Takes up to one message from each worker. Returns whether any had one, or has finished.
    fn receive_from_each<M: DeserializeOwned>(
        &mut self,
        mut receive: impl FnMut(M) -> Result<()>,
    ) -> Result<bool> {
        pgrx::check_for_interrupts!();
        let mut has_news = false;
        for at in (0..self.queues.len()).rev() {
            let mut length = 0;
            let mut start = null_mut();
            // SAFETY: the queue is attached, and this does not wait.
            match unsafe { pg_sys::shm_mq_receive(self.queues[at], &mut length, &mut start, true) }
            {
                shm_mq_result::SHM_MQ_WOULD_BLOCK => continue,
                shm_mq_result::SHM_MQ_SUCCESS => {
                    // SAFETY: the queue lends a message until it is asked for the next.
                    receive(decode(unsafe { std::slice::from_raw_parts(start.cast(), length) }))?
                }
                _ => _ = self.queues.swap_remove(at),
            }
            has_news = true;
        }
        Ok(has_news)
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            // SAFETY: this undoes `launch`, and ends any worker that is still running.
            unsafe {
                pg_sys::DestroyParallelContext(self.context);
                pg_sys::ExitParallelMode();
                pg_sys::PopActiveSnapshot();
            }
        }
    }
}

/// The latch is set when a worker sends, fails or exits, and when the statement is cancelled.
fn wait_for_latch() {
    let events = pg_sys::WL_LATCH_SET | pg_sys::WL_EXIT_ON_PM_DEATH;
    // SAFETY: it is this process's own latch.
    unsafe {
        pg_sys::WaitLatch(pg_sys::MyLatch, events as _, -1, pg_sys::PG_WAIT_EXTENSION);
        pg_sys::ResetLatch(pg_sys::MyLatch);
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("this library has encoded it")
}
