//! What the system catalogues say about an indexed table, as far as its index depends on it.
//!
//! An index records its table's [`TableIdentity`] when it is built, and is stale whenever the table
//! has another. This does not depend on our noticing the command that made the difference.
//!
//! An identity is read from the catalogues' rows with a given MVCC snapshot, and not from the
//! caches. It therefore agrees with `snapdex.indexes` as the same snapshot sees that, and reading
//! it needs no lock on the table.

use std::collections::BTreeMap;

use pgrx::pg_sys::{self, HeapTuple, Oid};
use serde::{Deserialize, Serialize};
use snapdex_schema::TextOrder;

use super::collation::is_declared;
use super::dependencies::{PG_TS_CONFIG_MAP, PG_TS_CONFIG_MAP_INDEX, checksum};
use super::hidden_casts::{PG_CAST, PG_CAST_SOURCE_INDEX};
use super::managed_tables::is_managed_by_extension;
use super::sql_type::bytes;
use super::system_catalogue::{form, scan};
use super::version::{self, CONRELID_COLUMN};
use super::{DatabaseId, LockMode, Snapshot, TableId, string};

// PostgreSQL has fixed these OIDs, but pgrx has no names for them.
/// Our triggers' only argument. Unlike a trigger's name, a table's owner cannot change it.
pub(super) const TRIGGER_ARGUMENT: &str = "snapdex";

pub(super) const PG_INHERITS: u32 = 2611;
pub(super) const PG_INHERITS_CHILD_INDEX: u32 = 2680;
pub(super) const PG_INHERITS_PARENT_INDEX: u32 = 2187;
pub(super) const PG_REWRITE: u32 = 2618;
pub(super) const PG_REWRITE_TABLE_INDEX: u32 = 2693;
pub(super) const PG_CONSTRAINT: u32 = 2606;
pub(super) const PG_CONSTRAINT_TYPE_INDEX: u32 = 2666;
pub(super) const PG_CONSTRAINT_TABLE_INDEX: u32 = 2665;

/// The system catalogues that a catalogue reader reads, directly or to refill a cache, each with the
/// indexes and TOAST tables that it needs.
const CATALOGUES: [&[u32]; 19] = [
    &[1259, 2662, 2663], // pg_class
    &[1249, 2659],       // pg_attribute
    &[2610, 2678, 2679], // pg_index
    &[PG_CONSTRAINT, PG_CONSTRAINT_TABLE_INDEX, PG_CONSTRAINT_TYPE_INDEX],
    &[2620, 2701], // pg_trigger
    &[PG_INHERITS, PG_INHERITS_CHILD_INDEX, PG_INHERITS_PARENT_INDEX],
    &[2615, 2684], // pg_namespace
    &[3079, 3081], // pg_extension
    &[2608, 2673], // pg_depend
    &[2601, 2652], // pg_am
    &[2616, 2687], // pg_opclass
    &[2603, 2655], // pg_amproc
    &[1247, 2703], // pg_type
    &[3501, 3503], // pg_enum
    &[PG_REWRITE, PG_REWRITE_TABLE_INDEX, 2838, 2839],
    &[1255, 2690, 2836, 2837], // pg_proc
    &[PG_CAST, PG_CAST_SOURCE_INDEX],
    &[PG_TS_CONFIG_MAP, PG_TS_CONFIG_MAP_INDEX],
    &[3600, 3605], // pg_ts_dict
];

