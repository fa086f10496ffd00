//! Faults of PostgreSQL, which is a family of processes with one disk and no peer.
//!
//! A backend's title says what it is running. To catch one in the middle of a commit, it is frozen
//! when its title says so, and the title is then read again.

use std::fs;
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::disks::spoil;
use super::{FaultInjector, ways};
use crate::faults::wait_until_stopped;
use crate::promises::history::{Micros, ProcessFaultState, RelayRestart, TransactionOutcome};
use crate::promises::run::client::{Client, SharedRunState};
use crate::promises::run::{Fault, HASTY, PROBE, PROBE_LANE};
use crate::{DiskBehavior, Process, Signal, TIMEOUT, wait_for};

impl<'a> FaultInjector<'a> {
    pub(super) fn strike_postgres(&mut self, fault: Fault, name: &str, all: &[&str]) -> Result<()> {
        let server = self.cluster.process(name)?;
        self.note(fault, &[name]);
        match fault {
            Fault::KillBackend => self.kill_child(|this| this.freeze(server, false)),
            Fault::KillCommitter => self.kill_child(|this| this.freeze(server, true)),
            Fault::KillRelay => self.kill_child(|this| this.cluster.relay_pid()),
            Fault::StopRelay => (0..self.rng.random_range(1..=3)).try_for_each(|_| {
                self.idle(800);
                self.stop_relay(|| ())
            }),
            Fault::PauseRelay => self.pause_relay(),
            Fault::StopBackends => (0..12).try_for_each(|_| {
                let committing = self.rng.random_bool(0.7);
                let ending = self.rng.random();
                let backend = self.freeze(server, committing)?;
                signal(backend, if ending { Signal::SIGTERM } else { Signal::SIGINT });
                signal(backend, Signal::SIGCONT);
                self.idle(200);
                Ok(())
            }),
            Fault::PauseBackends => (0..5).try_for_each(|_| {
                let committing = self.rng.random_bool(0.8);
                let backend = self.freeze(server, committing)?;
                self.idle(2500);
                signal(backend, Signal::SIGCONT);
                Ok(())
            }),
            Fault::Fence => (0..2).try_for_each(|_| self.fence(server)),
            Fault::InDoubt => self.in_doubt(),
            Fault::Shutdown => self.shut_down(server, all),
            Fault::DatabasePower => self.cut_power(fault, &[name]),
            Fault::DatabaseDisk => self.spoil_disk(server),
            Fault::LoseFeed => self.lose_feed(server),
            Fault::DamageRelay => self.damage_relay(server),
            _ => {
                let rewrite = self.pick(&["VACUUM FULL items", "CLUSTER items USING items_pkey"]);
                self.insist(rewrite)
            }
        }
    }

    /// Which process the relay is, if there is one, so that an end which nobody asked for shows.
    pub(super) fn sight_relay(&self) -> Result<Option<(Micros, i32)>> {
        if self.shared.plan.is_managed() {
            let mut tenures = 0;
            for connector in self.cluster.connectors() {
                let log = self.cluster.log(&connector.name)?;
                tenures += log.matches("serves as incarnation").count();
            }
            return Ok(Some((self.shared.now(), tenures as i32)));
        }
        let sight = || Ok((self.shared.now(), self.cluster.relay_pid()?));
        self.shared.plan.postgres.then(sight).transpose()
    }

    /// Freezes one of the clients' backends, and returns its pid.
    fn freeze(&self, server: &Process, committing: bool) -> Result<i32> {
        let title = |pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let wanted = |pid: i32| {
            let title = title(pid);
            // One that waits for the standby has only to be seen, and is the easiest to catch.
            let commits = ["COMMIT", "PREPARE"].iter().any(|word| title.contains(word))
                && (!title.contains("waiting for") || pid % 4 == 0);
            title.contains("127.0.0.1") && (commits || !committing)
        };
        let backend = wait_for("a backend to freeze", || {
            let mut children = server.children()?;
            children.shuffle(&mut rand::rng());
            let mut tries = children.iter().copied().cycle().take(20 * children.len());
            let backend = tries.find(|pid| wanted(*pid)).context("none will do")?;
            signal(backend, Signal::SIGSTOP);
            wait_until_stopped(backend)?;
            if !wanted(backend) {
                signal(backend, Signal::SIGCONT);
                return Err(anyhow!("it had moved on"));
            }
            Ok(backend)
        })?;
        self.shared.postgres(|it| it.commits_struck += usize::from(committing));
        Ok(backend)
    }

