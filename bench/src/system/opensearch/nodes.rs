//! Starting OpenSearch's nodes.

use std::path::Path;

use anyhow::Result;
use nix::sys::signal::Signal;
use snapdex_tests::OpenSearch;

use crate::system::process_sandbox::ProcessSandbox;

/// Where the nodes' ports begin, among the host's.
const HTTP_PORTS: usize = 100;
const TRANSPORT_PORTS: usize = 200;

/// A node of four cores would have 16 GiB, so it gets the recommended half of that as heap.
const MEMORY_OPTIONS: &str =
    "-Xms8g -Xmx8g -XX:MaxDirectMemorySize=4g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages";

/// A running node. Its host stops it.
pub struct Node {
    pub pid: u32,
    pub address: String,
}

/// Installs OpenSearch in `home` unless it is there, and starts a node on each set of cores.
pub fn start(host: &ProcessSandbox, home: &Path, cores: &[Vec<usize>]) -> Result<Vec<Node>> {
    OpenSearch::install(home)?;
    let start = |(number, own): (usize, &Vec<usize>)| {
        let name = format!("node-{number}");
        let folder = host.folder(&name)?;
        let mut java = host.command(&home.join("jdk/bin/java"), own);
        java.args(MEMORY_OPTIONS.split_whitespace());
        OpenSearch::configure(&mut java, home, &folder, &settings(host, number, cores.len()))?;
        let pid = host.spawn(&name, &mut java, Signal::SIGKILL)?;
        Ok(Node { pid, address: format!("127.0.0.1:{}", host.port(HTTP_PORTS + number)) })
    };
    cores.iter().enumerate().map(start).collect()
}

fn settings(host: &ProcessSandbox, number: usize, nodes: usize) -> String {
    let names: Vec<_> = (0..nodes).map(|node| format!("node-{node}")).collect();
    let seed = |node| format!("127.0.0.1:{}", host.port(TRANSPORT_PORTS + node));
    let seeds: Vec<_> = (0..nodes).map(seed).collect();
    let http = host.port(HTTP_PORTS + number);
    let transport = host.port(TRANSPORT_PORTS + number);
    format!(
        "node.name: node-{number}
http.port: {http}
transport.port: {transport}
discovery.seed_hosts: {seeds:?}
cluster.initial_cluster_manager_nodes: {names:?}
indices.memory.index_buffer_size: 20%
indices.recovery.max_bytes_per_sec: 0
indices.requests.cache.size: 5%
thread_pool.force_merge.size: 4
"
    )
}
