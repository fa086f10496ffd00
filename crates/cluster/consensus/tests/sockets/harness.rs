//! Members on loopback sockets and real folders, each with the simplest possible caller: its state
//! is the data of every entry so far, and its checkpoint is one file of that.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdex_consensus::{Consensus, Event, Events, Group, GroupId, Options, StartMode};
use snapdex_protocol::{Cluster, Member, MemberId, Network, Router, write_atomically};
use snapdex_runtime::disk_budget::DiskBudget;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub const GROUP: GroupId = GroupId(7);
const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Harness {
    pub processes: Vec<Option<Process>>,
    cluster: Cluster,
    /// Held throughout, so that nobody else takes a stopped member's port.
    listeners: Vec<std::net::TcpListener>,
    /// How many of the processes, from the first, the group was made with.
    initial_members: usize,
    pub options: Options,
    root: TempDir,
}

pub struct Process {
    pub consensus: Consensus,
    pub group: Group,
    pub state: Arc<Mutex<State>>,
    tasks: JoinSet<()>,
}

pub struct State {
    pub entries: Vec<Bytes>,
    pub imports: usize,
    file: PathBuf,
}

impl State {
    pub fn checkpoint(&self) -> u64 {
        write_atomically(&self.file, &postcard::to_stdvec(&self.entries).unwrap()).unwrap();
        self.entries.len() as u64
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Committed(entries) => {
                for entry in entries {
                    self.entries.push(entry.data);
                    assert_eq!(entry.index, self.entries.len() as u64);
                }
            }
            Event::Export(export) => {
                export.provide(
                    read_checkpoint(&self.file).len() as u64,
                    std::slice::from_ref(&self.file),
                );
            }
            Event::Import(import) => {
                if import.replaces || import.index > self.entries.len() as u64 {
                    fs::rename(import.dir.join("state"), &self.file).unwrap();
                    self.entries = read_checkpoint(&self.file);
                    self.imports += 1;
                }
                import.done();
            }
        }
    }
}

pub fn read_checkpoint(file: &Path) -> Vec<Bytes> {
    fs::read(file).map_or(Vec::new(), |bytes| postcard::from_bytes(&bytes).unwrap())
}

pub async fn until(what: &str, mut done: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !done().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait)
        .await
        .unwrap_or_else(|_| panic!("gave up waiting for {what}"));
}

impl Harness {
    /// Starts `size` members, which keep `slack_bytes` of log and leave the lead where it falls.
    pub fn new(size: usize, slack_bytes: u64) -> Harness {
        Harness::with_spares(size, 0, slack_bytes)
    }

    /// The same, with room for more processes, which do not run yet.
    pub fn with_spares(size: usize, spares: usize, slack_bytes: u64) -> Harness {
        let listeners: Vec<_> = (0..size + spares)
            .map(|_| std::net::TcpListener::bind("127.0.0.1:0").unwrap())
            .collect();
        let member = |(at, listener): (usize, &std::net::TcpListener)| Member {
            name: format!("n{at}"),
            address: listener.local_addr().unwrap().to_string(),
        };
        let nodes = listeners.iter().enumerate().map(member).collect();
        let mut harness = Harness {
            processes: (0..size + spares).map(|_| None).collect(),
            cluster: Cluster {
                name: "test".into(),
                secret: [7; 32].into(),
                identity: Default::default(),
                nodes,
                stores: Vec::new(),
            },
            listeners,
            initial_members: size,
            options: Options { return_to_preferred: false, slack_bytes, ..Options::default() },
            root: TempDir::new().unwrap(),
        };
        (0..size).for_each(|at| harness.start(at));
        harness
    }

    pub fn members(&self) -> Vec<MemberId> {
        self.cluster.nodes.iter().map(Member::id).collect()
    }

    pub fn dir(&self, at: usize) -> PathBuf {
        self.root.path().join(at.to_string())
    }

    pub fn process(&self, at: usize) -> &Process {
        self.processes[at].as_ref().unwrap()
    }

    pub fn open(&self, at: usize) -> Result<Consensus, snapdex_consensus::Error> {
        let network = Network::new(&self.cluster);
        let dir = self.dir(at).join("raft");
        Consensus::open_with(
            &dir,
            self.members()[at],
            network,
            self.options,
            &DiskBudget::new(&dir),
        )
    }

    pub fn start(&mut self, at: usize) {
        self.start_as(at, StartMode::Unknown);
    }

    pub fn start_as(&mut self, at: usize, origin: StartMode) {
        let consensus = self.open(at).unwrap();
        let file = self.dir(at).join("state");
        let state = State { entries: read_checkpoint(&file), imports: 0, file };
        let applied = state.entries.len() as u64;
        let (group, events) = consensus
            .join(GROUP, &self.members()[..self.initial_members], applied, origin)
            .unwrap();
        let listener = self.listeners[at].try_clone().unwrap();
        listener.set_nonblocking(true).unwrap();
        let state = Arc::new(Mutex::new(state));
        let mut tasks = JoinSet::new();
        let router = consensus.routes(Router::default());
        tasks.spawn(router.serve(TcpListener::from_std(listener).unwrap(), &self.cluster));
        tasks.spawn(apply(events, state.clone()));
        self.processes[at] = Some(Process { consensus, group, state, tasks });
    }

    pub async fn stop(&mut self, at: usize) {
        self.processes[at].take().unwrap().tasks.shutdown().await;
    }

    pub async fn leader(&self) -> usize {
        let mut leader = None;
        until("a leader", async || {
            for (at, process) in self.processes.iter().enumerate() {
                if let Some(process) = process
                    && process.group.read_index().await.is_ok()
                {
                    leader = Some(at);
                }
            }
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    /// Commits `data`, at least once, and returns its index.
    pub async fn commit(&self, data: impl Into<Bytes>) -> u64 {
        let data = data.into();
        loop {
            let group = &self.process(self.leader().await).group;
            if let Ok(index) = group.propose(data.clone(), None).await {
                return index;
            }
        }
    }

    /// Waits until every running member votes and is up to date, and returns what they all hold.
    pub async fn agree(&self) -> Vec<Bytes> {
        let index = self.commit("").await as usize;
        let mut states = Vec::new();
        for process in self.processes.iter().flatten() {
            let is_ready = async || {
                process.group.status().borrow().voting
                    && process.state.lock().entries.len() >= index
            };
            until("a member to catch up", is_ready).await;
            states.push(process.state.lock().entries[..index].to_vec());
        }
        assert!(states.iter().all(|state| *state == states[0]), "the members disagree");
        states.swap_remove(0).into_iter().filter(|data| !data.is_empty()).collect()
    }

    /// Has every running member make a checkpoint, and waits until its log has been cut there.
    pub async fn compact_logs(&self) {
        for process in self.processes.iter().flatten() {
            process.group.checkpointed(process.state.lock().checkpoint());
        }
        for process in self.processes.iter().flatten() {
            let index = read_checkpoint(&process.state.lock().file).len() as u64;
            until("a log to be cut", async || process.group.progress().await.base >= index).await;
        }
    }
}

async fn apply(mut events: Events, state: Arc<Mutex<State>>) {
    while let Some(event) = events.next().await {
        state.lock().take(event);
    }
}
