//! Starting OpenSearch's nodes, with the JVM's options as its own start-up script sets them.
//!
//! A node of four cores would have 16 GiB, so it gets the recommended half of that as heap. The
//! agent that confines plug-ins is left out, which can only make it faster.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use nix::sys::signal::Signal;

use crate::system::process_sandbox::{ProcessSandbox, finish};

const INSTALL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/opensearch/install");
/// Where the nodes' ports begin, among the host's.
const HTTP_PORTS: usize = 100;
const TRANSPORT_PORTS: usize = 200;

const JVM_OPTIONS: &str = "-Xms8g -Xmx8g -XX:MaxDirectMemorySize=4g -Xss1m -XX:+AlwaysPreTouch \
    -XX:+UseG1GC -XX:G1ReservePercent=25 -XX:InitiatingHeapOccupancyPercent=30 \
    -XX:+UseTransparentHugePages -XX:+IgnoreUnrecognizedVMOptions -XX:+UseCompactObjectHeaders \
    --add-modules=jdk.incubator.vector --add-opens=java.base/java.nio=ALL-UNNAMED \
    --enable-native-access=ALL-UNNAMED -Djna.nosys=true -Dfile.encoding=UTF-8 \
    -Dorg.apache.lucene.store.MMapDirectory.sharedArenaMaxPermits=1 \
    -Dio.netty.noUnsafe=true -Dio.netty.noKeySetOptimization=true \
    -Dio.netty.recycler.maxCapacityPerThread=0 -Dio.netty.allocator.numDirectArenas=0 \
    -Dlog4j2.disable.jmx=true -Dopensearch.distribution.type=tar";

const LOGGING: &str = "appender.out.type = Console
appender.out.name = out
appender.out.layout.type = PatternLayout
appender.out.layout.pattern = %d{ISO8601} %p %c{1.} %m%n
rootLogger.level = info
rootLogger.appenderRef.out.ref = out
";

/// A running node. Its host stops it.
pub struct Node {
    pub pid: u32,
    pub address: String,
}

/// Installs OpenSearch in `home` unless it is there, and starts a node on each set of cores.
pub fn start(host: &ProcessSandbox, home: &Path, cores: &[Vec<usize>]) -> Result<Vec<Node>> {
    finish(Command::new(INSTALL).arg(home))?;
    let start = |(number, own): (usize, &Vec<usize>)| {
        let name = format!("node-{number}");
        let folder = host.folder(&name)?;
        let config = host.folder(&format!("{name}/config"))?;
        fs::write(config.join("opensearch.yml"), settings(host, &folder, number, cores.len()))?;
        fs::write(config.join("log4j2.properties"), LOGGING)?;

        let mut java = host.command(&home.join("jdk/bin/java"), own);
        java.args(JVM_OPTIONS.split_whitespace());
        java.arg(format!("-Djava.io.tmpdir={}", folder.display()));
        java.arg(format!("-Dopensearch.path.home={}", home.display()));
        java.arg(format!("-Dopensearch.path.conf={}", config.display()));
        java.arg("-cp").arg(home.join("lib/*")).arg("org.opensearch.bootstrap.OpenSearch");
        let pid = host.spawn(&name, &mut java, Signal::SIGKILL)?;
        Ok(Node { pid, address: format!("127.0.0.1:{}", host.port(HTTP_PORTS + number)) })
    };
    cores.iter().enumerate().map(start).collect()
}

fn settings(host: &ProcessSandbox, folder: &Path, number: usize, nodes: usize) -> String {
    let names: Vec<_> = (0..nodes).map(|node| format!("node-{node}")).collect();
    let seed = |node| format!("127.0.0.1:{}", host.port(TRANSPORT_PORTS + node));
    let seeds: Vec<_> = (0..nodes).map(seed).collect();
    let http = host.port(HTTP_PORTS + number);
    let transport = host.port(TRANSPORT_PORTS + number);
    format!(
        "node.name: node-{number}
path.data: {data:?}
path.logs: {folder:?}
network.host: 127.0.0.1
http.port: {http}
transport.port: {transport}
discovery.seed_hosts: {seeds:?}
cluster.initial_cluster_manager_nodes: {names:?}
cluster.routing.allocation.disk.threshold_enabled: false
indices.memory.index_buffer_size: 20%
indices.recovery.max_bytes_per_sec: 0
indices.requests.cache.size: 5%
thread_pool.force_merge.size: 4
",
        data = folder.join("data"),
    )
}
