//! Runs the SQL of `docs/recipes.md` in `psql`, and compares what it prints with the page.

use std::fs;

use anyhow::{Result, ensure};
use snapdex_tests::Cluster;

use crate::third_party_clients::{client, run};

const PAGE: &str = include_str!("../../docs/recipes.md");

#[test]
fn every_recipe_prints_what_the_page_shows() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let script = cluster.dir().join("recipe.sql");
    let psql = |block: &str| {
        let sql = block.strip_prefix("sql\n").expect("the block is SQL");
        fs::write(&script, sql)?;
        let line = r#"psql -Xq -v ON_ERROR_STOP=1 -P footer=off -d "$SNAPDEX_SQL" -f "$0""#;
        run(client("sh", &cluster)?.args(["-c", line]).arg(&script))
    };

    // The first block makes the shop. Each later one is followed by its output.
    let blocks: Vec<_> = PAGE.split("```").skip(1).step_by(2).collect();
    let (recipes, unpaired) = blocks[1..].as_chunks();
    ensure!(!recipes.is_empty() && unpaired.is_empty(), "a recipe lacks its output");
    psql(blocks[0])?;
    for [sql, shown] in recipes {
        let printed = psql(sql)?;
        let lines: Vec<_> = printed.trim_end().lines().map(str::trim_end).collect();
        ensure!(*shown == format!("text\n{}\n", lines.join("\n")), "{sql}printed\n{printed}");
    }
    cluster.verify("products")
}
