//! Disks that are lost, rolled back, damaged, slow, full or failing.
//!
//! The promises assume that at most a minority of any group loses synced data. So one store and one node
//! may lose data, and then no other until the cluster reports green health.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{random_bool, random_range};
use tokio::time::sleep;

use super::{FaultInjector, a_while};
use crate::cluster::{Role, Server};
use crate::event_log::{self, count, tell};
use crate::host::{self, DiskHealth, DiskImage, Machine};

const HEALTH_INTERVAL: Duration = Duration::from_millis(500);

impl FaultInjector {
    pub(super) async fn lose_disk(&self, victim: usize) {
        if self.damage(victim) {
            a_while().await;
            self.with(victim, Server::start);
        }
    }

    /// What the rejoin rule is for. One member falls behind; a second forgets what it acknowledged
    /// meanwhile; and the third, which alone has that, is out of reach.
    pub(super) async fn lose_disk_and_more(&self, victim: usize) {
        let role = self.with(victim, |server| server.role);
        let others: Vec<_> = self.of_role(role).into_iter().filter(|&at| at != victim).collect();
        let Some([behind, away]) = others.sample_array(&mut rand::rng()) else { return };
        self.isolate(behind).await;
        if self.damage(victim) {
            self.with(victim, Server::start);
            self.isolate(away).await;
        }
    }

    /// What pairing promises are for. The first server is away for long enough for the others to pair up.
    pub(super) async fn restart_while_down(&self, victim: usize) {
        let role = self.with(victim, |server| server.role);
        let others: Vec<_> = self.of_role(role).into_iter().filter(|&at| at != victim).collect();
        tell!("{} is killed, and others will restart", self.with(victim, |it| it.name.clone()));
        self.with(victim, Server::kill);
        for _ in 0..random_range(1..4) {
            sleep(Duration::from_millis(random_range(800..2500))).await;
            let Some(&other) = others.choose(&mut rand::rng()) else { break };
            if !(random_bool(0.5) && self.damage(other)) {
                self.with(other, Server::cut_power);
            }
            self.with(other, Server::start);
        }
        a_while().await;
        self.with(victim, Server::start);
    }

    /// Whether the assumption allows this server to lose data. If so, it counts as having lost some.
    pub(super) fn may_lose_data(&self, victim: usize) -> bool {
        let mut others = self.of_role(self.with(victim, |server| server.role));
        others.retain(|&other| other != victim);
        match &mut *self.damaged.borrow_mut() {
            Some(damaged) if !others.iter().any(|it| damaged.contains(it)) => {
                damaged.insert(victim)
            }
            _ => return false,
        };
        self.losses.update(|losses| losses + 1);
        true
    }

    /// Stops a server and harms its disk, if the assumption allows.
    pub(super) fn damage(&self, victim: usize) -> bool {
        if !self.may_lose_data(victim) {
            return false;
        }
        if self.founders < 3 && self.with(victim, |server| server.role) == Role::Node {
            event_log::allow_lost_indexes();
        }
        self.with(victim, |server| {
            server.kill();
            let image = if random_bool(0.25) { spoilt(server) } else { backup(server) };
            server.replace_disk(&image);
        });
        true
    }

    pub(super) async fn watch_health(self: Rc<Self>) {
        loop {
            let losses = self.losses.get();
            let is_clear = Some(BTreeSet::new());
            if *self.damaged.borrow() != is_clear
                && self.shop.is_green().await
                && self.losses.get() == losses
            {
                tell!("the cluster is green, so any disk may be lost");
                *self.damaged.borrow_mut() = is_clear;
            }
            sleep(HEALTH_INTERVAL).await;
        }
    }

    pub(super) async fn slow_disk(&self, victim: usize) {
        let machine = self.with(victim, |it| it.machine);
        let most_ms = 1 << random_range(4..10);
        tell!("{} takes up to {most_ms} ms to sync", self.with(victim, |it| it.name.clone()));
        host::with(|host| host.machine(machine).sync_micros = 1000..most_ms * 1000);
        a_while().await;
        host::with(|host| host.machine(machine).sync_micros = Machine::default().sync_micros);
    }

    pub(super) async fn sicken_disk(&self, victim: usize, sickness: DiskHealth) {
        let set = |health| {
            self.with(victim, |server| {
                tell!("the disk of {} is {health:?}", server.name);
                host::with(|host| host.machine(server.machine).disk = health);
            })
        };
        set(sickness);
        a_while().await;
        set(DiskHealth::Sound);
    }
}

fn backup(server: &Server) -> DiskImage {
    let number = random_range(0..server.backups.len());
    tell!("{} loses its disk, and gets backup {number} (0 is empty)", server.name);
    count(if number == 0 { "empty disks" } else { "older disks" });
    server.backups[number].clone()
}

/// Its present disk, with one file changed or cut short.
fn spoilt(server: &Server) -> DiskImage {
    let mut image = server.image();
    let mut files = image.files();
    // A folder whose identity is gone is refused, by design, and only its spare may be left.
    files.retain(|(path, _)| !path.ends_with("identity.spare"));
    if let Some((path, bytes)) = files.choose_mut(&mut rand::rng()) {
        let at = random_range(0..bytes.len());
        tell!("{} has {} damaged at byte {at}", server.name, path.display());
        count("damaged files");
        if random_bool(0.5) { bytes[at] ^= 1 << random_range(0..8) } else { bytes.truncate(at) }
    }
    image
}
