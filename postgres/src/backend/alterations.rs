//! `snapdex.alter_index`, which changes an index's row of the catalogue and leaves its generation alone.
//!
//! The relay takes the aliases from that row at the commit, and then has the cluster add the replicas.

use std::sync::Arc;

use snapdex_query::{AlteredBody, alter_body};

use super::indexes::{expect_owned, find_own};
use super::{announcements, expect_named, record_catalogue_change, with_session};
use crate::catalogue::{self, IndexDescriptor};
use crate::error::{OrRaise, no_index, raise};
use crate::pg::{LockMode, Snapshot, Table, transaction};
use crate::wire::Call;

pub fn alter(name: &str, body: &str) {
    let id = find_own(name, "snapdex.alter_index");
    // This keeps builds and DDL out, but no reader or writer.
    let _table =
        Table::open(id, LockMode::ShareUpdateExclusive).unwrap_or_else(|| raise(no_index(name)));
    expect_named(id, name);
    expect_owned(id, name);
    let entry = catalogue::find(id).unwrap_or_else(|| raise(no_index(name)));
    let AlteredBody { body, aliases, replicas } = alter_body(&catalogue::body(id), body).or_raise();
    if let Some(index) = &entry.descriptor {
        if replicas > index.definition.replicas {
            expect_room(index, replicas);
        }
        record_catalogue_change();
    }
    announcements::amend_row(id, |row, stored_body| {
        if let Some(mut index) = row.descriptor(id) {
            let definition = Arc::make_mut(&mut index.definition);
            definition.aliases.clone_from(&aliases);
            definition.replicas = replicas;
            row.set_descriptor(&index);
        }
        row.header.definition.aliases = aliases;
        *stored_body = body;
    });
}

fn expect_room(index: &IndexDescriptor, replicas: u16) {
    let owner = index.table.owner().expect("the table is locked");
    let owned = (!transaction::is_superuser()).then(|| {
        let indexed = catalogue::read(&Snapshot::latest()).into_iter().map(|row| row.table);
        (owner, indexed.filter(|other| other.owner() == Some(owner)).collect())
    });
    let call = Call::AdmitReplicas { generation: index.generation, replicas, owned };
    with_session(|session| session.connection()?.call::<()>(call)).or_raise();
}
