//! `hostile`: the write mix and a few ordinary searches, alone and then beside each kind of hostile
//! client in turn. No commit may fail, and commit p99 may be at most three times the normal one.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use hyper::Method;
use parking_lot::Mutex;
use serde_json::{Map, Value, json};
use snapdex_larkspur::Catalogue;
use snapdex_tests::{authorization, sql_password};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::core_assignment::{self, CoreAssignment};
use crate::options::Options;
use crate::report::BenchmarkReport;
use crate::scenarios::wait_until_idle;
use crate::system::{ClusterTopology, Snapdex, SystemUnderTest, Table};
use crate::traffic::{ArrivalRates, LatencyGoal, PerSecondStats, Traffic};
use crate::{drive, usage};

const SHAPE: ClusterTopology = ClusterTopology { nodes: 3, stores: 3, shards: 3, copies: 3 };
const SEARCHES_PER_SECOND: f64 = 50.0;
const WRITES_PER_SECOND: u32 = 1_000;
/// Each node's `--request-memory`, and each store's `--session-memory`.
const MEMORY_MIB: u32 = 512;
/// The nodes' limit on open files. It is low, so that one driver can reach it at every node.
const OPEN_FILES: usize = 2_048;
const MAX_P99_RATIO: f64 = 3.0;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const LONG_ROW: &str = "INSERT INTO listings (id, title) VALUES (-1, repeat('b ', 200000))";
/// Attackers write only to this table, so they hold no lock that the ordinary traffic needs.
const SCRATCH_TABLE: &str = "CREATE TABLE scratch (id bigint PRIMARY KEY, body text)";
const SCRATCH_INDEX: &str = r#"SELECT snapdex.create_index('scratch',
    '{"settings": {"number_of_shards": 3}, "mappings": {"properties": {"body": {"type": "text"}}}}')"#;

/// What one hostile client does, over and over.
#[derive(Clone)]
enum HostileClientAction {
    /// Sends an HTTP request, and reads the response.
    Request(Bytes),
    /// Sends these bytes to the HTTP port, and then neither reads nor writes.
    Stall(Bytes),
    /// Connects to the HTTP port, and says nothing until it is closed.
    IdleHttp,
    /// Does the same at the port for peers.
    IdlePeer,
    /// Sends many HTTP requests on one connection, and reads the responses meanwhile.
    Pipeline(Bytes),
    /// Opens a session, runs these statements, and leaves. `{random}` stands for a new number each time.
    Sql(String),
    /// Sends many messages to the SQL port, and reads the replies meanwhile.
    SqlPipeline(Bytes),
    /// Sends these bytes to the SQL port, and then neither reads nor writes.
    SqlStall(Bytes),
    /// The clients take these actions in turn, one each.
    Mix(Vec<HostileClientAction>),
}

