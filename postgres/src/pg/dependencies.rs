//! The objects other than tables from which an index's values are computed, such as enums and functions.
//!
//! They are found from what PostgreSQL records in `pg_depend`. A view that could use anything else
//! is refused: see `views/immutability.rs`. Like the rest of an identity, they are read at a given
//! snapshot, without the caches.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, HeapTuple, Oid};

use super::hidden_casts::HiddenCast;
use super::system_catalogue::{datum, dependencies, form, long_value, scan};
use super::table_identity::{self, PG_CONSTRAINT, PG_CONSTRAINT_TYPE_INDEX};
use super::version::CONRELID_COLUMN;
use super::{Snapshot, TableId, version};

// PostgreSQL has fixed these OIDs, but pgrx has no names for them.
pub(super) const PG_TS_CONFIG_MAP: u32 = 3603;
pub(super) const PG_TS_CONFIG_MAP_INDEX: u32 = 3609;

/// An object that an index depends on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dependency {
    pub(super) kind: DependencyKind,
    pub(super) id: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DependencyKind {
    Function,
    Type,
    Operator,
    Collation,
    TextSearchConfiguration,
    Dictionary,
}

impl DependencyKind {
    pub fn of_catalogue(catalogue: Oid) -> Option<DependencyKind> {
        use DependencyKind::*;
        let all = [Function, Type, Operator, Collation, TextSearchConfiguration, Dictionary];
        all.into_iter().find(|it| it.catalogue().0 == catalogue)
    }

    /// Its system catalogue, and the index on that one's first column, which has the OIDs.
    pub fn catalogue(self) -> (Oid, u32) {
        match self {
            Self::Function => (pg_sys::ProcedureRelationId, pg_sys::ProcedureOidIndexId),
            Self::Type => (pg_sys::TypeRelationId, pg_sys::TypeOidIndexId),
            Self::Operator => (pg_sys::OperatorRelationId, pg_sys::OperatorOidIndexId),
            Self::Collation => (pg_sys::CollationRelationId, pg_sys::CollationOidIndexId),
            Self::TextSearchConfiguration => (3602.into(), 3712),
            Self::Dictionary => (3600.into(), 3605),
        }
    }

    pub fn object(self, id: impl Into<Oid>) -> Dependency {
        Dependency { kind: self, id: id.into().to_u32() }
    }
}

impl Dependency {
    /// Those that PostgreSQL has recorded for an object of any catalogue.
    pub(super) fn of(catalogue: Oid, object: Oid, snapshot: &Snapshot) -> Vec<Dependency> {
        let known = |(class, id): (Oid, Oid)| Some(DependencyKind::of_catalogue(class)?.object(id));
        dependencies(catalogue, object, snapshot.0).into_iter().filter_map(known).collect()
    }

    /// The types of some of a table's columns.
    pub fn of_columns(table: TableId, indexes: &[u16], snapshot: &Snapshot) -> Vec<Dependency> {
        let columns = table_identity::columns(table, indexes, snapshot);
        columns.iter().map(|it| DependencyKind::Type.object(it.type_oid)).collect()
    }

    /// These objects and all that they depend on, without PostgreSQL's own functions and types.
    pub fn closure(mut pending: Vec<Dependency>, snapshot: &Snapshot) -> BTreeSet<Dependency> {
        use DependencyKind::{Dictionary, TextSearchConfiguration};
        let mut found = BTreeSet::new();
        while let Some(next) = pending.pop() {
            let can_be_altered = next.id >= pg_sys::FirstNormalObjectId
                || matches!(next.kind, TextSearchConfiguration | Dictionary)
                || next == DependencyKind::Type.object(pg_sys::TEXTOID);
            if can_be_altered && found.insert(next) {
                pending.extend(Dependency::of(next.kind.catalogue().0, next.id.into(), snapshot));
                pending.extend(next.unrecorded_dependencies(snapshot));
            }
        }
        found
    }

    /// A checksum of all that decides what the object does to a value, if any of that can change. The
    /// `xmin` of its row would not do, since a `GRANT` changes that and a second change in one
    /// transaction does not. An enum's labels are left to [`table_identity::renamed_labels`].
    pub(super) fn checksum(self, snapshot: &Snapshot) -> Option<u32> {
        let catalogue = self.kind.catalogue().0;
        match self.kind {
            // SAFETY: the tuple is a row of `pg_proc`, and each of those columns has a variable length.
            DependencyKind::Function => self.read(snapshot, |tuple| unsafe {
                let function = form::<pg_sys::FormData_pg_proc>(tuple);
                let columns = pg_sys::Anum_pg_proc_proargdefaults..=pg_sys::Anum_pg_proc_proconfig;
                let text = |column| long_value(catalogue, tuple, column).map(without_locations);
                let texts = Vec::from_iter(columns.map(text));
                checksum(&((*function).provolatile, (*function).proisstrict, texts))
            }),
            DependencyKind::Type => {
                let relation = TableId(self.type_row(snapshot)?.typrelid.into());
                let attributes = table_identity::all_columns(relation, snapshot);
                Some(checksum(&(attributes, HiddenCast::all_of(self.id.into(), snapshot.0))))
            }
            DependencyKind::TextSearchConfiguration => Some(checksum(&self.mappings(snapshot))),
            DependencyKind::Dictionary => {
                const OPTIONS_COLUMN: u32 = 6;
                // SAFETY: the tuple is a row of `pg_ts_dict`, and that column is a text.
                let options = |tuple| unsafe { long_value(catalogue, tuple, OPTIONS_COLUMN) };
                Some(checksum(&self.read(snapshot, options)))
            }
            DependencyKind::Operator | DependencyKind::Collation => None,
        }
    }

