//! The Raft group that holds the cluster's map.
//!
//! Its log is a list of generations added and dropped. The leader places a new generation before it
//! proposes it, so applying an entry decides nothing. The map is small and changes rarely, and is
//! simply written whole after each change.

mod placement;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use snapdex_consensus::{Consensus, Entry, Event, Events, Group, GroupId, Origin};
use snapdex_disk::Disk;
use snapdex_mvcc::Generation;
use snapdex_protocol::map::{ClusterMap, Layout};
use snapdex_protocol::status::GroupReport;
use snapdex_protocol::to_node::{ChangeMap, NotLeader, Report};
use snapdex_protocol::{MapCopy, Network, read_summed, write_summed};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::group;

const GROUP: GroupId = GroupId(1);
const FILE: &str = "map";
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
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
        disk: &Disk,
        consensus: &Consensus,
        network: Network,
        copy: MapCopy,
    ) -> Result<(MapMember, impl Future<Output = Result<()>> + use<>)> {
        let path = dir.join(FILE);
        let members = network.cluster().map_members();
        let saved = Saved::open(&path, disk, members.len() > 1)?;
        let (group, events) = consensus.join(GROUP, &members, saved.applied, Origin::Unknown)?;
        let applied = watch::Sender::new(saved.applied);
        let member = MapMember {
            group: group.clone(),
            network,
            copy: copy.clone(),
            applied: applied.subscribe(),
        };
        Ok((member, Applier { path, disk: disk.clone(), saved, group, copy, applied }.run(events)))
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
    disk: Disk,
    saved: Saved,
    group: Group,
    copy: MapCopy,
    applied: watch::Sender<u64>,
}

impl Applier {
    async fn run(mut self, mut events: Events) -> Result<()> {
        self.save()?;
        loop {
            let Ok(event) = timeout(CHECK_INTERVAL, events.next()).await else {
                self.mend()?;
                continue;
            };
            match event.context("the map's Raft group has stopped")? {
                Event::Committed(entries) => {
                    entries.iter().for_each(|entry| self.saved.apply(entry));
                    self.save()?;
                }
                Event::Export(export) => {
                    self.mend()?;
                    export.provide(self.saved.applied, std::slice::from_ref(&self.path));
                }
                Event::Import(import) => {
                    let Ok(fetched) = Saved::read(&import.dir.join(FILE)) else { continue };
                    if fetched.applied > self.saved.applied {
                        self.saved = fetched;
                        self.save()?;
                    }
                    import.done();
                }
            }
        }
    }

    /// Writes the file again if it has been damaged.
    fn mend(&self) -> Result<()> {
        let Err(error) = block_in_place(|| Saved::read(&self.path)) else { return Ok(()) };
        self.disk.note_damage(&format!("{} is damaged: {error}", self.path.display()));
        self.save()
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

    /// What is at `path`. If that is damaged and there are peers, the map starts from nothing.
    fn open(path: &Path, disk: &Disk, has_peers: bool) -> Result<Saved> {
        match Saved::read(path) {
            Ok(saved) => return Ok(saved),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Saved::default()),
            Err(error) => disk.note_damage(&format!("{} is damaged: {error}", path.display())),
        }
        if !has_peers {
            bail!(
                "the only copy of the map is damaged; empty this folder, and run `snapdex rebuild`"
            );
        }
        disk.set_aside(path)?;
        Ok(Saved::default())
    }

    fn write(&self, path: &Path) -> Result<()> {
        let written = write_summed(path, &postcard::to_stdvec(self)?);
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    fn read(path: &Path) -> io::Result<Saved> {
        postcard::from_bytes(&read_summed(path)?).map_err(io::Error::other)
    }
}
