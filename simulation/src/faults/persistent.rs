//! Persistent faults, which the cluster must work around without help.
//!
//! The random faults show that no fault causes a wrong answer, and that the cluster recovers when they end.
//! They would not detect a cluster that stalls until a link is repaired. So these faults are also injected
//! one at a time into a green cluster, and stay until it has recovered.

use std::time::Duration;

use rand::{random_bool, random_range};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::{Fault, FaultInjector};
use crate::cluster::{Role, Server};
use crate::event_log::{count, fail, tell};
use crate::host::{self, DiskImage, MachineId};

const RESUME_AFTER_CUT: Duration = Duration::from_secs(3);
const RECOVER_FROM_SLOWNESS: Duration = Duration::from_secs(15);
/// For this long afterwards, commits must be fast and no leader may change.
const STEADY: Duration = Duration::from_secs(8);
const NAMED_IN_HEALTH: Duration = Duration::from_secs(5);
/// How long a group needs to notice that a member has died, or has come back.
const NOTICE: Duration = Duration::from_secs(2);
const RESUME_AFTER_RESTART: Duration = Duration::from_secs(5);
const RESUME_AFTER_LOST_DISKS: Duration = Duration::from_secs(15);
const COMMIT_INTERVAL: Duration = Duration::from_millis(200);

impl Fault {
    pub fn can_last(self) -> bool {
        matches!(
            self,
            Fault::PartialCut
                | Fault::SlowLink
                | Fault::NarrowLinks
                | Fault::SlowDisk
                | Fault::RestartWhileDown
                | Fault::TwoLostDisks
        )
    }
}

impl FaultInjector {
    /// Causes `fault` in a green cluster, and requires progress while it lasts. It is not undone.
    pub async fn endure(&self, fault: Fault) {
        count("lasting faults");
        let victim = self.some_leader().await;
        let name = self.with(victim, |server| server.name.clone());
        tell!("{fault:?} comes to {name}, and lasts");
        match fault {
            Fault::PartialCut => self.endure_partial_cut(victim, &name).await,
            Fault::SlowLink | Fault::SlowDisk => self.endure_slowness(fault, victim, &name).await,
            Fault::NarrowLinks => self.endure_narrow_links().await,
            Fault::RestartWhileDown => self.endure_restarts(victim).await,
            Fault::TwoLostDisks => self.endure_two_lost_disks().await,
            _ => unreachable!("{fault:?} cannot last"),
        }
    }

    async fn endure_partial_cut(&self, victim: usize, name: &str) {
        let links = self.links_to_other_role(victim);
        host::with(|host| host.conditions().cuts.extend(links));
        within(RESUME_AFTER_CUT, "commits did not resume", self.shop.write_everywhere()).await;
        self.expect_named(name, "broken_link").await;
        within(RESUME_AFTER_CUT, "some node did not answer", self.shop.search_everywhere()).await;
        let leaders = self.leaders(name).await;
        within(2 * STEADY, "commits stopped again", self.slowest_commit(STEADY)).await;
        self.expect_same_leaders(name, leaders).await;
    }

    async fn endure_slowness(&self, fault: Fault, victim: usize, name: &str) {
        let normal = self.slowest_commit(STEADY).await;
        let machine = self.machine(victim);
        let micros = random_range(40_000..400_000);
        host::with(|host| match fault {
            Fault::SlowLink => host.machine(machine).send_delay = Duration::from_micros(micros),
            _ => host.machine(machine).sync_micros = micros..2 * micros,
        });
        self.slowest_commit(RECOVER_FROM_SLOWNESS).await;
        let leaders = self.leaders(name).await;
        let slowest = self.slowest_commit(STEADY).await;
        if slowest > 2 * normal {
            fail(format!("progress: with {name} slow, a commit took {slowest:?}, not {normal:?}"));
        }
        self.expect_same_leaders(name, leaders).await;
        self.expect_named(name, "slow").await;
    }

    /// One server stays down, and each of the others of its kind restarts. One comes back empty.
    async fn endure_restarts(&self, victim: usize) {
        let mut others = self.of_role(self.with(victim, |server| server.role));
        others.retain(|&other| other != victim);
        let emptied = others[random_range(0..others.len())];
        self.with(victim, Server::kill);
        for other in others {
            self.slowest_commit(2 * NOTICE).await;
            self.with(other, |server| {
                tell!("{} loses power", server.name);
                server.cut_power();
                if other == emptied {
                    tell!("{} loses its disk", server.name);
                    server.replace_disk(&DiskImage::empty());
                }
                server.start();
            });
            let writing = self.shop.write_everywhere();
            within(RESUME_AFTER_RESTART, "commits did not resume", writing).await;
        }
        within(RESUME_AFTER_RESTART, "searches did not resume", self.search_without(victim)).await;
    }

