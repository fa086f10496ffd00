//! A member's data folder.
//!
//! A process uses a folder only if it is empty, or if its identity file names this member, this
//! cluster and a format that it can read. The folder is then locked for as long as the process lives.
//!
//! A folder of an earlier format is marked with the present one at once, so that the release that
//! wrote it refuses it from then on. The mark also names the earlier format, until the caller has
//! migrated the files. So a migration that is cut short is run again at the next start.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{Cluster, read_checksummed, write_atomically, write_checksummed};

/// The version of the folder's layout.
const FORMAT: u32 = 11;
/// The earliest format that can be migrated.
const OLDEST_FORMAT: u32 = 6;
const IDENTITY: &str = "identity.json";
/// A copy with a checksum. No peer can restore a folder's identity, so each file repairs the other.
const SPARE_IDENTITY: &str = "identity.spare";

/// A folder that this process holds.
#[derive(Debug)]
pub struct DataFolder {
    path: PathBuf,
    identity: FolderIdentity,
    _lock: File,
}

/// Why a folder cannot be used. It has not been changed.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the folder {}: {reason}", path.display())]
pub struct FolderError {
    path: PathBuf,
    reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct FolderIdentity {
    format: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    migrating_from: Option<u32>,
    cluster: String,
    member: String,
    /// For a store, the names of all the stores. Majorities are counted among these, so they must
    /// not change.
    stores: Vec<String>,
}

impl DataFolder {
    /// Takes `path` for the member called `name`, making it if need be, and writes `pid` in it.
    pub fn claim(path: &Path, cluster: &Cluster, name: &str) -> Result<DataFolder, FolderError> {
        claim(path, FolderIdentity::new(cluster, name))
            .map_err(|error| FolderError { path: path.into(), reason: error.to_string() })
    }

    /// Where the folder is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The earlier format that its files were in when it was claimed. They may be partly migrated.
    pub fn migrating_from(&self) -> Option<u32> {
        self.identity.migrating_from
    }

    /// Records that the files are in the present format. The migration must be durable by now.
    pub fn finish_migration(&self) -> io::Result<()> {
        if self.migrating_from().is_none() {
            return Ok(());
        }
        write_identity(
            &self.path,
            &FolderIdentity { migrating_from: None, ..self.identity.clone() },
        )
    }
}

fn claim(path: &Path, mut identity: FolderIdentity) -> io::Result<DataFolder> {
    fs::create_dir_all(path)?;
    let lock = File::open(path)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => {
            io::Error::other("another process is using it; stop that one, or give another --dir")
        }
        TryLockError::Error(error) => error,
    })?;
    match read_checksummed(&path.join(SPARE_IDENTITY)).or_else(|_| fs::read(path.join(IDENTITY))) {
        Ok(text) => {
            let found = identity.check(&text).map_err(io::Error::other)?;
            if found.format == FORMAT {
                identity.migrating_from = found.migrating_from;
                repair_identity(path, &text);
            } else {
                identity.migrating_from = Some(found.format);
                write_identity(path, &identity)?;
            }
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            expect_empty(path)?;
            write_identity(path, &identity)?;
            File::open(path.join(".."))?.sync_all()?;
        }
        Err(error) => return Err(error),
    }
    if let Err(error) = make_private(&lock) {
        tracing::warn!("other users may be able to read {}: {error}", path.display());
    }
    let file = path.join("pid");
    let pid = format!("{}\n", std::process::id());
    // On a full disk, overwriting the old file may be the only way to get a block. If that fails
    // too, the process should still start and report the problem.
    let _ = write_atomically(&file, pid.as_bytes()).or_else(|_| fs::write(&file, &pid));
    Ok(DataFolder { path: path.into(), identity, _lock: lock })
}

/// Keeps the machine's other users from everything in a folder. Only its owner can do that, and a
/// mounted volume may have another.
fn make_private(folder: &File) -> io::Result<()> {
    match folder.metadata()?.permissions().mode() {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => folder.set_permissions(Permissions::from_mode(mode & !0o077)),
    }
}

fn write_identity(path: &Path, identity: &FolderIdentity) -> io::Result<()> {
    let text = serde_json::to_vec_pretty(identity)?;
    // The spare is written first, because its checksum shows whether it is intact if a crash leaves
    // it alone.
    write_checksummed(&path.join(SPARE_IDENTITY), &text)?;
    write_atomically(&path.join(IDENTITY), &text)
}

/// One intact file is enough to go on with, so a failure here can wait for the next start.
fn repair_identity(path: &Path, text: &[u8]) {
    let plain = path.join(IDENTITY);
    let spare = path.join(SPARE_IDENTITY);
    if fs::read(&plain).ok().as_deref() != Some(text) {
        tracing::warn!("{} is damaged, and is written again from its spare", plain.display());
        let _ = write_atomically(&plain, text);
    }
    if read_checksummed(&spare).is_err() {
        let _ = write_checksummed(&spare, text);
    }
}

