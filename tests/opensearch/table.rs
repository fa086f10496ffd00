//! One random table, in both systems.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::random::{Random, document, sql_row};
use snapdex_tests::{Cluster, Http, OpenSearch, Response};

/// The table and its two indexes.
pub struct Table<'a> {
    name: String,
    snapdex: Http,
    opensearch: Http,
    cluster: &'a Cluster,
}

impl<'a> Table<'a> {
    /// Snapdex's index has several shards, rows from before and after it was built, and deleted rows,
    /// none of which may show in an answer.
    pub fn create(
        cluster: &'a Cluster,
        opensearch: &OpenSearch,
        name: &str,
        random: &mut Random,
    ) -> Result<Table<'a>> {
        let count = random.pick(&[8, 60, 60, 300, 300, 1500]);
        let mut rows: Vec<_> = (0..count).map(|n| random.row(n)).collect();
        let shards = random.pick(&[1, 2, 5]);
        let insert = |rows: &[_]| {
            let rows: Vec<_> = rows.iter().map(sql_row).collect();
            format!("INSERT INTO {name} VALUES {}", rows.join(", "))
        };
        let mut sql = cluster.sql()?;
        sql.run(&random.create_table(name))?;
        sql.run(&insert(&rows[..count / 2]))?;
        sql.run(&format!(
            "SELECT snapdex.create_index('{name}', '{}')",
            random.index_body(shards)
        ))?;
        sql.run(&insert(&rows[count / 2..]))?;
        let deleted = rows.extract_if(.., |_| random.chance(0.1));
        let deleted: Vec<_> = deleted.map(|row| snapdex_tests::random::sql_key(&row.key)).collect();
        if !deleted.is_empty() {
            sql.run(&format!("DELETE FROM {name} WHERE id IN ({})", deleted.join(", ")))?;
        }

        rows.sort_by(|a, b| a.key.cmp(&b.key));
        // Its `scaled_float` reads 0.35 back as 0.35000000000000003, and can sort wrongly.
        let body =
            json!({"mappings": {"properties": random.properties(json!({"type": "double"}))}});
        let ids = rows.iter().map(|row| row.key.to_string());
        opensearch.load(name, &body, ids.zip(rows.iter().map(document)))?;

        let snapdex = cluster.http(random.below(3));
        let opensearch = opensearch.http().clone();
        Ok(Table { name: name.into(), snapdex, opensearch, cluster })
    }

    pub fn search_snapdex(&self, parameters: &str, body: &Value) -> Result<Response> {
        self.snapdex.post(&format!("/{}/_search?{parameters}", self.name), &body.to_string())
    }

    pub fn search_opensearch(&self, parameters: &str, body: &Value) -> Result<Response> {
        self.opensearch.post(&format!("/{}/_search?{parameters}", self.name), &body.to_string())
    }

    pub fn remove(self) -> Result<()> {
        self.cluster.sql()?.run(&format!("DROP TABLE {}", self.name))?;
        self.opensearch.request("DELETE", &format!("/{}", self.name), "")?.ok().map(drop)
    }
}
