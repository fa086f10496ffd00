//! Injects random faults. Each begins, lasts a while and ends, and any of them may overlap.

mod addresses;
mod disks;
mod narrow_links;
mod network_faults;
mod persistent;
mod restores;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use reqwest::Method;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::clients::SharedClientState;
use crate::cluster::{Role, Server};
use crate::event_log::{count, tell};
use crate::host::{self, DiskHealth, Machine, NetworkConditions};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    Kill,
    PowerCut,
    /// Every machine loses power at once.
    Blackout,
    /// An empty disk, an older one, or one with a damaged file.
    LostDisk,
    /// The same, while a second machine of the same kind is down or cut off.
    LostDiskAndMore,
    /// One server is killed. While it is down, the others of its kind restart, perhaps on lost disks.
    RestartWhileDown,
    /// Two nodes come back empty while a third is behind. The storm has only one lost disk in its place.
    TwoLostDisks,
    Pause,
    /// From the other servers; clients can still reach it.
    Isolation,
    /// Some links fail, each in one direction.
    OneWayCuts,
    /// A node loses its links with the stores, or a store with the nodes, and keeps the others.
    PartialCut,
    /// All that one machine sends is late.
    SlowLink,
    /// Ports have little bandwidth, and large rows are written.
    NarrowLinks,
    BadNetwork,
    SlowDisk,
    NearlyFullDisk,
    FailingDisk,
    ClockJump,
    /// A new node starts.
    Join,
    Drain,
    /// A node is killed and removed, and later comes back as a new one.
    Removal,
    /// The database goes back to a backup, between two more storms. A storm has a lost disk in its place.
    Restore,
    /// One store is taken to another address.
    MoveStore,
    /// A copy of the stores runs at other addresses, and tries to write.
    StrayCopy,
    /// A copy of the stores is adopted, before one more storm in which the old ones run on. A storm has
    /// a stray copy in its place.
    Adoption,
    /// The index is dropped much more often than the operator usually does that.
    DropIndex,
}

/// The servers, and what has been done to them.
pub struct FaultInjector {
    shop: Rc<SharedClientState>,
    /// Those that have ever been started.
    servers: RefCell<Vec<Server>>,
    joiners: RefCell<Vec<Server>>,
    /// Those that have lost a disk since the cluster was last green; `None` until it first is.
    damaged: RefCell<Option<BTreeSet<usize>>>,
    /// How many disks have been lost.
    losses: Cell<u64>,
    /// How many nodes founded the cluster.
    founders: usize,
    /// The highest number that a machine has been given.
    last_machine: Cell<u8>,
    /// It is held while a stray copy runs.
    stray_copy: tokio::sync::Mutex<()>,
}

impl FaultInjector {
    pub fn new(
        shop: Rc<SharedClientState>,
        servers: Vec<Server>,
        joiners: Vec<Server>,
    ) -> Rc<FaultInjector> {
        let (damaged, losses, stray_copy) = Default::default();
        Rc::new(FaultInjector {
            founders: servers.iter().filter(|server| server.role == Role::Node).count(),
            last_machine: Cell::new((servers.len() + joiners.len()) as u8),
            stray_copy,
            shop,
            servers: servers.into(),
            joiners: joiners.into(),
            damaged,
            losses,
        })
    }

    /// Causes faults of the given kinds until it is dropped.
    pub async fn rage(self: Rc<Self>, kinds: &[Fault], mean_gap: Duration) {
        let mut faults = JoinSet::new();
        faults.spawn_local(self.clone().watch_health());
        loop {
            sleep(mean_gap.mul_f64(random_range(0.0..2.0))).await;
            self.with(self.victim(), |server| server.backups.push(server.image()));
            let storm = self.clone();
            let fault = *kinds.choose(&mut rand::rng()).expect("some");
            faults.spawn_local(async move { storm.cause(fault).await });
        }
    }

    /// Ends every fault, and starts every server that is not running.
    pub fn calm(&self) {
        host::with(|host| *host.conditions() = NetworkConditions::default());
        for server in self.servers.borrow_mut().iter_mut() {
            host::with(|host| *host.machine(server.machine) = Machine::default());
            server.start();
        }
    }

