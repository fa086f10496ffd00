//! `snapdex node` and `snapdex store`: one member of a cluster, described by flags or by a file.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use snapdex_disk::ProcessRestart;
use snapdex_node::BookmarkKeeper;
use snapdex_protocol::{Cluster, Member, ServerCertificate, Shutdown};
use snapdex_runtime::open_files::OpenFileShares;

use crate::config::{Config, MemberConfigEntry};
use crate::credentials::SecretFileArgument;
use crate::demo_seller::DemoSellerArguments;
use crate::node_memory::MemoryArguments;
use crate::postgres;
use crate::tls::CertificateArguments;

/// Run one search node
///
/// A node holds replicas of shards, and answers OpenSearch's search API. It may be killed at any
/// moment, and started again by the same command. RUST_LOG sets how much it logs to standard error.
#[derive(Args)]
#[command(after_help = "Examples:
  snapdex node --name node-1 --config snapdex.toml
  snapdex node --name a --dir data/a --http 127.0.0.1:9200 --secret-file secret \\
      --cluster shop --nodes a=127.0.0.1:9400 --stores s=127.0.0.1:9650
  snapdex node --name b --dir data/b --http 127.0.0.1:9201 --secret-file secret \\
      --cluster shop --address 127.0.0.1:9401 --join 127.0.0.1:9650")]
#[command(mut_arg("nodes", |nodes| nodes.required_unless_present("join")))]
#[command(mut_arg("stores", |stores| stores.required_unless_present("join")))]
pub struct NodeArguments {
    /// Where to serve searches
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "config")]
    http: Option<String>,
    /// The address at which other members reach this node, if it differs from --nodes or --config
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: Option<String>,
    /// Join a running cluster through these members (preferably its stores), instead of giving
    /// --nodes and --stores
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',', value_parser = parse_address)]
    #[arg(requires = "address", conflicts_with_all = ["config", "nodes", "stores"])]
    join: Vec<String>,
    /// This node's failure domain, such as a rack. A shard's replicas are kept in different zones
    // With zones, losing a whole zone costs a shard only one replica: with three, a cluster that
    // lost five nodes of one was green 5.7 s later. That was not measured without zones. There is
    // none by default because only the operator knows which nodes fail together. Set it when nodes
    // share racks or sites. See journal/placement.md.
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// Let the pages of these sites search from a browser, as in https://shop.example. They still
    /// need a key
    // This spares a front end a server of its own. It is off because a key in a page lets every
    // visitor read every index that the key opens. Turn it on with a scoped key. See
    // journal/front-ends.md.
    #[arg(long, value_name = "ORIGIN,…", value_delimiter = ',')]
    cors_origin: Vec<snapdex_node::WebOrigin>,
    /// The number of cores to use [default: all that the process may run on, up to one for each
    /// 80 MiB of --memory]
    #[arg(long, value_name = "N", env = "SNAPDEX_CORES")]
    cores: Option<NonZeroUsize>,
    /// Log each search that takes this long, with where its time went [default: 500ms]
    #[arg(long, value_name = "TIME", env = "SNAPDEX_SLOW_SEARCH")]
    #[arg(value_parser = snapdex_query::parse_duration)]
    slow_search: Option<Duration>,
    #[command(flatten)]
    member: MemberArguments,
    #[command(flatten)]
    memory: MemoryArguments,
    #[command(flatten)]
    demo_seller: DemoSellerArguments,
}

/// Run one replica of the stand-in database
///
/// The stores elect a leader, which takes SQL sessions over PostgreSQL's protocol. A store may be
/// killed at any moment, and started again by the same command. RUST_LOG sets how much it logs to
/// standard error.
#[derive(Args)]
#[command(after_help = "Examples:
  snapdex store --name store-1 --config snapdex.toml
  snapdex store --name s --dir data/s --sql 127.0.0.1:9600 --secret-file secret \\
      --cluster shop --nodes a=127.0.0.1:9400 --stores s=127.0.0.1:9650")]
