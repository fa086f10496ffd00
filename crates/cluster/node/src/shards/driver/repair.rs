//! Repairing a replica whose files are damaged, or that has failed.
//!
//! Each replica of a shard seals and merges independently, so no peer has the same file, and a
//! damaged replica is replaced whole. Replacing one file would not be enough anyway. Commits find
//! the versions that they end by reading segments, so everything that the replica has computed
//! since the damage may be wrong.
//!
//! A replica fails when a commit does not fit what it holds. It cannot tell whether it misread its
//! own files or the database sent something impossible, so it is treated as damaged. In the second
//! case its peers fail too, and the link has the index rebuilt.
//!
//! Meanwhile the replica takes no part in its group, writes nothing, and gives nothing to a peer.
//! Its files are deleted only after a peer's have been verified, or [if a majority is
//! sound](crate::shards::starting_over) without it. So the last copy of a shard is never discarded.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use snapdex_consensus::Events;
use snapdex_disk::{DamagedFile, DiskMonitor};
use snapdex_index::{IndexError, Replica};
use snapdex_mvcc::FeedCursor;
use snapdex_protocol::status::DiskState;
use tokio::time::{Instant, sleep};

use super::{ReplicaConfig, ReplicaDriver};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// A replica that needs another repair within this time goes on with the pauses of the last one.
const RELAPSE_TIME: Duration = Duration::from_secs(60);

/// The pauses before the attempts to copy a peer. A copy can succeed and still not help, if the
/// peer has yet to reach the commit at which this replica failed.
#[derive(Default)]
pub(super) struct RepairBackoff(Option<(Duration, Instant)>);

impl RepairBackoff {
    fn next_pause(&mut self) -> Duration {
        let recent = self.0.filter(|(_, began)| began.elapsed() < RELAPSE_TIME);
        let pause = recent.map_or(FIRST_PAUSE, |(last, _)| MAX_PAUSE.min(2 * last));
        self.0 = Some((pause, Instant::now()));
        pause
    }
}

/// Opens a replica. A damaged one starts empty, to be refilled by its peers. If it has no peers,
/// the result is `None`.
pub fn open(
    disk: &DiskMonitor,
    ReplicaConfig { shard, dir, mapping }: &ReplicaConfig,
    start: FeedCursor,
    has_peers: bool,
) -> Result<Option<Replica>> {
    let open = || Replica::open(dir, *shard, mapping.clone(), start);
    match open() {
        Err(damage @ IndexError::Damaged { .. }) => disk.note_damage(&damage.to_string()),
        opened => return Ok(Some(opened?)),
    }
    Ok(has_peers.then(|| Replica::set_aside(dir).and_then(|()| open())).transpose()?)
}

impl ReplicaDriver {
    /// Whether no damage or failure is known. Call it both before and after the replica reads its
    /// segments.
    pub(super) fn is_intact(&mut self) -> bool {
        if self.damage.is_none() && !self.replica.is_intact() {
            let dir = self.config.dir.display();
            self.damage =
                Some(format!("a segment in {dir} is damaged: it has changed or cannot be read"));
        }
        self.damage.is_none() && self.replica.failure().is_none()
    }

    /// Records why a job failed: the replica is damaged, or the disk has failed. Either way it
    /// starts no more jobs.
    pub(super) fn note_failure(&mut self, error: IndexError) {
        match error.or_missing() {
            damage @ IndexError::Damaged { .. } => self.damage = Some(damage.to_string()),
            error => self.node.disk.fail(error.to_string()),
        }
    }

    /// One round of the scrubber over the replica's checkpoint.
    pub(super) fn scrub(&self) -> BoxFuture<'static, Vec<DamagedFile>> {
        let disk = self.node.disk.clone();
        let files = self.replica.checkpoint().files;
        async move { disk.scrub(files).await }.boxed()
    }

    /// Records what the scrubber found. Files that have been merged away meanwhile are ignored.
    pub(super) fn note_scrubbed(&mut self, found: Vec<DamagedFile>) {
        let files = self.replica.checkpoint().files;
        if let Some(damage) = found.into_iter().find(|damage| files.contains(&damage.path)) {
            self.damage = Some(damage.description);
        }
    }

    /// Replaces the replica with a peer's. It retries until that succeeds.
    pub(super) async fn repair(&mut self, events: &mut Events) -> Result<()> {
        self.damage.iter().for_each(|damage| self.node.disk.note_damage(damage));
        if let Some(reason) = self.replica.failure() {
            tracing::error!(
                "shard {} has failed, so it copies a peer: {reason}",
                self.config.shard
            );
        }
        self.replica.state().segments().for_each(|segment| segment.mark_damaged());
        self.abstain(true);
        self.publish();
        while self.jobs.join_next().await.is_some() {}
        while !self.try_copy_from_peer(events).await? {}
        self.damage = None;
        Ok(())
    }

    /// Tries once to install a peer's checkpoint. The group's events are dropped meanwhile, which
    /// rejects any peer's request for our files.
    async fn try_copy_from_peer(&mut self, events: &mut Events) -> Result<bool> {
        let pause = self.repair_backoff.next_pause();
        let group = self.group.clone();
        let peer = self.any_peer();
        let peer = peer.filter(|_| self.node.disk.state() == DiskState::Healthy);
        let mut fetching = pin!(async {
            sleep(pause).await;
            group.fetch(peer?).await.ok()
        });
        loop {
            tokio::select! {
                fetched = &mut fetching => match fetched {
                    Some(fetched) if self.install(&fetched.dir).await? => {
                        events.restart_after(fetched.origin.clone());
                        return Ok(true);
                    }
                    _ => return Ok(false),
                },
                event = events.next() => drop(event.context("its Raft group has stopped")?),
            }
        }
    }
}
