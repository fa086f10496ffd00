//! Faults after which Patroni changes the primary by itself, and brings the old one back as a standby.

use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use rand::RngExt;
use serde_json::json;

use super::postgres::ending_the_relay;
use super::{FaultInjector, names, ways, without};
use crate::promises::history::{Micros, ProcessFaultState};
use crate::promises::run::{Fault, HASTY, patroni};
use crate::{Process, wait_for};

impl<'a> FaultInjector<'a> {
    pub(super) fn strike_under_patroni(&mut self, mut fault: Fault) -> Result<()> {
        self.wait_for_standbys()?;
        let old = self.cluster.stores()[0];
        self.note(fault, &[&old.name]);
        if fault == Fault::PatroniRestart {
            return self.restart_through_standby_mode(old);
        }
        let mut standbys = self.standbys();
        if self.shared.plan.has_paired_failovers() && self.rng.random() {
            self.beside_stragglers(|injector| injector.replace_primary(fault, &standbys))?;
            let new = self.cluster.stores()[0];
            // The former primary is no candidate, since only an operator may let a server that is not
            // enrolled take over.
            standbys.retain(|it| it.name != new.name);
            fault = Fault::PatroniSwitchover;
            self.note(fault, &[&new.name, "at once"]);
        }
        self.beside_stragglers(|injector| {
            injector.replace_primary(fault, &standbys)?;
            injector.shared.wait_for_green()
        })?;
        self.wait_for_standbys()
    }

    fn replace_primary(&mut self, fault: Fault, standbys: &[&'a Process]) -> Result<()> {
        let old = self.cluster.stores()[0];
        let standby_names = names(standbys.iter().copied());
        let is_one_way = self.shared.plan.has_paired_failovers() && self.rng.random();
        let node = if is_one_way { self.map_leader()? } else { self.pick(&self.nodes()) };
        let from = self.wait_for_replay(standbys)?;
        if is_one_way && fault != Fault::PatroniCutOff {
            self.cut_one_way(&[node], &standby_names);
        }
        match fault {
            Fault::PatroniSwitchover => {
                let [leader, candidate] = [old, self.pick(standbys)].map(patroni::daemon_name);
                let body = json!({"leader": leader, "candidate": candidate}).to_string();
                wait_for("Patroni to switch over", || {
                    // It may give up waiting for a switchover that then succeeds.
                    let reply = patroni::ask(old, "POST", "/switchover", &body);
                    ensure!(patroni::ask(old, "GET", "/primary", "").is_err(), "{reply:?}");
                    Ok(())
                })?;
            }
            Fault::PatroniCrash => {
                // Its last commits are lost, so it needs `pg_rewind`.
                self.network.cut(ways(&[&old.name], &standby_names));
                self.idle(1500);
                self.stop(&[old])?;
                self.network.heal(true);
            }
            _ => {
                // Its Patroni hangs too, and so cannot stop it.
                patroni::signal(self.cluster, old, Signal::SIGSTOP)?;
                let side = [old.name.as_str(), node];
                let mut rest = [standby_names, vec![patroni::ETCD]].concat();
                if self.rng.random() {
                    rest.extend(without(&self.members(), &side));
                }
                match is_one_way {
                    true => self.cut_one_way(&side, &rest),
                    false => self.cut([ways(&side, &rest), ways(&rest, &side)].concat()),
                }
            }
        }
        let promoted_after = self.wait_for_promotion(standbys, from)?;
        let new = self.wait_for_primary(standbys)?;
        self.turn_to(&[new], self.shared.since(from), Some(promoted_after));
        // This node dies during the repair.
        let is_node_killed = self.rng.random() && fault != Fault::PatroniCutOff;
        if is_node_killed {
            self.idle(200);
            self.kill(node)?;
        }
        self.wait_for_first_commit()?;
        if is_node_killed {
            self.restart(node)?;
        }
        if fault == Fault::PatroniCutOff {
            thread::sleep(HASTY);
            self.heal();
            patroni::signal(self.cluster, old, Signal::SIGCONT)?;
        } else if is_one_way {
            self.heal();
        }
        self.mark(&old.name, ProcessFaultState::Sound);
        Ok(())
    }

    fn cut_one_way(&mut self, some: &[&str], others: &[&str]) {
        let (from, to) = if self.rng.random() { (some, others) } else { (others, some) };
        self.note(Fault::OneWay, &[from, &["to"], to].concat());
        self.cut(ways(from, to));
    }

    /// The machine restarts so soon that it still has the leader's lock. The other Patronis are paused
    /// meanwhile, so that it does not matter how soon.
    fn restart_through_standby_mode(&mut self, primary: &'a Process) -> Result<()> {
        let standbys = self.standbys();
        let signal_others =
            |signal| standbys.iter().try_for_each(|it| patroni::signal(self.cluster, it, signal));
        signal_others(Signal::SIGSTOP)?;
        patroni::signal(self.cluster, primary, Signal::SIGKILL)?;
        ending_the_relay(self.shared, || self.stop(&[primary]))?;
        patroni::start(self.cluster, primary)?;
        self.wait_for_primary(&[primary])?;
        self.mark(&primary.name, ProcessFaultState::Sound);
        signal_others(Signal::SIGCONT)
    }

    fn standbys(&self) -> Vec<&'a Process> {
        let mut members = patroni::members(self.cluster);
        members.retain(|member| member.name != self.cluster.stores()[0].name);
        members
    }

    fn wait_for_standbys(&self) -> Result<()> {
        self.standbys().into_iter().try_for_each(|standby| {
            wait_for("a standby to stream", || {
                let state = patroni::ask(standby, "GET", "/replica", "")?;
                ensure!(state.contains("streaming"), state);
                Ok(())
            })?;
            self.wait_until_it_can_take_over(standby)
        })
    }

    /// Returns the last moment by which none of `standbys` had been promoted. `before` is one.
    fn wait_for_promotion(&self, standbys: &[&Process], mut before: Micros) -> Result<Micros> {
        wait_for("Patroni to promote a standby", || {
            let asked = self.shared.now();
            let states = Vec::from_iter(standbys.iter().map(|it| self.is_in_recovery(it).ok()));
            if states.iter().all(|it| *it == Some(true)) {
                before = asked;
            }
            ensure!(states.contains(&Some(false)), "none has ended its recovery");
            Ok(before)
        })
    }

    fn is_in_recovery(&self, server: &Process) -> Result<bool> {
        Ok(self.cluster.sql_on(&server.name)?.value("SELECT pg_is_in_recovery()")? == "t")
    }

    fn wait_for_primary(&self, candidates: &[&'a Process]) -> Result<&'a Process> {
        wait_for("Patroni to promote a server", || {
            // Patroni may say so before PostgreSQL has ended its recovery.
            let is_primary = |it: &&Process| {
                patroni::ask(it, "GET", "/leader", "").is_ok()
                    && matches!(self.is_in_recovery(it), Ok(false))
            };
            candidates.iter().copied().find(is_primary).context("none is the primary")
        })
    }
}
