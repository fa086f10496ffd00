//! What `dev` prints once the cluster is ready. A test runs every line that begins with `$`.

use std::io::IsTerminal;
use std::path::Path;

use super::certificates::AUTHORITY_FILE;
use super::dev_folder::{
    DatabaseKind, DemoLoadProgress, DevFolder, PGPASS_FILE, SEARCH_HEADER_FILE,
};
use crate::cluster_http_client::{ClusterHttpClient, split_address};
use crate::terminal::count;

const FIND_UNICORN: &str = r#"{"query": {"match": {"title": "unicorn"}}}"#;

pub fn text(home: &DevFolder, client: &ClusterHttpClient, admin_key: &str) -> String {
    let topology = home.topology();
    let dir = home.path().display();
    let url = format!("{}://{}", client.scheme, client.nodes[0]);
    let node = if topology.secure { &url } else { &client.nodes[0] };
    let nodes = count(topology.nodes, "search node");
    let psql = psql(&client.stores);
    let file = |name| quote(&home.path().join(name));
    let primary = if topology.standbys > 0 { "PGTARGETSESSIONATTRS=primary " } else { "" };
    let (stores, mut psql) = match topology.database {
        DatabaseKind::StandIn => (count(topology.stores, "store"), psql),
        DatabaseKind::Postgres | DatabaseKind::Managed => {
            ("PostgreSQL".into(), format!("{primary}{psql} -U postgres"))
        }
    };
    let mut curl = "curl -s".to_owned();
    if !topology.is_open() {
        psql = format!("PGPASSFILE={} {psql}", file(PGPASS_FILE));
        curl = format!("{curl} -H @{}", file(SEARCH_HEADER_FILE));
    }
    if topology.secure {
        psql = format!("PGSSLMODE=verify-full PGSSLROOTCERT={} {psql}", file(AUTHORITY_FILE));
        curl = format!("{curl} --cacert {}", file(AUTHORITY_FILE));
    }
    let program = std::env::args_os().next().unwrap_or_else(|| "snapdex".into());
    let program = quote(Path::new(&program));
    let quoted_dir = quote(home.path());
    let mut console = format!("{url}/_console");
    if !topology.is_open() {
        // A browser does not send a link's fragment. But a log may be read by others, so it gets no key.
        console += &match std::io::stdout().is_terminal() {
            true => format!("#key={admin_key}"),
            false => format!(
                "\n  It asks for the key that this prints: {program} keys admin --dir {quoted_dir}"
            ),
        };
    }
    let (invitation, first_steps, table) = match topology.demo {
        Some(DemoLoadProgress::Loaded { is_shop: true, .. }) => (
            "Open the console, and edit the shop as a seller while a shopper searches it",
            with_demo(&psql, &curl, node),
            "listings",
        ),
        Some(_) => ("Open the console", with_demo(&psql, &curl, node), "listings"),
        None => ("Open the console", without_demo(&psql, &curl, node), "notes"),
    };
    format!(
        "Snapdex is ready, with {nodes} and {stores} in {dir}

{invitation}:

  {console}

{first_steps}

Look inside, and check the index against the table:

  $ {program} status --dir {quoted_dir}
  $ {program} verify {table} --dir {quoted_dir}

cluster.json in that folder has every address and key. Ctrl-C stops the cluster."
    )
}

fn with_demo(psql: &str, curl: &str, node: &str) -> String {
    format!(
        "Or search over HTTP, and connect with SQL:

  $ {curl} '{node}/listings/_search?q=vintage+boots&size=2&pretty'
  $ {psql}"
    )
}

fn without_demo(psql: &str, curl: &str, node: &str) -> String {
    let mappings = r#"{"mappings": {"properties": {"title": {"type": "text"}}}}"#;
    format!(
        "Index a table, and search it (or run again with --demo 100000 for a whole catalogue):

  $ {psql} -At <<'SQL'
CREATE TABLE notes (id bigint PRIMARY KEY, title text);
SELECT snapdex.create_index('notes', '{mappings}');
INSERT INTO notes VALUES (1, 'Feed the unicorn');
SELECT snapdex.search('notes', '{FIND_UNICORN}');
SQL

  $ {curl} '{node}/notes/_search?pretty'"
    )
}

/// Names every store, so that `psql` finds whichever leads.
fn psql(stores: &[String]) -> String {
    let addresses = stores.iter().filter_map(|store| split_address(store).ok());
    let (hosts, ports): (Vec<_>, Vec<_>) =
        addresses.map(|(host, port)| (host, port.to_string())).unzip();
    format!("psql -h {} -p {}", hosts.join(","), ports.join(","))
}

/// A path as one word of a shell's command.
fn quote(path: &Path) -> String {
    let text = path.to_string_lossy();
    if text.chars().all(|letter| letter.is_alphanumeric() || "/._-".contains(letter)) {
        return text.into();
    }
    format!("'{}'", text.replace('\'', r"'\''"))
}
