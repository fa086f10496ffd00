//! Bulk work over links of limited bandwidth and long round trips.
//!
//! Slow is not dead. So with no other fault, no leader may change, no statement may fail, and each row
//! must cross each link about once.

use std::time::Duration;

use rand::random_range;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::{FaultInjector, a_while};
use crate::clients::DOCUMENT_BYTES;
use crate::cluster::Role;
use crate::event_log::{count, fail, tell};
use crate::host;

const MEGABITS: [u64; 6] = [10, 10, 20, 50, 100, 1000];
const ROUND_TRIPS_MS: [u64; 5] = [0, 0, 20, 100, 300];
const SHARDS: [u16; 4] = [1, 3, 12, 24];
/// More would only make a seed slower.
const MAX_BYTES: u64 = 6 << 20;
/// A port needs so long for one copy of the table, and of its largest row.
const TABLE_SECONDS: u64 = 10;
const ROW_SECONDS: u64 = 2;
/// Time for leaders to reach their places, and for the failure detectors to measure the links.
const SETTLING: Duration = Duration::from_secs(5);
/// How much more than the rows may be sent, and what the members say to each other anyway.
const MAX_TRAFFIC_FACTOR: f64 = 1.25;
const CHATTER_BYTES_PER_SECOND: f64 = 100_000.0;

impl FaultInjector {
    pub(super) async fn endure_narrow_links(&self) {
        let megabits = pick(&MEGABITS);
        let round_trip = Duration::from_millis(pick(&ROUND_TRIPS_MS));
        let roles = pick(&[&[Role::Store, Role::Node][..], &[Role::Store], &[Role::Node]]);
        let shards = pick(&SHARDS);
        let bytes_in = |seconds: u64| (seconds * megabits * 125_000).min(MAX_BYTES);
        let rows = bytes_in(TABLE_SECONDS) / DOCUMENT_BYTES;
        self.shop.make_documents(rows).await;

        tell!(
            "{roles:?} get {megabits} Mbit/s, a round trip takes {round_trip:?}, {shards} shards"
        );
        for server in self.servers.borrow().iter() {
            host::with(|host| {
                let machine = host.machine(server.machine);
                machine.port_megabits = roles.contains(&server.role).then_some(megabits);
                machine.send_delay = round_trip / 2;
            });
        }
        sleep(SETTLING).await;
        let leaders = self.leaders("").await;
        let table_bytes = rows * DOCUMENT_BYTES;
        self.carry("a build", table_bytes, self.shop.index_documents(shards)).await;
        self.shop.turn_green().await;
        sleep(SETTLING).await;
        let all_leaders = self.leaders("").await;
        if let Some(leader) = leaders.iter().find(|it| !all_leaders.contains(it)) {
            fail(format!("progress: a build has deposed {leader}"));
        }
        self.carry("an update", table_bytes, self.shop.update_documents()).await;
        let row_bytes = bytes_in(ROW_SECONDS);
        self.carry("a large row", row_bytes, self.shop.write_large_document(row_bytes)).await;
        self.expect_same_leaders("", all_leaders).await;
        count("bulk writes over narrow links");
    }

    /// Runs `work`, which writes `bytes`, beside short commits to another index. Nothing may fail.
    async fn carry(&self, what: &str, bytes: u64, work: impl Future<Output = Result<(), String>>) {
        let began = Instant::now();
        let traffic = || [Role::Store, Role::Node].map(|role| self.bytes_sent_to_nodes(role));
        let before = traffic();
        let working = async {
            work.await.unwrap_or_else(|it| fail(format!("progress: {what} failed: {it}")));
            tell!("{what} took {:?}", began.elapsed());
            sleep(SETTLING).await;
        };
        tokio::select! {
            () = working => {}
            refusal = self.shop.write_notes() => {
                fail(format!("progress: beside {what}, a short commit failed: {refusal}"))
            }
        }
        let chatter_bytes = began.elapsed().as_secs_f64() * CHATTER_BYTES_PER_SECOND;
        for ((after, before), copies) in traffic().into_iter().zip(before).zip([1, 2]) {
            let sent = after - before;
            let needed = copies * bytes;
            tell!("{what} sent {sent} bytes for {needed}");
            if sent as f64 > needed as f64 * MAX_TRAFFIC_FACTOR + chatter_bytes {
                fail(format!("progress: {what} sent {sent} bytes where {needed} were needed"));
            }
        }
    }

    fn bytes_sent_to_nodes(&self, role: Role) -> u64 {
        let machines = |role| self.of_role(role).into_iter().map(|at| self.machine(at));
        let links = machines(role).flat_map(|from| machines(Role::Node).map(move |to| (from, to)));
        links.map(|link| host::with(|host| host.bytes_sent(link))).sum()
    }

    /// Narrows one port for a while, and writes a large row, which other messages then pass.
    pub(super) async fn narrow_link(&self, victim: usize) {
        let machine = self.machine(victim);
        let megabits = pick(&MEGABITS);
        tell!("{} gets {megabits} Mbit/s", self.with(victim, |it| it.name.clone()));
        host::with(|host| host.machine(machine).port_megabits = Some(megabits));
        let writing = async {
            if let Err(refusal) = self.shop.write_large_document(random_range(1..1 << 20)).await {
                tell!("a large row is refused: {refusal}");
            }
        };
        tokio::join!(writing, a_while());
        host::with(|host| host.machine(machine).port_megabits = None);
    }
}

fn pick<T: Copy>(choices: &[T]) -> T {
    *choices.choose(&mut rand::rng()).expect("there are some")
}
