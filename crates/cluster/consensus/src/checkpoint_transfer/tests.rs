//! Both sides of a transfer over a real connection, and each against a peer that misbehaves.

use std::fs;
use std::future::pending;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::{join_all, select_all};
use snapdex_protocol::{Cluster, Member, MemberId, Router};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::fetch::{CHUNKS_IN_FLIGHT, MAX_CONCURRENT_TRANSFERS};
use super::messages::{CHUNK_BYTES, CheckpointOffer, Chunk, OfferedFile, OpenTransfer, ReadChunk};
use super::*;
use crate::types::GroupId;

const SHORT: Duration = Duration::from_millis(200);
const FILE_BYTES: u64 = 5 * CHUNK_BYTES + 7;

/// A fetcher, and a folder with a checkpoint in it.
struct TransferFixture {
    root: TempDir,
    cluster: Cluster,
    network: Network,
    listener: Option<TcpListener>,
    fetcher: Arc<CheckpointFetcher>,
    timeouts: TransferTimeouts,
    servers: JoinSet<()>,
}

impl TransferFixture {
    async fn new(timeouts: TransferTimeouts) -> TransferFixture {
        let root = TempDir::new().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer =
            Member { name: "peer".into(), address: listener.local_addr().unwrap().to_string() };
        let cluster = Cluster {
            name: "test".into(),
            secret: [7; 32].into(),
            identity: Default::default(),
            nodes: vec![peer],
            stores: Vec::new(),
        };
        let network = Network::new(&cluster);
        let (fetcher, _) =
            open(&root.path().join("in"), network.clone(), timeouts, DiskBudget::new(root.path()))
                .unwrap();
        let mut bytes = vec![0; FILE_BYTES as usize];
        rand::fill(&mut bytes[..]);
        fs::write(root.path().join("full"), bytes).unwrap();
        fs::write(root.path().join("empty"), []).unwrap();
        let listener = Some(listener);
        let servers = JoinSet::new();
        TransferFixture { root, cluster, network, listener, fetcher, timeouts, servers }
    }

    fn serve(&mut self, router: Router) {
        self.servers.spawn(router.serve(self.listener.take().unwrap(), &self.cluster));
    }

    /// Makes the peer a real exporter, whose checkpoint is at entry 9.
    fn export(&mut self) -> Arc<CheckpointExporter> {
        let dir = self.root.path().join("out");
        let (_, exporter) =
            open(&dir, self.network.clone(), self.timeouts, DiskBudget::new(&dir)).unwrap();
        let files = ["full", "empty"].map(|name| self.root.path().join(name));
        self.serve(exporter.routes(Router::default(), move |_, export| export.provide(9, &files)));
        exporter
    }

