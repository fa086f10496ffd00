//! Monitoring a process's disk, and restarting the process after the disk has failed.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Error, Result};
use snapdex_consensus::Consensus;
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::status::{DiskReport, DiskState};
use snapdex_protocol::{Cluster, DataFolder, MemberId, Router};
use snapdex_runtime::disk_budget::{DiskBudget, DiskUse};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::ballast::Ballast;
use crate::trial_write::test_write;

const MEASURE_INTERVAL: Duration = Duration::from_millis(200);
/// With less than this free, the log could take it all within one interval, so a shorter one is used.
const LITTLE_BYTES: u64 = 64 << 20;
const SHORT_MEASURE_INTERVAL: Duration = Duration::from_millis(20);
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// Prevents a restart loop when the test write does not reveal a fault.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(5);
/// A component may end because the log has failed, shortly before the failure is reported here.
const GRACE: Duration = Duration::from_millis(200);

/// Monitors the disk that holds a process's folder.
#[derive(Clone)]
pub struct DiskMonitor(pub(crate) Arc<SharedDiskMonitorState>);

pub(crate) struct SharedDiskMonitorState {
    pub dir: PathBuf,
    pub me: MemberId,
    pub cluster: Cluster,
    /// The socket that peers connect to. It is used to report the disk's state when nothing else is
    /// running. [`DiskMonitor::supervise`] takes it, so that it closes when that ends.
    listener: Mutex<Option<OwnedFd>>,
    /// What else is served there while the process waits with damaged files.
    routes_while_damaged: OnceLock<Box<dyn Fn(Router) -> Router + Send + Sync>>,
    budget: DiskBudget,
    ballast: Mutex<Ballast>,
    was_short: AtomicBool,
    /// See [`DiskMonitor::subscribe`] for when its subscribers are woken.
    pub report: watch::Sender<DiskReport>,
    /// The space that the process wants kept free, in addition to the usual reserve.
    kept_bytes: AtomicU64,
    /// One file is scrubbed at a time.
    pub scrubbing: Mutex<()>,
}

impl DiskMonitor {
    /// The disk of the member `me`, whose peers reach it at `listener`.
    pub fn new(
        folder: &DataFolder,
        cluster: &Cluster,
        me: MemberId,
        listener: &TcpListener,
    ) -> io::Result<DiskMonitor> {
        let disk = DiskMonitor(Arc::new(SharedDiskMonitorState {
            dir: folder.path().into(),
            me,
            cluster: cluster.clone(),
            listener: Some(listener.as_fd().try_clone_to_owned()?).into(),
            routes_while_damaged: OnceLock::new(),
            budget: DiskBudget::new(folder.path()),
            ballast: Mutex::default(),
            was_short: AtomicBool::new(false),
            report: watch::Sender::default(),
            kept_bytes: AtomicU64::new(0),
            scrubbing: Mutex::default(),
        }));
        disk.measure();
        Ok(disk)
    }

    /// Runs `process`. Returns `Ok` when it should restart, because it has returned `Ok`, or its
    /// disk failed and has recovered. Returns an error only if that error has nothing to do with the disk.
    pub async fn supervise(&self, process: impl Future<Output = Result<()>>) -> Result<()> {
        let listener = self.0.listener.lock().await.take().context("it is supervised already")?;
        let living = async {
            let Err(error) = process.await else { return Ok(()) };
            self.ignore_if_disk_failed(error).await?;
            self.serve_disk_status(&listener, Router::of(self.0.me)).await
        };
        tokio::select! {
            ended = living => ended,
            ended = self.serve_status_while_damaged(&listener) => ended,
            () = self.recovery() => Ok(()),
        }
    }

    /// Runs one component of the process. If it ends because the disk failed, the others keep
    /// running.
    pub async fn run_component(self, part: impl Future<Output = Result<()>>) -> Result<()> {
        let Err(error) = part.await else { return Ok(()) };
        self.ignore_if_disk_failed(error).await?;
        std::future::pending().await
    }

    /// Records that a write or an fsync has failed. The disk stays failed until the process ends.
    pub fn fail(&self, reason: String) {
        self.0.report.send_if_modified(|report| {
            let is_news = report.state != DiskState::Failed;
            if is_news {
                tracing::error!("acknowledging nothing until the disk works again: {reason}");
                (report.state, report.reason) = (DiskState::Failed, Some(reason));
            }
            is_news
        });
    }

    /// The disk's current report.
    pub fn report(&self) -> DiskReport {
        self.0.report.borrow().clone()
    }

    /// The disk's current state.
    pub fn state(&self) -> DiskState {
        self.0.report.borrow().state
    }

    /// Changes whenever its state does, and when it runs out of room for bulk work or regains that.
    pub fn subscribe(&self) -> watch::Receiver<DiskReport> {
        self.0.report.subscribe()
    }

    /// The budget from which everything in the process reserves its space.
    pub fn budget(&self) -> &DiskBudget {
        &self.0.budget
    }

    /// How many bytes a store's checkpoint may write. Half of the reserve is kept for the log.
    pub fn room_bytes(&self) -> u64 {
        let space = self.0.budget.measure().ok().filter(|_| self.state() != DiskState::Failed);
        space.map_or(0, |space| space.room_for(DiskUse::Log))
    }

