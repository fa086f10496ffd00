//! Faults that run a copy of the database beside it. The copy has the cluster's names and secret.
//!
//! Its clients add rows that the model does not have, so any answer that it affects is wrong.

use std::fs;
use std::io::Write;
use std::thread;

use anyhow::{Context, Result, anyhow};
use rand::RngExt;

use super::failovers::peer_address;
use super::postgres::ending_the_relay;
use super::{FaultInjector, copy_folder};
use crate::promises::history::{CopyRequest, ProcessFaultState, TimeSpan};
use crate::promises::run::raw_pg_client::RawPgClient;
use crate::promises::run::{Fault, HASTY, PROBE_LANE, sites};
use crate::promises::table::{self, Row};
use crate::{Process, wait_for};

/// The keys that copies insert are this far beyond the head of their lane, and no other writer's are.
const COPY_KEYS: u64 = 1000;

impl<'a> FaultInjector<'a> {
    /// Starts the deposed database again, or a copy of the live one, at addresses that the live one has left.
    pub(super) fn recycle_address(&mut self) -> Result<()> {
        let left = Vec::from_iter(self.archive.left_sites.keys().copied());
        anyhow::ensure!(!left.is_empty(), "a promotion must come before a RecycledAddress");
        let site = self.pick(&left);
        let stores = sites::stores(self.cluster, site);
        if self.rng.random_bool(0.35) {
            self.note(Fault::RecycledAddress, &[&format!("site {site}, by what ran there last")]);
            self.stop(&stores)?;
        } else {
            let is_detached = self.copy_database(Fault::RecycledAddress, site)?;
            self.archive.left_sites.insert(site, is_detached);
        }
        self.run_copy(&stores, self.archive.left_sites[&site])
    }

    /// PostgreSQL's copy may even keep production's `snapdex.store`, as it would on another host.
    pub(super) fn stage_a_copy(&mut self) -> Result<()> {
        let is_detached = self.copy_database(Fault::StagingCopy, sites::STAGING)?;
        let stores = sites::stores(self.cluster, sites::STAGING);
        if self.shared.plan.postgres && self.rng.random() {
            let production = self.cluster.stores()[0].flag("--stores")?;
            let own = peer_address(stores[0])?;
            let path = stores[0].dir.join("data/postgresql.auto.conf");
            let mut settings = fs::File::options().append(true).open(path)?;
            writeln!(settings, "snapdex.store = '{production}'\nsnapdex.listen = '{own}'")?;
        }
        self.run_copy(&stores, is_detached)?;
        self.stop(&stores)
    }

    /// Fills a site's folders from the live database. It returns whether that was by a base backup.
    fn copy_database(&mut self, fault: Fault, site: usize) -> Result<bool> {
        let live = self.cluster.stores();
        let copies = self.clear_site(site)?;
        let is_base_backup = self.shared.plan.postgres && self.rng.random();
        let how = if is_base_backup { "a base backup" } else { "a copy of the folders" };
        self.note(fault, &[&format!("site {site}, by {how}")]);
        if is_base_backup {
            self.take_base_backup(live[0], &copies[0].dir, &[])?;
        } else {
            ending_the_relay(self.shared, || self.copy_stopped(&live, &copies).map(drop))?;
            // Otherwise the copy is as recent as the database when it starts.
            if self.rng.random() {
                self.start_stopped(&live)?;
                self.recover()?;
            }
        }
        Ok(is_base_backup)
    }

    /// Starts a copy and uses it, perhaps while the database is down and a node restarts.
    fn run_copy(&mut self, copies: &[&Process], is_detached: bool) -> Result<()> {
        let live = self.cluster.stores();
        if self.rng.random_bool(0.4) {
            ending_the_relay(self.shared, || self.stop(&live))?;
        }
        self.start_stopped(copies)?;
        if self.rng.random() {
            let node = self.pick(&self.nodes());
            self.kill(node).and_then(|()| self.restart(node))?;
        }
        self.use_copy(copies, is_detached)?;
        self.idle(1500);
        self.start_stopped(&live)
    }

    /// Only a detached copy may take writes, and none may build an index.
    fn use_copy(&mut self, copies: &[&Process], is_detached: bool) -> Result<()> {
        let shared = self.shared;
        let connect = || {
            wait_for("the copy to take a session", || {
                let session = |it: &&Process| RawPgClient::connect(&it.address, HASTY).ok();
                copies.iter().find_map(session).context("no store gives one")
            })
        };
        let run = |statement: &str| {
            let mut session = connect()?;
            Ok(session.send(statement).and_then(|()| session.receive()))
        };
        let ask = |statement: &str, is_allowed| -> Result<()> {
            let reply: Result<_> = run(statement);
            let has_succeeded = reply?.is_ok();
            let statement = statement.chars().take(80).collect();
            let request = CopyRequest { at: shared.now(), statement, is_allowed, has_succeeded };
            shared.record().copy_requests.push(request);
            Ok(())
        };
        if shared.plan.postgres {
            // They would hold a rebuild up.
            let prepared = wait_for("the prepared transactions", || {
                run("SELECT gid FROM pg_prepared_xacts")?.map_err(|it| anyhow!("{it:?}"))
            })?;
            for row in prepared.rows {
                _ = run(&format!("COMMIT PREPARED '{}'", row[0]))?;
            }
        }
        let head = Row::head(PROBE_LANE, 0);
        let row = Row { id: head.id + COPY_KEYS + shared.number() % 90_000, ..head };
        thread::sleep(HASTY / 2);
        ask(&table::insert([row].into_iter()), is_detached)?;
        ask("SELECT snapdex.rebuild_index('items')", false)
    }

    /// Stops and empties a site that the database is not at, and returns its stores.
    pub(super) fn clear_site(&self, site: usize) -> Result<Vec<&'a Process>> {
        let stores = sites::stores(self.cluster, site);
        self.stop(&stores)?;
        let mut used = stores.iter().filter(|store| store.dir.exists());
        used.try_for_each(|store| self.cluster.wipe(&store.name))?;
        Ok(stores)
    }

    /// Stops `originals` and copies their folders. It returns a span in which they were stopped.
    pub(super) fn copy_stopped(
        &self,
        originals: &[&Process],
        copies: &[&Process],
    ) -> Result<TimeSpan> {
        self.stop(originals)?;
        let from = self.shared.now();
        for (original, copy) in originals.iter().zip(copies) {
            copy_folder(&original.dir, &copy.dir)?;
        }
        Ok(self.shared.since(from))
    }

    /// Kills those that run, without recording that the live relay has ended.
    pub(super) fn stop(&self, stores: &[&Process]) -> Result<()> {
        for store in stores.iter().filter(|store| store.is_alive()) {
            wait_for("a process to kill", || self.cluster.kill(&store.name))?;
            self.mark(&store.name, ProcessFaultState::Down);
        }
        Ok(())
    }

    pub(super) fn start_stopped(&self, stores: &[&Process]) -> Result<()> {
        stores.iter().filter(|store| !store.is_alive()).try_for_each(|it| self.restart(&it.name))
    }
}
