//! Each process's name, ports, folder and command.
//!
//! From the first port P: nodes serve HTTP from P and their peers from P+200, and stores serve SQL
//! from P+400 and their peers from P+450. A connector takes the last of the stores' ports.

use std::net::TcpListener;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};

use super::certificates::DevCertificates;
use super::dev_folder::{DatabaseKind, DevFolder, DevTopology, PASSWORD_FILE};
use crate::cluster_manifest::{Manifest, Process, Role};
use crate::credentials::ClientCredentials;
use crate::retry::retry;

pub const NODES: RangeInclusive<i64> = 1..=200;
pub const STORES: RangeInclusive<i64> = 1..=50;
pub const STANDBYS: RangeInclusive<i64> = 0..=9;
pub const FIRST_PORTS: RangeInclusive<i64> = 1..=65_535 - 499;

/// A process that has just been killed holds its ports until the kernel has cleaned it up.
const PORT_TIMEOUT: Duration = Duration::from_secs(2);

/// One member's name and addresses.
struct MemberAddresses {
    name: String,
    clients: String,
    peers: String,
    zone: Option<String>,
}

/// The processes to start, with no pids yet.
pub fn plan(
    home: &DevFolder,
    cors_origins: &[snapdex_node::WebOrigin],
    has_shop: bool,
) -> Result<Manifest> {
    let topology = home.topology();
    ensure!(
        NODES.contains(&topology.nodes.into())
            && STORES.contains(&topology.stores.into())
            && STANDBYS.contains(&topology.standbys.into())
            && FIRST_PORTS.contains(&topology.port.into()),
        "dev.json in {} is damaged",
        home.path().display()
    );
    let binary = text(&std::env::current_exe()?)?;
    let credentials = ClientCredentials::of(&home.read_or_create_secret()?);
    let secret_file = home.secret_file();
    let secret = ["--secret-file", &text(&secret_file)?];
    let certificates = || DevCertificates::open(home.path(), &topology.cluster);
    let certificates = topology.secure.then(certificates).transpose()?;
    let nodes = nodes(topology);
    let stores = stores(topology);
    let all_nodes = members(&nodes);
    let (founders, standbys) = stores.split_at(topology.stores.into());
    let connectors = connectors(topology);
    let hosts = Vec::from_iter(stores.iter().map(|store| store.clients.as_str())).join(",");
    let options = if topology.secure { "?sslmode=require" } else { "" };
    let database = format!("postgresql://postgres@{hosts}/postgres{options}");
    let password_file = text(&home.path().join(PASSWORD_FILE))?;
    let cluster = ["--cluster", &topology.cluster, "--nodes", &all_nodes];

    let process = |place: &MemberAddresses, role: Role| {
        let (verb, clients) = match role {
            Role::Store { .. } => ("store", "--sql"),
            Role::Node { .. } => ("node", "--http"),
            Role::Connector { .. } => ("connector", "--dblink"),
        };
        let dir = home.path().join(&place.name);
        let own =
            [&binary, verb, "--name", &place.name, "--dir", &text(&dir)?, clients, &place.clients];
        let zone = place.zone.iter().flat_map(|zone| ["--zone", zone]);
        let kind = match (topology.database, &role) {
            _ if topology.is_open() => vec!["--open-on-loopback"],
            (DatabaseKind::Postgres, Role::Store { .. }) => vec!["--postgres"],
            (DatabaseKind::Managed, Role::Store { .. }) => vec!["--postgres", "--managed"],
            (_, Role::Connector { .. }) => {
                vec!["--database", &database, "--password-file", &password_file]
            }
            (DatabaseKind::StandIn, _) | (_, Role::Node { .. }) => vec![],
        };
        let command = own.into_iter().chain(zone).chain(kind).chain(secret).chain(cluster);
        let mut command: Vec<_> = command.map(String::from).collect();
        if let Some(DevCertificates { authority, chain, key }) = &certificates {
            command.extend(["--tls-cert".into(), text(chain)?, "--tls-key".into(), text(key)?]);
            if verb == "connector" {
                command.extend(["--database-ca".into(), text(authority)?]);
            }
        }
        if verb == "node" {
            command.extend(cors_origins.iter().map(|origin| format!("--cors-origin={origin}")));
            if has_shop {
                command.extend(["--demo-of".into(), text(home.path())?]);
            }
        }
        if standbys.iter().any(|standby| standby.name == place.name) {
            // The first server comes last, because it still calls itself a primary after a failover.
            let others = stores.iter().rev().filter(|other| other.name != place.name);
            let others: Vec<_> = others.map(|other| other.clients.as_str()).collect();
            command.extend(["--stores".into(), members(std::slice::from_ref(place))]);
            command.extend(["--standby-of".into(), others.join(",")]);
        } else if verb == "store" || connectors.is_empty() {
            command.extend(["--stores".into(), members(founders)]);
        } else {
            command.extend(["--stores".into(), members(&connectors)]);
        }
        Ok(Process { name: place.name.clone(), role, pid: 0, dir, command })
    };
    let stores = stores.iter().map(|at| process(at, Role::Store { sql: at.clients.clone() }));
    let nodes = nodes.iter().map(|at| process(at, Role::Node { http: at.clients.clone() }));
    let connectors =
        connectors.iter().map(|at| process(at, Role::Connector { dblink: at.clients.clone() }));
    let processes = stores.chain(connectors).chain(nodes).collect::<Result<_>>()?;
    Ok(Manifest { processes, secret_file, ca: certificates.map(|it| it.authority), credentials })
}

