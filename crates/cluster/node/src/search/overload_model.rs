//! Tests admission control on a model of many roots that share one queue, which stands for the
//! slowest replicas of a large cluster. Each root learns of the queue only from its own replies.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use snapdex_protocol::MemberId;
use snapdex_schema::Result;
use tokio::time::{Instant, sleep, sleep_until};

use super::admission::AdmissionControl;
use super::cost_estimates::SearchFingerprint;
use super::node_loads::{LoadReport, NodeLoads};

const ROOTS: usize = 40;
const PEAK_PER_SECOND: u32 = 2000;
const SECONDS: u32 = 10;
const SNAPSHOT_WAIT: Duration = Duration::from_millis(25);
const TRANSIT: Duration = Duration::from_millis(20);
const LEAF: MemberId = MemberId(1);

/// A search from SQL comes with its snapshot, so it is never decided early.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Http,
    Sql,
}

struct ClusterModel {
    origin: Origin,
    roots: Vec<(AdmissionControl, NodeLoads)>,
    busy_until: Mutex<Instant>,
    /// When the database gives no snapshots.
    stall: Range<Instant>,
    snapshots: AtomicUsize,
}

impl ClusterModel {
    async fn search(&self, number: usize) -> Result<()> {
        let (control, loads) = &self.roots[number % ROOTS];
        let delay = || loads.statuses().get(&LEAF).copied().unwrap_or_default().report.wait;
        let admit = || control.admit(SearchFingerprint { shape: 0, query: 0 }, delay);
        let early =
            (self.origin == Origin::Http && control.decides_early()).then(admit).transpose()?;
        let search = async {
            self.snapshots.fetch_add(1, Relaxed);
            if self.stall.contains(&Instant::now()) {
                sleep_until(self.stall.end).await;
            }
            sleep(SNAPSHOT_WAIT).await;
            let _admitted = early.map_or_else(admit, Ok)?;
            let end = Instant::now().max(*self.busy_until.lock())
                + Duration::from_secs(1) / PEAK_PER_SECOND;
            *self.busy_until.lock() = end;
            sleep_until(end).await;
            let wait = self.busy_until.lock().saturating_duration_since(end);
            sleep(TRANSIT).await;
            loads.record(LEAF, LoadReport { wait, load: 1.0, ..Default::default() });
            Ok(())
        };
        control.track(search).await
    }
}

/// Offers `percent_of_peak(second)`. Returns, for each second, the latencies of the searches served.
/// Returns how many searches asked for a snapshot too.
async fn offer(
    origin: Origin,
    percent_of_peak: impl Fn(u32) -> u32,
    stall_seconds: Range<u64>,
) -> (Vec<Vec<Duration>>, usize) {
    let start = Instant::now();
    let at = |seconds| start + Duration::from_secs(seconds);
    let model = Arc::new(ClusterModel {
        origin,
        roots: (0..ROOTS).map(|_| (AdmissionControl::new(8), NodeLoads::default())).collect(),
        busy_until: Mutex::new(start),
        stall: at(stall_seconds.start)..at(stall_seconds.end),
        snapshots: AtomicUsize::new(0),
    });
    let mut searches = Vec::new();
    for second in 0..SECONDS {
        let rate = PEAK_PER_SECOND * percent_of_peak(second) / 100;
        for number in 0..rate {
            let due = at(second.into()) + Duration::from_secs(1) * number / rate;
            sleep_until(due).await;
            let model = model.clone();
            searches.push(tokio::spawn(async move {
                model.search(number as usize).await.ok().map(|()| (second, due.elapsed()))
            }));
        }
    }
    let mut served = vec![Vec::new(); SECONDS as usize];
    for (second, latency) in try_join_all(searches).await.unwrap().into_iter().flatten() {
        served[second as usize].push(latency);
    }
    (served, model.snapshots.load(Relaxed))
}

#[tokio::test(start_paused = true)]
async fn many_roots_keep_a_shared_queue_short_and_busy() {
    for (origin, percent) in
        [Origin::Http, Origin::Sql].into_iter().flat_map(|it| [(it, 200), (it, 400)])
    {
        let (served, snapshots) = offer(origin, |_| percent, 0..0).await;
        assert!(
            origin == Origin::Sql || snapshots <= served.concat().len() * 5 / 4,
            "{percent}: {snapshots}"
        );
        let settled = served[4..].concat();
        assert!(settled.len() as u32 >= PEAK_PER_SECOND * (SECONDS - 4) * 9 / 10, "{percent}");
        assert!(settled.iter().all(|latency| latency.as_millis() <= 300), "{percent}");
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_end_with_the_overload() {
    for origin in [Origin::Http, Origin::Sql] {
        let (served, _) = offer(origin, |second| if second < 4 { 300 } else { 80 }, 0..0).await;
        assert!(served[7..].iter().all(|second| second.len() as u32 == PEAK_PER_SECOND * 8 / 10));
    }
}

#[tokio::test(start_paused = true)]
async fn many_roots_serve_the_backlog_of_a_stall_in_full() {
    let (served, _) = offer(Origin::Http, |_| 80, 1..3).await;
    assert!(served.iter().all(|second| second.len() as u32 == PEAK_PER_SECOND * 8 / 10));
}
