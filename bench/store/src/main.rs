//! `snapdex store`, for a catalogue that is too large for one machine's memory.
//!
//! The table `listings` starts with every row of one catalogue. The rows are generated on demand,
//! and take no memory until they are changed. Everything else is the real store: its SQL, locks,
//! log and link.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Parser, value_parser};
use snapdex_larkspur::{Catalogue, names, table};
use snapdex_protocol::{Cluster, Member, Secret};
use snapdex_rows::{Datum, RowGenerator, Schema};

#[global_allocator]
static ALLOCATOR: snapdex_runtime::memory::Allocator = snapdex_runtime::memory::Allocator;

/// Run one store whose table of listings starts with generated rows
///
/// Every store needs the same --rows and --seed at every start. The other options are those of
/// `snapdex store`.
#[derive(Parser)]
struct Arguments {
    #[arg(long, value_parser = value_parser!(u32).range(1..1 << 31))]
    rows: u32,
    #[arg(long)]
    seed: u64,
    #[arg(long)]
    name: String,
    #[arg(long, value_name = "PATH")]
    dir: PathBuf,
    #[arg(long, value_name = "HOST:PORT")]
    sql: String,
    // As in `snapdex store`: clients need no password, which saves time that has not been measured.
    // It is off because any local user could then change the tables. Turn it on only for a
    // benchmark on a machine of your own. See journal/bugs/clients-needed-no-credentials.md.
    #[arg(long)]
    open_on_loopback: bool,
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    #[arg(long, value_name = "NAME")]
    cluster: String,
    #[arg(long, value_name = "PATH", env = "SNAPDEX_SECRET_FILE")]
    secret_file: PathBuf,
    #[arg(long, value_name = "NAME=HOST:PORT,…", value_delimiter = ',', value_parser = member)]
    nodes: Vec<Member>,
    #[arg(long, value_name = "NAME=HOST:PORT,…", value_delimiter = ',', value_parser = member)]
    stores: Vec<Member>,
}

struct Listings(Catalogue);

impl RowGenerator for Listings {
    fn rows(&self, schema: &Schema) -> u32 {
        if schema.name == table::NAME { self.0.rows() as u32 } else { 0 }
    }

    fn values(&self, key: i64) -> Vec<Datum> {
        let listing = self.0.listing(key);
        let text = |name: names::Name| Datum::Text(name.into());
        vec![
            Datum::Int(key),
            Datum::Int(listing.seller_id),
            Datum::Text(listing.title()),
            text(names::category(listing.category)),
            text(names::brand(listing.brand)),
            text(names::condition(listing.condition)),
            text(names::origin(listing.origin)),
            Datum::TextArray(
                listing.tags.iter().map(|&tag| Some(names::tag(tag).into())).collect(),
            ),
            Datum::Int(listing.price_cents),
            Datum::Int(listing.stock.into()),
            Datum::Timestamp(listing.listed_at_seconds * 1_000_000),
        ]
    }
}

fn member(text: &str) -> Result<Member> {
    let (name, address) = text.split_once('=').context("expected NAME=HOST:PORT")?;
    Ok(Member { name: name.into(), address: address.into() })
}

fn main() -> Result<()> {
    let Arguments {
        rows,
        seed,
        name,
        dir,
        sql,
        open_on_loopback,
        listen,
        cluster,
        secret_file,
        nodes,
        stores,
    } = Parser::parse();
    let log = tracing_subscriber::fmt().with_env_filter("info,raft_engine=error");
    log.with_ansi(false).with_writer(std::io::stderr).init();
    rlimit::increase_nofile_limit(u64::MAX)?;
    snapdex_rows::install_row_generator(Box::leak(Box::new(Listings(Catalogue::new(
        seed,
        rows.into(),
    )))));

    let cluster = Cluster {
        name: cluster,
        secret: Secret::read(&secret_file)?,
        identity: Default::default(),
        nodes,
        stores,
    };
    let config = snapdex_store::Config {
        cluster,
        name,
        dir,
        sql,
        certificate: None,
        is_open_on_loopback: open_on_loopback,
        listen,
        max_tables_bytes: None,
        max_changes_bytes: None,
        shutdown: Default::default(),
        session_memory_bytes: None,
    };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(snapdex_store::workers()).enable_all();
    let runtime = snapdex_runtime::memory::runtime(
        &mut builder,
        snapdex_runtime::priority::Priority::Urgent,
    )?;
    snapdex_runtime::stolen_time::watch()?;
    let outcome = runtime.block_on(snapdex_store::run(config));
    runtime.shutdown_background();
    outcome
}
