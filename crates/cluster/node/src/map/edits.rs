//! The changes that others ask of the map: a link, of its generations, and nodes and operators, of
//! its roster. Each is safe to repeat, and one that is refused changes nothing.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_protocol::map::{ClusterMap, Duty, Enrolment, Layout, Site, Subject};
use snapdex_protocol::to_node::{ChangeMap, NotLeader, Report};
use snapdex_protocol::{MemberId, Membership, requests};
use snapdex_schema::{Error, ErrorKind, Result};

use super::MapMember;
use crate::placement::{self, Survey};

/// How long a node may take to show that it is up.
const ROLL_CALL: Duration = Duration::from_secs(1);
const MAX_NODES: usize = 1000;

/// Changes the roster or the settings. The reply is a map from after the change.
#[derive(Serialize, Deserialize)]
pub enum ChangeRoster {
    /// Adds a node, or notes where it now is.
    Enrol(Site),
    /// Drains the node of this name, removes it, or has it serve again.
    Assign(String, Duty),
    /// Changes those of the settings that are given.
    Set { replace_after_seconds: Option<u64>, copy_bytes_per_second: Option<u64> },
}

requests! {
    ChangeRoster = 32 => Result<Result<Arc<ClusterMap>>, NotLeader>;
}

impl MapMember {
    /// Adds or drops generations, if this node leads the group.
    pub async fn change(&self, change: ChangeMap) -> Result<Arc<ClusterMap>, NotLeader> {
        let edited = match change {
            ChangeMap::Drop(dropped) => self.edit(|map| drop_generations(map, &dropped)).await,
            ChangeMap::Add { generation, definition, start } => {
                self.group.confirm().await.map_err(|_| self.not_leader())?;
                let nodes = self.copy.get().nodes();
                let roll_call = Report::default();
                let up = self.network.survey(&nodes, &roll_call, ROLL_CALL).await;
                let witnesses = up.values().map(|report| report.boot).collect();
                let layout = Layout { generation, definition, start, shards: vec![], witnesses };
                let survey = Survey::new(&up, &Survey::default());
                self.edit(|map| add_generation(map, &survey, layout)).await
            }
        };
        Ok(edited?.1)
    }

    /// Changes the roster, if this node leads the group.
    pub async fn change_roster(
        &self,
        change: ChangeRoster,
    ) -> Result<Result<Arc<ClusterMap>>, NotLeader> {
        if let ChangeRoster::Assign(name, Duty::Removing) = &change {
            self.group.confirm().await.map_err(|_| self.not_leader())?;
            let mut named = self.copy.get().nodes();
            named.retain(|node| node.name == *name);
            if !self.network.survey(&named, &Report::default(), ROLL_CALL).await.is_empty() {
                let advice = "drain it and switch it off before you remove it";
                return Ok(Err(refusal(format!("{name} is running; {advice}"))));
            }
        }
        let (outcome, map) = self.edit(|map| apply(map, change)).await?;
        Ok(outcome.map(|()| map))
    }
}

/// A generation that is not the latest is a repeat, or comes from a deposed database.
fn add_generation(map: &mut ClusterMap, survey: &Survey, mut layout: Layout) {
    if layout.generation <= map.latest {
        return;
    }
    layout.shards = placement::place_generation(map, survey, layout.generation, &layout.definition);
    let founded = |(shard, holders)| (Subject::Shard(shard), Membership::founding(holders));
    map.memberships.extend(layout.iter().map(founded));
    map.latest = layout.generation;
    map.layouts.insert(layout.generation, layout.into());
}

fn drop_generations(map: &mut ClusterMap, dropped: &[Generation]) {
    let is_kept = |subject: &Subject| match subject {
        Subject::Map => true,
        Subject::Shard(shard) => !dropped.contains(&shard.generation),
    };
    map.layouts.retain(|generation, _| !dropped.contains(generation));
    map.moves.retain(|subject, _| is_kept(subject));
    map.memberships.retain(|subject, _| is_kept(subject));
}

fn apply(map: &mut ClusterMap, change: ChangeRoster) -> Result<()> {
    match change {
        ChangeRoster::Enrol(site) => enrol(map, site),
        ChangeRoster::Assign(name, duty) => assign(map, &name, duty),
        ChangeRoster::Set { replace_after_seconds, copy_bytes_per_second } => {
            let settings = &mut map.settings;
            settings.replace_after_seconds =
                replace_after_seconds.unwrap_or(settings.replace_after_seconds);
            settings.copy_bytes_per_second =
                copy_bytes_per_second.unwrap_or(settings.copy_bytes_per_second);
            Ok(())
        }
    }
}

fn enrol(map: &mut ClusterMap, site: Site) -> Result<()> {
    let id = site.member.id();
    if let Some(known) = map.roster.get_mut(&id) {
        map.moved.extend((known.site.member != site.member).then_some(id));
        known.site = site;
    } else if map.roster.len() < MAX_NODES {
        map.roster.insert(id, Enrolment::new(site));
    } else {
        return Err(refusal(format!("the cluster has {MAX_NODES} nodes already; remove some")));
    }
    Ok(())
}

fn assign(map: &mut ClusterMap, name: &str, duty: Duty) -> Result<()> {
    let id = MemberId::of(name);
    let is_other = |&(&other, node): &(&MemberId, &Enrolment)| {
        other != id && node.duty == Duty::Serving && !node.is_away
    };
    let others = map.roster.iter().filter(is_other).count();
    let shards = map.layouts.values().flat_map(|layout| {
        let held = layout.shards.iter().filter(|holders| holders.contains(&id));
        held.map(|holders| (holders.len(), &layout.definition.name))
    });
    let most_copies = shards.max();
    let Some(node) = map.roster.get_mut(&id) else {
        return Err(refusal(format!("no node is called {name}; `snapdex status` lists them")));
    };
    match (duty, most_copies) {
        _ if node.duty == duty => {}
        (Duty::Draining, _) if others == 0 => {
            return Err(refusal(format!("{name} is the last node that serves; add another first")));
        }
        (Duty::Draining, Some((copies, index))) if others < copies => {
            return Err(refusal(format!(
                "[{index}] has {copies} copies of each shard, and without {name} only {others} \
                 nodes would serve; add a node first"
            )));
        }
        _ => node.duty = duty,
    }
    Ok(())
}

fn refusal(reason: String) -> Error {
    ErrorKind::Invalid.because(reason)
}