    /// Makes the peer one that offers a file of zeros, and lets `meddle` at each chunk.
    fn pretend<F>(&mut self, meddle: impl Fn(u64, Chunk) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Chunk> + Send + 'static,
    {
        let offer = |_: OpenTransfer| async {
            let files = vec![OfferedFile { name: "zeros".into(), size_bytes: FILE_BYTES }];
            Ok(CheckpointOffer { transfer: 0, index: 9, history: Default::default(), files })
        };
        self.serve(Router::default().request(offer).request(move |read: ReadChunk| {
            let data = vec![0; (FILE_BYTES - read.offset_bytes).min(CHUNK_BYTES) as usize];
            let chunk = meddle(read.offset_bytes / CHUNK_BYTES, Chunk::of(data));
            async { Ok(Some(chunk.await)) }
        }));
    }

    async fn fetch(&self, at_least: u64) -> Result<FetchedCheckpoint, String> {
        let fetched = self.fetcher.fetch(MemberId::of("peer"), GroupId(1), at_least).await;
        fetched.map_err(|error| error.to_string())
    }

    /// Checks that a fetch fails for `reason`, and leaves nothing behind.
    async fn fails(&self, reason: &str) {
        let error = self.fetch(0).await.err().expect("the fetch should fail");
        assert!(error.contains(reason), "{error}");
        assert_eq!(self.transfers("in"), 0);
    }

    fn transfers(&self, side: &str) -> usize {
        fs::read_dir(self.root.path().join(side)).unwrap().count()
    }

    fn assert_is_a_copy(&self, fetched: &FetchedCheckpoint) {
        for name in ["full", "empty"] {
            let [copy, original] =
                [&*fetched.dir, self.root.path()].map(|dir| fs::read(dir.join(name)));
            assert!(copy.unwrap() == original.unwrap());
        }
    }
}

async fn until(done: impl Fn() -> bool) {
    let wait = async {
        while !done() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(Duration::from_secs(50), wait).await.expect("it never happened");
}

#[tokio::test]
async fn many_copies_at_once_are_all_exact_and_leave_nothing_behind() {
    let mut bench = TransferFixture::new(TransferTimeouts::default()).await;
    bench.export();
    for fetched in join_all((0..20).map(|_| bench.fetch(9))).await {
        bench.assert_is_a_copy(&fetched.unwrap());
    }
    assert!(bench.fetch(10).await.is_err_and(|error| error.contains("10 is needed")));
    until(|| bench.transfers("in") + bench.transfers("out") == 0).await;
}

#[tokio::test]
async fn a_chunk_that_fails_its_checksum_fails_the_copy() {
    let mut bench = TransferFixture::new(TransferTimeouts::default()).await;
    bench.pretend(async |at, chunk| Chunk {
        checksum: chunk.checksum ^ u32::from(at == 3),
        ..chunk
    });
    bench.fails(&format!("zeros arrived damaged at byte {}", 3 * CHUNK_BYTES)).await;
}

#[tokio::test]
async fn so_does_one_of_the_wrong_length() {
    let mut bench = TransferFixture::new(TransferTimeouts::default()).await;
    bench.pretend(async |at, chunk| if at == 5 { Chunk::of(vec![0; 6]) } else { chunk });
    bench.fails("arrived damaged").await;
}

#[tokio::test]
async fn a_peer_that_stops_sending_is_given_up() {
    let mut bench =
        TransferFixture::new(TransferTimeouts { chunk: SHORT, ..TransferTimeouts::default() })
            .await;
    bench.pretend(async |at, chunk| if at == 2 { pending().await } else { chunk });
    bench.fails("the transfer stalled").await;
}

#[tokio::test]
async fn a_caller_that_never_provides_is_given_up() {
    let mut bench =
        TransferFixture::new(TransferTimeouts { provide: SHORT, ..TransferTimeouts::default() })
            .await;
    let dir = bench.root.path().join("out");
    let (_, exporter) =
        open(&dir, bench.network.clone(), bench.timeouts, DiskBudget::new(&dir)).unwrap();
    let held = parking_lot::Mutex::new(Vec::new());
    bench.serve(exporter.routes(Router::default(), move |_, export| held.lock().push(export)));
    bench.fails("no checkpoint to offer").await;
}

#[tokio::test]
async fn an_exporter_lets_go_of_files_that_nobody_reads() {
    let mut bench =
        TransferFixture::new(TransferTimeouts { idle: SHORT, ..TransferTimeouts::default() }).await;
    bench.export();
    let peer = MemberId::of("peer");
    let open = OpenTransfer { group: GroupId(1), at_least: 0 };
    let transfer = bench.network.call(peer, &open).await.unwrap().unwrap().transfer;
    until(|| bench.transfers("out") == 0).await;
    let read = bench.network.call(peer, &ReadChunk { transfer, file: 0, offset_bytes: 0 }).await;
    assert!(read.unwrap().is_err_and(|error| error.contains("given up")));
}

#[tokio::test]
async fn an_exporter_that_dies_midway_fails_the_copy() {
    let mut bench = TransferFixture::new(TransferTimeouts::default()).await;
    let reached = Arc::new(tokio::sync::Notify::new());
    let last_batch = reached.clone();
    bench.pretend(move |at, chunk| {
        if at == 5 {
            last_batch.notify_one();
        }
        async move { if at == 5 { pending().await } else { chunk } }
    });
    let mut servers = std::mem::take(&mut bench.servers);
    let die = async {
        reached.notified().await;
        servers.shutdown().await;
    };
    tokio::join!(bench.fails("did not answer"), die);
}

/// A dozen chunks are asked for at once, and the last must wait for longer than the fetcher would.
#[tokio::test]
async fn an_exporters_limit_is_not_taken_for_a_stall() {
    let mut bench =
        TransferFixture::new(TransferTimeouts { chunk: 10 * SHORT, ..TransferTimeouts::default() })
            .await;
    bench.export().throttle.set(4 * CHUNK_BYTES);
    for fetched in join_all((0..3).map(|_| bench.fetch(0))).await {
        bench.assert_is_a_copy(&fetched.unwrap());
    }
}

#[tokio::test]
async fn only_a_few_chunks_are_ever_on_their_way() {
    let mut bench = TransferFixture::new(TransferTimeouts::default()).await;
    let [now, most] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let seen = most.clone();
    bench.pretend(move |_, chunk| {
        let now = now.clone();
        most.fetch_max(now.fetch_add(1, SeqCst) + 1, SeqCst);
        async move {
            sleep(SHORT / 4).await;
            now.fetch_sub(1, SeqCst);
            chunk
        }
    });
    assert!(join_all((0..8).map(|_| bench.fetch(0))).await.iter().all(Result::is_ok));
    assert!((1..=CHUNKS_IN_FLIGHT).contains(&seen.load(SeqCst)));
}

#[tokio::test]
async fn an_urgent_copy_does_not_wait_behind_throttled_ones() {
    let mut bench = TransferFixture::new(TransferTimeouts::default()).await;
    bench.export().throttle.set(1);
    bench.fetcher.throttle.set(1);
    let fetch = |group| bench.fetcher.fetch(MemberId::of("peer"), group, 9);
    let others = select_all((1..=8).map(|number| Box::pin(fetch(GroupId(number)))));
    let urgent = async {
        until(|| bench.transfers("in") == MAX_CONCURRENT_TRANSFERS).await;
        fetch(GroupId::FIRST_URGENT).await
    };
    tokio::select! {
        _ = others => panic!("a throttled copy ended first"),
        fetched = urgent => bench.assert_is_a_copy(&fetched.unwrap()),
    }
}
