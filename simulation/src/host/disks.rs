//! Tracks which data would survive a power cut.
//!
//! Files are real, in a temporary folder that plays the part of the page cache. This module records what
//! each fsync has made durable: a file's length, or a folder's entries. An fsync covers what existed when
//! the call began, and takes effect when it returns. Nothing more is assumed, so a synced file is lost if
//! its folder was never synced.
//!
//! A length is enough because the product only appends. An overwrite of synced bytes would go unnoticed.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rand::RngExt;
use tokio::sync::watch;

use super::{MachineId, SimulatedOs, with};

static FOLDER_SYNCS: LazyLock<watch::Sender<MachineId>> =
    LazyLock::new(|| watch::Sender::new(MachineId(0)));

/// A file or a folder, with all that is in it.
#[derive(Clone)]
pub enum DiskImage {
    File { inode: u64, bytes: Vec<u8> },
    Folder(BTreeMap<OsString, DiskImage>),
}

#[derive(Default)]
pub struct Disks {
    /// Every file and folder that has been synced, or named in a synced folder.
    inodes: BTreeMap<u64, Inode>,
    aliases: BTreeMap<u64, u64>,
    /// For each file that a power cut has written anew, the inode that it stands for.
    originals: BTreeMap<u64, u64>,
}

struct Inode {
    /// Keeps its contents when it is deleted, as a disk may.
    held: File,
    synced: InodeContents,
    /// How many fsyncs of it have begun, and which of them `synced` is from.
    syncs: u64,
    synced_by: u64,
}

#[derive(Clone)]
enum InodeContents {
    Bytes(u64),
    Names(BTreeMap<OsString, u64>),
}

/// What an fsync that is under way will have made durable.
pub struct PendingFsync {
    inode: u64,
    number: u64,
    contents: InodeContents,
}

/// Waits until some machine begins to sync a folder, as every checkpoint and every install does.
pub async fn next_folder_sync() -> MachineId {
    let mut syncs = FOLDER_SYNCS.subscribe();
    let _ = syncs.changed().await;
    *syncs.borrow()
}

impl PendingFsync {
    pub fn announce(&self) {
        if let InodeContents::Names(_) = self.contents {
            FOLDER_SYNCS.send_replace(with(|host| host.current_machine()));
        }
    }
}

impl DiskImage {
    pub fn empty() -> DiskImage {
        DiskImage::Folder(BTreeMap::new())
    }

    /// Every file in it that is not empty, with its path.
    pub fn files(&mut self) -> Vec<(PathBuf, &mut Vec<u8>)> {
        let DiskImage::Folder(names) = self else { return Vec::new() };
        let mut files = Vec::new();
        for (name, image) in names {
            let name = Path::new(name);
            match image {
                DiskImage::File { bytes, .. } if bytes.is_empty() => {}
                DiskImage::File { bytes, .. } => files.push((name.into(), bytes)),
                folder => files.extend(folder.files().into_iter().map(|(p, b)| (name.join(p), b))),
            }
        }
        files
    }
}

impl Disks {
    /// A number for an inode that is the same in every run, which the real one is not.
    pub fn alias(&mut self, inode: u64) -> u64 {
        let next = self.aliases.len() as u64 + 1;
        *self.aliases.entry(self.original(inode)).or_insert(next)
    }

    fn original(&self, inode: u64) -> u64 {
        self.originals.get(&inode).copied().unwrap_or(inode)
    }

    pub fn begin_sync(&mut self, file: RawFd) -> io::Result<PendingFsync> {
        self.promise(&path_of(file))
    }

    /// An fsync that began earlier may end later, and takes nothing back.
    pub fn end_sync(&mut self, PendingFsync { inode, number, contents }: PendingFsync) {
        if let Some(inode) = self.inodes.get_mut(&inode).filter(|inode| inode.synced_by < number) {
            (inode.synced, inode.synced_by) = (contents, number);
        }
    }

    fn promise(&mut self, path: &Path) -> io::Result<PendingFsync> {
        let inode = self.hold(path)?;
        self.inodes.entry(inode).and_modify(|inode| inode.syncs += 1);
        Ok(PendingFsync {
            inode,
            number: self.inodes[&inode].syncs,
            contents: self.present(inode)?,
        })
    }

    fn hold(&mut self, path: &Path) -> io::Result<u64> {
        let about = fs::metadata(path)?;
        if let Entry::Vacant(place) = self.inodes.entry(about.ino()) {
            let synced = if about.is_dir() {
                InodeContents::Names(BTreeMap::new())
            } else {
                InodeContents::Bytes(0)
            };
            place.insert(Inode { held: File::open(path)?, synced, syncs: 0, synced_by: 0 });
        }
        Ok(about.ino())
    }

