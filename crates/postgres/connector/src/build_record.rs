//! Recording how a build ended: its [definition](crate::definition) is accepted, or its failure is noted.

use anyhow::Result;
use snapdex_schema::ErrorKind;

use crate::backfill::{RowsError, UnreadableValue};
use crate::catalogue::{CatalogueRow, TableId};
use crate::definition::{Definition, REQUESTED, mapping_digest};
use crate::generations::Capture;
use crate::login::Session;

/// It also deletes the definitions of dropped indexes. Upkeep must not, since a restore may fill them
/// before `snapdex.indexes`.
const ACCEPT: &str = "
    WITH unwanted AS (
        DELETE FROM snapdex.definitions
        WHERE id <> $3::text::uuid
            AND id NOT IN (SELECT id FROM snapdex.requests() UNION SELECT id FROM snapdex.request_details)
    ), unwanted_details AS (
        DELETE FROM snapdex.request_details WHERE request NOT IN (SELECT request FROM snapdex.indexes)
            AND id NOT IN (SELECT id FROM snapdex.definitions)
    ), built AS (
        INSERT INTO snapdex.builds VALUES ($1::oid, $2::text)
        ON CONFLICT (relation) DO UPDATE SET request = $2, error = NULL
    )
    INSERT INTO snapdex.definitions
    VALUES ($3::uuid, $2::uuid, $4, $5, $6, $7, snapdex.schema_and_table($1), $8)
    ON CONFLICT (id) DO UPDATE SET request = excluded.request, body = $4, origin = $5, columns = $6,
        present_columns = $7, schema_and_table = excluded.schema_and_table, mapping = $8, renames = NULL";

/// A refusal is forgotten once the former definition has had a build of its own since. That is the one which
/// follows at once if the index was stale, and otherwise the one that it had already.
const RECORD_START: &str = "
    WITH forgotten AS (
        UPDATE snapdex.definitions d SET refusal = NULL FROM snapdex.current_indexes() i
        WHERE d.id = i.id AND i.relation = $1::oid AND refusal IS NOT NULL
            AND d.request::text IN (SELECT request FROM snapdex.builds)
    )
    DELETE FROM snapdex.builds WHERE relation = $1";

const RECORD_FAILURE: &str = "
    WITH refusal AS (
        UPDATE snapdex.definitions d SET refused = i.request, refusal = $3 FROM snapdex.current_indexes() i
        WHERE $4 AND d.id = i.id AND i.relation = $1::oid AND i.request::text = $2 AND NOT is_accepted
        RETURNING d.request::text
    ), of_former_tables AS (
        DELETE FROM snapdex.builds WHERE relation <> $1 AND request IN (TABLE refusal)
    )
    INSERT INTO snapdex.builds VALUES ($1, coalesce((SELECT request FROM refusal WHERE NOT $5), $2), $3)
    ON CONFLICT (relation) DO UPDATE SET request = excluded.request, error = $3";

/// The first release went by the generation's aliases, even if a later request had others.
const KEEP_ALIASES: &str = "
    INSERT INTO snapdex.request_details (request, id, former_name, former_aliases)
    SELECT request, request, name, $3 FROM snapdex.indexes
    WHERE relation = $1::oid AND request::text <> $2 AND request NOT IN (SELECT request FROM snapdex.request_details)
    ON CONFLICT DO NOTHING";

/// Its builds could miss the renaming of a label, so an index whose enum has ever been altered is made stale.
const DOUBT_LABELS: &str = "
    UPDATE snapdex.indexes SET prepared = NULL
    WHERE relation = $1::oid AND request NOT IN (SELECT request FROM snapdex.request_details) AND EXISTS (
        SELECT FROM pg_attribute, snapdex.base_type(atttypid, -1) b
            JOIN pg_type t ON t.oid = b.id JOIN pg_enum e ON e.enumtypid = b.id
        WHERE attrelid = $1 AND attnum - 1 = ANY ($2) AND e.xmin <> t.xmin)";

impl Definition {
    /// Records that `capture` has been built from it.
    pub async fn accept(&self, session: &Session, table: TableId, capture: &Capture) -> Result<()> {
        let Definition { id, body, origin, columns, present_columns, .. } = self;
        let mapping = &mapping_digest(&capture.definition);
        let request = &capture.request;
        session
            .execute(
                ACCEPT,
                &[&table, request, id, body, origin, columns, present_columns, mapping],
            )
            .await?;
        Ok(())
    }
}

/// Gives a definition to a generation of a release that stored only the request, unless a later request
/// has replaced its body.
pub async fn migrate(session: &Session, table: TableId, capture: &Capture) -> Result<()> {
    let read = Vec::from_iter(capture.layout.fingerprint.column_indexes().map(|it| it as i32));
    session.execute(DOUBT_LABELS, &[&table, &read]).await?;
    session.execute(KEEP_ALIASES, &[&table, &capture.request, &capture.definition.aliases]).await?;
    let undefined = format!(
        "{REQUESTED} AND request::text = $2 AND id NOT IN (SELECT id FROM snapdex.definitions)"
    );
    let Some(row) = session.query_opt(&undefined, &[&table, &capture.request]).await? else {
        return Ok(());
    };
    let asked = Definition::of(&row);
    let present =
        session.query_one("SELECT snapdex.origin($1), snapdex.column_names($1)", &[&table]).await?;
    let origin: String = present.get(0);
    let present_columns: Vec<String> = present.get(1);
    let mut columns = vec![None; present_columns.len()];
    for (index, built) in capture.layout.fingerprint.column_indexes().zip(&capture.layout.columns) {
        let Some(column) = columns.get_mut(index) else { return Ok(()) };
        // In a restored table, that release read the body by the names that it found.
        *column = match asked.origin == origin {
            true => asked.columns.get(index).cloned().flatten(),
            false => Some(built.name.clone()),
        };
    }
    Definition { origin, columns, present_columns, ..asked }.accept(session, table, capture).await
}

/// Has `wait_for_index` wait for the build that begins.
pub async fn record_start(session: &Session, table: TableId) -> Result<()> {
    session.execute(RECORD_START, &[&table]).await?;
    Ok(())
}

/// Tells `wait_for_index` of a failure. If a new body is to blame, the index goes back to the definition
/// that it had. Otherwise the request stands, and is tried again. So it does if a row is to blame and the
/// index `is_stale`, since its former definition may no longer fit the table.
pub async fn record_failure(
    session: &Session,
    row: &CatalogueRow,
    error: &anyhow::Error,
    is_stale: bool,
) -> Result<()> {
    let kind = error.downcast_ref::<snapdex_schema::Error>().map(|it| it.kind);
    let is_lasting = matches!(kind, Some(ErrorKind::Invalid | ErrorKind::Overloaded))
        || error.is::<UnreadableValue>();
    let is_refused = is_lasting && !(is_stale && error.is::<RowsError>());
    let text = format!("{error:#}").replace('\0', "\\0");
    session
        .execute(RECORD_FAILURE, &[&row.table, &row.request, &text, &is_refused, &is_stale])
        .await?;
    Ok(())
}
