//! Adds nodes to a running cluster, and changes the addresses of nodes.

use std::process::Command;

use anyhow::{Context, Result};
use snapdex_protocol::{Member, Secret};

use crate::{Cluster, Process, Role};

/// From a node's HTTP port to its peers' port, as `dev` lays them out.
const PEER_PORTS: u16 = 200;
/// The same for a node that has moved, which is beyond any that a test's cluster uses.
const MOVED_PEER_PORTS: u16 = 350;

/// From any port of a process to the same port of its twin.
pub const TWIN_PORTS: u16 = 20;

impl Cluster {
    /// Lists one more node, which will `--join` by way of the stores, and returns its name. It is not
    /// running until [`Cluster::restart`] starts it.
    pub fn spare_node(&mut self, zone: Option<&str>) -> Result<String> {
        let first = self.nodes()[0].clone();
        let number = self.nodes().len() as u16;
        let name = format!("node-{}", number + 1);
        let port = first.port()? + number;
        let stores = first.flag("--stores")?.split(',').filter_map(|store| store.split_once('='));
        let seeds: Vec<_> = stores.map(|(_, address)| address).collect();
        let dir = self.dir().join(&name);
        let address = local(port);
        let peers = local(port + PEER_PORTS);
        let words = [
            [&first.command[0], "node"],
            ["--name", &name],
            ["--dir", &dir.to_string_lossy()],
            ["--http", &address],
            ["--address", &peers],
            ["--cluster", first.flag("--cluster")?],
            ["--secret-file", first.flag("--secret-file")?],
            ["--join", &seeds.join(",")],
        ]
        .map(|pair| pair.map(String::from));
        let zone = zone.map(|zone| ["--zone", zone].map(String::from));
        let command = words.into_iter().chain(zone).flatten().collect();
        self.processes.push(Process {
            name: name.clone(),
            role: Role::Node,
            dir,
            address,
            command,
        });
        Ok(name)
    }

    /// What a process needs in order to pass for a member in the peer protocol.
    pub fn as_member(&self) -> Result<snapdex_protocol::Cluster> {
        let member = |process: &Process| {
            Ok(Member { name: process.name.clone(), address: local(process.peer_port()?) })
        };
        Ok(snapdex_protocol::Cluster {
            name: self.processes[0].flag("--cluster")?.into(),
            secret: Secret::read(&self.secret_file())?,
            identity: Default::default(),
            nodes: self.nodes().into_iter().map(member).collect::<Result<_>>()?,
            stores: self.stores().into_iter().map(member).collect::<Result<_>>()?,
        })
    }

    /// Has one of the nodes that `dev` started take another port for its peers, from its next start.
    pub fn readdress(&mut self, name: &str) -> Result<()> {
        let address = local(self.process(name)?.port()? + MOVED_PEER_PORTS);
        let named = self.processes.iter_mut().filter(|process| process.name == name);
        named.for_each(|process| process.command.extend(["--address".into(), address.clone()]));
        Ok(())
    }

    /// Starts a process with the same names and secret as `name`, in the folder `twin-NAME` and with
    /// these lists of members. Returns its address for clients. It is not one of the cluster's.
    pub fn start_twin(&mut self, name: &str, nodes: &str, stores: &str) -> Result<String> {
        let mut twin = self.process(name)?.clone();
        let address = local(twin.port()? + TWIN_PORTS);
        twin.name = format!("twin-{name}");
        twin.dir = self.dir().join(&twin.name);
        twin.address = address.clone();
        twin.set_flag("--dir", &twin.dir.clone().to_string_lossy())?;
        twin.set_flag("--nodes", nodes)?;
        twin.set_flag("--stores", stores)?;
        twin.set_flag(if twin.role == Role::Node { "--http" } else { "--sql" }, &address)?;
        self.spawn(&twin.name, Command::new(&twin.command[0]).args(&twin.command[1..]))?;
        self.twins.push(twin);
        Ok(address)
    }

    /// Runs `dev` again after it has ended, with this many nodes.
    pub fn restart_with_nodes(&mut self, nodes: usize) -> Result<()> {
        self.options = self.options.clone().nodes(nodes);
        self.processes = self.run_dev()?;
        Ok(())
    }
}

impl Process {
    pub(crate) fn port(&self) -> Result<u16> {
        Ok(self.address.rsplit_once(':').context("an address has a port")?.1.parse()?)
    }

    /// The port at which the other members reach it.
    pub fn peer_port(&self) -> Result<u16> {
        let lists = ["--nodes", "--stores"].into_iter().filter_map(|list| self.flag(list).ok());
        let mut members =
            lists.flat_map(|list| list.split(',')).filter_map(|it| it.split_once('='));
        let own = self.flag("--name")?;
        let listed = members.find(|(name, _)| *name == own).map(|(_, address)| address);
        let address = self.flag("--address").ok().or(listed).context("it has no address")?;
        Ok(address.parse::<std::net::SocketAddr>()?.port())
    }

    /// Changes the value of one of its command's flags.
    pub fn set_flag(&mut self, name: &str, value: &str) -> Result<()> {
        let at = self.command.iter().position(|word| word == name);
        let at = at.with_context(|| format!("{} has no {name}", self.name))?;
        self.command[at + 1] = value.into();
        Ok(())
    }

    /// The value of one of its command's flags.
    pub fn flag(&self, name: &str) -> Result<&str> {
        let pair = self.command.windows(2).find(|pair| pair[0] == name);
        Ok(&pair.with_context(|| format!("{} has no {name}", self.name))?[1])
    }
}

fn local(port: u16) -> String {
    format!("127.0.0.1:{port}")
}
