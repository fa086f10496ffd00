//! Front ends and OpenSearch's own clients, unmodified, beside PostgreSQL. The programs that use them
//! are in `tests/clients`, and search the shop in its `products.sql`.

use anyhow::Result;
use snapdex_tests::{Cluster, Options, Ports};

use crate::third_party_clients::{client, installed, programs, run};

#[test]
fn searchkit_with_instantsearch_in_chromium() -> Result<()> {
    let ports = Ports::reserve()?;
    let origin = format!("http://127.0.0.1:{}", ports.first());
    let shop = shop(Cluster::options().flag(&format!("--cors-origin={origin}")))?;
    run(javascript("with_searchkit.js", &shop)?.env("PAGE_ORIGIN", origin)).map(drop)
}

#[test]
fn search_ui() -> Result<()> {
    let shop = shop(Cluster::options())?;
    run(&mut javascript("with_search_ui.js", &shop)?).map(drop)
}

#[test]
fn opensearch_js() -> Result<()> {
    let shop = shop(Cluster::options())?;
    run(&mut javascript("with_opensearch.js", &shop)?).map(drop)
}

#[test]
fn opensearch_java() -> Result<()> {
    let jars = installed("opensearch-java")?.join("*");
    let shop = shop(Cluster::options())?;
    run(client("java", &shop)?.arg("-cp").arg(jars).arg("WithOpenSearch.java")).map(drop)
}

#[test]
fn faceted_search_and_scan() -> Result<()> {
    let shop = shop(Cluster::options())?;
    run(client(installed("venv/bin/python")?, &shop)?.arg("with_faceted_search.py")).map(drop)
}

fn shop(options: Options) -> Result<Cluster> {
    let cluster = options.postgres().start()?;
    cluster.sql()?.run(include_str!("../clients/products.sql"))?;
    cluster.wait_for_green()?;
    Ok(cluster)
}

pub fn javascript(program: &str, shop: &Cluster) -> Result<std::process::Command> {
    let mut node = client("node", shop)?;
    node.current_dir(programs().join("javascript")).arg(program);
    Ok(node)
}
