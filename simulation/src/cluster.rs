//! The stores and nodes: a machine and a folder each, and the product's own `run`.

use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::time::Duration;

use snapdex_protocol::{Cluster, Member, Secret};

use crate::event_log::{fail, tell};
use crate::host::{self, DiskImage, MachineId, ProcessId, SimulatedOs};

const PEER_PORT: u16 = 9400;
const CLIENT_PORT: u16 = 9200;
const STORES: u8 = 3;
/// A process that cannot even claim its folder ends, and is left to whatever supervises it.
const FOLDER_REFUSED: &str = "cannot use the folder";
const FAILED_SYNC: &str = "(os error 5)";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Store,
    Node,
}

/// One member's machine.
pub struct Server {
    pub name: String,
    pub role: Role,
    pub machine: MachineId,
    pub process: Option<ProcessId>,
    /// What its disk has held at earlier times.
    pub backups: Vec<DiskImage>,
    folder: PathBuf,
    program: ServerConfig,
}

#[derive(Clone)]
enum ServerConfig {
    Store(snapdex_store::Config),
    Node(snapdex_node::Config),
}

/// The cluster's secret, from which its clients' credentials are derived.
pub fn secret() -> Secret {
    [7; 32].into()
}

/// The stores, the nodes that found the cluster, and those that may join it. None is running.
pub fn servers(founders: u8, joiners: u8) -> Vec<Server> {
    let member = |number: u8| Member {
        name: match number {
            ..=STORES => format!("store-{number}"),
            _ => format!("node-{}", number - STORES),
        },
        address: MachineId(number).address(PEER_PORT).to_string(),
    };
    let stores: Vec<_> = (1..=STORES).map(member).collect();
    let nodes = (STORES + 1..=STORES + founders).map(member).collect();
    let cluster = Cluster {
        name: "simulated".into(),
        secret: secret(),
        identity: Default::default(),
        nodes,
        stores,
    };
    let server = |number| {
        let role = if number <= STORES { Role::Store } else { Role::Node };
        Server::new(role, MachineId(number), member(number), cluster.clone())
    };
    (1..=STORES + founders + joiners).map(server).collect()
}

impl ServerConfig {
    /// As the binary does, it starts again when its disk has failed and recovered.
    fn run(self) -> ! {
        loop {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = snapdex_runtime::memory::runtime(
                builder.enable_all(),
                snapdex_runtime::priority::Priority::Ordinary,
            )
            .expect("it has threads");
            let outcome = match self.clone() {
                ServerConfig::Store(config) => runtime.block_on(snapdex_store::run(config)),
                ServerConfig::Node(config) => runtime.block_on(snapdex_node::run(config)),
            };
            match outcome.map_err(|error| format!("{error:#}")) {
                Ok(()) => {}
                Err(error) if error.contains(FOLDER_REFUSED) && error.contains(FAILED_SYNC) => {
                    tell!("{error}");
                    std::thread::sleep(Duration::from_secs(1));
                }
                Err(error) => fail(format!("a process gave up: {error}")),
            }
            host::with(SimulatedOs::start_afresh);
            std::mem::forget(runtime);
        }
    }
}