pub struct StoreArguments {
    /// Where to accept SQL sessions
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "config")]
    sql: Option<String>,
    /// The memory that the tables may take. Beyond it, only deletions commit [default: half of the
    /// machine's]
    #[arg(long, value_name = "MIB")]
    max_tables: Option<u32>,
    /// The memory that open transactions' changes may take [default: a quarter of the machine's]
    #[arg(long, value_name = "MIB")]
    max_changes: Option<u32>,
    /// The memory for sessions' statements, sorts and unread results. Beyond it, the largest are
    /// refused [default: an eighth of the machine's]
    #[arg(long, value_name = "MIB", env = "SNAPDEX_SESSION_MEMORY")]
    session_memory: Option<u32>,
    /// Run a PostgreSQL with the extension instead, as `snapdex dev --postgres` does. It is only for
    /// trying things out
    // This sets up a PostgreSQL with no work by hand, and is not meant to gain speed. It is off
    // because nobody has tuned or backs up that server. Leave it to `dev --postgres` to turn on. See
    // journal/testing-beside-postgres.md.
    #[arg(long, conflicts_with_all = ["max_tables", "max_changes", "open_on_loopback"])]
    pub postgres: bool,
    /// Leave the extension out of that PostgreSQL, as `snapdex dev --managed` does
    #[arg(long, requires = "postgres")]
    managed: bool,
    /// Make that PostgreSQL a streaming standby of whichever of these servers is the primary. An
    /// empty folder is filled with a base backup
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',', value_parser = parse_address)]
    #[arg(requires = "postgres")]
    standby_of: Vec<String>,
    #[command(flatten)]
    member: MemberArguments,
}

#[derive(Args)]
pub struct MemberArguments {
    /// This member's name
    #[arg(long)]
    name: String,
    /// The data folder. It is created if it does not exist
    #[arg(long, value_name = "PATH", required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The address to bind for other members, if it differs from the address that they connect to
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// A TOML file that describes the cluster, in place of --cluster, --nodes and --stores
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "nodes", "stores"])]
    config: Option<PathBuf>,
    /// The cluster's name. It keeps processes and folders of different clusters apart
    #[arg(long, value_name = "NAME", required_unless_present = "config")]
    cluster: Option<String>,
    /// The search nodes, and where the other members reach them
    #[arg(long, value_name = "NAME=HOST:PORT,…", required_unless_present = "config")]
    #[arg(value_delimiter = ',', value_parser = parse_member)]
    nodes: Vec<Member>,
    /// Every store, and where the other members reach it
    #[arg(long, value_name = "NAME=HOST:PORT,…", required_unless_present = "config")]
    #[arg(value_delimiter = ',', value_parser = parse_member)]
    stores: Vec<Member>,
    #[command(flatten)]
    secret: SecretFileArgument,
    #[command(flatten)]
    certificate: CertificateArguments,
    /// Serve searches and SQL without a key or a password, to every user of this machine. It is
    /// refused unless --http or --sql is a loopback address
    // This spares clients their credentials, and a SQL login two round trips; the time has not been
    // measured. It is off because every user of the machine could then read and change the tables.
    // Turn it on only for a trial on a machine of your own, as `dev` does. See
    // journal/bugs/clients-needed-no-credentials.md.
    #[arg(long)]
    open_on_loopback: bool,
}

/// All that a member needs in order to start.
#[derive(Debug)]
struct MemberSettings {
    cluster: Cluster,
    name: String,
    dir: PathBuf,
    clients: String,
    certificate: Option<ServerCertificate>,
    is_open_on_loopback: bool,
    listen: Option<String>,
    zone: Option<String>,
}

#[derive(Clone, Copy)]
enum MemberRole {
    Node,
    /// A node that was started with `--join`, and so knows only its own address.
    Joiner,
    Store,
}

impl NodeArguments {
    pub fn cores(&self) -> usize {
        self.cores.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }
}