    fn present(&mut self, inode: u64) -> io::Result<InodeContents> {
        let Inode { held, synced, .. } = &self.inodes[&inode];
        if let InodeContents::Bytes(_) = synced {
            return Ok(InodeContents::Bytes(held.metadata()?.len()));
        }
        let mut names = BTreeMap::new();
        for entry in fs::read_dir(path_of(held.as_raw_fd()))? {
            let entry = entry?;
            let is_held = self.inodes.contains_key(&entry.ino());
            let inode = if is_held { entry.ino() } else { self.hold(&entry.path())? };
            names.insert(entry.file_name(), inode);
        }
        Ok(InodeContents::Names(names))
    }

    fn write(&mut self, path: &Path, image: &DiskImage) -> io::Result<()> {
        match image {
            DiskImage::File { bytes, .. } => fs::write(path, bytes)?,
            DiskImage::Folder(names) => {
                fs::create_dir(path)?;
                names.iter().try_for_each(|(name, image)| self.write(&path.join(name), image))?;
            }
        }
        self.promise(path).map(|promise| self.end_sync(promise))
    }

    /// Like `write`, over what is there. Files keep their aliases, and so their birth times.
    fn overwrite(&mut self, path: &Path, image: &DiskImage) -> io::Result<()> {
        match (image, fs::metadata(path)) {
            (DiskImage::Folder(names), Ok(about)) if about.is_dir() => {
                for entry in fs::read_dir(path)? {
                    let entry = entry?;
                    if !names.contains_key(&entry.file_name()) {
                        remove(&entry.path());
                    }
                }
                names
                    .iter()
                    .try_for_each(|(name, image)| self.overwrite(&path.join(name), image))?;
            }
            (DiskImage::Folder(_), _) => {
                remove(path);
                fs::create_dir(path)?;
                return self.overwrite(path, image);
            }
            (DiskImage::File { inode, bytes }, _) => {
                remove(path);
                fs::write(path, bytes)?;
                self.originals.insert(fs::metadata(path)?.ino(), self.original(*inode));
            }
        }
        self.promise(path).map(|promise| self.end_sync(promise))
    }
}

impl SimulatedOs {
    /// What a power cut now might leave of `folder`: all that is synced, and perhaps some more.
    pub fn image(&mut self, folder: &Path) -> DiskImage {
        let luck = [0.0, 0.0, 0.5, 0.9][self.random.random_range(0..4)];
        let image = self.disks.hold(folder).and_then(|inode| self.survivor(inode, luck));
        image.expect("the scratch folder can be read")
    }

    /// Makes `folder` hold `image` and nothing else, durably.
    pub fn restore(&mut self, folder: &Path, image: &DiskImage) {
        let _ = fs::remove_dir_all(folder);
        self.disks.write(folder, image).expect("the scratch folder can be written");
    }

    /// Leaves `folder` as a power cut would. It is not a copy of what it was.
    pub fn drop_unsynced(&mut self, folder: &Path) {
        let image = self.image(folder);
        self.disks.overwrite(folder, &image).expect("the scratch folder can be written");
    }

    fn survivor(&mut self, inode: u64, luck: f64) -> io::Result<DiskImage> {
        let is_lucky = self.random.random_bool(luck);
        let synced = self.disks.inodes[&inode].synced.clone();
        let present = self.disks.present(inode)?;
        match (synced, present) {
            (InodeContents::Bytes(synced), InodeContents::Bytes(written)) => {
                let least = synced.min(written);
                let most = if is_lucky { written } else { least };
                let mut bytes = vec![0; self.random.random_range(least..=most) as usize];
                self.disks.inodes[&inode].held.read_exact_at(&mut bytes, 0)?;
                Ok(DiskImage::File { inode, bytes })
            }
            (InodeContents::Names(synced), InodeContents::Names(present)) => {
                let names = if is_lucky { present } else { synced }.into_iter();
                let images = names.map(|(name, inode)| Ok((name, self.survivor(inode, luck)?)));
                images.collect::<io::Result<_>>().map(DiskImage::Folder)
            }
            _ => unreachable!("an inode that is held stays what it is"),
        }
    }
}

fn remove(path: &Path) {
    let _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
}

fn path_of(file: RawFd) -> PathBuf {
    format!("/proc/self/fd/{file}").into()
}
