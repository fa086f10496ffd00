//! Networks that are cut, slow or lossy.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{random_bool, random_range};

use super::{FaultInjector, a_while};
use crate::cluster::Role;
use crate::event_log::tell;
use crate::host::{self, MachineId, NetworkConditions};

impl FaultInjector {
    /// Every link between two servers, in each direction.
    pub(super) fn links(&self) -> impl Iterator<Item = (MachineId, MachineId)> + use<> {
        let machines: Vec<_> = self.servers.borrow().iter().map(|it| it.machine).collect();
        let from = |&from: &_| machines.iter().map(move |&to| (from, to));
        let links: Vec<_> = machines.iter().flat_map(from).collect();
        links.into_iter().filter(|(from, to)| from != to)
    }

    /// Cuts a server off from all others, or only from those of its own kind.
    pub(super) async fn isolate(&self, victim: usize) {
        let (machine, role) = self.with(victim, |server| (server.machine, server.role));
        let kin = self.of_role(role).into_iter().map(|at| self.with(at, |server| server.machine));
        let kin = kin.collect::<Vec<_>>();
        let is_total = random_bool(0.5);
        let is_cut = |(from, to): &_| {
            [*from, *to].contains(&machine) && (is_total || kin.contains(from) && kin.contains(to))
        };
        self.cut(self.links().filter(is_cut).collect()).await;
    }

    /// A server's links with those of the other kind: outwards, inwards, or both.
    pub(super) fn links_to_other_role(&self, victim: usize) -> Vec<(MachineId, MachineId)> {
        let (machine, role) = self.with(victim, |server| (server.machine, server.role));
        let other_role = if role == Role::Store { Role::Node } else { Role::Store };
        let others = self.of_role(other_role).into_iter().map(|at| self.machine(at));
        let directions = [0..1, 1..2, 0..2][random_range(0..3)].clone();
        let links = |other| [(machine, other), (other, machine)][directions.clone()].to_vec();
        others.flat_map(links).collect()
    }

    pub(super) async fn slow_link(&self, victim: usize) {
        let machine = self.machine(victim);
        let delay = Duration::from_millis(1 << random_range(4..10));
        tell!("all that {} sends is {delay:?} late", self.with(victim, |it| it.name.clone()));
        host::with(|host| host.machine(machine).send_delay = delay);
        a_while().await;
        host::with(|host| host.machine(machine).send_delay = Duration::ZERO);
    }

    pub(super) async fn cut(&self, links: Vec<(MachineId, MachineId)>) {
        let names: Vec<_> = links.iter().map(|(from, to)| format!("{}>{}", from.0, to.0)).collect();
        tell!("links are cut: {}", names.join(" "));
        host::with(|host| host.conditions().cuts.extend(&links));
        a_while().await;
        tell!("links are mended: {}", names.join(" "));
        host::with(|host| host.conditions().cuts.retain(|link| !links.contains(link)));
    }
}

pub(super) async fn spoil_network() {
    let most_ms = 1 << random_range(0..8);
    let loss = [0.0, 0.01, 0.1][random_range(0..3)];
    let breakage = [0.0, 0.002, 0.02][random_range(0..3)];
    tell!("the network delays up to {most_ms} ms, loses {loss} and breaks {breakage}");
    let set = |conditions: NetworkConditions| {
        host::with(|host| {
            *host.conditions() =
                NetworkConditions { cuts: host.conditions().cuts.clone(), ..conditions }
        })
    };
    set(NetworkConditions {
        delay_micros: 50..most_ms * 1000,
        loss,
        breakage,
        cuts: BTreeSet::new(),
    });
    a_while().await;
    tell!("the network is good again");
    set(NetworkConditions::default());
}