/// Everything about a table that must stay the same for its index to stay exact.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TableIdentity {
    /// A copy of a database has the same table OIDs and file numbers as the original.
    pub database: DatabaseId,
    /// Truncating or rewriting a table gives it new storage.
    pub storage: TableStorage,
    /// The columns that the index reads.
    pub columns: Vec<ColumnIdentity>,
    pub name: String,
    kind: u8,
    persistence: u8,
    /// The nodes go by this, so an index whose table gains it unnoticed must be stale.
    pub has_row_security: bool,
    /// Without `relhastriggers`, PostgreSQL ignores the table's rows in `pg_trigger`.
    has_triggers: bool,
    /// Whether it inherits or is inherited from, or an extension keeps its rows. Its partitions
    /// have identities of their own.
    has_rows_elsewhere: bool,
    /// The column numbers of the primary key, unless that is missing or deferrable.
    key: Vec<i16>,
    /// The OID of the primary key's constraint, which `REINDEX` keeps. A build checks only that
    /// one's B-tree, and `ADD PRIMARY KEY USING INDEX` can put a damaged one in its place.
    pub key_constraint: Option<u32>,
    /// Each capturing trigger's OID, and the `xmin` of its row. The `xmin` gives away a trigger
    /// that was disabled and then enabled again.
    pub triggers: Vec<(u32, u32)>,
    /// The OID and the [`row_version`] of each label of those columns' enums whose row has been
    /// updated. A new label changes no value, and so is not among them.
    pub renamed_labels: Vec<(u32, u32)>,
    /// What its rows are made from, if it is a view.
    view: Option<ViewIdentity>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ViewIdentity {
    /// The [`row_version`] of the rule that has its query.
    pub(super) query: Option<u32>,
    pub(super) tables: BTreeMap<TableId, TableIdentity>,
    /// All the columns of the tables whose whole rows it reads.
    pub(super) whole_rows: Vec<ColumnIdentity>,
    /// Whether each join that is to find one row still has its unique key.
    pub(super) has_unique_keys: bool,
    /// The checksum of each [dependency](super::Dependency), and the OID of each constraint that it checks.
    pub(super) definitions: Vec<Option<u32>>,
    /// As for a table, of the enums in its expressions.
    pub(super) renamed_labels: Vec<(u32, u32)>,
}

/// The file that has a table's rows.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStorage {
    pub(super) tablespace: u32,
    pub(super) relfilenode: u32,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ColumnIdentity {
    number: i16,
    name: String,
    /// It is 0 once the column has been dropped.
    pub(super) type_oid: u32,
    type_modifier: i32,
    collation: u32,
}

impl TableIdentity {
    /// The table's identity at `snapshot`, for an index that reads the columns with these indexes.
    /// There is none if the snapshot sees no such table.
    pub fn read(
        table: TableId,
        column_indexes: &[u16],
        snapshot: &Snapshot,
    ) -> Option<TableIdentity> {
        let class = class(table, snapshot.0)?;
        let is_related = |index, column| {
            !scan(PG_INHERITS.into(), index, column, table.oid(), snapshot.0, |_| Some(()))
                .is_empty()
        };
        let columns = columns(table, column_indexes, snapshot);
        let labels = columns.iter().flat_map(|it| renamed_labels(it.type_oid.into(), snapshot));
        Some(TableIdentity {
            renamed_labels: labels.collect(),
            database: DatabaseId::current(),
            storage: TableStorage::of(&class),
            columns,
            // SAFETY: a name ends with a NUL.
            name: unsafe { string(class.relname.data.as_ptr()) }?,
            kind: class.relkind as u8,
            persistence: class.relpersistence as u8,
            has_row_security: class.relrowsecurity,
            has_triggers: class.relhastriggers,
            has_rows_elsewhere: is_related(PG_INHERITS_CHILD_INDEX, 1)
                || (class.relkind as u8 != pg_sys::RELKIND_PARTITIONED_TABLE
                    && is_related(PG_INHERITS_PARENT_INDEX, 2))
                || is_managed_by_extension(table, snapshot),
            key: primary_key(table, snapshot),
            key_constraint: key_constraint(table, snapshot),
            triggers: triggers(table, snapshot),
            view: None,
        })
    }

    /// Completes the identity of a view, which does not depend on what its tables or their columns are called.
    pub(super) fn of_view(self, mut view: ViewIdentity, has_row_security: bool) -> TableIdentity {
        for table in view.tables.values_mut() {
            table.name.clear();
            table.columns.iter_mut().for_each(|column| column.name.clear());
        }
        TableIdentity { has_triggers: false, has_row_security, view: Some(view), ..self }
    }

    /// How SQL orders the texts that the index reads, in a database that is bytewise or not.
    pub fn text_order(&self, is_database_bytewise: bool) -> TextOrder {
        let declaring = self.columns.iter().filter(|it| is_declared(it.collation.into()));
        TextOrder::new(is_database_bytewise, declaring.map(|it| it.name.clone()))
    }

    pub fn has_query_of(&self, other: &Self) -> bool {
        self.view.as_ref().map(|it| it.query) == other.view.as_ref().map(|it| it.query)
    }

    /// Whether two identities have the same labels, functions, types and the like.
    pub fn has_dependencies_of(&self, other: &Self) -> bool {
        self.renamed_labels == other.renamed_labels
            && self.view.as_ref().zip(other.view.as_ref()).is_none_or(|(own, other)| {
                own.definitions == other.definitions && own.renamed_labels == other.renamed_labels
            })
    }

