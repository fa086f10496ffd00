//! Stores at other addresses: one that moves, a stray copy of them all, and a copy that is adopted
//! while the database that it deposes lives on.
//!
//! A database that the cluster does not follow is given rows that no client has written. The model
//! fails the seed if any answer shows them.

use std::rc::Rc;
use std::time::Duration;

use rand::random_bool;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::{Fault, FaultInjector, a_while};
use crate::cluster::{Role, Server};
use crate::event_log::{self, count, tell};
use crate::host::MachineId;

/// Long enough for the stores to have ended every transaction of the clients that have gone.
const QUIET: Duration = Duration::from_secs(2);
/// For this long, faults may keep an adoption from completing.
const ADOPTION_STORM: Duration = Duration::from_secs(6);
const ADOPTION_FAULT_GAP: Duration = Duration::from_millis(500);

/// Stores that are not the cluster's. They are killed when this is dropped.
pub struct Strays(Vec<Server>);

impl Drop for Strays {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(Server::kill);
    }
}

impl FaultInjector {
    /// One store's folder is taken to another machine. The other stores are told when they next start.
    pub(super) async fn move_store(&self) {
        let store = *self.of_role(Role::Store).choose(&mut rand::rng()).expect("there are stores");
        // Two moves that the map has not recorded may need an operator, like two lost disks.
        if !self.may_lose_data(store) {
            return;
        }
        count("stores moved");
        let machine = self.spare_machine();
        self.with(store, |server| {
            tell!("{} moves to machine {}", server.name, machine.0);
            server.kill();
            server.machine = machine;
        });
        self.publish_stores();
        a_while().await;
        self.with(store, Server::start);
    }

    /// A copy of the stores runs for a while at other addresses, and is given the cluster's nodes.
    pub(super) async fn run_stray_copy(&self) {
        let Ok(_one_at_a_time) = self.stray_copy.try_lock() else { return };
        count("stray copies");
        let mut strays = Strays(self.copy_stores());
        strays.0.iter_mut().for_each(Server::start);
        let addresses = Vec::from_iter(strays.0.iter().map(Server::address));
        let lasting = async {
            a_while().await;
            a_while().await;
        };
        tokio::select! {
            () = self.shop.misuse(&addresses) => {}
            () = lasting => tell!("the copy is stopped"),
        }
    }

    /// Has the cluster follow a copy of its stores, and returns the deposed ones, which run on. The
    /// cluster must be green, and no client may be running.
    pub async fn adopt_a_copy(self: &Rc<Self>) -> Strays {
        count("adoptions");
        sleep(QUIET).await;
        let stores = self.of_role(Role::Store);
        // Paused stores keep their grant, and do not hear that they are deposed.
        let is_paused = random_bool(0.5);
        if is_paused {
            stores.iter().for_each(|&store| self.with(store, |server| server.pause()));
        }
        let mut deposed = self.copy_stores();
        for (&store, copy) in stores.iter().zip(&mut deposed) {
            self.with(store, |server| std::mem::swap(server, copy));
        }
        *self.damaged.borrow_mut() = None;
        self.publish_stores();
        self.calm();
        self.shop.wait_for_session().await;

        let address = self.with(stores[0], |server| server.member().address);
        let adoption = self.shop.adopt(&address, !is_paused);
        if is_paused {
            adoption.await;
        } else {
            // The old stores go on with a feed that the copy lacks, which may cost the index.
            event_log::expect_no_lost_index();
            let faults = [Fault::Kill, Fault::PowerCut, Fault::Pause, Fault::Isolation];
            let storm = async {
                let _ =
                    timeout(ADOPTION_STORM, self.clone().rage(&faults, ADOPTION_FAULT_GAP)).await;
                self.calm();
            };
            tokio::join!(adoption, storm);
            self.shop.ensure_index().await;
            self.shop.search_everywhere().await;
            event_log::excuse_lost_indexes();
        }
        Strays(deposed)
    }

    /// Wakes the deposed stores after a while, and has them write. It never returns.
    pub async fn run_deposed(&self, deposed: &mut Strays) {
        a_while().await;
        tell!("the deposed stores run");
        deposed.0.iter_mut().for_each(Server::start);
        self.shop.misuse(&Vec::from_iter(deposed.0.iter().map(Server::address))).await;
    }

    /// The stores' disks as they are now, on other machines. None is running.
    fn copy_stores(&self) -> Vec<Server> {
        let copy = |store| self.with(store, |server| server.copy_to(self.spare_machine()));
        let mut copies = Vec::from_iter(self.of_role(Role::Store).into_iter().map(copy));
        let members = Vec::from_iter(copies.iter().map(Server::member));
        tell!("the stores are copied to {members:?}");
        copies.iter_mut().for_each(|copy| copy.configure_stores(&members));
        copies
    }

    /// Gives the stores' present addresses to the clients, to the stores and perhaps to the nodes.
    fn publish_stores(&self) {
        // Nodes that may lose the whole map must be told, as the manual says.
        let tells_nodes = self.founders < 3 || random_bool(0.5);
        let mut servers = self.servers.borrow_mut();
        let stores = || servers.iter().filter(|server| server.role == Role::Store);
        self.shop.use_stores(stores().map(Server::address).collect());
        let members = Vec::from_iter(stores().map(Server::member));
        let mut joiners = self.joiners.borrow_mut();
        for server in servers.iter_mut().chain(joiners.iter_mut()) {
            if server.role == Role::Store || tells_nodes || server.joins() {
                server.configure_stores(&members);
            }
        }
    }

    fn spare_machine(&self) -> MachineId {
        self.last_machine.update(|last| last + 1);
        MachineId(self.last_machine.get())
    }
}