    /// The only replica of a shard that keeps its disk lacks commits that were acknowledged.
    async fn endure_two_lost_disks(&self) {
        let status = self.status_without("").await;
        let holders = each(&status["indexes"][0]["shards"][0]["replicas"]);
        let mut holders: Vec<_> = holders.map(|replica| self.find(&replica["node"])).collect();
        let survivor = holders.swap_remove(random_range(0..holders.len()));
        self.shop.write_everywhere().await;
        self.slowest_commit(NOTICE).await;

        let machine = self.machine(survivor);
        let links = self.links().filter(|(from, to)| [*from, *to].contains(&machine));
        host::with(|host| host.conditions().cuts.extend(links));
        self.slowest_commit(2 * NOTICE).await;
        for &holder in &holders {
            self.with(holder, |server| {
                tell!("{} loses its disk", server.name);
                server.cut_power();
                server.replace_disk(&DiskImage::empty());
            });
        }
        self.calm();
        // Searches come first, so that no write helps the database to notice.
        within(RESUME_AFTER_LOST_DISKS, "searches did not resume", self.shop.search_everywhere())
            .await;
        within(RESUME_AFTER_RESTART, "commits did not resume", self.shop.write_everywhere()).await;
    }

    fn find(&self, name: &Value) -> usize {
        let found = self.servers.borrow().iter().position(|server| *name == *server.name);
        found.unwrap_or_else(|| fail(format!("the status of a green cluster names {name}")))
    }

    async fn search_without(&self, victim: usize) {
        for node in self.of_role(Role::Node).into_iter().filter(|&node| node != victim) {
            self.shop.search_until_answered(self.with(node, |node| node.address())).await;
        }
    }

    /// The leading store, or the leader of a shard.
    async fn some_leader(&self) -> usize {
        let status = self.status_without("").await;
        let leader = match random_bool(0.5) {
            true => leading_store(&status),
            false => &status["indexes"][0]["shards"][0]["leader"],
        };
        self.find(leader)
    }

    /// Commits for a while, and returns how long the slowest `COMMIT` took.
    async fn slowest_commit(&self, length: Duration) -> Duration {
        let end = Instant::now() + length;
        let mut slowest = Duration::ZERO;
        while Instant::now() < end {
            slowest = slowest.max(self.shop.time_a_commit().await);
            sleep(COMMIT_INTERVAL).await;
        }
        slowest
    }

    async fn expect_named(&self, name: &str, kind: &str) {
        let names_it = |problem: &Value| problem["kind"] == kind && problem["members"][0] == name;
        let naming = async {
            loop {
                let status = self.status_without(name).await;
                if each(&status["problems"]).any(names_it) {
                    return status;
                }
                sleep(COMMIT_INTERVAL).await;
            }
        };
        let status = within(NAMED_IN_HEALTH, "the status did not name the fault", naming).await;
        if kind == "broken_link" && status["health"] == "green" {
            fail(format!("progress: health is green with a broken link: {status}"));
        }
    }

    /// The leader of the database and of each shard, with its term.
    pub(super) async fn leaders(&self, victim: &str) -> Vec<String> {
        let status = self.status_without(victim).await;
        let stores = each(&status["stores"]).map(|store| (&store["name"], store));
        let replicas = each(&status["indexes"])
            .flat_map(|index| each(&index["shards"]))
            .flat_map(|shard| each(&shard["replicas"]))
            .map(|replica| (&replica["node"], &replica["report"]));
        let leaders = stores.chain(replicas).filter(|(_, it)| it["group"]["leading"] == true);
        let describe = |(name, it): (_, &Value)| {
            format!("{name} of {} in term {}", it["shard"], it["group"]["term"])
        };
        leaders.map(describe).collect()
    }

    pub(super) async fn expect_same_leaders(&self, victim: &str, before: Vec<String>) {
        let after = self.leaders(victim).await;
        if after != before {
            fail(format!("progress: leadership flaps, from {before:?} to {after:?}"));
        }
    }

    /// The status, from a node other than `victim`.
    async fn status_without(&self, victim: &str) -> Value {
        let mut nodes = self.of_role(Role::Node).into_iter();
        let node =
            nodes.find(|&at| self.with(at, |node| node.name != victim)).expect("there are 3");
        self.shop.status(self.with(node, |node| node.address())).await
    }

    pub(super) fn machine(&self, at: usize) -> MachineId {
        self.with(at, |server| server.machine)
    }
}

async fn within<T>(limit: Duration, otherwise: &str, work: impl Future<Output = T>) -> T {
    let outcome = timeout(limit, work).await;
    outcome.unwrap_or_else(|_| fail(format!("progress: within {limit:?}, {otherwise}")))
}

fn leading_store(status: &Value) -> &Value {
    let leader = each(&status["stores"]).find(|store| store["group"]["leading"] == true);
    leader.map_or(&Value::Null, |store| &store["name"])
}

fn each(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}
