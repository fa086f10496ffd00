//! A real OpenSearch, laid out from its Maven artifacts: to compare answers with, and for the
//! benchmark.

use std::fs::{self, File};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::unistd::Uid;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Http, Ports, ProcessGroup, wait_for};

const INSTALL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/opensearch/install");
const NOBODY: u32 = 65_534;

/// As its own start-up script sets them. The agent that confines plug-ins is left out.
const JVM_OPTIONS: &str = "-Xss1m -XX:+UseG1GC -XX:G1ReservePercent=25 \
    -XX:InitiatingHeapOccupancyPercent=30 \
    -XX:+IgnoreUnrecognizedVMOptions -XX:+UseCompactObjectHeaders \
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

/// One node, which is stopped and deleted when this is dropped. It takes about ten seconds to start,
/// so a test makes many indexes in one.
pub struct OpenSearch {
    http: Http,
    _group: ProcessGroup,
    _ports: Ports,
    _dir: TempDir,
}

impl OpenSearch {
    /// Installs and starts a node, and returns when it answers.
    pub fn start() -> Result<OpenSearch> {
        let dir = TempDir::with_prefix("snapdex-opensearch-")?;
        chown(&dir, server_user(), server_user())?;
        let home = dir.path().join("home");
        Self::install(&home)?;

        let ports = Ports::reserve()?;
        let port = ports.first();
        let mut java = Command::new(home.join("jdk/bin/java"));
        java.current_dir(&dir).args(["-Xmx2g", "-XX:ActiveProcessorCount=4"]);
        if let Some(user) = server_user() {
            java.uid(user).gid(user);
        }
        let transport = port + 1;
        let settings = format!(
            "discovery.type: single-node\nhttp.port: {port}\ntransport.port: {transport}\n"
        );
        Self::configure(&mut java, &home, dir.path(), &settings)?;
        let log_path = dir.path().join("log");
        let log = File::create(&log_path)?;
        let group = ProcessGroup::new()?;
        let mut child = group.spawn(java.stdout(log.try_clone()?).stderr(log))?;

        let http = Http::new(&format!("127.0.0.1:{port}")).with_headers(&[]);
        let has_started = wait_for("OpenSearch", || match child.try_wait()? {
            Some(_) => Ok(false),
            None => http.get("/_cluster/health?wait_for_status=green")?.ok().map(|_| true),
        })?;
        ensure!(has_started, "OpenSearch ended:\n{}", fs::read_to_string(log_path)?);
        Ok(OpenSearch { http, _group: group, _ports: ports, _dir: dir })
    }

    /// A client of the node.
    pub fn http(&self) -> &Http {
        &self.http
    }

    /// Creates an index of one shard and one segment, whatever `body` says of shards. Its documents,
    /// each an `_id` and a `_source`, keep their order, which is how OpenSearch breaks ties.
    pub fn load(
        &self,
        index: &str,
        body: &Value,
        documents: impl IntoIterator<Item = (String, Value)>,
    ) -> Result<()> {
        let mut body = body.clone();
        body["settings"]["number_of_shards"] = 1.into();
        body["settings"]["number_of_replicas"] = 0.into();
        body["settings"]["refresh_interval"] = (-1).into();
        self.http.request("PUT", &format!("/{index}"), &body.to_string())?.ok()?;
        let lines = |(id, source)| format!("{}\n{source}\n", json!({"index": {"_id": id}}));
        let bulk: String = documents.into_iter().map(lines).collect();
        if !bulk.is_empty() {
            let loaded = self.http.post(&format!("/{index}/_bulk"), &bulk)?.ok()?;
            let items = loaded["items"].as_array().context("no items")?;
            let error = items.iter().find_map(|item| item["index"].get("error"));
            ensure!(error.is_none(), "OpenSearch refused a document: {error:?}");
        }
        self.http.post(&format!("/{index}/_forcemerge?max_num_segments=1"), "")?.ok()?;
        self.http.post(&format!("/{index}/_refresh"), "")?.ok().map(drop)
    }

    /// The tokens that `_analyze` gives for a body, each with its `token`, `position` and offsets.
    /// With an index, the body can name that index's fields and analysers.
    pub fn analyze(&self, index: Option<&str>, body: &Value) -> Result<Vec<Value>> {
        let path = index.map_or("/_analyze".to_owned(), |index| format!("/{index}/_analyze"));
        let mut response = self.http.post(&path, &body.to_string())?.ok()?;
        Ok(serde_json::from_value(response["tokens"].take())?)
    }

    /// Installs OpenSearch in `home`, unless it is there.
    pub fn install(home: &Path) -> Result<()> {
        let output = Command::new(INSTALL).arg(home).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Makes a `java` command run a node on the loopback address, with its files in `folder` and these
    /// lines of `opensearch.yml`. The caller has given the size of the heap.
    pub fn configure(java: &mut Command, home: &Path, folder: &Path, settings: &str) -> Result<()> {
        let config = folder.join("config");
        fs::create_dir_all(&config)?;
        chown(&config, server_user(), server_user())?;
        let data = folder.join("data");
        let settings = format!(
            "path.data: {data:?}\npath.logs: {folder:?}\nnetwork.host: 127.0.0.1\n\
             cluster.routing.allocation.disk.threshold_enabled: false\n{settings}"
        );
        fs::write(config.join("opensearch.yml"), settings)?;
        fs::write(config.join("log4j2.properties"), LOGGING)?;

        java.args(JVM_OPTIONS.split_whitespace());
        java.arg(format!("-Djava.io.tmpdir={}", folder.display()));
        java.arg(format!("-Dopensearch.path.home={}", home.display()));
        java.arg(format!("-Dopensearch.path.conf={}", config.display()));
        java.arg("-cp").arg(home.join("lib/*")).arg("org.opensearch.bootstrap.OpenSearch");
        Ok(())
    }
}

/// Whom to run another system's server as, if not the caller. Neither OpenSearch nor PostgreSQL runs
/// as root.
pub fn server_user() -> Option<u32> {
    Uid::effective().is_root().then_some(NOBODY)
}
