//! The indexed tables as one snapshot sees them, which is what `snapdex.catalogue()` returns.
//!
//! Some commands change a table's rows and leave nothing to decode. Each also changes a row of the
//! system catalogues, so a generation answers a snapshot only if that sees the very rows that its
//! backfill saw. Their `xmin`s are compared, so undoing a change does not hide it.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use snapdex_relay::collation::is_default_bytewise;
use snapdex_schema::TextOrder;

use crate::login::Session;

/// The OID of a table that has an index.
pub type TableId = u32;

/// The tables, in the order of their OIDs.
#[derive(Default, PartialEq, Deserialize)]
pub struct Catalogue(pub Vec<CatalogueRow>);

#[derive(Clone, PartialEq, Deserialize)]
pub struct CatalogueRow {
    pub table: TableId,
    /// The index's name over HTTP.
    pub name: String,
    /// A search of one must be refused while the index is stale.
    pub aliases: Vec<String>,
    /// It changes whenever a build is asked for, and changes back if that is refused.
    pub request: String,
    /// The request that was last built, and the digest of its mapping.
    pub accepted_request: Option<String>,
    pub accepted_mapping: Option<i64>,
    /// Whether all its changes are published, and have been since its writers were last locked out.
    pub is_prepared: bool,
    table_name: String,
    /// A digest of the numbers of its leaves' files.
    files: String,
    /// A text for each constraint on which the planner relies.
    #[serde(default)]
    checks: Vec<String>,
    /// The `NOT NULL` constraints on which it does not rely yet. Validating one changes no column.
    #[serde(default)]
    unvalidated: Vec<u32>,
    structure: String,
    /// The database's `datlocprovider` and `datcollate`. A standby may still run an earlier release's SQL.
    default_collation: Option<(char, String)>,
    /// The columns that have another collation than the default.
    #[serde(default)]
    declaring_columns: Vec<String>,
    /// A text for each column, by its index.
    columns: Option<Vec<String>>,
}

/// The parts of a [`CatalogueRow`] that one generation depends on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fingerprint {
    structure: String,
    columns: Vec<(u16, Option<String>)>,
}

impl Catalogue {
    pub fn get(&self, table: TableId) -> Option<&CatalogueRow> {
        self.0.binary_search_by_key(&table, |row| row.table).ok().map(|at| &self.0[at])
    }
}

impl Fingerprint {
    pub fn column_indexes(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().map(|&(index, _)| index.into())
    }
}

impl CatalogueRow {
    pub async fn read(session: &Session, table: TableId) -> Result<Option<CatalogueRow>> {
        let text = session.query_one("SELECT snapdex.catalogue()::text", &[]).await?;
        Ok(serde_json::from_str::<Catalogue>(text.get(0))?.get(table).cloned())
    }

    /// The fingerprint of a generation that reads these columns.
    pub fn fingerprint(&self, columns: &[u16]) -> Fingerprint {
        let columns = columns.iter().map(|&index| (index, self.column(index).cloned()));
        Fingerprint { structure: self.structure.clone(), columns: columns.collect() }
    }

    pub fn matches(&self, Fingerprint { structure, columns }: &Fingerprint) -> bool {
        self.is_prepared
            && self.structure == *structure
            && columns.iter().all(|(index, column)| self.column(*index) == column.as_ref())
    }

    /// Whether SQL now means another table, or none, by the name that this index has from its table.
    pub fn is_renamed_in(&self, latest: &CatalogueRow) -> bool {
        let schema = self.name.strip_suffix(&self.table_name);
        schema.is_some_and(|it| it.is_empty() || it.ends_with('.'))
            && self.table_name != latest.table_name
    }

    /// Whether an `ALTER TABLE` may have hidden the rows from SQL at the snapshot that sees this row.
    /// `VACUUM FULL` and `CLUSTER` hide none, and change no column.
    pub fn is_rewritten_in(&self, latest: &CatalogueRow) -> bool {
        self.structure == latest.structure
            && self.files != latest.files
            && self.columns != latest.columns
    }

    /// Whether the planner may rely on a constraint that the rows of this row's snapshot need not meet.
    pub fn has_new_check_in(&self, latest: &CatalogueRow) -> bool {
        self.structure == latest.structure
            && (latest.checks.iter().any(|it| !self.checks.contains(it))
                || self.unvalidated.iter().any(|it| !latest.unvalidated.contains(it)))
    }

    /// How SQL orders the table's texts. If that is not known, it is not taken to be by bytes.
    pub fn text_order(&self) -> TextOrder {
        let default = self.default_collation.as_ref();
        let is_bytewise = default.is_some_and(|(provider, it)| is_default_bytewise(*provider, it));
        TextOrder::new(is_bytewise, self.declaring_columns.iter().cloned())
    }

    fn column(&self, index: u16) -> Option<&String> {
        self.columns.as_ref()?.get(usize::from(index))
    }
}