    /// The OIDs of its constraints, if it is a domain. Its own stands for `NOT NULL`.
    pub(super) fn constraints(self, snapshot: &Snapshot) -> Vec<u32> {
        let Some(row) = self.type_row(snapshot) else { return Vec::new() };
        // SAFETY: a row of `pg_constraint` begins with its OID.
        let read = |tuple| Some(unsafe { *form::<u32>(tuple) });
        let index = PG_CONSTRAINT_TYPE_INDEX;
        let contypid = CONRELID_COLUMN + 1;
        let mut all = scan(PG_CONSTRAINT.into(), index, contypid, self.id.into(), snapshot.0, read);
        all.extend(row.typnotnull.then_some(self.id));
        all.sort_unstable();
        all
    }

    pub fn is_enum(self, snapshot: &Snapshot) -> bool {
        self.type_row(snapshot).is_some_and(|it| it.typtype as u8 == pg_sys::TYPTYPE_ENUM)
    }

    /// Whether it is a thesaurus. That names another dictionary only in its options, and each session
    /// looks the name up for itself.
    pub(super) fn is_thesaurus(self, snapshot: &Snapshot) -> bool {
        const TEMPLATE_COLUMN: u32 = 5;
        const THESAURUS_TEMPLATE: usize = 3742;
        // SAFETY: the tuple is a row of the catalogue that is being scanned.
        let template = |tuple| unsafe { datum(self.kind.catalogue().0, tuple, TEMPLATE_COLUMN) };
        self.kind == DependencyKind::Dictionary
            && self
                .read(snapshot, template)
                .flatten()
                .is_some_and(|it| it.value() == THESAURUS_TEMPLATE)
    }

    /// Whether this transaction has written the object's row, so that no other sees that yet.
    pub(super) fn has_own_row(self, snapshot: &Snapshot) -> bool {
        // SAFETY: the tuple's page is pinned.
        let is_own = |tuple: HeapTuple| unsafe {
            pg_sys::TransactionIdIsCurrentTransactionId(version::xmin((*tuple).t_data))
        };
        self.read(snapshot, is_own) == Some(true)
    }

    /// What it uses without a normal dependency of its own in `pg_depend`.
    fn unrecorded_dependencies(self, snapshot: &Snapshot) -> Vec<Dependency> {
        use DependencyKind::{Dictionary, Function, TextSearchConfiguration, Type};
        match self.kind {
            Type => {
                let Some(row) = self.type_row(snapshot) else { return Vec::new() };
                let attributes =
                    table_identity::all_columns(TableId(row.typrelid.into()), snapshot);
                let types = attributes.iter().map(|it| it.type_oid).chain([row.typelem.into()]);
                let casts = HiddenCast::all_of(self.id.into(), snapshot.0);
                let functions = casts.iter().map(|it| Function.object(it.function));
                types.map(|it| Type.object(it)).chain(functions).collect()
            }
            TextSearchConfiguration => {
                self.mappings(snapshot).iter().map(|&[.., it]| Dictionary.object(it)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn type_row(self, snapshot: &Snapshot) -> Option<pg_sys::FormData_pg_type> {
        // SAFETY: the tuple is a row of `pg_type`, whose form has only columns of fixed size.
        let read = |tuple| unsafe { form::<pg_sys::FormData_pg_type>(tuple).read() };
        (self.kind == DependencyKind::Type).then(|| self.read(snapshot, read))?
    }

    /// A text search configuration's rows of `pg_ts_config_map`, each of which ends with a dictionary.
    fn mappings(self, snapshot: &Snapshot) -> BTreeSet<[u32; 4]> {
        // SAFETY: such a row is four numbers.
        let read = |tuple| Some(unsafe { *form::<[u32; 4]>(tuple) });
        let index = PG_TS_CONFIG_MAP_INDEX;
        BTreeSet::from_iter(scan(
            PG_TS_CONFIG_MAP.into(),
            index,
            1,
            self.id.into(),
            snapshot.0,
            read,
        ))
    }

    fn read<T>(self, snapshot: &Snapshot, read: impl Fn(HeapTuple) -> T) -> Option<T> {
        let (catalogue, index) = self.kind.catalogue();
        scan(catalogue, index, 1, self.id.into(), snapshot.0, |tuple| Some(read(tuple))).pop()
    }
}

/// A printed tree without its nodes' places in the SQL text, so that a script which defines a function
/// again in the same way costs no rebuild.
fn without_locations(tree: Vec<u8>) -> Vec<u8> {
    let mut words = tree.split_inclusive(|&it| it == b' ');
    let mut kept = Vec::new();
    while let Some(word) = words.next() {
        kept.extend(word);
        if word.starts_with(b":") && word.ends_with(b"location ") {
            kept.extend(words.next().into_iter().flatten().filter(|it| !it.is_ascii_digit()));
        }
    }
    kept
}

pub(super) fn checksum(contents: &impl serde::Serialize) -> u32 {
    crc32fast::hash(&postcard::to_stdvec(contents).expect("plain data always encodes"))
}
