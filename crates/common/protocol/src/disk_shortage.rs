//! When a shard refuses new rows for want of disk space. The link refuses them by this rule, and the
//! cluster's status reports it.

use std::collections::HashMap;

use crate::MemberId;
use crate::status::{DiskReport, DiskState};

/// Which new rows a shard refuses. It never refuses a deletion or an abort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RefusedRows {
    /// Those of builds and large transactions.
    Bulk,
    /// Those of small transactions too.
    All,
}

/// Why a shard refuses rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskShortage {
    /// Which rows it refuses.
    pub refused: RefusedRows,
    /// Its nodes that have no room for them.
    pub nodes: Vec<MemberId>,
}

impl RefusedRows {
    fn by(disk: &DiskReport) -> Option<RefusedRows> {
        match disk.state {
            DiskState::Low => Some(RefusedRows::All),
            DiskState::Healthy if disk.is_short => Some(RefusedRows::Bulk),
            DiskState::Healthy | DiskState::Failed | DiskState::Damaged => None,
        }
    }
}

impl DiskShortage {
    /// The shortage of a shard on `nodes`, if it has no majority without those that lack room. A replica
    /// that `needs_copy` is no help to a majority, nor is one whose node is silent.
    pub fn of(
        nodes: &[MemberId],
        disks: &HashMap<MemberId, DiskReport>,
        needs_copy: impl Fn(MemberId) -> bool,
    ) -> Option<DiskShortage> {
        [RefusedRows::All, RefusedRows::Bulk].into_iter().find_map(|refused| {
            let is_up =
                |node: &MemberId| disks.get(node).is_some_and(|it| it.state != DiskState::Failed);
            let (lacking, mut others): (Vec<_>, Vec<_>) = (nodes.iter().copied().filter(is_up))
                .partition(|node| RefusedRows::by(&disks[node]) >= Some(refused));
            others.retain(|&node| !needs_copy(node));
            (!lacking.is_empty() && others.len() <= nodes.len() / 2)
                .then_some(DiskShortage { refused, nodes: lacking })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a node: with room, short, low, copying or down.
    fn refused(nodes: &str) -> Option<RefusedRows> {
        let ids = Vec::from_iter((0..nodes.len() as u64).map(MemberId));
        let letter = |node: MemberId| nodes.as_bytes()[node.0 as usize];
        let disk = |letter| DiskReport {
            state: if letter == b'l' { DiskState::Low } else { DiskState::Healthy },
            is_short: matches!(letter, b's' | b'l'),
            ..DiskReport::default()
        };
        let up = ids.iter().filter(|&&node| letter(node) != b'd');
        let disks = up.map(|&node| (node, disk(letter(node)))).collect();
        DiskShortage::of(&ids, &disks, |node| letter(node) == b'c').map(|it| it.refused)
    }

    #[test]
    fn rows_are_refused_only_if_a_node_without_room_is_needed_for_a_majority() {
        assert_eq!(["rrl", "rrs", "rdd", "rrrll"].map(refused), [None; 4]);
        assert_eq!(["s", "rsl", "rsd"].map(refused), [Some(RefusedRows::Bulk); 3]);
        assert_eq!(["rl", "rll", "rld", "rlc"].map(refused), [Some(RefusedRows::All); 4]);
    }
}