    /// Whether two identities of a view compute the same values from a row.
    pub fn has_expressions_of(&self, other: &Self) -> bool {
        let columns = |it: &Self| {
            let view = it.view.as_ref()?;
            let read = view.tables.values().flat_map(|table| &table.columns);
            Some(Vec::from_iter(read.chain(&view.whole_rows).cloned()))
        };
        self.has_query_of(other)
            && self.has_dependencies_of(other)
            && columns(self) == columns(other)
    }

    /// Whether two identities of a view differ in no more than its name, its query and row-level security.
    pub fn has_inputs_of(&self, other: &Self) -> bool {
        let inputs = |it: &Self| {
            let mut it =
                TableIdentity { name: String::new(), has_row_security: false, ..it.clone() };
            if let Some(view) = &mut it.view {
                view.query = None;
                view.tables.values_mut().for_each(|table| table.has_row_security = false);
            }
            it
        };
        inputs(self) == inputs(other)
    }

    /// The storage of `table`, whose identity this is, or else those of the view's tables.
    pub fn storages_mut(&mut self, table: TableId) -> Vec<(TableId, &mut TableStorage)> {
        match &mut self.view {
            Some(view) => view.tables.iter_mut().map(|(&id, it)| (id, &mut it.storage)).collect(),
            None if self.kind == pg_sys::RELKIND_PARTITIONED_TABLE => Vec::new(),
            None => vec![(table, &mut self.storage)],
        }
    }

    /// The former and the present name of each column that is called otherwise in `later`.
    pub fn renamed_columns<'a>(&'a self, later: &'a Self) -> Vec<(&'a str, &'a str)> {
        let pairs = self.columns.iter().zip(&later.columns);
        // Dropping a column changes its name too.
        let renamed = pairs.filter(|(old, new)| old.name != new.name && new.type_oid != 0);
        renamed.map(|(old, new)| (old.name.as_str(), new.name.as_str())).collect()
    }
}

impl TableStorage {
    /// The table's storage before and after the running command's change to its row in
    /// `pg_class`. Call it from the hook that follows that change.
    pub(super) fn before_and_after(table: TableId) -> Option<(TableStorage, TableStorage)> {
        let before = class(table, Snapshot::latest().0)?;
        let after = class(table, &raw mut pg_sys::SnapshotSelfData)?;
        Some((TableStorage::of(&before), TableStorage::of(&after)))
    }

    pub(super) fn of(class: &pg_sys::FormData_pg_class) -> TableStorage {
        TableStorage {
            tablespace: class.reltablespace.to_u32(),
            relfilenode: class.relfilenode.to_u32(),
        }
    }
}

/// Locks the system catalogues that a catalogue reader reads, until the transaction ends. It gives up and
/// returns false instead of waiting, as it would have to behind a `VACUUM FULL`.
pub fn try_lock_system_catalogues() -> bool {
    CATALOGUES.into_iter().flatten().all(|&oid| TableId(oid).try_lock(LockMode::Read))
}

/// Whether an identity is read from this system catalogue.
pub fn is_source_of_identity(table: TableId) -> bool {
    CATALOGUES.iter().any(|catalogue| catalogue[0] == table.0)
}

/// Takes a lock that stands for all this database's enum labels and functions, until the transaction ends.
pub fn lock_definitions(mode: LockMode) {
    // SAFETY: any object can be locked.
    unsafe { pg_sys::LockDatabaseObject(pg_sys::EnumRelationId, Oid::INVALID, 0, mode as _) }
}

pub(super) fn class(
    table: TableId,
    snapshot: pg_sys::Snapshot,
) -> Option<pg_sys::FormData_pg_class> {
    // SAFETY: the tuple is a row of `pg_class`, whose form has only columns of fixed size.
    let read = |tuple| Some(unsafe { form::<pg_sys::FormData_pg_class>(tuple).read() });
    let column = pg_sys::Anum_pg_class_oid;
    scan(pg_sys::RelationRelationId, pg_sys::ClassOidIndexId, column, table.oid(), snapshot, read)
        .pop()
}