    async fn cause(&self, fault: Fault) {
        let victim = self.aim().await;
        count("faults");
        match fault {
            Fault::Kill => self.stop(victim, "is killed", Server::kill).await,
            Fault::PowerCut => self.stop(victim, "loses power", Server::cut_power).await,
            Fault::Pause => self.stop(victim, "is paused", |server| server.pause()).await,
            Fault::Blackout => self.black_out(victim).await,
            Fault::LostDisk | Fault::TwoLostDisks | Fault::Restore => self.lose_disk(victim).await,
            Fault::LostDiskAndMore => self.lose_disk_and_more(victim).await,
            Fault::RestartWhileDown => self.restart_while_down(victim).await,
            Fault::Isolation => self.isolate(victim).await,
            Fault::OneWayCuts => {
                self.cut(self.links().filter(|_| random_bool(0.2)).collect()).await
            }
            Fault::PartialCut => self.cut(self.links_to_other_role(victim)).await,
            Fault::SlowLink => self.slow_link(victim).await,
            Fault::NarrowLinks => self.narrow_link(victim).await,
            Fault::BadNetwork => network_faults::spoil_network().await,
            Fault::SlowDisk => self.slow_disk(victim).await,
            Fault::NearlyFullDisk => self.sicken_disk(victim, DiskHealth::NearlyFull).await,
            Fault::FailingDisk => self.sicken_disk(victim, DiskHealth::Failing).await,
            Fault::ClockJump => self.jump_clock(victim),
            Fault::Join => self.begin_one(),
            Fault::Drain => self.drain(self.any_node()).await,
            Fault::MoveStore => self.move_store().await,
            Fault::StrayCopy | Fault::Adoption => self.run_stray_copy().await,
            Fault::DropIndex => self.shop.drop_index_aside().await,
            Fault::Removal => self.remove(self.any_node()).await,
        }
    }

    /// Picks a victim, and a moment. Most moments are idle, so it often waits for a busy one.
    async fn aim(&self) -> usize {
        let victim = match random_range(0..3) {
            0 => return self.victim(),
            1 => self.shop.committing.notified().map(|()| self.victim()).await,
            _ => {
                let machine = host::next_folder_sync().await;
                self.servers.borrow().iter().position(|it| it.machine == machine).unwrap_or(0)
            }
        };
        let most_ms = 1 << random_range(0..6);
        sleep(Duration::from_millis(random_range(0..most_ms))).await;
        victim
    }

    /// Any server, but most often the store that leads.
    fn victim(&self) -> usize {
        let any = random_range(0..self.servers.borrow().len());
        if random_bool(0.3) { self.shop.leading_store.get() } else { any }
    }

    fn with<T>(&self, at: usize, action: impl FnOnce(&mut Server) -> T) -> T {
        action(&mut self.servers.borrow_mut()[at])
    }

    async fn stop(&self, victim: usize, how: &str, stop: impl FnOnce(&mut Server)) {
        self.with(victim, |server| {
            tell!("{} {how}", server.name);
            stop(server);
        });
        a_while().await;
        self.with(victim, |server| {
            tell!("{} is back", server.name);
            server.start();
        });
    }

    async fn black_out(&self, victim: usize) {
        tell!("every machine loses power");
        count("blackouts");
        self.servers.borrow_mut().iter_mut().for_each(Server::cut_power);
        if random_bool(0.3) {
            self.damage(victim);
        }
        let servers = self.servers.borrow().len();
        for at in (0..servers).map(|step| (victim + step) % servers) {
            sleep(Duration::from_millis(random_range(0..150))).await;
            self.with(at, Server::start);
        }
    }

    fn of_role(&self, role: Role) -> Vec<usize> {
        let servers = self.servers.borrow();
        (0..servers.len()).filter(|&at| servers[at].role == role).collect()
    }

    /// Starts a node that has yet to join, if there is one.
    fn begin_one(&self) {
        let Some(mut joiner) = self.joiners.borrow_mut().pop() else { return };
        count("nodes joined");
        joiner.start();
        self.shop.add_node(joiner.address());
        self.servers.borrow_mut().push(joiner);
    }

    fn any_node(&self) -> usize {
        *self.of_role(Role::Node).choose(&mut rand::rng()).expect("there are nodes")
    }

    async fn drain(&self, node: usize) {
        let path = format!("/_nodes/{}/drain", self.with(node, |node| node.name.clone()));
        self.shop.change_roster(Method::PUT, &path, Value::Null).await;
        a_while().await;
        self.shop.change_roster(Method::DELETE, &path, Value::Null).await;
    }

    async fn remove(&self, node: usize) {
        let path = format!("/_nodes/{}", self.with(node, |node| node.name.clone()));
        let removal = self.shop.change_roster(Method::DELETE, &path, Value::Null);
        tokio::join!(self.stop(node, "is killed, to be removed", Server::kill), removal);
    }

    fn jump_clock(&self, victim: usize) {
        let machine = self.with(victim, |it| it.machine);
        let seconds = random_range(-86_400..86_400);
        tell!("the calendar of {} is {seconds} s out", self.with(victim, |it| it.name.clone()));
        host::with(|host| host.machine(machine).skew_seconds = seconds);
    }
}

/// As often as not, too short for anyone to notice.
async fn a_while() {
    let most_ms = [100, 1000, 3000, 6000][random_range(0..4)];
    sleep(Duration::from_millis(random_range(0..most_ms))).await;
}