fn max_connections() -> usize {
    const MAX_CONNECTIONS: usize = 16 << 10;
    OpenFileShares::current().clients.min(MAX_CONNECTIONS)
}

pub async fn node(
    arguments: NodeArguments,
    bookmark: BookmarkKeeper,
    shutdown: Shutdown,
) -> Result<()> {
    raise_open_file_limit();
    let cores = arguments.cores();
    let is_default_cores = arguments.cores.is_none();
    let NodeArguments { http, address, join, zone, cors_origin, memory, mut member, .. } =
        arguments;
    let role = if join.is_empty() { MemberRole::Node } else { MemberRole::Joiner };
    if let MemberRole::Joiner = role {
        member.nodes.push(Member { name: member.name.clone(), address: String::new() });
    }
    let MemberSettings {
        mut cluster,
        name,
        dir,
        clients: http,
        certificate,
        is_open_on_loopback,
        listen,
        zone: filed_zone,
    } = member.resolve(role, http)?;
    if let Some((address, me)) = address.zip(cluster.nodes.iter_mut().find(|n| n.name == name)) {
        me.address = address;
    }
    let zone = zone.or(filed_zone);
    let memory = memory.shares(cores, &cluster.nodes, &name);
    let cores = if is_default_cores { cores.min(memory.max_cores()) } else { cores };
    let config = snapdex_node::Config {
        cluster,
        join,
        name,
        zone,
        dir,
        http,
        certificate,
        is_open_on_loopback,
        cors_origins: cors_origin,
        demo_seller: arguments.demo_seller.handlers().map(Box::new),
        listen,
        cores,
        memory,
        max_connections: max_connections(),
        slow_search: arguments.slow_search.unwrap_or(snapdex_node::DEFAULT_SLOW_SEARCH),
        bookmark,
        shutdown,
    };
    snapdex_runtime::stolen_time::watch()?;
    serve(snapdex_node::run(config)).await
}

pub async fn store(arguments: StoreArguments, shutdown: Shutdown) -> Result<()> {
    let MemberSettings {
        cluster,
        name,
        dir,
        clients: sql,
        certificate,
        is_open_on_loopback,
        listen,
        ..
    } = arguments.member.resolve(MemberRole::Store, arguments.sql)?;
    if arguments.postgres {
        let standby_of = arguments.standby_of;
        let is_managed = arguments.managed;
        let config =
            postgres::Config { cluster, dir, sql, certificate, listen, standby_of, is_managed };
        match postgres::run(config).await? {}
    }
    let [max_tables_bytes, max_changes_bytes, session_memory_bytes] =
        [arguments.max_tables, arguments.max_changes, arguments.session_memory]
            .map(|limit| limit.map(|mebibytes| u64::from(mebibytes) << 20));
    let config = snapdex_store::Config {
        cluster,
        name,
        dir,
        sql,
        certificate,
        is_open_on_loopback,
        listen,
        max_tables_bytes,
        max_changes_bytes,
        session_memory_bytes,
        shutdown,
    };
    snapdex_runtime::stolen_time::watch()?;
    serve(snapdex_store::run(config)).await
}

/// Runs a member. If it ends without an error, its disk has recovered, and the process restarts.
async fn serve(member: impl Future<Output = Result<()>>) -> Result<()> {
    raise_open_file_limit();
    let restart = ProcessRestart::arm()?;
    member.await?;
    Err(restart.run()).context("cannot start again")
}

impl MemberArguments {
    /// A connector's cluster, folder and address to bind. It is a store that has no clients.
    pub fn resolve_connector(
        self,
    ) -> Result<(Cluster, PathBuf, Option<String>, Option<ServerCertificate>)> {
        let settings = self.resolve(MemberRole::Store, Some(String::new()))?;
        Ok((settings.cluster, settings.dir, settings.listen, settings.certificate))
    }

