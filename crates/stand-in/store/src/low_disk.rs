//! What the stores do when they are low on disk space.
//!
//! While a majority has space, a store without space abstains from the Raft group, and the others
//! continue without it. If all stores abstained, there would be no snapshots to search at, and no
//! way to delete anything. So when no majority has space, all stores take part, using their
//! reserved space, and the leader rejects any commit that would add a row.
//!
//! Each store decides for itself, from the others' latest reports. A brief disagreement costs only
//! a little reserved space or a little time.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use snapdex_disk::DiskMonitor;
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::status::DiskState;
use snapdex_protocol::{MemberId, Network};
use tokio::time::sleep;

use crate::replica::StoreReplica;

const INTERVAL: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(1);

/// Applies this policy as the state of the stores' disks changes. It never returns.
pub async fn handle_low_disk(
    me: MemberId,
    disk: DiskMonitor,
    replica: StoreReplica,
    network: Network,
) {
    let mut others = network.cluster().stores.clone();
    let majority = others.len() / 2 + 1;
    others.retain(|store| store.id() != me);
    loop {
        let mut reports = network.call_all(&others, &CheckDisk, TIMEOUT).await;
        let own_state = reports.entry(me).or_insert(disk.report()).state;
        let count = |state| reports.values().filter(|report| report.state == state).count();
        let majority_has_room = count(DiskState::Healthy) >= majority;
        replica.is_low_on_disk.store(!majority_has_room && count(DiskState::Low) > 0, Relaxed);
        replica.group.abstain(match own_state {
            DiskState::Healthy => false,
            DiskState::Low => majority_has_room,
            DiskState::Failed | DiskState::Damaged => true,
        });
        if replica.has_caught_up() {
            disk.note_caught_up().unwrap_or_else(|error| disk.fail(error.to_string()));
        }
        sleep(INTERVAL).await;
    }
}
