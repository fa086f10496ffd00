//! The definition that an index is built from, and the record of a build's end.
//!
//! `snapdex.indexes` has what was last asked for, and `snapdex.definitions` what was last built. A
//! definition is *accepted* in the same commit as the entry of the log that makes its generation serve.
//! So a rebuild that fails changes nothing, and each snapshot sees which mapping the index had for it.
//!
//! A definition is a body and the columns that it may read. A mapping is inferred from those alone, so
//! no later build exposes another.

use anyhow::{Result, bail};
use snapdex_protocol::stable_hash;
use snapdex_relay::column_places::Rename;
use snapdex_schema::{ErrorKind, IndexDefinition};

use crate::backfill::{RowsError, UnreadableValue};
use crate::catalogue::{CatalogueRow, TableId};
use crate::generations::Capture;
use crate::login::Session;

const ACCEPTED: &str = "
    SELECT id::text, body, origin, columns, present_columns, true, coalesce(renames, '{}'), false
    FROM snapdex.definitions
    WHERE id = (SELECT id FROM snapdex.current_indexes() WHERE relation = $1::oid AND is_accepted)";

const REQUESTED: &str = "
    SELECT id::text, body, origin, columns,
        coalesce((SELECT snapdex.asked_marks(asked) FROM snapdex.request_details r WHERE r.request = i.request), columns),
        false, '{}'::text[],
        EXISTS (SELECT FROM snapdex.request_details r WHERE r.request = i.request AND asked ? 'is_partial')
    FROM snapdex.requests() i WHERE relation = $1::oid";

/// What the request's body is merged into, oldest first.
const AMENDED: &str = "
    SELECT d.id::text, d.body, d.origin, d.columns, present_columns, true, coalesce(renames, '{}'), false, 0 AS place
    FROM snapdex.definitions d JOIN snapdex.requests() USING (id) WHERE relation = $1::oid
    UNION ALL
    SELECT id::text, it.body, it.origin, it.columns, coalesce(snapdex.asked_marks(earlier), it.columns),
        false, '{}', earlier ? 'is_partial', place
    FROM snapdex.indexes JOIN snapdex.request_details USING (request),
        jsonb_array_elements(asked -> 'unbuilt') WITH ORDINALITY unbuilt (earlier, place),
        jsonb_populate_record(NULL::snapdex.indexes, earlier) it
    WHERE indexes.relation = $1::oid ORDER BY place";

const NAMES: &str = "
    SELECT json_build_object('settings', json_build_object('index_name', name),
        'aliases', (SELECT coalesce(json_object_agg(alias, '{}'::json), '{}') FROM unnest(aliases) alias))::text
    FROM snapdex.indexes WHERE relation = $1::oid";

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

const RECORD_FAILURE: &str = "
    WITH refusal AS (
        UPDATE snapdex.definitions d SET refused = i.request, refusal = $3 FROM snapdex.current_indexes() i
        WHERE $4 AND d.id = i.id AND i.relation = $1::oid AND i.request::text = $2 AND NOT is_accepted
    )
    INSERT INTO snapdex.builds VALUES ($1, $2, $3) ON CONFLICT (relation) DO UPDATE SET request = $2, error = $3";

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

/// `tables.sql` describes the members.
pub struct Definition {
    id: String,
    pub body: String,
    pub origin: String,
    pub columns: Vec<Option<String>>,
    pub present_columns: Vec<String>,
    pub is_accepted: bool,
    pub renames: Vec<Rename>,
    /// Whether its body is one of `rebuild_index`, which says only what changes.
    pub is_partial: bool,
}

/// What a partial body is merged into.
pub struct Amendments {
    pub accepted: Option<Definition>,
    /// The earlier requests that had yet to be built when it was given, oldest first.
    pub unbuilt: Vec<Definition>,
    /// A body with the name and the aliases that were reserved for the request.
    pub names: String,
}

impl Amendments {
    pub async fn read(session: &Session, table: TableId) -> Result<Amendments> {
        let rows = session.query(AMENDED, &[&table]).await?;
        let mut definitions = rows.iter().map(Definition::of).peekable();
        let accepted = definitions.next_if(|it| it.is_accepted);
        let unbuilt = definitions.collect();
        Ok(Amendments {
            accepted,
            unbuilt,
            names: session.query_one(NAMES, &[&table]).await?.get(0),
        })
    }
}

impl Definition {
    /// The one that the table's next build goes by.
    pub async fn read(session: &Session, table: TableId) -> Result<Definition> {
        let definition = Definition::of(&match session.query_opt(ACCEPTED, &[&table]).await? {
            Some(row) => row,
            None => session.query_one(REQUESTED, &[&table]).await?,
        });
        definition.expect_known()?;
        Ok(definition)
    }

    /// Fails if `recover_bodies` has found that a later body may have had other fields.
    pub fn expect_known(&self) -> Result<()> {
        if self.body.is_empty() || self.columns.is_empty() {
            bail!(ErrorKind::Invalid.because(
                "its last body was given while the connector was down, and the restored dump has no \
                 comment with its fields; give snapdex.rebuild_index a body with mappings"
            ));
        }
        Ok(())
    }

    fn of(row: &tokio_postgres::Row) -> Definition {
        Definition {
            id: row.get(0),
            body: row.get(1),
            origin: row.get(2),
            columns: row.get(3),
            present_columns: row.get(4),
            is_accepted: row.get(5),
            renames: decode_renames(row.get(6)),
            is_partial: row.get(7),
        }
    }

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

fn decode_renames(texts: Vec<String>) -> Vec<Rename> {
    let decode =
        |[from, to, place]: [String; 3]| Rename { names: [from, to], place: place.parse().ok() };
    texts.as_chunks().0.iter().cloned().map(decode).collect()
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
    session.execute(RECORD_FAILURE, &[&row.table, &row.request, &text, &is_refused]).await?;
    Ok(())
}

/// Two generations with the same digest read the same columns, and give the same answers.
pub fn mapping_digest(definition: &IndexDefinition) -> i64 {
    let bytes = postcard::to_stdvec(&(&definition.mapping, &definition.routing_column));
    stable_hash(&bytes.expect("a mapping can be encoded")) as i64
}
