//! What this data directory is to the cluster.
//!
//! The cluster's map knows a server by its address and the id of its folder. A base backup or a copy
//! at another address draws a new id, so it is never taken for its original.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::record::FolderId;
use snapdex_protocol::state_file;
use snapdex_relay::wal_history::WalHistory;

use crate::spool;
use crate::waiver::Waiver;

/// The extension's own files are in here.
pub const DIR: &str = "snapdex";
const FILE: &str = "snapdex/folder";

#[derive(Clone, Serialize, Deserialize)]
pub struct Folder {
    pub id: FolderId,
    /// The address in `snapdex.store` for which the id was drawn.
    address: Option<String>,
    pub attachment: Attachment,
    /// Whether the server has been a standby since a relay last began a feed.
    pub was_standby: bool,
    /// As of the last nonce that it logged or replayed. Only a promotion uses this copy.
    pub history: WalHistory,
}

/// What the server does as a primary.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attachment {
    /// It calls nobody, and takes writes with all its indexes stale.
    Detached,
    /// As a standby it has asked to be enrolled, and has not heard that it was. It claims the epoch.
    Applied,
    /// It claims the epoch.
    Attached,
}

impl Folder {
    /// Notes how the server is being started. The postmaster calls this before recovery removes the
    /// files that tell.
    pub fn note_start() -> io::Result<()> {
        let exists = |name| Path::new(name).exists();
        let is_standby = exists("standby.signal");
        if exists("backup_label") || (exists("recovery.signal") && !is_standby) {
            spool::make_folder()?;
            NodeDiscovery::forget_map(Path::new(DIR))?;
            return Folder { was_standby: is_standby, ..Folder::new(Attachment::Detached)? }.save();
        }
        match Folder::read()? {
            Some(folder) if is_standby && !folder.was_standby => {
                Folder { was_standby: true, ..folder }.save()
            }
            None if is_standby => {
                spool::make_folder()?;
                Folder { was_standby: true, ..Folder::new(Attachment::Detached)? }.save()
            }
            _ => Ok(()),
        }
    }

    /// The folder of the server at `address`.
    pub fn open(address: &str) -> io::Result<Folder> {
        let mut folder = Folder::read()?.map_or_else(|| Folder::new(Attachment::Attached), Ok)?;
        if folder.address.as_deref() != Some(address) {
            if folder.address.is_some() {
                NodeDiscovery::forget_map(Path::new(DIR))?;
                folder.id = FolderId(random()?);
                // A standby has never been enrolled under this id.
                if folder.was_standby {
                    folder.attachment = Attachment::Detached;
                }
            }
            folder.address = Some(address.into());
            folder.save()?;
        }
        if folder.was_detached_by_earlier_release() {
            // It is now as `detach` would leave it today, with nobody's word that it is the only primary.
            Waiver::save(Some(Waiver::WhileAlone))?;
            folder.update(|it| it.attachment = Attachment::Attached)?;
        }
        Ok(folder)
    }

    /// Earlier releases had `detach` mark a server as a backup is marked. But no map enrols a backup's id.
    fn was_detached_by_earlier_release(&self) -> bool {
        self.attachment == Attachment::Detached && !self.was_standby && {
            let record = NodeDiscovery::known_map(Path::new(DIR)).record;
            record.holder.iter().chain(&record.standbys).any(|it| it.folder == self.id)
        }
    }

    /// Makes a change, durably.
    pub fn update(&mut self, change: impl FnOnce(&mut Folder)) -> io::Result<()> {
        let mut changed = self.clone();
        change(&mut changed);
        changed.save().map(|()| *self = changed)
    }

    fn new(attachment: Attachment) -> io::Result<Folder> {
        let id = FolderId(random()?);
        Ok(Folder {
            id,
            address: None,
            attachment,
            was_standby: false,
            history: Default::default(),
        })
    }

    /// A damaged file counts as none. The server then has a new id, and needs `snapdex adopt`.
    fn read() -> io::Result<Option<Folder>> {
        match state_file::read(Path::new(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
            read => read,
        }
    }

    fn save(&self) -> io::Result<()> {
        state_file::write(Path::new(FILE), self)
    }
}

pub fn random() -> io::Result<u64> {
    getrandom::u64().map_err(|error| io::Error::other(error.to_string()))
}
