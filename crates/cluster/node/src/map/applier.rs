//! A map voter's replica of the cluster map: the last map in the group's log, rewritten whole after
//! each change. Floors rise ten times a second, so they have entries of their own, which make no new
//! version and are saved only now and then.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use snapdex_consensus::{Entry, Event, Events, Group};
use snapdex_disk::DiskMonitor;
use snapdex_protocol::map::{ClusterMap, format7};
use snapdex_protocol::record::RaiseFloors;
use snapdex_protocol::{CachedMap, is_damage, state_file};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

const FILE: &str = "map";
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub struct MapApplier {
    path: PathBuf,
    disk: DiskMonitor,
    saved: SavedMap,
    copy: CachedMap,
    applied: watch::Sender<AppliedMap>,
}

/// An entry of the group's log, unless it is one of Raft's own.
#[derive(Serialize, Deserialize)]
pub enum MapEntry {
    Map(Arc<ClusterMap>),
    Floors(RaiseFloors),
}

impl MapEntry {
    fn decode(entry: &Entry) -> Option<MapEntry> {
        // An entry of format 7 is a bare map. It begins with its version, which is no variant's number.
        postcard::from_bytes(&entry.data)
            .ok()
            .or_else(|| format7::decode(&entry.data).map(MapEntry::Map))
    }

    /// The map that `entry` holds, if it holds one.
    pub fn map_in(entry: &Entry) -> Option<Arc<ClusterMap>> {
        match MapEntry::decode(entry)? {
            MapEntry::Map(map) => Some(map),
            MapEntry::Floors(_) => None,
        }
    }
}

/// The state of the replica.
#[derive(Clone)]
pub struct AppliedMap {
    /// The index of the last entry that has been applied.
    pub index: u64,
    /// The map as of that entry.
    pub map: Arc<ClusterMap>,
}

/// What the file holds.
#[derive(Default, Serialize, Deserialize)]
struct SavedMap {
    /// The group whose log has been applied. `map` may not show it, because a group's first map is
    /// made outside the log.
    group_nonce: u32,
    applied: u64,
    map: Arc<ClusterMap>,
}

impl MapApplier {
    /// Opens the replica in `dir`. Each map that it applies is offered to `copy`. It starts empty
    /// if the file belongs to another group, or is damaged.
    pub fn open(
        dir: &Path,
        group_nonce: u32,
        disk: &DiskMonitor,
        copy: CachedMap,
    ) -> Result<MapApplier> {
        let path = dir.join(FILE);
        let saved: SavedMap = match format7::read(&path) {
            Ok(saved) => saved.unwrap_or_default(),
            Err(error) if !is_damage(&error) => return Err(error.into()),
            Err(error) => {
                disk.note_damage(&format!("{} is damaged: {error}", path.display()));
                disk.set_aside(&path)?;
                SavedMap::default()
            }
        };
        let saved = if saved.group_nonce == group_nonce {
            saved
        } else {
            SavedMap { group_nonce, ..SavedMap::default() }
        };
        Ok(MapApplier {
            path,
            disk: disk.clone(),
            applied: watch::Sender::new(saved.state()),
            saved,
            copy,
        })
    }

    /// The map in the replica in `dir`, if there is an intact one.
    pub fn peek(dir: &Path) -> Option<Arc<ClusterMap>> {
        Some(format7::read::<SavedMap>(&dir.join(FILE)).ok()??.map)
    }

    /// The group nonce of the replica in `dir`, if there is an intact replica.
    pub fn group_nonce(dir: &Path) -> Option<u32> {
        Some(format7::read::<SavedMap>(&dir.join(FILE)).ok()??.group_nonce)
    }

    pub fn delete(dir: &Path) -> io::Result<()> {
        match fs::remove_file(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// What has been applied. All of it but the latest floors has been saved.
    pub fn subscribe(&self) -> watch::Receiver<AppliedMap> {
        self.applied.subscribe()
    }

    /// Applies the group's log. It ends only on an error.
    pub async fn run(mut self, group: &Group, mut events: Events) -> Result<()> {
        self.save(group)?;
        let mut next_check = Instant::now() + CHECK_INTERVAL;
        let mut has_unsaved_floors = false;
        loop {
            let Ok(event) = timeout_at(next_check, events.next()).await else {
                self.repair(group)?;
                if std::mem::take(&mut has_unsaved_floors) {
                    self.save(group)?;
                }
                next_check = Instant::now() + CHECK_INTERVAL;
                continue;
            };
            match event.context("the map's Raft group has stopped")? {
                Event::Committed(entries) => {
                    has_unsaved_floors = true;
                    entries.iter().for_each(|entry| has_unsaved_floors &= self.saved.apply(entry));
                    match has_unsaved_floors {
                        true => _ = self.applied.send_replace(self.saved.state()),
                        false => self.save(group)?,
                    }
                }
                Event::Export(export) => {
                    self.repair(group)?;
                    self.save(group)?;
                    let files = std::slice::from_ref(&self.path);
                    block_in_place(|| export.provide(self.saved.applied, files));
                }
                Event::Import(import) => {
                    let Ok(Some(fetched)) = state_file::read::<SavedMap>(&import.dir.join(FILE))
                    else {
                        continue;
                    };
                    if import.replaces || fetched.applied > self.saved.applied {
                        self.saved = fetched;
                        self.save(group)?;
                    }
                    import.done();
                }
            }
        }
    }

    /// Writes the file again if it has been damaged.
    fn repair(&self, group: &Group) -> Result<()> {
        let Err(error) = block_in_place(|| state_file::read::<SavedMap>(&self.path)) else {
            return Ok(());
        };
        if is_damage(&error) {
            self.disk.note_damage(&format!("{} is damaged: {error}", self.path.display()));
        }
        self.save(group)
    }

    fn save(&self, group: &Group) -> Result<()> {
        block_in_place(|| state_file::write(&self.path, &self.saved))?;
        group.checkpointed(self.saved.applied);
        // In this order, an only voter never finds its own copy ahead of its replica.
        self.applied.send_replace(self.saved.state());
        self.copy.offer_hint(self.saved.map.clone());
        Ok(())
    }
}

impl SavedMap {
    fn state(&self) -> AppliedMap {
        AppliedMap { index: self.applied, map: self.map.clone() }
    }

    /// Returns whether the entry only raises floors.
    fn apply(&mut self, entry: &Entry) -> bool {
        self.applied = entry.index;
        match MapEntry::decode(entry) {
            Some(MapEntry::Floors(RaiseFloors { epoch, floors })) => {
                Arc::make_mut(&mut self.map).record.raise_floors(epoch, &floors);
                return true;
            }
            Some(MapEntry::Map(map)) => self.map = map,
            None => {}
        }
        false
    }
}
