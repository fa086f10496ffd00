//! What every store does, leader or not: apply the log, keep a checkpoint, and clean its rows.
//!
//! One thread does the applying, since a large commit or a new index can take seconds. It also
//! decides which file is the checkpoint, so a peer is never offered one that is being replaced.

mod checkpoints;
mod cleaner;
mod state;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, bail};
use snapdex_consensus::{Consensus, Entry, Event, Events, Group, GroupId, Import, Origin};
use snapdex_protocol::{Cluster, Member};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, block_in_place};

use self::checkpoints::{Checkpoints, Draft};
pub use self::cleaner::Cleaner;
pub use self::state::{Operation, Pin, Retention, State};

const GROUP: GroupId = GroupId(0);

/// What an entry costs in the log, beyond its data.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// This store's part in the database's Raft group.
#[derive(Clone)]
pub struct Replica {
    pub group: Group,
    pub state: Arc<State>,
}

struct Applier {
    replica: Replica,
    checkpoints: Checkpoints,
    writing: JoinSet<Result<Draft>>,
}

impl Replica {
    /// Loads the checkpoint and joins the group. The log is applied for as long as the future
    /// lives, which resolves only if that fails.
    pub async fn join(
        dir: &Path,
        consensus: &Consensus,
        cluster: &Cluster,
    ) -> Result<(Replica, impl Future<Output = Error> + use<>)> {
        let state = Arc::new(State::default());
        let (checkpoints, thawed) = block_in_place(|| Checkpoints::open(dir, state.freeze()))?;
        state.restore(thawed);
        let members: Vec<_> = cluster.stores.iter().map(Member::id).collect();
        // An empty folder may be one that was lost, so we never claim to be new.
        let (group, events) =
            consensus.join(GROUP, &members, state.log_index(), Origin::Unknown)?;
        group.checkpointed(state.log_index());

        let replica = Replica { group, state };
        let applier = Applier { replica: replica.clone(), checkpoints, writing: JoinSet::new() };
        let (runtime, (mut report, failure)) = (Handle::current(), oneshot::channel());
        std::thread::Builder::new().name("apply".into()).spawn(move || {
            let result = runtime.block_on(async {
                tokio::select! {
                    result = applier.run(events) => result,
                    () = report.closed() => Ok(()),
                }
            });
            result.or_else(|error| report.send(error))
        })?;
        let panicked = |_| anyhow!("the thread that applies the log has stopped");
        Ok((replica, async move { failure.await.unwrap_or_else(panicked) }))
    }
}

impl Applier {
    async fn run(mut self, mut events: Events) -> Result<()> {
        loop {
            tokio::select! {
                Some(draft) = self.writing.join_next() => self.adopt(draft??)?,
                event = events.next() => match event {
                    Some(Event::Committed(entries)) => self.apply(&entries)?,
                    Some(Event::Export(export)) => {
                        export.provide(self.checkpoints.log_index(), &[self.checkpoints.path()]);
                    }
                    Some(Event::Import(import)) => self.install(import)?,
                    None => bail!("the store's Raft group has stopped"),
                },
            }
            if self.checkpoints.is_due() && self.writing.is_empty() {
                self.writing.spawn_blocking(self.checkpoints.writer(self.replica.state.freeze()));
            }
        }
    }

    fn apply(&mut self, entries: &[Entry]) -> Result<()> {
        for Entry { index, data, .. } in entries {
            let applied = self.replica.state.apply(*index, data);
            applied.with_context(|| format!("cannot apply entry {index} of the log"))?;
            self.checkpoints.count_logged(data.len() + ENTRY_OVERHEAD_BYTES);
        }
        Ok(())
    }

    fn install(&mut self, import: Import) -> Result<()> {
        if import.index > self.replica.state.log_index() {
            let (draft, thawed) = Draft::read(&import.dir)?;
            self.adopt(draft)?;
            self.replica.state.restore(thawed);
            tracing::info!("installed a peer's checkpoint, up to entry {}", import.index);
        }
        import.done();
        Ok(())
    }

    fn adopt(&mut self, draft: Draft) -> Result<()> {
        self.checkpoints.adopt(draft).context("cannot replace the checkpoint")?;
        self.replica.group.checkpointed(self.checkpoints.log_index());
        Ok(())
    }
}
