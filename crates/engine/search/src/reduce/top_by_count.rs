//! Proves which groups are the largest, from each leaf's own largest.
//!
//! A leaf also reports the best group that it omitted, which bounds all the groups that it omitted.
//! Adding up gives each group a least and a greatest possible count. Suppose that the top two are
//! wanted:
//!
//! ```text
//!            leaf 1    leaf 2     least  greatest
//!   acme        9         8         17      17      in
//!   bolt        7      (≤ 2)         7       9      in or out? request its count
//!   crux     (≤ 3)        6          6       9      the same
//!   any other(≤ 3)     (≤ 2)         0       5      out, since two have 7 or more
//! ```
//!
//! If even a group that no leaf reported could be in the top, nothing is proved, and the leaves are
//! asked for much longer lists. If those fail too, all groups must be read.
//!
//! This is the threshold algorithm of Fagin, Lotem and Naor (PODS 2001), in the fixed phases of Cao
//! and Wang's TPUT (PODC 2004).

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::messages::{GroupResult, TopGroups};
use crate::ordered_key::OrderedKey;

/// What the leaves' top groups prove.
#[derive(Debug, PartialEq)]
pub(super) enum TopGroupsProof {
    /// The largest groups are among these. Those in `to_recount` still need their exact counts.
    Among { exact: Vec<GroupResult>, to_recount: Vec<OrderedKey> },
    /// A group that no leaf reported may be among the largest.
    Unproven,
}

/// What is known about a group that some leaf reported.
struct CandidateGroup<'a> {
    ordered_key: &'a [u8],
    /// The sum of its counts over the leaves that reported it.
    min_total: u64,
    /// The part of the bound on unreported groups that comes from the leaves which reported this
    /// one.
    reporting_leaves_bound: u64,
    /// The index of its last occurrence.
    last_occurrence: u32,
}

/// One occurrence of a group in one leaf's list.
struct GroupOccurrence {
    leaf: u32,
    place: u32,
    /// The index of the same group's previous occurrence.
    earlier: Option<u32>,
}

/// Looks for the `size` largest groups that have at least `min_count` rows.
pub(super) fn prove_top_groups(tops: &[TopGroups], size: usize, min_count: u64) -> TopGroupsProof {
    if let [only] = tops
        && (only.groups.len() >= size || only.best_omitted.is_none())
    {
        return TopGroupsProof::Among { exact: only.groups.to_groups(), to_recount: Vec::new() };
    }
    let (candidates, occurrences) = add_up(tops);
    let last = last_guaranteed_rank(&candidates, size, min_count);
    let may_be_in = |count: u64, ordered_key: &[u8]| {
        count >= min_count && last.is_none_or(|last| (Reverse(count), ordered_key) <= last)
    };
    // Ties break by key. To equal the count of every leaf's best omitted group, a group's key must
    // not be before any of their keys.
    let omitted_bounds = || tops.iter().filter_map(|top| top.best_omitted.as_ref());
    let unnamed = omitted_bounds().fold(0u64, |sum, rest| sum.saturating_add(rest.count));
    if omitted_bounds()
        .map(|rest| rest.ordered_key.bytes())
        .max()
        .is_some_and(|ordered_key| may_be_in(unnamed, ordered_key))
    {
        return TopGroupsProof::Unproven;
    }

    let mut exact = Vec::new();
    let mut to_recount = Vec::new();
    for &CandidateGroup { ordered_key, min_total, reporting_leaves_bound, last_occurrence } in
        &candidates
    {
        // Nearly all groups are out even by this rough bound, which ignores ties.
        if !may_be_in(
            min_total.saturating_add(unnamed.saturating_sub(reporting_leaves_bound)),
            ordered_key,
        ) {
            continue;
        }
        let mut group = GroupResult::new(OrderedKey::from_bytes(ordered_key), min_total);
        let mut most = min_total;
        let mut occurrence = Some(&occurrences[last_occurrence as usize]);
        for (leaf, top) in tops.iter().enumerate().rev() {
            if let Some(ours) = occurrence.filter(|it| it.leaf as usize == leaf) {
                group.add(0, top.groups.metrics_of(ours.place as usize).to_vec());
                occurrence = ours.earlier.map(|earlier| &occurrences[earlier as usize]);
            } else if let Some(rest) = &top.best_omitted {
                most = most.saturating_add(bound(ordered_key, rest));
            }
        }
        match may_be_in(most, ordered_key) {
            true if most == min_total => exact.push(group),
            true => to_recount.push(group.ordered_key),
            false => {}
        }
    }
    // With the keys in order, the same groups give the same request, which the leaves may have
    // cached.
    to_recount.sort_unstable();
    TopGroupsProof::Among { exact, to_recount }
}

