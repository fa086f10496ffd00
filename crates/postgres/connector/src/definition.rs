//! The definition that an index is built from.
//!
//! `snapdex.indexes` has what was last asked for, and `snapdex.definitions` what was last built. A
//! definition is *accepted* in the same commit as the entry of the log that makes its generation serve.
//! So a rebuild that fails changes nothing, and each snapshot sees which mapping the index had for it.
//!
//! A definition is a body and the columns that it may read. A mapping is inferred from those alone, so
//! no later build exposes another.

use anyhow::{Result, bail};
use snapdex_protocol::stable_hash;
use snapdex_schema::{ErrorKind, IndexDefinition};

use crate::catalogue::TableId;
use crate::login::Session;

const ACCEPTED: &str = "
    SELECT id::text, body, origin, columns, present_columns, true, false
    FROM snapdex.definitions
    WHERE id = (SELECT id FROM snapdex.current_indexes() WHERE relation = $1::oid AND is_accepted)";

pub const REQUESTED: &str = "
    SELECT id::text, body, origin, columns,
        coalesce((SELECT snapdex.asked_marks(asked) FROM snapdex.request_details r WHERE r.request = i.request), columns),
        false,
        EXISTS (SELECT FROM snapdex.request_details r WHERE r.request = i.request AND asked ? 'is_partial')
    FROM snapdex.requests() i WHERE relation = $1::oid";

/// What the request's body is merged into, oldest first.
const AMENDED: &str = "
    SELECT d.id::text, d.body, d.origin, d.columns, present_columns, true, false, 0 AS place
    FROM snapdex.definitions d JOIN snapdex.requests() USING (id) WHERE relation = $1::oid
    UNION ALL
    SELECT id::text, it.body, it.origin, it.columns, coalesce(snapdex.asked_marks(earlier), it.columns),
        false, earlier ? 'is_partial', place
    FROM snapdex.indexes JOIN snapdex.request_details USING (request),
        jsonb_array_elements(asked -> 'unbuilt') WITH ORDINALITY unbuilt (earlier, place),
        jsonb_populate_record(NULL::snapdex.indexes, earlier) it
    WHERE indexes.relation = $1::oid ORDER BY place";

const NAMES: &str = "
    SELECT json_build_object('settings', json_build_object('index_name', name),
        'aliases', (SELECT coalesce(json_object_agg(alias, '{}'::json), '{}') FROM unnest(aliases) alias))::text
    FROM snapdex.indexes WHERE relation = $1::oid";

/// `tables.sql` describes the members.
pub struct Definition {
    pub id: String,
    pub body: String,
    pub origin: String,
    pub columns: Vec<Option<String>>,
    pub present_columns: Vec<String>,
    pub is_accepted: bool,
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

    /// Fails if it is a [spare](crate::spare_definitions), since a later body may have had other fields.
    pub fn expect_known(&self) -> Result<()> {
        if self.body.is_empty() || self.columns.is_empty() {
            bail!(ErrorKind::Invalid.because(
                "a restore has emptied the schema snapdex, and the index may have had other fields than \
                 the connector last saw; give snapdex.rebuild_index a body with mappings"
            ));
        }
        Ok(())
    }

    pub fn of(row: &tokio_postgres::Row) -> Definition {
        Definition {
            id: row.get(0),
            body: row.get(1),
            origin: row.get(2),
            columns: row.get(3),
            present_columns: row.get(4),
            is_accepted: row.get(5),
            is_partial: row.get(6),
        }
    }
}

/// Two generations with the same digest read the same columns, and give the same answers.
pub fn mapping_digest(definition: &IndexDefinition) -> i64 {
    let bytes = postcard::to_stdvec(&(&definition.mapping, &definition.routing_column));
    stable_hash(&bytes.expect("a mapping can be encoded")) as i64
}
