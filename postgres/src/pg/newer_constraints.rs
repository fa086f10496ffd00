//! The constraints that a table has got since a snapshot.
//!
//! The planner takes them to hold for every row, although only the rows of a later snapshot were checked.
//! SQL then skips rows that a search finds. So an indexed table is planned without them where that is
//! known in time, and a search in the same statement is refused where it is not.

use std::collections::BTreeSet;

use pgrx::pg_sys;

use super::system_catalogue::{datum, form, scan};
use super::table_identity::{self, PG_CONSTRAINT, PG_CONSTRAINT_TABLE_INDEX};
use super::version::{self, CONRELID_COLUMN};
use super::{Snapshot, TableId, elements, transaction};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ConstraintKind {
    Check,
    NotNull,
    Unique,
}

impl ConstraintKind {
    pub const ALL: [ConstraintKind; 3] = [Self::Check, Self::NotNull, Self::Unique];

    /// Whether the planner may rely on the table's constraints of this kind.
    ///
    /// # Safety
    /// The arguments are those of `get_relation_info_hook`.
    pub unsafe fn matters(self, planner: &pg_sys::PlannerInfo, info: &pg_sys::RelOptInfo) -> bool {
        // SAFETY: the caller guarantees this.
        unsafe {
            match self {
                Self::Check => may_exclude(planner, info),
                Self::NotNull => version::PLANS_BY_NOT_NULL || may_exclude(planner, info),
                // One is the primary key, and an index refuses the snapshots from before that.
                Self::Unique => {
                    elements::<pg_sys::IndexOptInfo>(info.indexlist)
                        .iter()
                        .filter(|it| (***it).unique)
                        .count()
                        > 1
                }
            }
        }
    }

    /// Keeps it from doing so, until the current level of settings ends.
    pub fn hide(self, info: &mut pg_sys::RelOptInfo) {
        if let Self::Unique = self {
            // SAFETY: that is a list of such nodes, which are the planner's own.
            return unsafe {
                elements::<pg_sys::IndexOptInfo>(info.indexlist)
                    .iter()
                    .for_each(|&it| (*it).unique = false)
            };
        }
        version::forget_not_null(info);
        transaction::set_for_level(c"constraint_exclusion", c"off");
    }

    /// Whether the table has a valid constraint of this kind that the snapshot's rows may break.
    pub fn has_newer(self, table: TableId, snapshot: &Snapshot) -> bool {
        let latest = Snapshot::latest();
        !snapshot.to_pg_snapshot().covers(&latest.to_pg_snapshot())
            && !self.all_of(table, &latest).is_subset(&self.all_of(table, snapshot))
            && table_identity::class(table, snapshot.0).is_some()
    }

    /// The OIDs of the valid ones, or the numbers of their columns.
    fn all_of(self, table: TableId, snapshot: &Snapshot) -> BTreeSet<u32> {
        match self {
            Self::Check => validated(table, b'c', snapshot).collect(),
            Self::NotNull => {
                let read = |tuple| {
                    // SAFETY: the tuple is a row of `pg_attribute`.
                    let column = unsafe { &*form::<pg_sys::FormData_pg_attribute>(tuple) };
                    column.attnotnull.then_some(column.attnum as u32)
                };
                let index = pg_sys::AttributeRelidNumIndexId;
                let columns =
                    scan(pg_sys::AttributeRelationId, index, 1, table.oid(), snapshot.0, read);
                // Since PostgreSQL 18, a column is marked before its constraint is validated.
                validated(table, b'n', snapshot).chain(columns).collect()
            }
            Self::Unique => {
                // SAFETY: the tuple is a row of `pg_index`.
                let read = |tuple| unsafe {
                    let index = form::<pg_sys::FormData_pg_index>(tuple);
                    ((*index).indisunique && (*index).indisvalid)
                        .then(|| (*index).indexrelid.to_u32())
                };
                let (index, column) =
                    (pg_sys::IndexIndrelidIndexId, pg_sys::Anum_pg_index_indrelid);
                BTreeSet::from_iter(scan(
                    pg_sys::IndexRelationId,
                    index,
                    column,
                    table.oid(),
                    snapshot.0,
                    read,
                ))
            }
        }
    }
}

/// Whether `constraint_exclusion` applies to the table.
unsafe fn may_exclude(planner: &pg_sys::PlannerInfo, info: &pg_sys::RelOptInfo) -> bool {
    use pg_sys::ConstraintExclusionType::{CONSTRAINT_EXCLUSION_OFF, CONSTRAINT_EXCLUSION_ON};
    // SAFETY: the planner's arrays have the parent of each member of an append relation.
    unsafe {
        match pg_sys::constraint_exclusion as u32 {
            CONSTRAINT_EXCLUSION_OFF => false,
            CONSTRAINT_EXCLUSION_ON => true,
            _ if info.reloptkind != pg_sys::RelOptKind::RELOPT_OTHER_MEMBER_REL => false,
            // A partition is about to get its parent's conditions, and only those can exclude it.
            _ => {
                let parent = (**planner.append_rel_array.add(info.relid as usize)).parent_relid;
                !(**planner.simple_rel_array.add(parent as usize)).baserestrictinfo.is_null()
            }
        }
    }
}

/// The table's valid rows of `pg_constraint` with this `contype`.
fn validated(table: TableId, kind: u8, snapshot: &Snapshot) -> impl Iterator<Item = u32> {
    const KIND_COLUMN: u32 = 4;
    const IS_VALID_COLUMN: u32 = CONRELID_COLUMN - 1;
    let catalogue = PG_CONSTRAINT.into();
    // SAFETY: the tuple is a row of `pg_constraint`, which begins with its OID. Both columns are one byte.
    let read = |tuple| unsafe {
        let byte = |column| datum(catalogue, tuple, column).map(|it| it.value() as u8);
        (byte(KIND_COLUMN)? == kind && byte(IS_VALID_COLUMN)? != 0).then(|| *form::<u32>(tuple))
    };
    scan(catalogue, PG_CONSTRAINT_TABLE_INDEX, CONRELID_COLUMN, table.oid(), snapshot.0, read)
        .into_iter()
}
