//! Runs one seed, from an empty cluster to a pass or a failure.
//!
//! ```text
//!   start ─► fill the table ─► perhaps a persistent fault ─► clients and faults ─► faults end ─► check recovery
//! ```
//!
//! Some seeds then go on:
//!
//! ```text
//!   backup ─► clients and faults ─► restore ─► clients and faults, with disks of both histories ─► check recovery
//! ```
//!
//! Others go on like this:
//!
//! ```text
//!   a copy of the stores is adopted ─► clients and faults, beside the deposed stores ─► check recovery
//! ```
//!
//! Each seed enables only some kinds of fault (swarm testing), so that one kind cannot always hide
//! another's effect.

use std::rc::Rc;
use std::time::Duration;

use clap::ValueEnum;
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use reqwest::Method;
use serde_json::json;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use crate::clients::SharedClientState;
use crate::event_log::{self, fail, tell};
use crate::faults::{Fault, FaultInjector};
use crate::{cluster, host};

const MAX_FAULT_KINDS: usize = 6;
const JOINERS: u8 = 2;
const STORM: Duration = Duration::from_secs(14);
/// The part of the seeds that end with a restore, unless their faults are named.
const RESTORE_SHARE: f64 = 0.3;
/// The same for an adoption, of the other seeds.
const ADOPTION_SHARE: f64 = 0.3;
/// How long a cluster may take to work, once nothing is wrong with it.
const RECOVERY: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct SeededRunPlan {
    nodes: u8,
    /// How long a node may be silent before its replicas are made again elsewhere.
    replace_after_seconds: u64,
    shards: u16,
    faults: Vec<Fault>,
    fault_gap: Duration,
    drag_micros: u64,
    /// The most that a client rests between two things.
    rest: Duration,
}

/// Runs a seed in the present folder, with `only` some faults if any are named and with so many
/// founding `nodes` if that is given, and ends the process.
pub fn run(seed: u64, only: Vec<Fault>, nodes: Option<u8>) -> ! {
    // Every file that was ever synced is held open.
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    event_log::begin();
    host::start(seed, move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let plan = SeededRunPlan::draw(&only, nodes);
        tell!("seed {seed}: {plan:?}");
        let carry_out = async {
            let (shop, storm) = plan.carry_out().await;
            let ends_with =
                |fault, share| only.contains(&fault) || (only.is_empty() && random_bool(share));
            if ends_with(Fault::Restore, RESTORE_SHARE) {
                plan.restore(&shop, &storm).await;
            } else if ends_with(Fault::Adoption, ADOPTION_SHARE) {
                plan.adopt(&shop, &storm).await;
            }
        };
        LocalSet::new().block_on(&runtime.expect("it needs nothing real"), carry_out);
        event_log::pass()
    })
}

impl SeededRunPlan {
    fn draw(only: &[Fault], nodes: Option<u8>) -> SeededRunPlan {
        let mut usual = Fault::value_variants().to_vec();
        usual
            .retain(|&fault| ![Fault::Restore, Fault::Adoption, Fault::DropIndex].contains(&fault));
        let allowed = if only.is_empty() { &usual } else { only };
        let kinds = random_range(1..=MAX_FAULT_KINDS);
        SeededRunPlan {
            nodes: nodes.unwrap_or_else(|| random_range(3..=4)),
            replace_after_seconds: if random_bool(0.3) { 1 } else { 300 },
            shards: random_range(1..=4),
            faults: allowed.sample(&mut rand::rng(), kinds).copied().collect(),
            fault_gap: Duration::from_millis(250 << random_range(0..4)),
            drag_micros: [0, 0, 2000, 8000][random_range(0..4)],
            rest: Duration::from_millis(random_range(200..800)),
        }
    }

