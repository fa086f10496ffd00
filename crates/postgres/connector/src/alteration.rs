//! Meets a request of `snapdex.alter_index` with the generation that serves already.

use std::sync::Arc;

use anyhow::Result;
use snapdex_schema::IndexDefinition;

use crate::catalogue::CatalogueRow;
use crate::definition::Definition;
use crate::generations::{BuiltGeneration, Capture};
use crate::login::Session;
use crate::tenure::{Step, Tenure};

const IS_ALTERATION: &str =
    "SELECT FROM snapdex.request_details WHERE request::text = $1 AND asked ? 'is_alteration'";

/// The generation that can meet the row's request for `wanted`, if it needs no build.
pub async fn altered_generation(
    tenure: &Tenure,
    session: &Session,
    row: &CatalogueRow,
    wanted: &IndexDefinition,
) -> Result<Option<BuiltGeneration>> {
    let serving = tenure.state.lock().generations.serving.get(&row.table).cloned();
    let Some(serving) = serving.filter(|it| can_become(&it.capture, row, wanted)) else {
        return Ok(None);
    };
    Ok(is_alteration(session, row).await?.then_some(serving))
}

/// Whether the row's request is one of `alter_index`, with no rebuild before it.
pub async fn is_alteration(session: &Session, row: &CatalogueRow) -> Result<bool> {
    Ok(session.execute(IS_ALTERATION, &[&row.request]).await? > 0)
}

fn can_become(capture: &Capture, row: &CatalogueRow, wanted: &IndexDefinition) -> bool {
    let built = &*capture.definition;
    let unaltered = IndexDefinition {
        name: built.name.clone(),
        aliases: built.aliases.clone(),
        replicas: built.replicas,
        ..wanted.clone()
    };
    row.matches(&capture.layout.fingerprint)
        && unaltered == *built
        && wanted.replicas >= built.replicas
}

/// Records that the generation has the `wanted` definition, and then has the cluster add its replicas.
pub async fn apply(
    tenure: &Tenure,
    row: &CatalogueRow,
    BuiltGeneration { capture, backfill }: BuiltGeneration,
    wanted: IndexDefinition,
    stored: Definition,
) -> Result<()> {
    let Capture { generation, definition, layout, labels, .. } = &*capture;
    let replicas = wanted.replicas;
    tenure.link.expect_room(definition, replicas, None).await?;
    let capture = Arc::new(Capture {
        generation: *generation,
        // The cluster knows a generation by the name that it was built under.
        definition: Arc::new(IndexDefinition { name: definition.name.clone(), ..wanted }),
        layout: layout.clone(),
        request: row.request.clone(),
        labels: labels.clone(),
    });
    let altered = BuiltGeneration { capture, backfill };
    tenure.commit(Step::Serve(row.table, altered, stored.into())).await?;
    tenure.link.index(*generation).inspect(|index| index.raise_replicas(replicas));
    Ok(())
}
