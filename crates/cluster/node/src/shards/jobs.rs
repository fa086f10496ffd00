//! Limits on the cores, memory and disk space that the replicas' background jobs may use.
//!
//! Writes wait for seals, so those run at once. Nothing waits for a merge or a cleanup, so together
//! they get a third of the cores, and searches keep the rest. If a third is not a whole number, a
//! slot stays idle for a while after each job.
//!
//! Seals can therefore outrun merges, and each segment makes searches dearer. So while any replica is
//! behind with its merges, no slot pauses, and merges run at the searches' priority.
//!
//! Each segment also takes memory. While the segments' share of it
//! is full, small merges queue for the seals' slots too, which slows writes to what can be merged.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use snapdex_disk::DiskMonitor;
use snapdex_index::{BackgroundJob, FinishedJob};
use snapdex_runtime::disk_budget::{DiskBudget, DiskUse};
use snapdex_runtime::memory::MemoryShare;
use snapdex_runtime::priority::{Priority, on_own_thread};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;

const CORES_PER_MERGE: usize = 3;
const MAX_PAUSE: Duration = Duration::from_secs(60);
/// The heap that a merge takes for each doc of its inputs, at its peak.
const MERGE_BYTES_PER_DOC: usize = 16;
/// A merge that writes no more than this takes about as much time and memory as a seal.
const MAX_SMALL_MERGE_BYTES: u64 = 4 << 20;
/// How often a merge's reservation is reduced by what it has written.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The slots for each kind of job. They are apart so that a long merge cannot hold up a seal.
#[derive(Clone)]
pub struct JobPools {
    pub checkpoints: JobPool,
    pub merges: JobPool,
    disk: DiskBudget,
    /// The most docs that the running merges may have among them, for want of memory.
    pub max_merge_docs: u32,
    free_merge_docs: Arc<Semaphore>,
}

/// Runs a few jobs at once, each on a thread of its own.
#[derive(Clone)]
pub struct JobPool {
    count: usize,
    free: Arc<Semaphore>,
    /// How long a slot pauses after a job, as a multiple of the time that the job took.
    pause_ratio: f64,
    /// How many replicas are behind with this kind of job.
    behind: watch::Sender<usize>,
}

/// Makes a pool hurry for as long as it is held.
pub struct Hurry(watch::Sender<usize>);

impl Drop for Hurry {
    fn drop(&mut self) {
        self.0.send_modify(|behind| *behind -= 1);
    }
}

impl JobPools {
    pub fn new(cores: usize, merge_bytes: usize, disk: DiskMonitor) -> JobPools {
        let merges = cores.div_ceil(CORES_PER_MERGE);
        let pause_ratio = (merges * CORES_PER_MERGE - cores) as f64 / cores as f64;
        let max_merge_docs = (merge_bytes / MERGE_BYTES_PER_DOC).try_into().unwrap_or(u32::MAX);
        JobPools {
            checkpoints: JobPool::new(cores.max(2), 0.0),
            merges: JobPool::new(merges, pause_ratio),
            disk: disk.budget().clone(),
            max_merge_docs,
            free_merge_docs: Arc::new(Semaphore::new(max_merge_docs as usize)),
        }
    }

    /// Runs a merge once it has a slot, memory and disk space. The space that it was planned for may
    /// have been taken while it waited. It is then abandoned, and its replica plans a smaller one.
    pub async fn merge(self, job: BackgroundJob, segments: MemoryShare) -> Result<FinishedJob> {
        // Deleting merged segments makes the room that others need, so it waits for none of them.
        let Some(needs) = job.merge_needs() else { return self.checkpoints.run(job).await };
        let docs = needs.docs.min(self.max_merge_docs.into()) as u32;
        let usual = async {
            let memory = self.free_merge_docs.acquire_many(docs).await?;
            let slot = self.merges.free.clone().acquire_owned().await?;
            anyhow::Ok((&self.merges, slot, Some(memory)))
        };
        let urgent = async {
            segments.until_full().await;
            let slot = self.checkpoints.free.clone().acquire_owned().await?;
            anyhow::Ok((&self.checkpoints, slot, None))
        };
        let (pool, slot, _memory) = tokio::select! {
            biased;
            turn = usual => turn?,
            turn = urgent, if needs.disk_bytes <= MAX_SMALL_MERGE_BYTES => turn?,
        };
        let purpose = if needs.is_cleanup() { DiskUse::Cleanup } else { DiskUse::Bulk };
        let Some(mut space) = self.disk.reserve(purpose, needs.disk_bytes) else {
            return Ok(job.abandon());
        };
        let mut running = pin!(pool.run_in(slot, job));
        loop {
            match timeout(PROGRESS_INTERVAL, &mut running).await {
                Ok(done) => return done,
                Err(_) => space.shrink_to(needs.unwritten_bytes()),
            }
        }
    }
}

impl JobPool {
    fn new(count: usize, pause_ratio: f64) -> JobPool {
        let free = Arc::new(Semaphore::new(count));
        JobPool { count, free, pause_ratio, behind: watch::Sender::new(0) }
    }

    /// How many are running a job, or pausing after one.
    pub fn busy(&self) -> usize {
        self.count - self.free.available_permits()
    }

    pub async fn run(self, job: BackgroundJob) -> Result<FinishedJob> {
        self.run_in(self.free.clone().acquire_owned().await?, job).await
    }

    /// Says that a replica is behind with these jobs.
    pub fn hurry(&self) -> Hurry {
        self.behind.send_modify(|behind| *behind += 1);
        Hurry(self.behind.clone())
    }

    async fn run_in(&self, slot: OwnedSemaphorePermit, job: BackgroundJob) -> Result<FinishedJob> {
        let began = Instant::now();
        let is_behind = *self.behind.borrow() > 0;
        let priority = if is_behind { Priority::Search } else { Priority::Background };
        let done = on_own_thread("job", priority, || job.run()).await?;
        self.pause(slot, began.elapsed());
        Ok(done)
    }

    /// Frees the slot of a job that `took` so long, after its pause.
    fn pause(&self, slot: OwnedSemaphorePermit, took: Duration) {
        let pause = took.mul_f64(self.pause_ratio).min(MAX_PAUSE);
        let mut behind = self.behind.subscribe();
        tokio::spawn(async move {
            let _ = timeout(pause, behind.wait_for(|&behind| behind > 0)).await;
            drop(slot);
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slot_pauses_only_while_no_replica_is_behind() {
        let pool = JobPool::new(1, 2.0);
        let mut slot = pool.free.clone().acquire_owned().await.unwrap();
        for (is_behind, seconds) in [(false, 20), (true, 0), (false, 20)] {
            let began = Instant::now();
            pool.pause(slot, Duration::from_secs(10));
            let _hurry = is_behind.then(|| pool.hurry());
            slot = pool.free.clone().acquire_owned().await.unwrap();
            assert_eq!(began.elapsed().as_secs(), seconds);
        }
    }
}
