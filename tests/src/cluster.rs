//! A cluster of real processes, run by `snapdex dev` in a folder of its own.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::wait::POLL_INTERVAL;
use crate::{
    Http, Ports, ProcessGroup, Sql, TIMEOUT, binary, extension, oracle, secret, sql_password,
    wait_for,
};

const LOG_LINES_SHOWN: usize = 25;

/// The shape of a cluster to start.
#[derive(Clone, Debug)]
pub struct Options {
    nodes: usize,
    stores: usize,
    demo_rows: Option<u64>,
    flags: Vec<String>,
    is_secure: bool,
    parent: PathBuf,
    environment: Vec<(String, String)>,
    /// What runs `dev`, in place of the binary under test.
    pub(crate) binary: Option<PathBuf>,
}

/// One entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    /// `node-1`, `store-1` and so on.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Its folder.
    pub dir: PathBuf,
    /// Where clients reach it: by HTTP if it is a node, and by SQL if it is a store.
    #[serde(rename = "http", alias = "sql", alias = "dblink")]
    pub address: String,
    /// What starts it.
    pub command: Vec<String>,
}

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It is a search node.
    Node,
    /// It is a replica of the database.
    Store,
    /// It follows a PostgreSQL that has no extension.
    Connector,
}

/// A running cluster. Dropping it kills its processes and deletes its folder.
pub struct Cluster {
    pub(crate) options: Options,
    pub(crate) processes: Vec<Process>,
    /// Processes of other clusters, which end with this one.
    pub(crate) twins: Vec<Process>,
    /// The names of the stores that are the database now, if some others are copies.
    chosen_stores: Mutex<Option<Vec<String>>>,
    running: Mutex<SpawnedProcesses>,
    dir: TempDir,
    ports: Ports,
    forbids_rebuilds: bool,
}

/// The processes that the harness itself started, by name: `dev`, and any that it restarted.
pub(crate) struct SpawnedProcesses {
    pub(crate) group: ProcessGroup,
    pub(crate) children: HashMap<String, Child>,
}

impl Options {
    /// This many search nodes, in place of 3.
    pub fn nodes(self, nodes: usize) -> Self {
        Options { nodes, ..self }
    }

    /// This many replicas of the database, in place of 3.
    pub fn stores(self, stores: usize) -> Self {
        Options { stores, ..self }
    }

    /// With PostgreSQL as its one store, `store-1`, given the tests' own `snapdex.scan`.
    pub fn postgres(self) -> Self {
        self.stores(1).flag("--postgres").env("SNAPDEX_EXTENSION", extension())
    }

    /// With a PostgreSQL that has no extension as `store-1`, and `connector-1`.
    pub fn managed(self) -> Self {
        self.stores(1).flag("--managed")
    }

    /// With this many standbys of that PostgreSQL, `store-2` and so on.
    pub fn standbys(self, standbys: usize) -> Self {
        self.flag(&format!("--standbys={standbys}"))
    }

    /// With TLS and credentials. Every client in this process [then uses TLS](crate::tls).
    pub fn secure(self) -> Self {
        Options { is_secure: true, ..self.flag("--secure") }
    }

    /// With this many of the benchmark's listings, indexed.
    pub fn demo(self, rows: u64) -> Self {
        self.shop_demo(rows).flag("--benchmark-data")
    }

    /// With the demo that a newcomer gets, of this many listings.
    pub fn shop_demo(self, rows: u64) -> Self {
        Options { demo_rows: Some(rows), ..self }
    }

    /// Run by this `snapdex`, in place of the binary under test.
    pub fn binary(self, binary: impl Into<PathBuf>) -> Self {
        Options { binary: Some(binary.into()), ..self }
    }

    /// With this flag given to `dev` too.
    pub fn flag(mut self, flag: &str) -> Self {
        self.flags.push(flag.into());
        self
    }

    /// With its folder under `parent`, in place of the system's temporary folder.
    pub fn under(self, parent: impl Into<PathBuf>) -> Self {
        Options { parent: parent.into(), ..self }
    }

