//! The database is put back to a backup.
//!
//! Every server keeps the disks that it had meanwhile among its backups. So a disk that is lost
//! afterwards may be replaced by one of either history.

use rand::random_range;

use super::FaultInjector;
use crate::cluster::Role;
use crate::event_log::{count, tell};
use crate::host::DiskImage;
use crate::model::ReferenceModel;

/// Every server's disk at one instant, and what the clients knew then.
pub struct Backup {
    disks: Vec<DiskImage>,
    model: ReferenceModel,
}

impl FaultInjector {
    /// The cluster must have been green since a disk was last lost.
    pub fn back_up(&self) -> Backup {
        tell!("every disk is backed up");
        let disks = self.servers.borrow().iter().map(|server| server.image()).collect();
        Backup { disks, model: self.shop.model() }
    }

    /// Puts the stores back, and leaves them down. The nodes run on, are killed, or go back too.
    /// No client may be running.
    pub fn restore(&self, backup: &Backup) {
        let nodes = ["run on", "run on", "restart", "go back too"][random_range(0..4)];
        tell!("the database is restored, and the nodes {nodes}");
        count("restores");
        *self.damaged.borrow_mut() = None;
        for (at, server) in self.servers.borrow_mut().iter_mut().enumerate() {
            // The abandoned history's last disk is the likeliest to outrank the others, so it is
            // drawn as often as all the earlier ones.
            let last = vec![server.image(); server.backups.len()];
            server.backups.extend(last);
            if server.role == Role::Store || nodes != "run on" {
                server.kill();
            }
            let goes_back = server.role == Role::Store || nodes == "go back too";
            if let Some(disk) = backup.disks.get(at).filter(|_| goes_back) {
                server.replace_disk(disk);
            }
        }
        self.shop.go_back_to(&backup.model);
    }
}
