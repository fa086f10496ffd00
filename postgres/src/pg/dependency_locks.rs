//! Locks on the objects that PostgreSQL changes without locking any table: see [`Dependency`].
//!
//! Each writer computes an index's values from its own view of the catalogues. So no such object may
//! change between the start of a generation's capture and the commit of its build, when the generation
//! is not yet in the catalogue for the command to find.
//!
//! | who | lock, until its transaction ends |
//! |---|---|
//! | a build | shared with other builds, on each object that the index depends on |
//! | a command that redefines an object | shared with other such commands, on that object |
//!
//! Writers and searches take neither, and nor does a command that creates a new function.

use std::ffi::c_int;
use std::ptr::null_mut;

use pgrx::pg_sys::ObjectAccessType::{self, OAT_DROP, OAT_POST_ALTER, OAT_POST_CREATE};
use pgrx::pg_sys::{self, NodeTag, Oid};

use super::dependencies::{Dependency, DependencyKind};
use super::hidden_casts::{HiddenCast, PG_CAST};
use super::running_commands::with_innermost;
use super::system_catalogue::{datum, has_dependents, scan};
use super::table_identity::PG_CONSTRAINT;
use super::{Lock, LockMode, Snapshot, version};

const PG_CONSTRAINT_OID_INDEX: u32 = 2667;

impl Dependency {
    /// Whether this transaction has created or redefined it, so that others see it differently.
    pub fn is_uncommitted(self) -> bool {
        self.lock(LockMode::Write).is_held() || self.has_own_row(&Snapshot::latest())
    }

    /// The object that is being redefined, given the arguments of PostgreSQL's `object_access_hook`.
    pub(super) fn redefined_by(
        access: ObjectAccessType::Type,
        class: Oid,
        object: Oid,
        column: c_int,
    ) -> Option<Dependency> {
        use DependencyKind::*;
        if !matches!(access, OAT_POST_CREATE | OAT_POST_ALTER | OAT_DROP) {
            return None;
        }
        let Some(kind) = DependencyKind::of_catalogue(class) else {
            return owning_type(class, object, column).map(|it| Type.object(it));
        };
        // A new name, schema or owner changes no value, and a restore may give thousands of those.
        let is_redefined = match (kind, access) {
            (Function, OAT_POST_CREATE) => {
                // The command's own row is not visible yet, so this finds only one that it replaces.
                let index = pg_sys::ProcedureOidIndexId;
                !scan(class, index, 1, object, null_mut(), |_| Some(())).is_empty()
            }
            (Function, OAT_POST_ALTER) => {
                with_innermost(|it| it.kind == NodeTag::T_AlterFunctionStmt)?
            }
            (Type, OAT_POST_ALTER) => {
                with_innermost(|it| it.renames_label || it.kind == NodeTag::T_AlterDomainStmt)?
            }
            (TextSearchConfiguration | Dictionary, OAT_POST_ALTER) => true,
            _ => false,
        };
        is_redefined.then(|| kind.object(object))
    }

    pub fn lock(self, mode: LockMode) -> Lock {
        Lock::on_object(self.kind.catalogue().0, self.id, mode)
    }
}

/// The type of which this is an attribute, a constraint or a [`HiddenCast`].
fn owning_type(class: Oid, object: Oid, column: c_int) -> Option<Oid> {
    // Unlike any other snapshot, this sees the row that the running command has just added.
    let own = &raw mut pg_sys::SnapshotSelfData;
    match class.to_u32() {
        PG_CAST => HiddenCast::find(object, own).map(HiddenCast::owner),
        PG_CONSTRAINT => {
            // SAFETY: the tuple is a row of the catalogue that is being scanned.
            let contypid = |tuple| unsafe { datum(class, tuple, version::CONRELID_COLUMN + 1) };
            let domain = scan(class, PG_CONSTRAINT_OID_INDEX, 1, object, own, contypid).pop()?;
            Some(Oid::from(domain.value() as u32)).filter(|&it| it != Oid::INVALID)
        }
        _ if class == pg_sys::RelationRelationId && column > 0 => {
            // SAFETY: these only read the catalogues.
            let row_type = unsafe { pg_sys::get_rel_type_id(object) };
            // SAFETY: as above.
            let array_type = unsafe { pg_sys::get_array_type(row_type) };
            // Every table has a row type, and few of those are used.
            let is_used = |it| has_dependents(pg_sys::TypeRelationId, it);
            (is_used(row_type) || is_used(array_type)).then_some(row_type)
        }
        _ => None,
    }
}
