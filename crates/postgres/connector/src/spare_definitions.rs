//! A copy of the indexes' definitions in the connector's folder.
//!
//! A `--schema-only --clean` restore replaces our tables with empty ones, and nothing in a stock
//! database outlives that unless dumps have it too. So a new installation starts from this copy. Each
//! of its definitions then awaits a table that has its name and our triggers.
//!
//! The copy lacks a body that was given since it was saved, and the restore leaves no trace of one. That
//! body may have taken fields out. So an index gets only its names and its settings back, and is stale
//! until it is given a body with mappings.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};

use anyhow::Result;
use snapdex_protocol::{read_checksummed, write_checksummed};
use tokio::task::spawn_blocking;

use crate::login::Session;

const VERSION: &str = "
    SELECT coalesce(md5(string_agg(concat(id, d.xmin, ' ', r.xmin), ' ' ORDER BY r.request)), '')
    FROM snapdex.definitions d JOIN snapdex.request_details r USING (id)";

/// There is no row while our tables have been emptied. The array has a pair for each index.
const READ: &str = "
    SELECT array_to_json(
        ARRAY(SELECT json_build_array(d, r) FROM snapdex.definitions d JOIN snapdex.request_details r USING (id)))::text
    FROM snapdex.installation";

/// An earlier release's array has other items too.
const RESTORE: &str = r#"
    WITH pairs AS (
        SELECT pair FROM jsonb_array_elements($1::text::jsonb) pair
        WHERE jsonb_typeof(pair) = 'array' AND NOT EXISTS (TABLE snapdex.indexes)
    ), definitions AS (
        INSERT INTO snapdex.definitions
        SELECT it.* FROM pairs, jsonb_populate_record(NULL::snapdex.definitions, pair -> 0 || '{"columns": []}') it
        ON CONFLICT DO NOTHING
    )
    INSERT INTO snapdex.request_details
    SELECT it.* FROM pairs, jsonb_populate_record(NULL::snapdex.request_details, pair -> 1 || '{"has_new_body": false}') it
    ON CONFLICT DO NOTHING"#;

#[derive(Clone)]
pub struct SpareDefinitions {
    path: PathBuf,
    /// The version of the rows that this value last saved.
    saved: Option<String>,
}

impl SpareDefinitions {
    pub fn new(folder: &Path) -> SpareDefinitions {
        SpareDefinitions { path: folder.join("definitions"), saved: None }
    }

    /// Brings the copy up to date. A disk that fails must not stop the connector.
    pub async fn save(&mut self, session: &Session) -> Result<()> {
        let version = Some(session.query_typed_one(VERSION, &[]).await?.get(0));
        if version != self.saved
            && let Some(row) = session.query_opt(READ, &[]).await?
        {
            let path = self.path.clone();
            let write = move || write_checksummed(&path, row.get::<_, &str>(0).as_bytes());
            if let Err(error) = spawn_blocking(write).await? {
                tracing::warn!("cannot write {}: {error}", self.path.display());
                // An outdated definition may show a column that has since been taken out.
                _ = std::fs::remove_file(&self.path);
            }
            self.saved = version;
        }
        Ok(())
    }

    /// Gives the copy to a new installation, unless that has indexes.
    pub async fn restore(&self, session: &Session) -> Result<()> {
        match read_checksummed(&self.path) {
            Ok(bytes) => _ = session.execute(RESTORE, &[&str::from_utf8(&bytes)?]).await?,
            Err(error) if error.kind() == NotFound => {}
            Err(error) => tracing::warn!("cannot read {}: {error}", self.path.display()),
        }
        Ok(())
    }
}