fn expect_empty(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        let harmless = [SPARE_IDENTITY, "identity.spare.new", "pid", "lost+found"];
        if !harmless.iter().any(|harmless| name == *harmless) {
            return Err(io::Error::other(format!(
                "it holds {} but no {IDENTITY}, so it is not Snapdex's; give an empty folder",
                name.display()
            )));
        }
    }
    Ok(())
}

impl FolderIdentity {
    fn new(cluster: &Cluster, member: &str) -> Self {
        let mut stores: Vec<String> = cluster.stores.iter().map(|m| m.name.clone()).collect();
        stores.sort();
        FolderIdentity {
            format: FORMAT,
            migrating_from: None,
            cluster: cluster.name.clone(),
            member: member.into(),
            stores: if stores.iter().any(|store| store == member) { stores } else { Vec::new() },
        }
    }

    /// Returns the identity of a folder that this member may use.
    fn check(&self, found: &[u8]) -> Result<FolderIdentity, String> {
        #[derive(Deserialize)]
        struct FormatHeader {
            format: u32,
        }
        let damaged = |error| {
            format!("{IDENTITY} is damaged ({error}); empty the folder to refill it from its peers")
        };
        let FormatHeader { format } = serde_json::from_slice(found).map_err(damaged)?;
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
            return Err(format!(
                "it has format version {format}, and this release reads {FORMAT}; \
                 run the release that wrote it"
            ));
        }
        let found: FolderIdentity = serde_json::from_slice(found).map_err(damaged)?;
        if (&found.cluster, &found.member) != (&self.cluster, &self.member) {
            return Err(format!(
                "it belongs to {} of cluster {}, not to {} of cluster {}; check --dir",
                found.member, found.cluster, self.member, self.cluster
            ));
        }
        if found.stores != self.stores {
            return Err(format!(
                "its cluster was made with the stores {}; \
                 their addresses may change, but the stores may not",
                found.stores.join(", ")
            ));
        }
        if format == OLDEST_FORMAT && found.stores.is_empty() {
            return Err(format!(
                "it is a node's folder of format version {format}, and this release reads {FORMAT}; \
                 empty it, keep the stores' folders, and have the indexes rebuilt from their tables"
            ));
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    fn cluster(name: &str, stores: &[&str]) -> Cluster {
        let member = |name: &&str| Member { name: name.to_string(), address: String::new() };
        Cluster {
            name: name.into(),
            secret: [7; 32].into(),
            identity: Default::default(),
            nodes: vec![],
            stores: stores.iter().map(member).collect(),
        }
    }

    fn refusal(path: &Path, cluster: &Cluster, name: &str) -> String {
        DataFolder::claim(path, cluster, name).unwrap_err().to_string()
    }

    #[test]
    fn a_folder_serves_one_member_of_one_cluster() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path();
        let ours = cluster("shop", &["a", "b"]);
        let held = DataFolder::claim(path, &ours, "a").unwrap();
        assert!(refusal(path, &ours, "a").contains("another process"));
        drop(held);

        assert!(refusal(path, &ours, "b").contains("belongs to a"));
        assert!(refusal(path, &cluster("bank", &["a", "b"]), "a").contains("cluster shop"));
        assert!(refusal(path, &cluster("shop", &["a"]), "a").contains("stores may not"));
        DataFolder::claim(path, &cluster("shop", &["b", "a"]), "a").unwrap();
    }

    #[test]
    fn a_first_start_that_was_cut_short_and_then_damaged_is_begun_again() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path();
        let ours = cluster("shop", &["a"]);
        fs::create_dir(path.join("identity.spare.new")).unwrap();
        assert!(DataFolder::claim(path, &ours, "a").is_err() && !path.join(IDENTITY).exists());
        fs::remove_dir(path.join("identity.spare.new")).unwrap();
        fs::write(path.join(SPARE_IDENTITY), "damaged").unwrap();
        DataFolder::claim(path, &ours, "a").unwrap();
    }

    #[test]
    fn a_migration_is_due_at_every_start_until_it_is_finished() {
        let dir = tempfile::tempdir().unwrap();
        let ours = cluster("shop", &["a"]);
        let old = FolderIdentity { format: 7, ..FolderIdentity::new(&ours, "a") };
        write_identity(dir.path(), &old).unwrap();
        let claim = || DataFolder::claim(dir.path(), &ours, "a").unwrap();
        for _ in 0..2 {
            assert_eq!(claim().migrating_from(), Some(7));
            let marked = fs::read(dir.path().join(IDENTITY)).unwrap();
            assert_eq!(old.check(&marked).unwrap().format, FORMAT);
        }
        claim().finish_migration().unwrap();
        assert_eq!(claim().migrating_from(), None);
    }

    #[test]
    fn a_foreign_folder_is_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path();
        let ours = cluster("shop", &["a"]);
        fs::write(path.join("thesis.tex"), "").unwrap();
        assert!(refusal(path, &ours, "a").contains("not Snapdex's"));
        fs::write(path.join(IDENTITY), r#"{"format": 99}"#).unwrap();
        assert!(refusal(path, &ours, "a").contains("format version 99"));
        assert_eq!(fs::read_dir(path).unwrap().count(), 2);
    }
}
