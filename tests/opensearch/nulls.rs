//! These options may be `null` exactly where OpenSearch allows that.

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::both::{BothSystems, expect_all};
use crate::endpoints::create_shop;

const BODIES: &str = include_str!("nulls.txt");

#[test]
fn null_is_refused_where_opensearch_refuses_it() -> Result<()> {
    let both = BothSystems::start()?;
    create_shop(&both, "shop", 1..5, Value::Null)?;
    let lines = BODIES.lines().filter_map(|line| line.split_once(" | "));
    let bodies = lines.flat_map(|(body, names)| {
        names.split(' ').map(|name| body.replace('@', &format!(r#""{name}": null"#)))
    });
    expect_all(bodies.map(|body| {
        let [ours, theirs] = both.clients().map(|http| http.post("/shop/_search", &body));
        let [ours, theirs] = [ours?.status, theirs?.status];
        // It fails with 500 on some.
        let expected = if theirs == 200 { 200 } else { 400 };
        ensure!(ours == expected, "{body} gets {ours} from Snapdex, and {theirs} from OpenSearch");
        Ok(())
    }))
}
