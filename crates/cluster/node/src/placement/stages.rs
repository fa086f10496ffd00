//! Taking moves through their stages, and turning them round when a node is lost on the way.
//!
//! [`snapdex_protocol::map::Stage`] has the picture. A stage ends only on evidence that was gathered
//! after every node that is up had learnt of it, so that none is still acting on the stage before.

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, Duty, Move, Stage, Subject};

use super::Survey;

/// Begins to replace a holder, to add one, or to do without one.
pub fn begin(map: &mut ClusterMap, subject: Subject, from: Option<MemberId>, to: Option<MemberId>) {
    let stage = match to {
        Some(to) => Some(Stage::Copying { to, from }),
        None => switch(map, subject, from, None),
    };
    enter(map, subject, stage);
}

/// Notes the memberships that the groups have committed, and ends the stages that are over.
pub fn advance(map: &mut ClusterMap, survey: &Survey) {
    for (subject, known) in &mut map.memberships {
        let seen = survey.groups.get(subject).map(|group| &group.membership);
        if let Some(later) = seen.filter(|seen| seen.index > known.index) {
            *known = later.clone();
        }
    }
    for (subject, Move { stage, since }) in map.moves.clone() {
        let next = match turned_round(map, survey, subject, stage) {
            Some(turned) => Some(turned),
            None if survey.all_know(since) => next_stage(map, survey, subject, stage),
            None => continue,
        };
        if next != Some(stage) {
            enter(map, subject, next);
        }
    }
}

fn next_stage(
    map: &mut ClusterMap,
    survey: &Survey,
    subject: Subject,
    stage: Stage,
) -> Option<Stage> {
    let is_member = |node| map.memberships.get(&subject).is_some_and(|known| known.includes(node));
    match stage {
        Stage::Copying { to, from } if survey.has_caught_up(subject, to) => {
            switch(map, subject, from, Some(to))
        }
        Stage::Switching(from) => Some(Stage::Retiring(from)),
        // A newcomer that was given up may be in a change that is logged and not yet committed. Then
        // members that restart wait for its word, so it must stay until a leader has none pending.
        Stage::Retiring(from) if !is_member(from) && survey.is_settled(subject) => None,
        Stage::Copying { .. } | Stage::Retiring(_) => Some(stage),
    }
}

/// What a move must become, if a node has changed so that it is useless or would never end.
fn turned_round(
    map: &ClusterMap,
    survey: &Survey,
    subject: Subject,
    stage: Stage,
) -> Option<Stage> {
    let is_gone = |node: MemberId| map.roster.get(&node).is_none_or(|node| node.is_gone());
    let is_draining = |node| map.roster.get(&node).is_some_and(|node| node.duty == Duty::Draining);
    let lost_holder = map.holders(subject).iter().copied().find(|&holder| is_gone(holder));
    match stage {
        Stage::Copying { to, .. } if is_gone(to) || survey.is_ailing(to) => {
            Some(Stage::Retiring(to))
        }
        Stage::Copying { to, from } if lost_holder.is_some() => {
            (!from.is_some_and(is_gone)).then_some(Stage::Copying { to, from: lost_holder })
        }
        Stage::Copying { to, .. } if is_draining(to) => Some(Stage::Retiring(to)),
        // The group will not let a live member go while it is short of one.
        Stage::Switching(from) | Stage::Retiring(from)
            if !is_gone(from) && !survey.is_ailing(from) =>
        {
            lost_holder.map(|lost| Stage::Copying { to: from, from: Some(lost) })
        }
        _ => None,
    }
}

/// Steers searches from one node to the other, and returns the stage that follows.
fn switch(
    map: &mut ClusterMap,
    subject: Subject,
    from: Option<MemberId>,
    to: Option<MemberId>,
) -> Option<Stage> {
    let holders = map.holders_mut(subject)?;
    match holders.iter().position(|&holder| Some(holder) == from) {
        Some(at) => drop(holders.splice(at..=at, to)),
        None => holders.extend(to),
    }
    from.map(Stage::Switching)
}

fn enter(map: &mut ClusterMap, subject: Subject, stage: Option<Stage>) {
    match stage {
        Some(stage) => map.moves.insert(subject, Move { stage, since: map.version }),
        None => map.moves.remove(&subject),
    };
}