/// Fails if any port is taken, so that no process is started only to be stopped again.
pub async fn expect_free_ports(topology: &DevTopology) -> Result<()> {
    for MemberAddresses { name, clients, peers, .. } in
        nodes(topology).into_iter().chain(stores(topology)).chain(connectors(topology))
    {
        for address in [clients, peers] {
            retry(PORT_TIMEOUT, || TcpListener::bind(&address)).await.map_err(|error| {
                anyhow!(
                    "{name} cannot listen on {address}: {error}; \
                     stop whatever holds that port, or choose others with --port"
                )
            })?;
        }
    }
    Ok(())
}

fn nodes(topology: &DevTopology) -> Vec<MemberAddresses> {
    let zone = |at: u16| Some(format!("zone-{}", at.checked_rem(topology.zones?)? + 1));
    let nodes = places("node", topology.nodes, topology.port, topology.port + 200);
    nodes
        .into_iter()
        .zip(0..)
        .map(|(place, at)| MemberAddresses { zone: zone(at), ..place })
        .collect()
}

fn stores(topology: &DevTopology) -> Vec<MemberAddresses> {
    let count = topology.stores + topology.standbys;
    places("store", count, topology.port + 400, topology.port + 450)
}

fn connectors(topology: &DevTopology) -> Vec<MemberAddresses> {
    let count = u16::from(topology.database == DatabaseKind::Managed);
    places("connector", count, topology.port + 449, topology.port + 499)
}

fn places(kind: &str, count: u16, client_port: u16, peer_port: u16) -> Vec<MemberAddresses> {
    let place = |at: u16| MemberAddresses {
        name: format!("{kind}-{}", at + 1),
        clients: format!("127.0.0.1:{}", client_port + at),
        peers: format!("127.0.0.1:{}", peer_port + at),
        zone: None,
    };
    (0..count).map(place).collect()
}

fn members(places: &[MemberAddresses]) -> String {
    let members: Vec<_> = places.iter().map(|at| format!("{}={}", at.name, at.peers)).collect();
    members.join(",")
}

fn text(path: &Path) -> Result<String> {
    let text = path.to_str().map(String::from);
    text.with_context(|| format!("{} is not UTF-8, so JSON cannot hold it", path.display()))
}
