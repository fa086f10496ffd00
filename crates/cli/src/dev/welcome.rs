//! What `dev` prints once the cluster is ready. A test runs every line that begins with `$`.

use std::path::Path;

use super::certificates::AUTHORITY_FILE;
use super::dev_folder::{DatabaseKind, DevFolder, PGPASS_FILE, SEARCH_HEADER_FILE};
use crate::cluster_http_client::{ClusterHttpClient, split_address};
use crate::terminal::count;

const FACETED_SEARCH: &str = r#"{"size": 2,
      "query": {"match": {"title": "vintage boots"}},
      "aggs": {"brands": {"terms": {"field": "brand", "size": 3}}}}"#;

const FIND_UNICORN: &str = r#"{"query": {"match": {"title": "unicorn"}}}"#;

pub fn text(home: &DevFolder, client: &ClusterHttpClient, has_demo: bool) -> String {
    let topology = home.topology();
    let dir = home.path().display();
    let urls = Vec::from_iter(client.nodes.iter().map(|it| format!("{}://{it}", client.scheme)));
    let node = if topology.secure { &urls[0] } else { &client.nodes[0] };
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
    let (first_steps, verify) = match has_demo {
        true => (with_demo(&psql, &curl, node), "listings"),
        false => (without_demo(&psql, &curl, node), "notes"),
    };
    let program = std::env::args_os().next().unwrap_or_else(|| "snapdex".into());
    let program = quote(Path::new(&program));
    let quoted_dir = quote(home.path());
    format!(
        "Snapdex is ready, with {nodes} and {stores} in {dir}

  SQL      {psql}
  Search   {all_nodes}
  Console  {first_node}/_console
  Keys     {program} keys --dir {quoted_dir}

{first_steps}

Look inside, and check the index against the table:

  $ {program} status --dir {quoted_dir}
  $ {program} verify {verify} --dir {quoted_dir}

Ctrl-C stops the cluster.",
        all_nodes = urls.join("  "),
        first_node = urls[0],
    )
}

fn with_demo(psql: &str, curl: &str, node: &str) -> String {
    format!(
        "Search the catalogue, with facets:

  $ {curl} '{node}/listings/_search?pretty' -H 'content-type: application/json' -d '{FACETED_SEARCH}'

Edit a listing in a transaction. Your own search finds it at once, and nobody else's does:

  $ {psql} -At <<'SQL'
BEGIN;
UPDATE listings SET title = 'hand-knitted unicorn' WHERE id = 1;
SELECT snapdex.search('listings', '{FIND_UNICORN}');
\\! {curl} {node}/listings/_count -H 'content-type: application/json' -d '{FIND_UNICORN}'; echo
ROLLBACK;
SQL"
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