    /// Combines the flags with the configuration file, if there is one. Flags take precedence.
    fn resolve(self, role: MemberRole, clients: Option<String>) -> Result<MemberSettings> {
        let MemberArguments {
            name,
            dir,
            listen,
            config,
            cluster,
            nodes,
            stores,
            secret,
            certificate,
            open_on_loopback,
        } = self;
        let config = config.as_deref().map(Config::read).transpose()?;
        let secret = secret.read(config.as_ref())?;
        let certificate = certificate.read(config.as_ref())?;
        let (cluster, entry) = match config {
            Some(config) => {
                let entry = config.nodes.get(&name).or(config.stores.get(&name));
                (config.cluster(secret), entry.cloned().unwrap_or_default())
            }
            None => (
                Cluster {
                    name: cluster.unwrap_or_default(),
                    secret,
                    identity: Default::default(),
                    nodes,
                    stores,
                },
                MemberConfigEntry::default(),
            ),
        };
        if !matches!(role, MemberRole::Joiner) {
            cluster.check().map_err(|reason| anyhow!(reason))?;
        }

        let (members, kind, protocol) = match role {
            MemberRole::Node | MemberRole::Joiner => (&cluster.nodes, "nodes", "http"),
            MemberRole::Store => (&cluster.stores, "stores", "sql"),
        };
        let names: Vec<_> = members.iter().map(|member| member.name.as_str()).collect();
        if !names.contains(&name.as_str()) {
            bail!("{name} is not one of the cluster's {kind} ({}); check --name", names.join(", "));
        }
        let missing = |key| format!("{name} has no `{key}` in the file; add it, or give --{key}");
        let dir = dir.or(entry.dir).with_context(|| missing("dir"))?;
        let clients = clients.or(entry.clients).with_context(|| missing(protocol))?;
        Ok(MemberSettings {
            cluster,
            name,
            dir,
            clients,
            certificate,
            is_open_on_loopback: open_on_loopback,
            listen: listen.or(entry.listen),
            zone: entry.zone,
        })
    }
}

/// Raises the limit on open files. Clients and segments soon use up the usual 1,024.
pub fn raise_open_file_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

fn parse_member(text: &str) -> Result<Member> {
    let (name, address) = text.split_once('=').context("expected NAME=HOST:PORT")?;
    Ok(Member { name: name.into(), address: parse_address(address)? })
}

pub fn parse_address(text: &str) -> Result<String> {
    crate::cluster_http_client::split_address(text).map(|_| text.into())
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::Command;

    const FILE: &str = r#"
        cluster = "shop"
        secret_file = "secret"
        nodes.a = { address = "a:1", http = "a:2", dir = "data" }
        nodes.b = { address = "b:1" }
        stores.s = { address = "s:1", sql = "s:2" }"#;

    fn settle_node(flags: &str) -> Result<MemberSettings> {
        let dir = tempfile::tempdir()?;
        let file = dir.path().join("snapdex.toml");
        std::fs::write(&file, FILE)?;
        snapdex_protocol::Secret::create(&dir.path().join("secret"))?;
        let line = format!("snapdex node --config {} {flags}", file.display());
        let Command::Node(node) = Command::try_parse_from(line.split(' '))? else { unreachable!() };
        node.member.resolve(MemberRole::Node, node.http)
    }

    #[test]
    fn flags_overrule_the_file() {
        let settings = settle_node("--name a --http 0.0.0.0:2").unwrap();
        assert_eq!(settings.clients, "0.0.0.0:2");
        assert!(settings.dir.is_absolute() && settings.dir.ends_with("data"));
        assert_eq!(settings.cluster.members().count(), 3);
    }

    #[test]
    fn what_is_missing_is_named() {
        let refusal = |flags| settle_node(flags).unwrap_err().to_string();
        assert!(refusal("--name s").contains("not one of the cluster's nodes (a, b)"));
        assert!(refusal("--name b").contains("give --dir"));
        assert!(refusal("--name b --dir x").contains("give --http"));
    }
}