/// Each distinct group in the leaves' lists, and all the occurrences of those groups.
fn add_up(tops: &[TopGroups]) -> (Vec<CandidateGroup<'_>>, Vec<GroupOccurrence>) {
    let capacity = tops.iter().map(|top| top.groups.len()).sum();
    let mut candidates = Vec::<CandidateGroup>::with_capacity(capacity);
    let mut occurrences = Vec::with_capacity(capacity);
    let mut places = HashTable::<u32>::with_capacity(capacity);
    let hasher = RandomState::default();
    for (top, leaf) in tops.iter().zip(0..) {
        let rest = top.best_omitted.as_ref().map_or(0, |rest| rest.count);
        for ((ordered_key, count), place) in top.groups.iter().zip(0..) {
            let key_at = |&at: &u32| candidates[at as usize].ordered_key;
            let hash = hasher.hash_one(ordered_key);
            let entry = places.entry(
                hash,
                |at| key_at(at) == ordered_key,
                |at| hasher.hash_one(key_at(at)),
            );
            let at = *entry.or_insert(candidates.len() as u32).get() as usize;
            let last_occurrence = occurrences.len() as u32;
            occurrences.push(GroupOccurrence {
                leaf,
                place,
                earlier: candidates.get(at).map(|it| it.last_occurrence),
            });
            match candidates.get_mut(at) {
                Some(candidates) => {
                    candidates.min_total = candidates.min_total.saturating_add(count);
                    candidates.reporting_leaves_bound =
                        candidates.reporting_leaves_bound.saturating_add(rest);
                    candidates.last_occurrence = last_occurrence;
                }
                None => candidates.push(CandidateGroup {
                    ordered_key,
                    min_total: count,
                    reporting_leaves_bound: rest,
                    last_occurrence,
                }),
            }
        }
    }
    (candidates, occurrences)
}

/// The rank of the `size`-th group by least possible count, if there are that many. A group that
/// must rank below it is not in the top.
fn last_guaranteed_rank<'a>(
    candidates: &[CandidateGroup<'a>],
    size: usize,
    min_count: u64,
) -> Option<(Reverse<u64>, &'a [u8])> {
    let mut counts: Vec<_> =
        candidates.iter().map(|candidates| Reverse(candidates.min_total)).collect();
    let place = size.checked_sub(1).filter(|&place| place < counts.len())?;
    let count = Some(counts.select_nth_unstable(place).1.0).filter(|&count| count >= min_count)?;
    // Only the groups that tie at that count have their ordered keys compared.
    let larger = candidates.iter().filter(|candidates| candidates.min_total > count).count();
    let mut tied: Vec<_> =
        candidates.iter().filter(|it| it.min_total == count).map(|it| it.ordered_key).collect();
    Some((Reverse(count), *tied.select_nth_unstable(place - larger).1))
}

/// The most rows that a group can have on a leaf that left it out.
fn bound(ordered_key: &[u8], best_omitted: &GroupResult) -> u64 {
    best_omitted.count.saturating_sub((ordered_key < best_omitted.ordered_key.bytes()).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::GroupColumns;

    fn group(&(name, count): &(&str, u64)) -> GroupResult {
        GroupResult::new(ordered_key(name), count)
    }

    fn ordered_key(name: &str) -> OrderedKey {
        OrderedKey::of_text(name.as_bytes(), false)
    }

    fn top(groups: &[(&str, u64)], best_omitted: Option<(&str, u64)>) -> TopGroups {
        let best_omitted = best_omitted.as_ref().map(group);
        let mut list = GroupColumns::default();
        groups.iter().for_each(|(name, _)| list.push_empty(&ordered_key(name), 0));
        list.counts = groups.iter().map(|&(_, count)| count).collect();
        TopGroups { groups: list, best_omitted, total: 0 }
    }

    #[track_caller]
    fn assert_among(proof: TopGroupsProof, known: &[(&str, u64)], asked: &[&str]) {
        let TopGroupsProof::Among { mut exact, mut to_recount } = proof else { panic!("unproven") };
        exact.sort_by(|a, b| a.ordered_key.cmp(&b.ordered_key));
        to_recount.sort();
        assert_eq!(exact, known.iter().map(group).collect::<Vec<_>>());
        assert_eq!(to_recount, asked.iter().map(|name| ordered_key(name)).collect::<Vec<_>>());
    }

    #[test]
    fn clear_leaders_need_no_second_round() {
        let one = top(&[("a", 9), ("b", 7), ("c", 3)], Some(("d", 2)));
        let two = top(&[("a", 8), ("b", 6)], Some(("e", 2)));
        assert_among(prove_top_groups(&[one, two], 2, 1), &[("a", 17), ("b", 13)], &[]);
    }

    #[test]
    fn groups_that_a_leaf_left_out_are_counted_again() {
        let one = top(&[("acme", 9), ("bolt", 7)], Some(("ash", 3)));
        let two = top(&[("acme", 8), ("crux", 6)], Some(("ash", 2)));
        assert_among(prove_top_groups(&[one, two], 2, 1), &[("acme", 17)], &["bolt", "crux"]);
    }

    #[test]
    fn the_largest_may_be_in_no_top() {
        let tops = ["a", "b", "c"].map(|own| top(&[(own, 5)], Some(("everywhere", 4))));
        assert_eq!(prove_top_groups(&tops, 1, 1), TopGroupsProof::Unproven);
    }

    #[test]
    fn a_tie_with_the_rest_is_settled_by_key() {
        let tops = |rest| vec![top(&[("m", 3)], Some((rest, 2))), top(&[("m", 1)], Some(("n", 1)))];
        assert_among(prove_top_groups(&tops("b"), 1, 1), &[("m", 4)], &[]);
        let tops = |rest| vec![top(&[("m", 4)], Some((rest, 2))), top(&[], Some(("c", 2)))];
        assert_eq!(prove_top_groups(&tops("b"), 1, 1), TopGroupsProof::Unproven);
        assert_among(prove_top_groups(&tops("x"), 1, 1), &[], &["m"]);
    }

    #[test]
    fn too_few_groups_are_proved_only_if_the_rest_is_below_the_minimum() {
        let tops = || vec![top(&[("a", 9)], Some(("b", 2))), top(&[("a", 9)], Some(("c", 2)))];
        assert_among(prove_top_groups(&tops(), 3, 5), &[("a", 18)], &[]);
        assert_eq!(prove_top_groups(&tops(), 3, 4), TopGroupsProof::Unproven);
    }
}
