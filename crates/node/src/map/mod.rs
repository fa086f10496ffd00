//! The Raft group that holds the cluster's map.
//!
//! Its log is a list of generations added and dropped. The leader places a new generation before it
//! proposes it, so applying an entry decides nothing. The map is small and changes rarely, and is
//! simply written whole after each change.

mod placement;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use snapdex_consensus::{Consensus, Entry, Event, Events, Group, GroupId, Origin};
use snapdex_mvcc::Generation;
use snapdex_protocol::map::{ClusterMap, Layout};
use snapdex_protocol::status::GroupReport;
use snapdex_protocol::to_node::{ChangeMap, NotLeader, Report};
use snapdex_protocol::{MapCopy, Network, write_atomically};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::group;

const GROUP: GroupId = GroupId(1);
const FILE: &str = "map";
/// How long a node may take to show that it is up, if it is to be given new shards.
const ROLL_CALL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Edit {
    Add(Box<Layout>),
    Drop(Vec<Generation>),
}

/// This node's part in the map's group.
pub struct MapMember {
    group: Group,
    network: Network,
    copy: MapCopy,
    applied: watch::Receiver<u64>,
}

/// What the member's file holds.
#[derive(Default, Serialize, Deserialize)]
struct Saved {
    applied: u64,
    map: ClusterMap,
}

impl MapMember {
    /// Joins the group. The future applies its log, and ends only on an error.
    pub fn join(
        dir: &Path,
        consensus: &Consensus,
        network: Network,
        copy: MapCopy,
    ) -> Result<(MapMember, impl Future<Output = Result<()>> + use<>)> {
        let path = dir.join(FILE);
        let saved = match Saved::read(&path) {
            Err(error) if is_missing(&error) => Saved::default(),
            saved => saved?,
        };
        let members = network.cluster().map_members();
        let (group, events) = consensus.join(GROUP, &members, saved.applied, Origin::Unknown)?;
        let applied = watch::Sender::new(saved.applied);
        let member = MapMember {
            group: group.clone(),
            network,
            copy: copy.clone(),
            applied: applied.subscribe(),
        };
        Ok((member, Applier { path, saved, group, copy, applied }.run(events)))
    }

    /// Makes a change, if this node leads the group.
    pub async fn change(&self, change: ChangeMap) -> Result<Arc<ClusterMap>, NotLeader> {
        let edit = match change {
            ChangeMap::Drop(generations) => Edit::Drop(generations),
            ChangeMap::Add { generation, definition, start } => {
                self.group.confirm().await.map_err(|_| group::not_leader(&self.group))?;
                let nodes = &self.network.cluster().nodes;
                let roll_call = Report::default();
                let up = self.network.survey(nodes, &roll_call, ROLL_CALL).await;
                let turn = self.copy.get().version as usize;
                let shards = placement::place(&definition, nodes, |id| up.contains_key(&id), turn);
                let witnesses = up.values().map(|report| report.boot).collect();
                Edit::Add(Box::new(Layout { generation, definition, start, shards, witnesses }))
            }
        };
        let edit = postcard::to_stdvec(&edit).expect("plain data always encodes");
        let index = group::propose(&self.group, edit.into()).await?;
        let _ = self.applied.clone().wait_for(|applied| *applied >= index).await;
        Ok(self.copy.get())
    }

    pub async fn report(&self) -> GroupReport {
        self.group.report().await
    }
}

struct Applier {
    path: PathBuf,
    saved: Saved,
    group: Group,
    copy: MapCopy,
    applied: watch::Sender<u64>,
}

impl Applier {
    async fn run(mut self, mut events: Events) -> Result<()> {
        self.save()?;
        while let Some(event) = events.next().await {
            match event {
                Event::Committed(entries) => {
                    entries.iter().for_each(|entry| self.saved.apply(entry));
                    self.save()?;
                }
                Event::Export(export) => {
                    export.provide(self.saved.applied, std::slice::from_ref(&self.path));
                }
                Event::Import(import) => {
                    let fetched = Saved::read(&import.dir.join(FILE))?;
                    if fetched.applied > self.saved.applied {
                        self.saved = fetched;
                        self.save()?;
                    }
                    import.done();
                }
            }
        }
        anyhow::bail!("the map's Raft group has stopped")
    }

    fn save(&self) -> Result<()> {
        block_in_place(|| self.saved.write(&self.path))?;
        self.group.checkpointed(self.saved.applied);
        self.copy.offer(Arc::new(self.saved.map.clone()));
        self.applied.send_replace(self.saved.applied);
        Ok(())
    }
}

impl Saved {
    fn apply(&mut self, entry: &Entry) {
        let map = &mut self.map;
        self.applied = entry.index;
        match postcard::from_bytes(&entry.data) {
            Ok(Edit::Add(layout)) if layout.generation > map.latest => {
                map.latest = layout.generation;
                map.layouts.insert(layout.generation, layout.into());
            }
            Ok(Edit::Drop(dropped)) => map.layouts.retain(|kept, _| !dropped.contains(kept)),
            // A repeat, a request from a deposed database, or an entry of Raft's own.
            Ok(Edit::Add(_)) | Err(_) => return,
        }
        map.version = entry.index;
    }

    fn write(&self, path: &Path) -> Result<()> {
        let mut bytes = postcard::to_stdvec(self)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        write_atomically(path, &bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    fn read(path: &Path) -> Result<Saved> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (body, checksum) = bytes.split_at(bytes.len().saturating_sub(4));
        ensure!(
            checksum == crc32fast::hash(body).to_le_bytes(),
            "{} is damaged; empty this node's folder to refill it from its peers",
            path.display()
        );
        Ok(postcard::from_bytes(body)?)
    }
}

fn is_missing(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}
