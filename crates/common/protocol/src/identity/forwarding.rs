//! How a store that has moved tells nodes that still call its old address.
//!
//! A database at new addresses takes a new cluster id, because it may be a copy. Nodes that are not
//! given those addresses must not follow it, unless it is certain that it is no copy. Nothing on a disk
//! can show that, since a clone of the disk has the same bytes. But the running kernel can: if the
//! store holds the lock on the very folder that it last ran in, that run has ended.
//!
//! Such a store remembers the ids that it had, and sends its address to the nodes that still have one
//! of them. They then meet it as if they had been configured with that address.
//!
//! The lock does not show that no copy has taken the store's place since. The nodes know that, because
//! each store announces its folder. They follow only the folder that they last heard from.

use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::{sleep, timeout};

use super::{ClusterId, ClusterIdentity, Sighting};
use crate::discovery::DescribeCluster;
use crate::store_addresses::StoreAddresses;
use crate::{Cluster, Member, Network, Router, requests};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const BOOT_ID_BYTES: usize = 36;
const INTERVAL: Duration = Duration::from_millis(500);
/// How long a node waits for an answer from the store's old address.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Names one folder at one path, until its machine restarts. No copy or clone has the same.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FolderFingerprint([u8; 32]);

/// A store's new address, for a node that has one of the ids that the store had before.
#[derive(Serialize, Deserialize)]
struct ForwardingAddress {
    store: Member,
    folder: Option<FolderFingerprint>,
    former_ids: Vec<ClusterId>,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum ForwardingReply {
    Noted,
    /// Another store, such as a restored one, has taken the sender's place under its former id.
    Replaced,
}

requests! {
    ForwardingAddress = 33 => ForwardingReply;
}

impl FolderFingerprint {
    /// There is none if the system does not tell boots apart, or keeps no birth times.
    pub fn of(dir: &Path) -> Option<FolderFingerprint> {
        let mut boot = [0; BOOT_ID_BYTES];
        File::open(BOOT_ID).ok()?.read_exact(&mut boot).ok()?;
        let about = dir.metadata().ok()?;
        // A copy may get the inode of a folder that has been deleted.
        let born = about.created().ok()?.duration_since(UNIX_EPOCH).ok();
        let hash = Sha256::new()
            .chain_update(boot)
            .chain_update(about.dev().to_le_bytes())
            .chain_update(about.ino().to_le_bytes())
            .chain_update(born.filter(|born| !born.is_zero())?.as_nanos().to_le_bytes())
            // A folder that was set aside for a restore is no longer the database.
            .chain_update(dir.canonicalize().ok()?.as_os_str().as_bytes());
        Some(FolderFingerprint(hash.finalize().into()))
    }
}

/// Adds a node's handler.
pub fn routes(router: Router, network: &Network, heard: &StoreAddresses) -> Router {
    let state = (network.clone(), heard.clone());
    router.allow_by_address::<ForwardingAddress>().request_with(&state, follow)
}

async fn follow(
    (network, heard): (Network, StoreAddresses),
    forwarding: ForwardingAddress,
) -> ForwardingReply {
    let ForwardingAddress { store, folder, former_ids } = forwarding;
    let Cluster { identity, stores, .. } = network.cluster();
    let is_former = |id: Option<ClusterId>| id.is_some_and(|id| former_ids.contains(&id));
    let own_id = identity.id().or_else(|| Some(identity.0.as_ref()?.saved.as_ref()?.id));
    if !is_former(own_id) || stores.iter().all(|known| known.name != store.name) {
        return ForwardingReply::Noted;
    }
    match timeout(PROBE_TIMEOUT, network.call(store.id(), &DescribeCluster)).await {
        Ok(Ok(description)) if is_former(description.id) => return ForwardingReply::Replaced,
        // This node may only have missed a restart of the machine, so the store does not give up.
        _ if heard.was_last_in_another_folder(&store, folder) => {}
        _ => {
            identity.0.iter().for_each(|me| me.superseded_ids.lock().clone_from(&former_ids));
            network.learn(&store);
        }
    }
    ForwardingReply::Noted
}

/// Sends the address of `me` to the nodes that need it, if it is such a store. It never returns.
pub async fn keep_forwarding(network: &Network, me: &Member) {
    let identity = &network.cluster().identity;
    // The two sides have different ids, so the store calls as a client does.
    let as_client = Cluster { identity: ClusterIdentity::default(), ..network.cluster().clone() };
    loop {
        sleep(INTERVAL).await;
        let Some(member) = &identity.0 else { continue };
        // A node must not follow to an id that a crash could make this store forget.
        let Some(id) = *member.durable_id.lock() else { continue };
        let mut former_ids = member.former_ids.lock().clone();
        former_ids.retain(|&former| former != id);
        if former_ids.is_empty() {
            continue;
        }
        let mut nodes = network.nodes();
        nodes.retain(|node| match network.sighting(node.id()) {
            Sighting::Member(theirs) => former_ids.contains(&theirs),
            Sighting::Unaffiliated => true,
            Sighting::Untried | Sighting::Unreachable => false,
        });
        let request =
            ForwardingAddress { store: me.clone(), folder: member.fingerprint, former_ids };
        let calls = nodes.iter().map(|node| Network::call_at(&as_client, &node.address, &request));
        let mut replies = join_all(calls).await.into_iter().flatten();
        if replies.any(|reply| reply == ForwardingReply::Replaced) {
            tracing::warn!("another store has taken this one's old place, and keeps the nodes");
            member.former_ids.lock().clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_folder_that_was_set_aside_and_the_one_in_its_place_have_other_fingerprints() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("store");
        let aside = parent.path().join("aside");
        fs::create_dir(&dir).unwrap();
        let original = FolderFingerprint::of(&dir);
        fs::write(dir.join("file"), "").unwrap();
        assert_eq!(FolderFingerprint::of(&dir), original);

        fs::rename(&dir, &aside).unwrap();
        fs::create_dir(&dir).unwrap();
        for other in [dir, aside] {
            assert!(FolderFingerprint::of(&other).is_none_or(|it| Some(it) != original));
        }
    }
}
