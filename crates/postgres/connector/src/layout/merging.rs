//! Makes one whole definition of the bodies that `rebuild_index` has been given since the last build.
//!
//! Each body goes by the names that the columns had when it was given, so it gets their present ones
//! before it is merged. Fields that are kept go on reading only the columns that they did.

use anyhow::Result;
use snapdex_query::merge_bodies;
use snapdex_relay::definition::{IndexName, Naming, StoredDefinition};
use snapdex_relay::projection::{Projection, expect_known_exclusions, infer_mapping};
use snapdex_schema::ErrorKind;

use super::Table;
use crate::definition::{Amendments, Definition};

/// The bodies so far.
struct Merged {
    body: String,
    /// The columns that its fields may read, or why those fields cannot be built.
    readable: Result<StoredDefinition>,
}

impl Table {
    /// Replaces the body and the columns of `last` with those of the whole definition. `names` are the
    /// table's present ones.
    pub(super) fn merge(
        &self,
        amendments: &Amendments,
        last: &mut Definition,
        names: Vec<String>,
    ) -> Result<()> {
        let Amendments { accepted, unbuilt, names: index_names } = amendments;
        let attempt = |unbuilt: &[Definition]| {
            let never_built =
                "the index has never been built; give snapdex.rebuild_index a body with mappings";
            let mut merged = Merged {
                body: "{}".into(),
                readable: Err(ErrorKind::Invalid.because(never_built).into()),
            };
            for earlier in accepted.iter().chain(unbuilt) {
                merged = self.apply(merged, earlier)?;
            }
            merged.body = merge_bodies(&merged.body, index_names)?.body;
            let Merged { body, readable } = self.apply(merged, last)?;
            readable?.expect_no_new_fields(&Projection::parse(self, &body)?.0)?;
            // Only a body that has been given here since the last build is held to this.
            let mut given = unbuilt.iter().chain([&*last]).filter(|it| it.origin == self.origin);
            if given.any(|it| expect_known_exclusions(self, &it.body).is_err()) {
                expect_known_exclusions(self, &body)?;
            }
            anyhow::Ok(body)
        };
        // A faulty body that was never built must not spoil a later one that has its own fields.
        let has_fields = || merge_bodies("{}", &last.body).is_ok_and(|it| !it.keeps_fields);
        last.body = match attempt(unbuilt) {
            Err(_) if !unbuilt.is_empty() && has_fields() => attempt(&[]),
            outcome => outcome,
        }?;
        last.origin.clone_from(&self.origin);
        last.columns = names.iter().cloned().map(Some).collect();
        last.present_columns = names;
        Ok(())
    }

    fn apply(&self, former: Merged, next: &Definition) -> Result<Merged> {
        let is_whole = !next.is_partial;
        let has_fields = is_whole || !merge_bodies("{}", &next.body)?.keeps_fields;
        // If its columns are in doubt, its settings and aliases still count.
        let (body, columns) = match self.with_present_body(next, has_fields) {
            Ok((body, columns)) => (body, Ok(columns)),
            Err(error) => (next.body.clone(), Err(error)),
        };
        if is_whole {
            return Ok(Merged { body, readable: columns });
        }
        let merged = merge_bodies(&former.body, &body)?;
        let readable = match former.readable {
            Err(_) if has_fields => merged.expect_own_source().map_err(Into::into).and(columns),
            _ if has_fields => columns,
            readable => columns.and(readable),
        };
        Ok(Merged { body: merged.body, readable })
    }

    /// The definition's body and its columns, by their present names.
    fn with_present_body(
        &self,
        stored: &Definition,
        has_fields: bool,
    ) -> Result<(String, StoredDefinition)> {
        stored.expect_known()?;
        let then = self.as_defined(stored)?;
        let widened = if stored.is_accepted { then.widened_body(&stored.body)? } else { None };
        let mut body = widened.unwrap_or_else(|| stored.body.clone());
        if has_fields {
            let mut inferable = then.clone();
            inferable.columns.retain(|it| it.is_defined && !it.is_generated);
            body = infer_mapping(&inferable, &body)?.body;
        }
        let names = then.columns.iter().map(|it| (&*it.attribute.column.name, &*it.declared.name));
        let mut columns = StoredDefinition {
            name: IndexName { text: self.name.clone(), naming: Naming::Table },
            aliases: Vec::new(),
            columns: names.clone().map(|(former, _)| former.into()).collect(),
            has_row_security: false,
        };
        Ok((columns.rename_columns(&body, &Vec::from_iter(names))?, columns))
    }
}