    /// With this variable set for every process.
    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// Starts the cluster, and returns when it is green.
    pub fn start(self) -> Result<Cluster> {
        let mut dir = TempDir::with_prefix_in("snapdex-test-", &self.parent)?;
        // SNAPDEX_KEEP keeps the logs and folders for study. It is off because they pile up, by an
        // amount that has not been measured. Set it to debug a test. It has no journal entry.
        dir.disable_cleanup(std::env::var_os("SNAPDEX_KEEP").is_some());
        let running =
            Mutex::new(SpawnedProcesses { group: ProcessGroup::new()?, children: HashMap::new() });
        let ports = Ports::reserve()?;
        let mut cluster = Cluster {
            options: self,
            processes: Vec::new(),
            twins: Vec::new(),
            chosen_stores: Mutex::default(),
            running,
            dir,
            ports,
            forbids_rebuilds: false,
        };
        secret().save(&cluster.secret_file())?;
        cluster.processes = cluster.run_dev()?;
        let Options { is_secure, flags, .. } = &cluster.options;
        if *is_secure {
            crate::tls::trust(&cluster.dir().join("ca.pem"))?;
        }
        let can_connect = *is_secure || !flags.contains(&"--secure".into());
        if cluster.is_postgres() && cluster.connector().is_none() && can_connect {
            cluster.sql()?.run(oracle::FUNCTION)?;
        }
        Ok(cluster)
    }
}

impl Cluster {
    /// Starts three nodes and three stores.
    pub fn start() -> Result<Cluster> {
        Cluster::options().start()
    }

    /// The way to start any other cluster.
    pub fn options() -> Options {
        let parent = std::env::temp_dir();
        Options {
            nodes: 3,
            stores: 3,
            demo_rows: None,
            flags: Vec::new(),
            is_secure: false,
            parent,
            environment: Vec::new(),
            binary: None,
        }
    }

    /// What `dev` was given as `--dir`.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// The file that holds its secret. A member that a test starts itself needs it.
    pub fn secret_file(&self) -> PathBuf {
        self.dir().join("secret")
    }

    /// Every process, whether it is running or not.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }

    /// The same, to change the commands that they are restarted with.
    pub fn processes_mut(&mut self) -> &mut [Process] {
        &mut self.processes
    }

    /// The search nodes.
    pub fn nodes(&self) -> Vec<&Process> {
        self.processes.iter().filter(|process| process.role == Role::Node).collect()
    }

    /// The connector, if the database is a managed one.
    pub fn connector(&self) -> Option<&Process> {
        self.connectors().next()
    }

    pub(crate) fn connectors(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(|process| process.role == Role::Connector)
    }

    /// The replicas of the database.
    pub fn stores(&self) -> Vec<&Process> {
        let chosen = self.chosen_stores.lock().unwrap_or_else(PoisonError::into_inner);
        let stores = self.processes.iter().filter(|process| process.role == Role::Store);
        stores.filter(|store| chosen.iter().all(|names| names.contains(&store.name))).collect()
    }

    /// Makes these the database, for [`Cluster::stores`] and all that relies on it.
    pub(crate) fn choose_stores(&self, stores: &[&Process]) {
        let names = stores.iter().map(|store| store.name.clone()).collect();
        *self.chosen_stores.lock().unwrap_or_else(PoisonError::into_inner) = Some(names);
    }

    /// The process called `name`.
    pub fn process(&self, name: &str) -> Result<&Process> {
        let process = self.processes.iter().find(|process| process.name == name);
        process.with_context(|| format!("no process is called {name}"))
    }

    /// A libpq connection string that names every store, and so finds the leader.
    pub fn connection_string(&self) -> String {
        connection_string(&self.stores())
    }

    /// A session on the leading store, once there is one.
    pub fn sql(&self) -> Result<Sql> {
        Ok(self.find_leader()?.1)
    }

    /// A session on one store, which may be a standby, once that takes one.
    pub fn sql_on(&self, name: &str) -> Result<Sql> {
        let any = connection_string(&[self.process(name)?]) + " target_session_attrs=any";
        wait_for("the store to take a session", || Sql::connect(&any))
    }

    /// The same on a managed server, as its superuser.
    pub fn administrator(&self, name: &str) -> Result<Sql> {
        let login = connection_string(&[self.process(name)?]);
        let login = login + " target_session_attrs=any user=administrator";
        wait_for("the store to take a session", || Sql::connect(&login))
    }

