//! Snapdex and OpenSearch with the same rows, for requests whose whole responses must agree.

use anyhow::{Result, ensure};
use serde_json::Value;
use snapdex_tests::{Cluster, Http, OpenSearch};

use crate::compare::{is_same_score, items};

/// Members that say how a response was made, and not what it answers.
const INCIDENTAL: [&str; 7] =
    ["took", "_shards", "_seq_no", "_scroll_id", "_ignored", "_meta", "terminated_early"];

pub struct BothSystems {
    pub cluster: Cluster,
    opensearch: OpenSearch,
}

impl BothSystems {
    pub fn start() -> Result<BothSystems> {
        let cluster = Cluster::options().postgres().start()?;
        Ok(BothSystems { cluster, opensearch: OpenSearch::start()? })
    }

    /// Snapdex's, and then OpenSearch's.
    pub fn clients(&self) -> [Http; 2] {
        [self.cluster.http(0), self.opensearch.http().clone()]
    }

    /// Creates a table and both indexes.
    pub fn create(&self, name: &str, columns: &str, body: &Value, rows: &Value) -> Result<()> {
        self.create_in_snapdex(name, columns, body, rows)?;
        self.create_in_opensearch(name, body, rows)
    }

    /// Creates a table and its index. Each row has its primary key as `key`.
    pub fn create_in_snapdex(
        &self,
        name: &str,
        columns: &str,
        body: &Value,
        rows: &Value,
    ) -> Result<()> {
        let mut sql = self.cluster.sql()?;
        sql.run(&format!(
            "CREATE TABLE {name} (key bigint PRIMARY KEY, {columns});
             INSERT INTO {name} SELECT * FROM json_populate_recordset(NULL::{name}, $json${rows}$json$)"
        ))?;
        sql.run(&format!("SELECT snapdex.create_index('{name}', $json${body}$json$)")).map(drop)
    }

    /// The rows must be in the order of their keys.
    pub fn create_in_opensearch(&self, name: &str, body: &Value, rows: &Value) -> Result<()> {
        let document = |row: &Value| {
            let mut source = row.clone();
            source.as_object_mut().map(|members| members.shift_remove("key"));
            (row["key"].to_string(), source)
        };
        self.opensearch.load(name, body, items(rows).iter().map(document))
    }

    /// Sends both a request such as `POST /t/_search {}`, and returns Snapdex's response if they
    /// agree. Of an error, only the status must.
    pub fn compare(&self, request: &str) -> Result<Value> {
        let mut parts = request.splitn(3, ' ');
        let [method, path, body] = [(); 3].map(|()| parts.next().unwrap_or_default());
        let [ours, theirs] = self.clients().map(|http| http.request(method, path, body));
        let (ours, theirs) = (ours?, theirs?);
        let [our_json, their_json] =
            [&ours, &theirs].map(|it| it.json().unwrap_or(it.text.clone().into()));
        ensure!(
            ours.status == theirs.status && agree(&our_json, &their_json),
            "{request}\n   Snapdex: {} {:.2500}\nOpenSearch: {} {:.2500}",
            ours.status,
            ours.text,
            theirs.status,
            theirs.text
        );
        Ok(our_json)
    }
}

/// Whether two responses are equal, but for the rounding of fractions and the wording of errors.
pub fn agree(ours: &Value, theirs: &Value) -> bool {
    match (ours, theirs) {
        (Value::Array(a), Value::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| agree(a, b))
        }
        (Value::Object(a), Value::Object(b)) => a.keys().chain(b.keys()).all(|name| {
            INCIDENTAL.contains(&name.as_str())
                || a.get(name).zip(b.get(name)).is_some_and(|(a, b)| name == "error" || agree(a, b))
        }),
        _ if ours.is_i64() && theirs.is_i64() => ours == theirs,
        _ => is_same_score(ours, theirs),
    }
}

/// Fails with all the failures, if there are any.
pub fn expect_all<T>(outcomes: impl Iterator<Item = Result<T>>) -> Result<()> {
    let failures = Vec::from_iter(outcomes.filter_map(|it| Some(format!("{:#}", it.err()?))));
    ensure!(failures.is_empty(), "{} differ:\n\n{}", failures.len(), failures.join("\n\n"));
    Ok(())
}