    fn kill_child(&self, find: impl FnOnce(&Self) -> Result<i32>) -> Result<()> {
        let child = find(self)?;
        ending_the_relay(self.shared, || self.cluster.kill_child(child))
    }

    /// Asks the relay to end, does `meanwhile`, and waits until it has.
    fn stop_relay(&self, meanwhile: impl FnOnce()) -> Result<()> {
        let relay = self.cluster.relay_pid()?;
        ending_the_relay(self.shared, || {
            signal(relay, Signal::SIGTERM);
            meanwhile();
            wait_for("the relay to end", || {
                ensure!(!self.cluster.stores()[0].children()?.contains(&relay), "it runs on");
                Ok(())
            })
        })
    }

    fn pause_relay(&mut self) -> Result<()> {
        let relay = self.cluster.relay_pid()?;
        let witness = self.witness();
        signal(relay, Signal::SIGSTOP);
        wait_until_stopped(relay)?;
        let resume = move || signal(relay, Signal::SIGCONT);
        self.hold_outage(witness, |this| match this.rng.random_range(0..4) {
            0 => this.kill_child(|_| Ok(relay)),
            1 => this.stop_relay(resume),
            _ => {
                resume();
                Ok(())
            }
        })
    }

    /// The shards forget the sleeper when the next relay begins, so it must commit first or never.
    fn fence(&mut self, server: &Process) -> Result<()> {
        self.cluster.relay_pid()?;
        let backend = self.freeze(server, true)?;
        let nap = self.pick(&[HASTY, 2 * HASTY]);
        self.stop_relay(|| {
            thread::sleep(nap);
            signal(backend, Signal::SIGCONT);
        })?;
        self.recover()
    }

    /// Has the writers prepare their transactions, and leave them so until `doubting` is cleared.
    fn sow_doubt(&mut self) -> Result<()> {
        let shared = self.shared;
        let count = || shared.postgres(|it| it.prepared.len()).unwrap_or(0);
        shared.doubting.store(true, Ordering::SeqCst);
        let before = count();
        let prepared = wait_for("transactions to be prepared", || {
            ensure!(count() >= before + 2);
            Ok(())
        });
        self.idle(1500);
        prepared
    }

    fn in_doubt(&mut self) -> Result<()> {
        use Fault::*;
        let shared = self.shared;
        let prepared = self.sow_doubt();
        let first =
            self.pick(&[KillRelay, StopRelay, KillLeader, DatabasePower, Blackout, Shutdown]);
        let second = self.pick(&[KillRelay, StopRelay, KillAll, DatabasePower, EmptyDisk, Storm]);
        let struck = prepared.and_then(|()| {
            self.inject(first)?;
            self.insist("CHECKPOINT")?;
            self.probe.clean();
            self.inject(second)
        });
        shared.doubting.store(false, Ordering::SeqCst);
        // The last fault falls among the commits.
        self.idle(100);
        match self.rng.random_range(0..3) {
            0 => struck.and_then(|()| self.kill_child(|this| this.cluster.relay_pid())),
            1 => struck.and_then(|()| self.stop_relay(|| ())),
            _ => struck,
        }
    }

    fn shut_down(&mut self, server: &Process, all: &[&str]) -> Result<()> {
        let name = server.name.as_str();
        if self.rng.random() {
            self.cut([ways(&[name], all), ways(all, &[name])].concat());
            self.idle(1000);
        }
        let stopped = ending_the_relay(self.shared, || {
            signal(server.pid()?, Signal::SIGINT);
            server.wait_until_gone()
        });
        self.mark(name, ProcessFaultState::Down);
        self.heal();
        stopped.and_then(|()| self.restart_slowly(&[name]))
    }

