//! Limits on the cores that the replicas' background jobs may use.
//!
//! Writes wait for seals, so those run at once. Nothing waits for a merge or a cleanup, so together
//! they get a third of the cores, and searches keep the rest. If a third is not a whole number, a
//! slot stays idle for a while after each job.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use snapdex_index::{BackgroundJob, FinishedJob};
use snapdex_runtime::priority::in_background;
use tokio::sync::Semaphore;
use tokio::time::sleep;

const CORES_PER_MERGE: usize = 3;
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// The slots for each kind of job. They are apart so that a long merge cannot hold up a seal.
#[derive(Clone)]
pub struct JobPools {
    pub checkpoints: JobPool,
    pub merges: JobPool,
}

/// Runs a few jobs at once, each on a thread of its own.
#[derive(Clone)]
pub struct JobPool {
    count: usize,
    free: Arc<Semaphore>,
    /// How long a slot pauses after a job, as a multiple of the time that the job took.
    pause_ratio: f64,
}

impl JobPools {
    pub fn new(cores: usize) -> JobPools {
        let slots = |count, pause_ratio| JobPool {
            count,
            free: Arc::new(Semaphore::new(count)),
            pause_ratio,
        };
        let merges = cores.div_ceil(CORES_PER_MERGE);
        let pause_ratio = (merges * CORES_PER_MERGE - cores) as f64 / cores as f64;
        JobPools { checkpoints: slots(cores.max(2), 0.0), merges: slots(merges, pause_ratio) }
    }
}

impl JobPool {
    /// How many are running a job, or pausing after one.
    pub fn busy(&self) -> usize {
        self.count - self.free.available_permits()
    }

    pub async fn run(self, job: BackgroundJob) -> Result<FinishedJob> {
        let slot = self.free.acquire_owned().await?;
        let began = Instant::now();
        let done = in_background("job", || job.run()).await?;
        let pause = began.elapsed().mul_f64(self.pause_ratio).min(MAX_PAUSE);
        tokio::spawn(async move {
            sleep(pause).await;
            drop(slot);
        });
        Ok(done)
    }
}
