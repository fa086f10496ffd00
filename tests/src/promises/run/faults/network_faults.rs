//! Faults of the links between processes and to clients, of leaders, and of clocks.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;

use super::{FaultInjector, ways, without};
use crate::promises::history::{ProcessFaultState, ReadChannel, ReadQuery};
use crate::promises::run::client::Client;
use crate::promises::run::network::{DirectedLink, LinkImpairment};
use crate::promises::run::writer::WriterProfile;
use crate::promises::run::{BULK, Fault, HASTY, PROBE_LANE, read_query};

const YEAR_SECONDS: i64 = 365 * 86_400;
const WAITING_SEARCHES: u64 = 8;
/// More than one, so that a search can arrive while another's snapshot is on its way.
const RELAYED_READERS: u64 = 3;

impl FaultInjector<'_> {
    pub(super) fn strike_map_leader(&mut self, store_leader: &str, all: &[&str]) -> Result<()> {
        let fault = Fault::MapLeader;
        let leader = self.map_leader()?;
        match self.rng.random_range(0..4) {
            0 => self.kill_one(fault, leader),
            1 => self.pause_one(fault, leader),
            2 => self.isolate(fault, &[leader], all),
            _ => self.isolate(fault, &[leader, store_leader], all),
        }
    }

    /// A leader that is only cut off steps down before another has committed anything. One that
    /// slept meanwhile is asked for snapshots while it still believes that it leads.
    pub(super) fn deposed_leader(&mut self, leader: &str, node: &str, all: &[&str]) -> Result<()> {
        let shared = self.shared;
        let side = [leader, node];
        let number = shared.serving().into_iter().find(|(_, it)| it.name == node);
        let via = ReadChannel::Http(number.context("no such node")?.0);
        let rest = without(all, &side);
        self.note(Fault::DeposedLeader, &side);
        self.cut([ways(&side, &rest), ways(&rest, &side)].concat());
        self.pause(node).and_then(|()| self.pause(leader))?;
        let progress = self.progress(&side);
        thread::scope(|scope| {
            for seed in 0..WAITING_SEARCHES {
                scope.spawn(move || Client::new(shared, seed, HASTY).read_fresh(via));
            }
            thread::sleep(Duration::from_millis(50));
            // With only the leader still cut off, the node's replicas can prove its stale snapshots.
            if self.rng.random() {
                let cut = [ways(&[leader], &rest), ways(&rest, &[leader])].concat();
                self.network.heal_all_but(&cut, false);
            }
            let resumed = self.resume(node).and_then(|()| self.resume(leader));
            thread::sleep(HASTY);
            self.heal();
            resumed.and(progress)
        })
    }

    /// Cuts the first of `nodes` off from the database, and keeps searching there while other faults
    /// strike. A snapshot that comes through another node must be as fresh as any.
    pub(super) fn relayed_snapshots(
        &mut self,
        leader: &str,
        nodes: &[&str],
        all: &[&str],
    ) -> Result<()> {
        let shared = self.shared;
        let victim = nodes[0];
        let number = shared.serving().into_iter().find(|(_, it)| it.name == victim);
        let via = ReadChannel::Http(number.context("no such node")?.0);
        let stores = without(all, nodes);
        let both = [ways(&[victim], &stores), ways(&stores, &[victim])];
        let cut = self.pick(&[&both[..1], &both[1..], &both[..]]).concat();
        self.note(Fault::RelayedSnapshots, &[victim]);
        self.cut(cut.clone());
        let is_over = &AtomicBool::new(false);
        let outcome = thread::scope(|scope| {
            for seed in 0..RELAYED_READERS {
                scope.spawn(move || {
                    let mut client = Client::new(shared, seed, HASTY);
                    while !is_over.load(Ordering::SeqCst) {
                        let is_answered = client.read_fresh(via).is_ok();
                        shared.record().relayed_answers += usize::from(is_answered);
                        client.think(10);
                    }
                });
            }
            let outcome = self.progress(&[]).and_then(|()| {
                self.idle(2000);
                self.strike_relays(leader, nodes, &cut, all)
            });
            is_over.store(true, Ordering::SeqCst);
            outcome
        });
        self.heal();
        outcome
    }

    /// Strikes the ways by which a node gets snapshots while `cut` stands. It must answer afterwards.
    fn strike_relays(
        &mut self,
        leader: &str,
        nodes: &[&str],
        cut: &[DirectedLink],
        all: &[&str],
    ) -> Result<()> {
        let fault = Fault::RelayedSnapshots;
        let victim = nodes[0];
        let relays = &nodes[1..];
        match self.rng.random_range(0..6) {
            0 => {
                self.note(fault, &["kill", leader]);
                self.kill(leader).and_then(|()| self.restart_slowly(&[leader]))?;
            }
            1 => {
                // A relay wakes with requests waiting, and perhaps with snapshots that have gone stale.
                for relay in relays.iter().take(4) {
                    self.note(fault, &["pause", relay]);
                    self.pause(relay)?;
                    self.idle(1500);
                    self.resume(relay)?;
                }
            }
            2 => {
                self.note(fault, &["slow replies from every other node"]);
                let late = LinkImpairment { delay_ms: 60, loss: 0.0 };
                self.network.spoil(ways(relays, all).into_iter().map(|way| (way, late)));
                thread::sleep(2 * HASTY);
                self.network.spoil([]);
            }
            3 | 4 => {
                // One relay sleeps through an election with the leader, and is then the only one in reach.
                let side = [leader, relays[0]];
                let rest = without(all, &[leader, relays[0], victim]);
                self.note(fault, &["depose", leader, "with", relays[0]]);
                self.cut([ways(&side, &rest), ways(&rest, &side)].concat());
                side.iter().try_for_each(|name| self.pause(name))?;
                let progress = self.progress(&[leader, relays[0], victim]);
                self.cut([ways(&[victim], &rest), ways(&rest, &[victim])].concat());
                self.idle(1500);
                side.iter().try_for_each(|name| self.resume(name)).and(progress)?;
                thread::sleep(HASTY);
                self.network.heal_all_but(cut, false);
            }
            _ => {
                // The relays can still reach the deposed leader when it wakes, but no other store can.
                self.note(fault, &["depose", leader]);
                let stores = self.peers_of(leader);
                self.cut([ways(&[leader], &stores), ways(&stores, &[leader])].concat());
                self.pause(leader)?;
                let progress = self.progress(&[leader]);
                self.resume(leader).and(progress)?;
                thread::sleep(HASTY);
                self.network.heal_all_but(cut, false);
            }
        }
        self.progress(&[])?;
        self.idle(1500);
        Ok(())
    }

    pub(super) fn bad_ways(&mut self, fault: Fault, all: &[&str]) -> Result<()> {
        let flaws = match fault {
            Fault::Delay => LinkImpairment { delay_ms: self.pick(&[30, 200, 1500]), loss: 0.0 },
            _ => LinkImpairment { delay_ms: 0, loss: self.pick(&[0.02, 0.1, 0.4]) },
        };
        let victims = if self.rng.random() { vec![self.aim()?] } else { all.to_vec() };
        self.note(fault, &[&[format!("{flaws:?}").as_str()], &victims[..]].concat());
        victims.iter().for_each(|name| self.mark(name, ProcessFaultState::BadNetwork));
        let bad = [ways(&victims, all), ways(all, &victims)].concat();
        self.network.spoil(bad.into_iter().map(|way| (way, flaws)));
        thread::sleep(HASTY);
        self.idle(4000);
        self.network.spoil([]);
        self.unmark(ProcessFaultState::BadNetwork);
        Ok(())
    }

    pub(super) fn clock_jumps(&mut self, leader: &str, all: &[&str]) -> Result<()> {
        for _ in 0..2 {
            self.set_clocks(Fault::ClockJumps, all)?;
            self.progress(&[])?;
            self.idle(1500);
        }
        self.kill_one(Fault::ClockJumps, leader)?;
        self.recover()?;
        all.iter().try_for_each(|name| self.machines.set_clock(name, 0))
    }

    pub(super) fn conditions(&mut self, all: &[&str]) -> Result<()> {
        use Fault::*;
        self.set_clocks(OnBadNetwork, all)?;
        let flaws = LinkImpairment { delay_ms: 5, loss: 0.002 };
        self.network.spoil(ways(all, all).into_iter().map(|way| (way, flaws)));
        let mut faults = vec![
            Storm,
            FaultDuringCatchUp,
            Blackout,
            StaleDiskElection,
            DamageDown,
            BadDisk,
            DeposedLeader,
        ];
        faults.extend(self.shared.plan.needs_a_spare().then_some(Drain));
        let fault = self.pick(&faults);
        let struck = self.inject(fault);
        self.network.spoil([]);
        all.iter().try_for_each(|name| self.machines.set_clock(name, 0)).and(struck)
    }

    /// Clients with a time limit of a few milliseconds make large changes, and ask for searches.
    pub(super) fn hang_ups(&mut self) -> Result<()> {
        self.note(Fault::HangUps, &[]);
        let habit = WriterProfile { widest: 1500, steps: 2, think_ms: 0, searches: 0.3, ..BULK };
        let search = read_query::search(ReadQuery::Ranked, PROBE_LANE).to_string();
        let head = format!(
            "POST /items/_search HTTP/1.1\r\nhost: localhost\r\nauthorization: {}\r\n\
             content-type: application/json",
            crate::authorization()
        );
        let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{search}", search.len());
        for _ in 0..30 {
            let time_limit = Duration::from_millis(self.pick(&[1, 3, 10, 30]));
            Client::new(self.shared, self.rng.random(), time_limit).write(&[PROBE_LANE], habit);
            let (_, node) = self.pick(&self.shared.serving());
            let sent = request.len() - self.pick(&[0, 0, 20]);
            TcpStream::connect(&node.address)?.write_all(&request.as_bytes()[..sent])?;
            self.idle(60);
        }
        Ok(())
    }

    fn set_clocks(&mut self, fault: Fault, all: &[&str]) -> Result<()> {
        let mut described = Vec::new();
        for name in all {
            let most = self.pick(&[0, 10, 2 * 86_400, 20 * YEAR_SECONDS]);
            let ahead_seconds = self.rng.random_range(-most..=most);
            self.machines.set_clock(name, ahead_seconds)?;
            described.push(format!("{name}{ahead_seconds:+}s"));
        }
        self.note(fault, &[&described.join(" ")]);
        Ok(())
    }
}
