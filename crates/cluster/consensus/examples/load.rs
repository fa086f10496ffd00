//! Measures three members of many groups in one process, over loopback and real disks.
//!
//! ```text
//! cargo run --release -p snapdex-consensus --example load -- LOGS GROUPS WRITERS BYTES SECONDS
//! ```
//!
//! Each member spreads `GROUPS` over `LOGS` separate logs. Each group has `WRITERS` callers that
//! propose `BYTES` at a time and wait, and one more caller confirms the first group's leader.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use snapdex_consensus::{Consensus, Event, Events, Group, GroupId, StartMode};
use snapdex_protocol::{Cluster, Member, Network, Router};
use tokio::net::TcpListener;

fn main() -> anyhow::Result<()> {
    // The runtime holds the members, and must end before their folder is deleted.
    let dir = tempfile::tempdir()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(6).enable_all().build()?;
    runtime.block_on(measure(dir.path()))
}

async fn measure(dir: &Path) -> anyhow::Result<()> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [logs, groups, writers, bytes, seconds] = numbers[..] else {
        anyhow::bail!("usage: load LOGS GROUPS WRITERS BYTES SECONDS");
    };
    let mut leaders = Vec::new();
    for log in 0..logs {
        leaders.extend(start(&dir.join(log.to_string()), groups / logs).await?);
    }
    let mut data = vec![0; bytes];
    rand::fill(&mut data[..]);
    let data = Bytes::from(data);
    let leaders = Arc::new(leaders);
    let terms = || leaders.iter().map(|group| group.status().borrow().term).sum::<u64>();
    let first_terms = terms();
    let end = Instant::now() + Duration::from_secs(seconds as u64);
    let writing = (0..leaders.len() * writers).map(|at| {
        let group = leaders[at % leaders.len()].clone();
        let data = data.clone();
        tokio::spawn(repeat(end, move || group.propose(data.clone(), None)))
    });
    let writing = futures::future::try_join_all(writing);
    let read_indexes =
        if writers > 0 { repeat(end, || leaders[0].read_index()).await } else { Vec::new() };
    tokio::time::sleep_until(end.into()).await;
    report("commits", writing.await?.concat(), seconds);
    report("confirmations", read_indexes, seconds);
    println!("{} elections", terms() - first_terms);
    Ok(())
}

/// Starts three members of `groups` groups, and returns each group's leader.
async fn start(dir: &Path, groups: usize) -> anyhow::Result<Vec<Group>> {
    let mut cluster = Cluster {
        name: "load".into(),
        secret: [7; 32].into(),
        identity: Default::default(),
        nodes: Vec::new(),
        stores: Vec::new(),
    };
    let mut listeners = Vec::new();
    for name in ["a", "b", "c"] {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        cluster
            .nodes
            .push(Member { name: name.into(), address: listener.local_addr()?.to_string() });
        listeners.push(listener);
    }
    let mut leaders = Vec::new();
    for (node, listener) in cluster.nodes.iter().zip(listeners) {
        let consensus = Consensus::open(&dir.join(&node.name), node.id(), Network::new(&cluster))?;
        tokio::spawn(consensus.routes(Router::default()).serve(listener, &cluster));
        for number in 0..groups {
            let mut members: Vec<_> = cluster.nodes.iter().map(Member::id).collect();
            members.rotate_left(number % 3);
            let (group, events) =
                consensus.join(GroupId(number as u64), &members, 0, StartMode::New)?;
            tokio::spawn(apply(group.clone(), events));
            leaders.extend((members[0] == node.id()).then_some(group));
        }
    }
    for leader in &leaders {
        while leader.read_index().await.is_err() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    Ok(leaders)
}

async fn apply(group: Group, mut events: Events) {
    while let Some(Event::Committed(entries)) = events.next().await {
        if let Some(entry) = entries.iter().rfind(|entry| entry.index.is_multiple_of(64)) {
            group.checkpointed(entry.index);
        }
    }
}

/// Calls `call` again and again until `end` or a failure, and returns how long each call took.
async fn repeat<T, E, F: Future<Output = Result<T, E>>>(
    end: Instant,
    call: impl Fn() -> F,
) -> Vec<Duration> {
    let mut times = Vec::new();
    loop {
        let start = Instant::now();
        if start >= end || call().await.is_err() {
            return times;
        }
        times.push(start.elapsed());
    }
}

fn report(what: &str, mut times: Vec<Duration>, seconds: usize) {
    times.sort();
    if let Some(worst) = times.last() {
        let median = times[times.len() / 2];
        let tail = times[times.len() * 99 / 100];
        println!(
            "{} {what} a second: median {median:.2?}, p99 {tail:.2?}, worst {worst:.2?}",
            times.len() / seconds
        );
    }
}