pub(super) fn columns(
    table: TableId,
    column_indexes: &[u16],
    snapshot: &Snapshot,
) -> Vec<ColumnIdentity> {
    // SAFETY: the tuple is a row of `pg_attribute`, and a name ends with a NUL.
    let read = |tuple| unsafe {
        let column = &*form::<pg_sys::FormData_pg_attribute>(tuple);
        u16::try_from(column.attnum - 1)
            .ok()
            .filter(|column_index| column_indexes.contains(column_index))?;
        Some(ColumnIdentity {
            number: column.attnum,
            name: string(column.attname.data.as_ptr())?,
            type_oid: column.atttypid.to_u32(),
            type_modifier: column.atttypmod,
            collation: column.attcollation.to_u32(),
        })
    };
    let index = pg_sys::AttributeRelidNumIndexId;
    let column = pg_sys::Anum_pg_attribute_attrelid;
    let mut columns =
        scan(pg_sys::AttributeRelationId, index, column, table.oid(), snapshot.0, read);
    columns.sort_by_key(|column| column.number);
    columns
}

/// The columns of a table or a composite type, with those that have been dropped.
pub(super) fn all_columns(table: TableId, snapshot: &Snapshot) -> Vec<ColumnIdentity> {
    columns(table, &Vec::from_iter(0..pg_sys::MaxHeapAttributeNumber as u16), snapshot)
}

/// A checksum that changes with each update of a catalogue's row. The `contents` give away a second
/// change in one transaction, and the `xmin` gives away a change that was undone.
///
/// # Safety
/// The tuple's page is pinned.
pub(super) unsafe fn row_version(tuple: HeapTuple, contents: impl Serialize) -> u32 {
    // SAFETY: the caller guarantees this. Freezing or moving a row keeps its raw `xmin`.
    let xmin = u32::from(unsafe { version::raw_xmin((*tuple).t_data) });
    checksum(&(xmin, contents))
}

/// The updated labels of a type, if it is an enum, or a domain or an array over one.
pub(super) fn renamed_labels(kind: Oid, snapshot: &Snapshot) -> Vec<(u32, u32)> {
    if kind.to_u32() < pg_sys::FirstNormalObjectId {
        return Vec::new();
    }
    // SAFETY: the tuple is a row of `pg_type`.
    let inner = |tuple| unsafe {
        let kind = &*form::<pg_sys::FormData_pg_type>(tuple);
        [kind.typbasetype, kind.typelem].into_iter().find(|&it| it != Oid::INVALID)
    };
    let index = pg_sys::TypeOidIndexId;
    if let Some(inner) = scan(pg_sys::TypeRelationId, index, 1, kind, snapshot.0, inner).pop() {
        return renamed_labels(inner, snapshot);
    }
    // SAFETY: the tuple is a row of `pg_enum`. Freezing or moving it keeps its flag.
    let read = |tuple: HeapTuple| unsafe {
        let header = (*tuple).t_data;
        let label = &*form::<pg_sys::FormData_pg_enum>(tuple);
        let is_updated = u32::from((*header).t_infomask) & pg_sys::HEAP_UPDATED != 0;
        is_updated.then(|| {
            (label.oid.to_u32(), row_version(tuple, string(label.enumlabel.data.as_ptr())))
        })
    };
    let index = pg_sys::EnumTypIdLabelIndexId;
    let column = pg_sys::Anum_pg_enum_enumtypid;
    let mut labels = scan(pg_sys::EnumRelationId, index, column, kind, snapshot.0, read);
    labels.sort_unstable();
    labels
}

fn primary_key(table: TableId, snapshot: &Snapshot) -> Vec<i16> {
    // SAFETY: the tuple is a row of `pg_index`, whose `indkey` has at least `indnkeyatts` numbers.
    let read = |tuple| unsafe {
        let index = form::<pg_sys::FormData_pg_index>(tuple);
        let numbers = (&raw const (*index).indkey.values).cast::<i16>();
        ((*index).indisprimary && (*index).indimmediate)
            .then(|| std::slice::from_raw_parts(numbers, (*index).indnkeyatts as usize).to_vec())
    };
    let column = pg_sys::Anum_pg_index_indrelid;
    scan(
        pg_sys::IndexRelationId,
        pg_sys::IndexIndrelidIndexId,
        column,
        table.oid(),
        snapshot.0,
        read,
    )
    .concat()
}

fn key_constraint(table: TableId, snapshot: &Snapshot) -> Option<u32> {
    /// The first columns of `pg_constraint`.
    #[repr(C)]
    struct Constraint {
        oid: Oid,
        name: pg_sys::NameData,
        namespace: Oid,
        kind: u8,
    }
    let read = |tuple| {
        // SAFETY: the tuple is a row of `pg_constraint`.
        let constraint = unsafe { &*form::<Constraint>(tuple) };
        (constraint.kind == b'p').then(|| constraint.oid.to_u32())
    };
    let index = PG_CONSTRAINT_TABLE_INDEX;
    scan(PG_CONSTRAINT.into(), index, CONRELID_COLUMN, table.oid(), snapshot.0, read).pop()
}