/// The name of each attack, its number of clients, and what they do.
fn attacks(has_postgres: bool) -> Result<Vec<(&'static str, usize, HostileClientAction)>> {
    let search =
        |body: Value| HostileClientAction::Request(post("/listings/_search", body.to_string()));
    let prefixes = (0..300).map(|at| json!({"prefix": {"title": &"abcdefghij"[at % 10..][..1]}}));
    let large_searches = "{}\n{\"size\": 10000}\n".repeat(1000);
    let unfinished = post("/listings/_search", " ".repeat(4_000_000)).slice(..4_000_000);
    let mut zipper = GzEncoder::new(Vec::new(), Compression::default());
    zipper.write_all(&vec![b' '; 256 << 20])?;
    let zipped = request("POST /listings/_search", "content-encoding: gzip\r\n", &zipper.finish()?);
    let long_url = format!("/listings/_msearch?{}size=x", "size=1&".repeat(8_000));
    let tokens = json!({"pit_id": vec!["a"; 900_000]}).to_string();
    let unpin = request("DELETE /_search/point_in_time", "", tokens.as_bytes());
    let sql_search = r#"SELECT length(snapdex.search('listings', '{"size": 10000}')::text)"#;
    let slow_rows = "SELECT sum(length(upper(repeat('x', 1000000 + g)))) \
        FROM generate_series(1, 500) g";
    let phrase = json!({"query": {"match_phrase": {"title": "b ".repeat(1000)}}});
    let plain =
        |line: &str, body: &str| HostileClientAction::Request(request(line, "", body.as_bytes()));
    let operations = HostileClientAction::Mix(vec![
        plain("PUT /_cleanup", r#"{"automatic": true}"#),
        plain("PUT /_placement", r#"{"replace_after_seconds": 600}"#),
        plain("PUT /_placement", r#"{"replace_after_seconds": 601}"#),
        plain("POST /_vouch", ""),
        plain("GET /metrics", ""),
    ]);
    let pin = plain("POST /listings/_search/point_in_time?keep_alive=2s", "");
    let pins = HostileClientAction::Mix([vec![pin; 7], vec![plain("GET /_pins", "")]].concat());
    let key = authorization();
    let count =
        format!("GET /listings/_count HTTP/1.1\r\nauthorization: {key}\r\n\r\n").repeat(5_000);
    let counts = [count.as_bytes(), &request("GET /", "", b"")].concat();
    let sql = |statements: &str| HostileClientAction::Sql(statements.into());
    let query = |text: &str| {
        let length = (text.len() as u32 + 5).to_be_bytes();
        [b"Q", &length[..], text.as_bytes(), b"\0"].concat()
    };
    let queries = [&query("SELECT 1").repeat(50_000), &b"X\0\0\0\x04"[..]].concat();
    let unread = query("SELECT repeat('x', 30000000)");
    let random_id = "(random() * 1e15)::bigint";
    let token = format!("INSERT INTO scratch VALUES ({random_id}); SELECT snapdex.snapshot();");
    let write = |body: &str, rows: u32| {
        HostileClientAction::Sql(format!(
            "INSERT INTO scratch SELECT g, {body} FROM generate_series(1, {rows}) g \
             ON CONFLICT (id) DO UPDATE SET body = excluded.body"
        ))
    };
    let mut attacks = vec![
        ("long_phrase", 12, search(phrase)),
        ("prefixes", 12, search(json!({"query": {"bool": {"should": Vec::from_iter(prefixes)}}}))),
        (
            "large_msearch",
            12,
            HostileClientAction::Request(post("/listings/_msearch", large_searches)),
        ),
        (
            "unread_responses",
            300,
            HostileClientAction::Stall(post("/listings/_search?size=10000", "".into())),
        ),
        ("unfinished_bodies", 300, HostileClientAction::Stall(unfinished)),
        ("long_pattern", 12, search(json!({"_source": ["*".repeat(4_000_000)]}))),
        ("idle_connections", 3 * (OPEN_FILES + 500), HostileClientAction::IdleHttp),
        ("idle_peer_connections", 3 * (OPEN_FILES + 500), HostileClientAction::IdlePeer),
        ("gzip_bomb", 24, HostileClientAction::Request(zipped)),
        ("long_url", 24, HostileClientAction::Request(post(&long_url, "{}\n{}\n".repeat(1000)))),
        ("status_flood", 900, HostileClientAction::Request(request("GET /_status", "", b""))),
        ("long_token", 48, search(json!({"pit": {"id": "a".repeat(4_000_000)}}))),
        ("many_tokens", 24, HostileClientAction::Request(unpin)),
        ("large_sql_searches", 48, HostileClientAction::Sql(sql_search.into())),
        ("slow_sql_rows", 12, HostileClientAction::Sql(slow_rows.into())),
        (
            "long_sql_text",
            6,
            HostileClientAction::Sql(format!("SELECT 1 IN ({}1)", "2,".repeat(300_000))),
        ),
        ("http_pipelining", 48, HostileClientAction::Pipeline(counts.into())),
        ("operator_flood", 300, operations),
        ("pin_flood", 384, pins),
        ("cleanup_flood", 48, plain("POST /_cleanup", "")),
        ("sql_pipelining", 24, HostileClientAction::SqlPipeline(queries.into())),
        ("sql_table_scans", 48, sql("SELECT count(DISTINCT title) FROM listings")),
        ("large_sql_values", 24, sql("SELECT length(upper(repeat('x', 60000000)))")),
        ("unread_sql_results", 100, HostileClientAction::SqlStall(unread.into())),
        ("sql_tokens", 10, sql(&format!("BEGIN; {} ROLLBACK", token.repeat(500)))),
        ("sql_connections", 200, sql("SELECT 1")),
        (
            "index_churn",
            4,
            sql(&format!("BEGIN; {SCRATCH_TABLE}; {SCRATCH_INDEX}; ROLLBACK")
                .replace("scratch", "t{random}")),
        ),
        ("bulk_writes", 2, write("'some words ' || random()::text", 20_000)),
        ("large_rows", 2, write("repeat(random()::text || ' ', 180000)", 1)),
    ];
    if has_postgres {
        let temporary = sql("BEGIN; CREATE TEMPORARY TABLE t (); SELECT pg_sleep(2); ROLLBACK");
        // A bare VACUUM FULL would lock `listings` too, which stops its writers with or without an index.
        let vacuum = sql("VACUUM FULL pg_class, pg_type, pg_depend, snapdex.indexes, scratch");
        attacks.push(("vacuum_full", 2, HostileClientAction::Mix(vec![temporary, vacuum])));
    }
    // This comes last, because the tables stay.
    attacks.push(("many_tables", 12, sql(&SCRATCH_TABLE.replace("scratch", "t{random}"))));
    Ok(attacks)
}

fn post(path: &str, body: String) -> Bytes {
    request(&format!("POST {path}"), "", body.as_bytes())
}

fn request(line: &str, headers: &str, body: &[u8]) -> Bytes {
    let length = format!("content-length: {}", body.len());
    let key = format!("authorization: {}", authorization());
    let head =
        format!("{line} HTTP/1.1\r\nconnection: close\r\n{key}\r\n{headers}{length}\r\n\r\n");
    [head.as_bytes(), body].concat().into()
}

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let mut attacks = attacks(options.postgres)?;
    for name in &options.attacks {
        ensure!(attacks.iter().any(|attack| attack.0 == name), "there is no attack named {name}");
    }
    attacks.retain(|it| options.attacks.is_empty() || options.attacks.contains(&it.0.into()));
    let cores = CoreAssignment::share_out(&core_assignment::allowed()?, SHAPE.nodes);
    let stores = if options.postgres { 1 } else { SHAPE.stores };
    let shape = ClusterTopology { shards: options.shards.unwrap_or(SHAPE.shards), stores, ..SHAPE };
    println!("{shape}\n{cores}");
    let snapdex = Snapdex::start_limited(options, shape, &cores, OPEN_FILES, MEMORY_MIB)?;
    let snapdex = Arc::new(snapdex);
    drive(&cores.driver, || snapdex.logs(), async {
        let catalogue = Catalogue::new(seed, options.rows);
        report.add(snapdex.load(&Table::listings(&catalogue)).await?);
        wait_until_idle(&*snapdex, options.hold()).await?;
        for statement in [LONG_ROW, SCRATCH_TABLE, SCRATCH_INDEX] {
            snapdex.session().await?.batch_execute(statement).await?;
        }
        let traffic = Traffic::start(snapdex.clone(), catalogue, seed, options.hold()).await?;
        let writes = options.rate.unwrap_or(WRITES_PER_SECOND).into();
        let rates = ArrivalRates { searches: SEARCHES_PER_SECOND, writes };
        let length = options.hold() / 8;
        traffic.begin_part("normal");
        traffic.step(rates, length / 2, LatencyGoal::None).await?;
        let normal = measure(&traffic, rates, length * 2).await?;
        let p99 = |figures: &Value| figures["commit_p99_ms"].as_f64().unwrap_or(f64::INFINITY);

        let mut results = Map::new();
        for (name, clients, action) in attacks {
            traffic.begin_part(name);
            // The attackers have their own thread, so that they do not hold up the driver's tasks.
            let attackers = Attackers::start(&snapdex, clients, action).await?;
            let mut figures = measure(&traffic, rates, length).await?;
            let ratio = p99(&figures) / p99(&normal);
            figures["commit_p99_ratio"] = ratio.into();
            figures["met"] = (figures["failed_commits"] == 0 && ratio <= MAX_P99_RATIO).into();
            figures["attackers_saw"] = json!(*attackers.outcomes.lock());
            drop(attackers);
            println!("       {figures}");
            results.insert(name.into(), figures);
            wait_until_idle(&*snapdex, length).await?;
        }
        let is_met = results.values().all(|figures| figures["met"] == true);
        report.add(json!({"target_met": is_met, "normal": normal, "attacks": results}));
        traffic.during(rates, traffic.sample_fresh_searches()).await?;
        report.add(traffic.stop().await);
        report.add(traffic.evidence().judge(&*snapdex, length).await?);
        Ok(())
    })
}

/// Runs the ordinary traffic for `length`, and watches the heaps of the nodes and stores meanwhile.
async fn measure(traffic: &Traffic, rates: ArrivalRates, length: Duration) -> Result<Value> {
    let processes = traffic.system().processes()?;
    let mut peak_bytes = [0; 2];
    let mut stepping = std::pin::pin!(traffic.step(rates, length, LatencyGoal::None));
    let step = loop {
        for (peak, pids) in peak_bytes.iter_mut().zip([&processes.nodes, &processes.stores]) {
            for &pid in pids {
                let [_, heap_bytes] = usage::resident_bytes(pid)?;
                *peak = heap_bytes.max(*peak);
            }
        }
        tokio::select! {
            step = &mut stepping => break step?,
            () = sleep(SAMPLE_INTERVAL) => {}
        }
    };
    let total = PerSecondStats::sum(&step.timeline.0);
    Ok(json!({
        "failed_commits": total.failed_writes,
        "commit_p99_ms": step.is_whole.then(|| step.commit_millis.percentile(99)),
        "failed_searches": total.failed_searches,
        "search_p99_ms": step.search_millis.percentile(99),
        "node_peak_heap_mib": peak_bytes[0] >> 20,
        "store_peak_heap_mib": peak_bytes[1] >> 20,
        "driver_lateness_p99_ms": step.lateness_millis.percentile(99),
    }))
}

/// Hostile clients, spread evenly over the nodes. Dropping this ends them.
struct Attackers {
    runtime: Option<tokio::runtime::Runtime>,
    /// How often they met each HTTP status or other outcome, which shows that an attack still works.
    outcomes: Arc<Mutex<BTreeMap<String, u64>>>,
}

impl Attackers {
    async fn start(
        snapdex: &Arc<Snapdex>,
        count: usize,
        action: HostileClientAction,
    ) -> Result<Attackers> {
        let status = snapdex.http().ask(Method::GET, "/_status", Value::Null).await?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build()?;
        let outcomes = Arc::<Mutex<BTreeMap<String, u64>>>::default();
        let sql_address = block_in_place(|| snapdex.sql_address())?;
        let actions =
            if let HostileClientAction::Mix(actions) = action { actions } else { vec![action] };
        for (node, action) in (0..SHAPE.nodes).cycle().zip(actions.iter().cycle()).take(count) {
            let address = match action {
                HostileClientAction::IdlePeer => {
                    status["nodes"][node]["address"].as_str().unwrap_or_default()
                }
                HostileClientAction::SqlPipeline(_) | HostileClientAction::SqlStall(_) => {
                    &sql_address
                }
                _ => snapdex.http().address(node),
            };
            let address = address.to_owned();
            let snapdex = snapdex.clone();
            let action = action.clone();
            let outcomes = outcomes.clone();
            let client = async move {
                loop {
                    let outcome = action.perform(&snapdex, &address).await;
                    if outcome.is_err() {
                        sleep(RETRY_PAUSE).await;
                    }
                    let outcome = outcome.unwrap_or_else(|error| {
                        let state = error.downcast_ref().and_then(tokio_postgres::Error::code);
                        state.map_or("error", |state| state.code()).into()
                    });
                    *outcomes.lock().entry(outcome).or_default() += 1;
                }
            };
            runtime.spawn(client);
        }
        Ok(Attackers { runtime: Some(runtime), outcomes })
    }
}

impl Drop for Attackers {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(|runtime| runtime.shutdown_background());
    }
}

impl HostileClientAction {
    /// Opens a socket, and logs in on it if it is for SQL.
    async fn connect(&self, address: &str) -> Result<TcpStream> {
        let mut stream = TcpStream::connect(address).await?;
        if matches!(self, HostileClientAction::SqlPipeline(_) | HostileClientAction::SqlStall(_)) {
            let mut login = tokio_postgres::Config::new();
            login.user("postgres").password(sql_password());
            drop(login.connect_raw(&mut stream, tokio_postgres::NoTls).await?);
        }
        Ok(stream)
    }

    async fn perform(&self, snapdex: &Snapdex, address: &str) -> Result<String> {
        let bytes = match self {
            HostileClientAction::Sql(statement) => {
                let statement = statement.replace("{random}", &rand::random::<u64>().to_string());
                snapdex.session().await?.batch_execute(&statement).await?;
                return Ok("done".into());
            }
            HostileClientAction::Pipeline(bytes) | HostileClientAction::SqlPipeline(bytes) => {
                let (mut reader, mut writer) = self.connect(address).await?.into_split();
                let mut replies = sink();
                tokio::try_join!(writer.write_all(bytes), copy(&mut reader, &mut replies))?;
                return Ok("done".into());
            }
            HostileClientAction::Request(bytes)
            | HostileClientAction::Stall(bytes)
            | HostileClientAction::SqlStall(bytes) => &bytes[..],
            HostileClientAction::IdleHttp
            | HostileClientAction::IdlePeer
            | HostileClientAction::Mix(_) => &[],
        };
        let mut stream = self.connect(address).await?;
        stream.write_all(bytes).await?;
        let mut status_line = *b"HTTP/1.1 000";
        match self {
            HostileClientAction::Stall(_) | HostileClientAction::SqlStall(_) => {
                std::future::pending().await
            }
            HostileClientAction::Request(_) => _ = stream.read_exact(&mut status_line).await?,
            _ => {}
        }
        copy(&mut stream, &mut sink()).await?;
        if bytes.is_empty() {
            sleep(10 * RETRY_PAUSE).await;
            return Ok("closed".into());
        }
        Ok(str::from_utf8(&status_line[9..]).context("the response is not HTTP")?.into())
    }
}