    async fn carry_out(&self) -> (Rc<SharedClientState>, Rc<FaultInjector>) {
        host::with(|host| host.drag_micros = self.drag_micros);
        let mut servers = cluster::servers(self.nodes, JOINERS);
        let joiners = servers.split_off(servers.len() - usize::from(JOINERS));
        let shop = SharedClientState::new(&servers, self.shards, self.rest);
        let storm = FaultInjector::new(shop.clone(), servers, joiners);
        storm.calm();
        in_time("the table could not be made", shop.make_table()).await;
        if random_bool(0.7) {
            in_time("the index could not be built", shop.ensure_index()).await;
            // Fewer nodes cannot work around a fault.
            if let Some(&fault) = self.faults.iter().find(|it| it.can_last() && self.nodes >= 3) {
                in_time("the cluster did not turn green", shop.turn_green()).await;
                // Stalled threads would make it impossible to compare latencies.
                host::with(|host| host.stalls_threads = false);
                storm.endure(fault).await;
                host::with(|host| host.stalls_threads = true);
                storm.calm();
            }
        }
        let settings = json!({"replace_after_seconds": self.replace_after_seconds});
        shop.change_roster(Method::PUT, "/_placement", settings).await;

        let mut clients = JoinSet::new();
        Rc::clone(&shop).open(&mut clients);
        let _ = timeout(STORM, storm.clone().rage(&self.faults, self.fault_gap)).await;
        clients.shutdown().await;

        expect_recovery(&shop, &storm).await;
        (shop, storm)
    }

    /// Takes a backup of a green cluster under load, and later goes back to it.
    async fn restore(&self, shop: &Rc<SharedClientState>, storm: &Rc<FaultInjector>) {
        let mut clients = JoinSet::new();
        Rc::clone(shop).open(&mut clients);
        sleep(self.rest.mul_f64(random_range(0.0..4.0))).await;
        let _ = timeout(self.rest, shop.committing.notified()).await;
        sleep(Duration::from_micros(random_range(0..20_000))).await;
        let backup = storm.back_up();
        // Kills raise the terms and the incarnations of the history that will be abandoned.
        let mut faults = [&self.faults[..], &[Fault::Kill]].concat();
        // The backup is restored at the addresses where it was made.
        faults.retain(|&fault| fault != Fault::MoveStore);
        let length = STORM.mul_f64(random_range(0.0..0.5));
        let _ = timeout(length, storm.clone().rage(&faults, self.fault_gap)).await;
        clients.shutdown().await;

        event_log::expect_no_lost_index();
        storm.restore(&backup);
        storm.calm();
        let accepting = shop.clone();
        tokio::task::spawn_local(async move { accepting.accept_restore().await });
        let recovers_first = random_bool(0.7);
        if recovers_first {
            expect_recovery(shop, storm).await;
            event_log::excuse_lost_indexes();
        }
        Rc::clone(shop).open(&mut clients);
        let faults = [&self.faults[..], &[Fault::LostDisk, Fault::LostDisk]].concat();
        let _ = timeout(STORM, storm.clone().rage(&faults, self.fault_gap)).await;
        clients.shutdown().await;
        expect_recovery(shop, storm).await;
        if !recovers_first {
            event_log::excuse_lost_indexes();
        }
    }

    /// Has the cluster follow a copy of its stores, and goes on while the old ones try to write.
    async fn adopt(&self, shop: &Rc<SharedClientState>, storm: &Rc<FaultInjector>) {
        let mut deposed = in_time("the copy was not adopted", storm.adopt_a_copy()).await;
        let going_on = async {
            let mut clients = JoinSet::new();
            Rc::clone(shop).open(&mut clients);
            let faults = [&self.faults[..], &[Fault::LostDisk, Fault::Isolation]].concat();
            let _ = timeout(STORM, storm.clone().rage(&faults, self.fault_gap)).await;
            clients.shutdown().await;
            expect_recovery(shop, storm).await;
        };
        tokio::select! {
            () = storm.run_deposed(&mut deposed) => {}
            () = going_on => {}
        }
    }
}

async fn expect_recovery(shop: &SharedClientState, storm: &FaultInjector) {
    tell!("the faults end");
    storm.calm();
    in_time("the index did not come back", shop.ensure_index()).await;
    let checks = async {
        in_time("writes did not come back", shop.write_everywhere()).await;
        in_time("searches did not come back", shop.search_everywhere()).await;
        in_time("the cluster did not turn green", shop.turn_green()).await;
    };
    tokio::select! {
        () = checks => {}
        () = shop.build_after_late_drops() => {}
    }
}

async fn in_time<T>(otherwise: &str, work: impl Future<Output = T>) -> T {
    let outcome = timeout(RECOVERY, work).await;
    outcome
        .unwrap_or_else(|_| fail(format!("recovery: with no fault for {RECOVERY:?}, {otherwise}")))
}