pub(super) fn triggers(table: TableId, snapshot: &Snapshot) -> Vec<(u32, u32)> {
    // SAFETY: the tuple is a row of `pg_trigger`. Freezing it leaves its raw `xmin` as it was.
    let read = |tuple: HeapTuple| unsafe {
        let trigger = form::<pg_sys::FormData_pg_trigger>(tuple);
        let xmin = version::raw_xmin((*tuple).t_data);
        is_capturing(tuple).then(|| ((*trigger).oid.to_u32(), xmin.into()))
    };
    let index = pg_sys::TriggerRelidNameIndexId;
    let column = pg_sys::Anum_pg_trigger_tgrelid;
    let mut triggers =
        scan(pg_sys::TriggerRelationId, index, column, table.oid(), snapshot.0, read);
    triggers.sort_unstable();
    triggers
}

/// Whether `pg_trigger` has any of our triggers for the table, whatever the relation cache says.
pub(super) fn has_trigger_rows(table: TableId) -> bool {
    // SAFETY: the tuple is a row of `pg_trigger`.
    let read = |tuple| unsafe { is_capturing(tuple) }.then_some(());
    let index = pg_sys::TriggerRelidNameIndexId;
    let column = pg_sys::Anum_pg_trigger_tgrelid;
    !scan(pg_sys::TriggerRelationId, index, column, table.oid(), std::ptr::null_mut(), read)
        .is_empty()
}

/// Whether this transaction has changed the table's row in `pg_class`, as `GRANT` does with no lock,
/// or has created the extension. No other transaction can then add the triggers.
pub fn has_own_catalogue_rows(table: TableId) -> bool {
    // SAFETY: the tuple's page is pinned.
    let read = |tuple: HeapTuple| unsafe {
        let xmin = version::xmin((*tuple).t_data);
        pg_sys::TransactionIdIsCurrentTransactionId(xmin).then_some(())
    };
    // In both catalogues, the OID is the first column.
    let is_own = |catalogue, index, object| {
        !scan(catalogue, index, 1, object, std::ptr::null_mut(), read).is_empty()
    };
    is_own(pg_sys::RelationRelationId, pg_sys::ClassOidIndexId, table.oid())
        || super::extension()
            .is_some_and(|it| is_own(pg_sys::ExtensionRelationId, pg_sys::ExtensionOidIndexId, it))
}

/// The table that a trigger is on, if it is one of ours.
pub(super) fn captured_table(trigger: Oid) -> Option<TableId> {
    // SAFETY: the tuple is a row of `pg_trigger`.
    let read = |tuple| unsafe {
        let trigger = &*form::<pg_sys::FormData_pg_trigger>(tuple);
        is_capturing(tuple).then(|| TableId(trigger.tgrelid.to_u32()))
    };
    let index = pg_sys::TriggerOidIndexId;
    let column = pg_sys::Anum_pg_trigger_oid;
    // Without a snapshot, the scan takes the one that PostgreSQL uses for its catalogues.
    scan(pg_sys::TriggerRelationId, index, column, trigger, std::ptr::null_mut(), read).pop()
}

/// Whether a row of `pg_trigger` is for one of our triggers, and not another extension's.
///
/// # Safety
/// The tuple is such a row, and the caller is scanning that catalogue.
unsafe fn is_capturing(tuple: HeapTuple) -> bool {
    // SAFETY: the caller guarantees this, and the arguments are a `bytea` that is never null.
    unsafe {
        let trigger = &*form::<pg_sys::FormData_pg_trigger>(tuple);
        if !trigger.tgisinternal || trigger.tgnargs != 1 {
            return false;
        }
        let catalogue = pg_sys::table_open(pg_sys::TriggerRelationId, LockMode::Held as _);
        let column = pg_sys::Anum_pg_trigger_tgargs as _;
        let arguments = bytes(pg_sys::heap_getattr(tuple, column, (*catalogue).rd_att, &mut false));
        pg_sys::table_close(catalogue, LockMode::Held as _);
        arguments.strip_suffix(b"\0") == Some(TRIGGER_ARGUMENT.as_bytes())
    }
}