impl Server {
    fn new(role: Role, machine: MachineId, me: Member, mut cluster: Cluster) -> Server {
        let name = me.name.clone();
        let dir = me.name.clone().into();
        let listen = None;
        let clients = machine.address(CLIENT_PORT).to_string();
        let mut join = Vec::new();
        if !cluster.members().any(|member| *member == me) {
            join.extend(cluster.stores.drain(..).map(|store| store.address));
            cluster.nodes = vec![me.clone()];
        }
        let program = match role {
            Role::Store => {
                let sql = clients;
                let max_changes_bytes = Some(1 << 30);
                ServerConfig::Store(snapdex_store::Config {
                    cluster,
                    name,
                    dir,
                    sql,
                    certificate: None,
                    is_open_on_loopback: false,
                    listen,
                    max_tables_bytes: Some(1 << 32),
                    max_changes_bytes,
                    shutdown: Default::default(),
                    session_memory_bytes: Some(1 << 30),
                })
            }
            Role::Node => {
                let http = clients;
                let zone = None;
                ServerConfig::Node(snapdex_node::Config {
                    cluster,
                    join,
                    name,
                    zone,
                    dir,
                    http,
                    cors_origins: Vec::new(),
                    demo_seller: None,
                    certificate: None,
                    is_open_on_loopback: false,
                    listen,
                    cores: 2,
                    memory: snapdex_node::MemoryShares {
                        process_bytes: None,
                        cache_bytes: 1 << 24,
                        request_bytes: 1 << 28,
                        change_bytes: 1 << 30,
                        ..snapdex_node::MemoryShares::of(8 << 30, 2)
                    },
                    slow_search: snapdex_node::DEFAULT_SLOW_SEARCH,
                    shutdown: Default::default(),
                    max_connections: 1024,
                    bookmark: Default::default(),
                })
            }
        };
        let backups = vec![DiskImage::empty()];
        let folder = me.name.clone().into();
        let server =
            Server { name: me.name, role, machine, process: None, backups, folder, program };
        server.replace_disk(&DiskImage::empty());
        server
    }

    /// Where it serves SQL or HTTP.
    pub fn address(&self) -> SocketAddrV4 {
        self.machine.address(CLIENT_PORT)
    }

    /// Its name, and the address of its machine.
    pub fn member(&self) -> Member {
        Member { name: self.name.clone(), address: self.machine.address(PEER_PORT).to_string() }
    }

    /// Whether it is a node that joins through the stores.
    pub fn joins(&self) -> bool {
        matches!(&self.program, ServerConfig::Node(config) if !config.join.is_empty())
    }

    /// Gives it these addresses for the stores, from its next start.
    pub fn configure_stores(&mut self, stores: &[Member]) {
        let sql = self.address().to_string();
        match &mut self.program {
            ServerConfig::Store(config) => {
                config.cluster.stores = stores.into();
                config.sql = sql;
                config.dir.clone_from(&self.folder);
            }
            ServerConfig::Node(config) if config.join.is_empty() => {
                config.cluster.stores = stores.into();
            }
            ServerConfig::Node(config) => {
                config.join = stores.iter().map(|store| store.address.clone()).collect();
            }
        }
    }

    /// A copy of a store on another machine. It must be [configured](Server::configure_stores).
    pub fn copy_to(&self, machine: MachineId) -> Server {
        let copy = Server {
            name: self.name.clone(),
            role: self.role,
            machine,
            process: None,
            backups: vec![DiskImage::empty()],
            folder: format!("{}-on-{}", self.name, machine.0).into(),
            program: self.program.clone(),
        };
        copy.replace_disk(&self.image());
        copy
    }

    /// Starts it, or wakes it if it is paused.
    pub fn start(&mut self) {
        if let Some(process) = self.process {
            return host::with(|host| host.resume(process));
        }
        tell!("{} starts", self.name);
        let program = self.program.clone();
        let name = self.folder.to_string_lossy();
        self.process = Some(host::launch(self.machine, &name, || program.run()));
    }

    pub fn pause(&self) {
        self.process.inspect(|&process| host::with(|host| host.pause(process)));
    }

    pub fn kill(&mut self) {
        self.process.take().inspect(|&process| host::with(|host| host.kill(process)));
    }

    /// What was never synced is lost, even if its process was killed some time ago.
    pub fn cut_power(&mut self) {
        self.kill();
        host::with(|host| host.cut_power(self.machine));
        host::with(|host| host.drop_unsynced(self.folder()));
    }

    /// What a snapshot of its disk would hold.
    pub fn image(&self) -> DiskImage {
        host::with(|host| host.image(self.folder()))
    }

    pub fn replace_disk(&self, image: &DiskImage) {
        host::with(|host| host.restore(self.folder(), image));
    }

    fn folder(&self) -> &Path {
        &self.folder
    }
}