    /// Adds to the reserve the bytes that the process must write before it can free anything.
    pub fn keep_free(&self, bytes: u64) {
        self.0.kept_bytes.store(bytes, Relaxed);
    }

    /// Adds the handler for `CheckDisk`.
    pub fn routes(&self, router: Router) -> Router {
        router.request_with(self, async |disk, CheckDisk| disk.report())
    }

    /// Has these routes served too while the process waits with damaged files. Call it once.
    pub fn serve_while_damaged(&self, routes: impl Fn(Router) -> Router + Send + Sync + 'static) {
        assert!(self.0.routes_while_damaged.set(Box::new(routes)).is_ok());
    }

    /// Marks the log as failed when the disk fails, and the other way round.
    pub(crate) fn bind_to(&self, consensus: &Consensus) {
        let disk = self.clone();
        let failure = consensus.failure();
        let mut report = self.subscribe();
        let ours = failure.clone();
        tokio::spawn(async move {
            tokio::select! {
                reason = failure.wait() => reason.into_iter().for_each(|reason| disk.fail(reason)),
                _ = report.wait_for(has_failed) => ours.set("the disk has failed".into()),
            }
        });
    }

    /// Serves only `CheckDisk` requests and those of `router`, until the future is dropped.
    async fn serve_disk_status(&self, listener: &OwnedFd, router: Router) -> Result<()> {
        let listener = TcpListener::from_std(listener.try_clone()?.into())?;
        self.routes(router).serve(listener, &self.0.cluster).await;
        Ok(())
    }

    async fn serve_status_while_damaged(&self, listener: &OwnedFd) -> Result<()> {
        let mut report = self.subscribe();
        loop {
            report.wait_for(|now| now.state == DiskState::Damaged).await?;
            let routes = self.0.routes_while_damaged.get();
            let router = routes.into_iter().fold(Router::of(self.0.me), |router, add| add(router));
            tokio::select! {
                ended = self.serve_disk_status(listener, router) => ended?,
                _ = report.wait_for(|now| now.state != DiskState::Damaged) => {}
            }
        }
    }

    /// Returns the error, unless a disk failure caused it.
    async fn ignore_if_disk_failed(&self, error: Error) -> Result<()> {
        if error
            .chain()
            .any(|cause| cause.downcast_ref().and_then(io::Error::raw_os_error).is_some())
        {
            self.fail(format!("{error:#}"));
        }
        let mut report = self.subscribe();
        let failed = timeout(GRACE, report.wait_for(has_failed)).await.is_ok();
        if failed { Ok(()) } else { Err(error) }
    }

    /// Watches the disk until it has failed, and works again.
    async fn recovery(&self) {
        let earliest = Instant::now() + MIN_RESTART_INTERVAL;
        while self.state() != DiskState::Failed {
            let has_little = self.0.budget.space().free_bytes < LITTLE_BYTES;
            sleep(if has_little { SHORT_MEASURE_INTERVAL } else { MEASURE_INTERVAL }).await;
            let disk = self.clone();
            let _ = spawn_blocking(move || disk.measure()).await;
        }
        loop {
            sleep_until(earliest.max(Instant::now() + TRIAL_INTERVAL)).await;
            let disk = self.clone();
            let trial = spawn_blocking(move || {
                disk.measure();
                test_write(&disk.0.dir)
            });
            if let Ok(Ok(())) = trial.await {
                return tracing::warn!("the disk works again, so the process starts again");
            }
        }
    }

    fn measure(&self) {
        let space = match self.0.budget.measure() {
            Ok(space) => space,
            Err(error) => {
                return self.fail(format!("cannot use {}: {error}", self.0.dir.display()));
            }
        };
        if let Ok(mut ballast) = self.0.ballast.try_lock() {
            ballast.follow(&self.0.dir, space, self.state() == DiskState::Failed);
        }
        let reserve_bytes = space.kept_from(DiskUse::Rows) + self.0.kept_bytes.load(Relaxed);
        // A disk that is low must gain this much more, so that its state does not flap.
        let margin_bytes = space.reserve_bytes / 4;
        let is_short = space.is_short_for(DiskUse::Bulk);
        let was_short = self.0.was_short.swap(is_short, Relaxed);
        self.0.report.send_if_modified(|report| {
            report.free_bytes = space.free_bytes;
            report.reserve_bytes = reserve_bytes;
            report.reserved_bytes = space.reserved_bytes;
            report.is_short = is_short;
            (report.state, report.reason) = match report.state {
                DiskState::Healthy if space.free_bytes < reserve_bytes => {
                    let reason = format!("less than {} MiB is free", report.reserve_bytes >> 20);
                    tracing::error!("taking no more data until the disk has room: {reason}");
                    (DiskState::Low, Some(reason))
                }
                DiskState::Low if space.free_bytes >= reserve_bytes + margin_bytes => {
                    tracing::info!("the disk has room again");
                    (DiskState::Healthy, None)
                }
                _ => return is_short != was_short,
            };
            true
        });
    }
}

fn has_failed(report: &DiskReport) -> bool {
    report.state == DiskState::Failed
}