    /// PostgreSQL gives up on such a disk, and has to be started again.
    fn spoil_disk(&mut self, server: &Process) -> Result<()> {
        let shared = self.shared;
        let name = server.name.as_str();
        let witness = self.witness();
        let disk = self.pick(&[DiskBehavior::Full, DiskBehavior::SyncFails]);
        let from = shared.now();
        self.note(Fault::DatabaseDisk, &[&format!("{disk:?}")]);
        let ended = ending_the_relay(shared, || {
            self.set_disk(name, disk)?;
            self.hold_outage(witness, |this| {
                _ = this.cluster.kill(name);
                server.wait_until_gone()
            })
        });
        self.set_disk(name, DiskBehavior::Sound)?;
        let recovered = ended.and_then(|()| self.restart(name)).and_then(|()| self.recover());
        shared.postgres(|it| it.bad_disks.push(shared.since(from)));
        recovered
    }

    /// Writes must go on, and until the rebuild an answer must be exact or refused.
    fn lose_feed(&mut self, server: &Process) -> Result<()> {
        let lost = self.pick(&["pg_replslot/snapdex", "snapdex"]);
        self.note(Fault::LoseFeed, &[lost]);
        self.kill(&server.name)?;
        fs::remove_dir_all(server.dir.join("data").join(lost))?;
        self.restart(&server.name)?;
        self.write_and_rebuild()
    }

    /// The relay may repair the damage or call the index stale, but must not overlook it. It may have to
    /// start again to do so, as late as the last prepared transaction's commit.
    fn damage_relay(&mut self, server: &Process) -> Result<()> {
        let shared = self.shared;
        let name = server.name.as_str();
        let folder = format!("data/snapdex/{}", self.pick(&["feed", "prepared/"]));
        let mut rng = StdRng::from_rng(&mut self.rng);
        self.sow_doubt()?;
        ending_the_relay(shared, || {
            self.cluster.kill(name)?;
            let mut files = server.files();
            files.retain(|path| path.to_string_lossy().contains(&folder));
            let file = files.choose(&mut rng).context("the relay has no such file")?;
            let how = spoil(file, &mut rng)?;
            self.note(Fault::DamageRelay, &[&format!("{}: {how:?}", file.display())]);
            self.restart(name)?;
            shared.doubting.store(false, Ordering::SeqCst);
            self.write_and_rebuild()
        })
    }

    fn write_and_rebuild(&mut self) -> Result<()> {
        wait_for("a commit beside a stale index", || {
            ensure!(self.probe.write(&[PROBE_LANE], PROBE) == TransactionOutcome::Acknowledged);
            Ok(())
        })?;
        thread::sleep(HASTY);
        self.rebuild_by_command(self.shared.now())
    }

    fn insist(&mut self, statement: &str) -> Result<()> {
        let mut client = Client::new(self.shared, 0, TIMEOUT);
        wait_for(statement, || {
            ensure!(client.connect(), "there is no session");
            client.try_sql(statement).map(drop).map_err(|refusal| anyhow!("{refusal:?}"))
        })
    }
}

/// Does `end`, after which the relay has gone, if the database has one.
pub(super) fn ending_the_relay(
    shared: &SharedRunState,
    end: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let restart = RelayRestart { began: shared.now(), gone: Micros::MAX, back: Micros::MAX };
    shared.postgres(|it| it.restarts.push(restart));
    end()?;
    let now = shared.now();
    shared.postgres(|it| it.restarts.iter_mut().for_each(|it| it.gone = it.gone.min(now)));
    Ok(())
}

/// Signals one of the server's processes, which may just have ended by itself.
fn signal(pid: i32, signal: Signal) {
    _ = kill(Pid::from_raw(pid), signal);
}
