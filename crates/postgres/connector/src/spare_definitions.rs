//! A copy of the indexes' definitions in the connector's folder.
//!
//! A `--schema-only --clean` restore replaces our tables with empty ones, and nothing in a stock
//! database outlives that unless dumps have it too. So a new installation starts from this copy. Each
//! of its definitions then awaits a table that has its name and our triggers.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};

use anyhow::Result;
use snapdex_protocol::{read_checksummed, write_checksummed};
use tokio::task::spawn_blocking;

use crate::login::Session;

const VERSION: &str = "
    SELECT coalesce(md5(string_agg(concat(id, d.xmin, ' ', r.xmin), ' ' ORDER BY r.request)), '')
    FROM snapdex.definitions d JOIN snapdex.request_details r USING (id)";

/// There is no row while our tables have been emptied.
const READ: &str = "
    SELECT (SELECT coalesce(json_agg(json_build_array(d, r)), '[]')::text
        FROM snapdex.definitions d JOIN snapdex.request_details r USING (id))
    FROM snapdex.installation";

/// It leaves out a table whose dump had another body, which may have been given while we were down.
const RESTORE: &str = "
    WITH pairs AS (
        SELECT pair FROM json_array_elements($1::text::json) pair WHERE NOT EXISTS (TABLE snapdex.indexes)
            AND NOT EXISTS (
                SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                WHERE nspname = pair #>> '{0,schema_and_table,0}' AND relname = pair #>> '{0,schema_and_table,1}'
                    AND snapdex.recorded_digest(c.oid) <> snapdex.body_digest(pair #>> '{1,asked,body}'))
    ), definitions AS (
        INSERT INTO snapdex.definitions
        SELECT it.* FROM pairs, json_populate_record(NULL::snapdex.definitions, pair -> 0) it ON CONFLICT DO NOTHING
    )
    INSERT INTO snapdex.request_details
    SELECT it.* FROM pairs, json_populate_record(NULL::snapdex.request_details, pair -> 1) it ON CONFLICT DO NOTHING";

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