    /// The name of the leading store, once there is one.
    pub fn store_leader(&self) -> Result<String> {
        Ok(self.find_leader()?.0.name.clone())
    }

    /// A client of a node. Numbers start at 0, for `node-1`, and wrap round.
    pub fn http(&self, number: usize) -> Http {
        let nodes = self.nodes();
        Http::new(&nodes[number % nodes.len()].address)
    }

    /// Runs `snapdex ARGUMENTS --dir DIR` to its end.
    pub fn command(&self, arguments: &[&str]) -> Result<Output> {
        Ok(Command::new(binary()).args(arguments).arg("--dir").arg(self.dir()).output()?)
    }

    /// What `snapdex status --json` prints.
    pub fn status(&self) -> Result<Value> {
        let output = self.command(&["status", "--json"])?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// Fails unless `snapdex verify` finds the index equal to its table.
    pub fn verify(&self, table: &str) -> Result<()> {
        let Output { status, stdout, stderr } = self.command(&["verify", table])?;
        ensure!(status.success(), "{}", String::from_utf8_lossy(&[stdout, stderr].concat()));
        Ok(())
    }

    /// The same for an index without `_source`, of which only the keys can be compared.
    pub fn verify_keys(&self, table: &str) -> Result<()> {
        let Output { status, stdout, stderr } = self.command(&["verify", table])?;
        let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
        ensure!(status.code() == Some(2) && said.contains("has the table's keys"), "{said}");
        Ok(())
    }

    /// Waits until every node says that health is green.
    pub fn wait_for_green(&self) -> Result<()> {
        self.wait_for_green_at(usize::MAX)
    }

    /// The same of only the first so many nodes.
    pub fn wait_for_green_at(&self, nodes: usize) -> Result<()> {
        self.nodes().iter().take(nodes).try_for_each(|node| {
            wait_for("green health", || {
                let health = Http::new(&node.address).get("/_cluster/health")?.ok()?;
                ensure!(health["status"] == "green", "{} says {health}", node.name);
                Ok(())
            })
        })
    }

    /// Makes the test fail at its end if the database has rebuilt an index by itself. A rebuild gives
    /// right answers and green health, so it would hide that a fault had cost the index.
    pub fn forbidding_rebuilds(mut self) -> Self {
        self.forbids_rebuilds = true;
        self
    }

    /// All that a process has logged, in any of its runs.
    pub fn log(&self, name: &str) -> Result<String> {
        let log = fs::read(self.dir().join(format!("logs/{name}.log")))?;
        Ok(String::from_utf8_lossy(&log).into())
    }

    /// What the database has logged each time that it began to rebuild an index by itself.
    pub fn automatic_rebuilds(&self) -> Vec<String> {
        let mut rebuilds = Vec::new();
        for store in self.stores() {
            let log = self.log(&store.name).unwrap_or_default();
            let lines = log.lines().filter(|line| line.contains("rebuilding the stale index"));
            rebuilds.extend(lines.map(String::from));
        }
        rebuilds
    }

    /// The end of every log.
    pub fn logs(&self) -> String {
        ends_of_logs(&self.dir().join("logs"))
    }

    /// Runs `dev`, and returns the processes in its `cluster.json`.
    pub(crate) fn run_dev(&self) -> Result<Vec<Process>> {
        let Options { nodes, stores, demo_rows, .. } = self.options;
        let mut dev = Command::new(self.options.binary.as_deref().unwrap_or_else(|| binary()));
        dev.arg("dev").arg("--dir").arg(self.dir()).arg(format!("--port={}", self.ports.first()));
        dev.args([format!("--nodes={nodes}"), format!("--stores={stores}")]);
        dev.args(demo_rows.map(|rows| format!("--demo={rows}")));
        dev.args(&self.options.flags);
        let stale = self.manifest();
        self.spawn("dev", &mut dev)?;

        #[derive(Deserialize)]
        struct Manifest {
            processes: Vec<Process>,
        }
        let deadline = Instant::now() + TIMEOUT + Duration::from_millis(demo_rows.unwrap_or(0));
        while Instant::now() < deadline && !self.has_exited("dev")? {
            if let Some(text) = self.manifest().filter(|text| Some(text) != stale.as_ref()) {
                return Ok(serde_json::from_str::<Manifest>(&text)?.processes);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        bail!("the cluster did not start\n{}", self.logs())
    }

    /// Starts a process that logs under `name`, and finds the cluster's secret in its environment.
    pub fn spawn(&self, name: &str, command: &mut Command) -> Result<()> {
        let logs = self.dir().join("logs");
        fs::create_dir_all(&logs)?;
        let log =
            File::options().create(true).append(true).open(logs.join(format!("{name}.log")))?;
        command.env("SNAPDEX_SECRET_FILE", self.secret_file());
        command.envs(self.options.environment.clone()).stdout(log.try_clone()?).stderr(log);
        let mut running = self.running();
        let child = running.group.spawn(command)?;
        running.children.insert(name.into(), child);
        Ok(())
    }

    /// Whether the process that the harness last started under `name` has ended.
    pub(crate) fn has_exited(&self, name: &str) -> Result<bool> {
        let mut running = self.running();
        let child = running.children.get_mut(name);
        Ok(child.map(Child::try_wait).transpose()?.flatten().is_some())
    }

    pub(crate) fn running(&self) -> MutexGuard<'_, SpawnedProcesses> {
        self.running.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn manifest(&self) -> Option<String> {
        fs::read_to_string(self.dir().join("cluster.json")).ok()
    }

    /// Asks all the stores at once, since a paused one accepts a connection and then says nothing.
    fn find_leader(&self) -> Result<(&Process, Sql)> {
        let stores = self.stores();
        wait_for("a store to take a session", || {
            let (sender, sessions) = std::sync::mpsc::channel();
            for (at, &store) in stores.iter().enumerate() {
                let sender = sender.clone();
                let connection = connection_string(&[store]);
                std::thread::spawn(move || sender.send((at, Sql::connect(&connection))).is_ok());
            }
            drop(sender);
            let mut refusals = Vec::new();
            while let Ok((at, session)) = sessions.recv_timeout(Duration::from_secs(1)) {
                match session {
                    Ok(session) => return Ok((stores[at], session)),
                    Err(error) => refusals.push(format!("{}: {error:#}", stores[at].name)),
                }
            }
            bail!("{}", refusals.join("; "))
        })
    }
}

impl SpawnedProcesses {
    pub(crate) fn kill(&mut self) {
        self.group.kill();
        self.children.drain().for_each(|(_, mut child)| _ = child.wait());
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.processes.append(&mut self.twins);
        self.kill_backends();
        self.kill_postmasters();
        self.running().kill();
        // A test that returns an error does not panic. But it has a thread named after it, whose
        // output is shown only if it fails.
        let is_test = std::thread::current().name().is_some_and(|name| name.contains("::"));
        if is_test || std::thread::panicking() {
            eprintln!("{}", self.logs());
        }
        // A process that is still dying could add a file to the folder as it is being deleted.
        self.processes.iter().for_each(|process| _ = process.wait_until_gone());
        self.processes.iter().for_each(Process::free_shared_memory);
        if self.forbids_rebuilds && !std::thread::panicking() {
            let rebuilds = self.automatic_rebuilds();
            assert!(rebuilds.is_empty(), "an index was lost: {rebuilds:?}");
        }
    }
}

/// The end of every file in a folder of logs.
pub fn ends_of_logs(folder: &Path) -> String {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    let tail = |path: &PathBuf| {
        let log = fs::read_to_string(path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let shown = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
        format!("==> {} <==\n{shown}\n", path.display())
    };
    paths.iter().map(tail).collect()
}

fn connection_string(stores: &[&Process]) -> String {
    let (hosts, ports): (Vec<_>, Vec<_>) =
        stores.iter().filter_map(|store| store.address.rsplit_once(':')).unzip();
    let login = format!("user=postgres password={} dbname=postgres", sql_password());
    let has_standbys = stores.iter().any(|store| store.flag("--standby-of").is_ok());
    let primary = if has_standbys { " target_session_attrs=read-write" } else { "" };
    format!("host={} port={} {login}{primary}", hosts.join(","), ports.join(","))
}
