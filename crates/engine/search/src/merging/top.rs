//! Proving which groups are the largest, from each share's own largest.
//!
//! A share also names the best group that it left out, and so bounds all that it left out. Adding
//! up gives each group a least and a greatest possible count. Say that the top two are wanted:
//!
//! ```text
//!            share 1   share 2    least  greatest
//!   acme        9         8         17      17      in
//!   bolt        7      (≤ 2)         7       9      in or out? ask for its count
//!   crux     (≤ 3)        6          6       9      the same
//!   any other(≤ 3)     (≤ 2)         0       5      out, since two have 7 or more
//! ```
//!
//! If even a group that nobody named could be in, nothing is proved, and the shares are asked
//! for much longer tops. If those fail too, all groups must be read.
//! This is the threshold algorithm of Fagin, Lotem and Naor, in the fixed phases of Cao and Wang's TPUT.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::label::Label;
use crate::round::{Group, Top};

/// What the shares' tops show.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    /// The largest are among these, of which the `unsure` still need their true counts.
    Among { sure: Vec<Group>, unsure: Vec<Label> },
    /// Some group that no share named may be among the largest.
    Unproven,
}

/// What is known of a group that some share named.
struct Seen<'a> {
    label: &'a [u8],
    /// The sum over the shares that named it.
    least: u64,
    /// What the shares that named it add to the bound on unnamed groups.
    named_rests: u64,
    /// Its place in the list of all mentions.
    last_mention: u32,
}

/// One share's naming of a group.
struct Mention {
    share: u32,
    place: u32,
    /// The same group's mention before this.
    earlier: Option<u32>,
}

/// Looks for the `size` largest groups that have at least `min_count` rows.
pub(super) fn judge(tops: &[Top], size: usize, min_count: u64) -> Verdict {
    if let [only] = tops
        && (only.groups.len() >= size || only.best_of_rest.is_none())
    {
        return Verdict::Among { sure: only.groups.to_groups(), unsure: Vec::new() };
    }
    let (seen, mentions) = add_up(tops);
    let last = last_sure_place(&seen, size, min_count);
    let may_be_in = |count: u64, label: &[u8]| {
        count >= min_count && last.is_none_or(|last| (Reverse(count), label) <= last)
    };
    // To have as many rows as every share's best of the rest, a group must be no earlier than any.
    let rests = || tops.iter().filter_map(|top| top.best_of_rest.as_ref());
    let unnamed = rests().fold(0u64, |sum, rest| sum.saturating_add(rest.count));
    if rests().map(|rest| rest.label.bytes()).max().is_some_and(|label| may_be_in(unnamed, label)) {
        return Verdict::Unproven;
    }

    let mut sure = Vec::new();
    let mut unsure = Vec::new();
    for &Seen { label, least, named_rests, last_mention } in &seen {
        // Nearly all groups are out even by this rough bound, which ignores ties.
        if !may_be_in(least.saturating_add(unnamed.saturating_sub(named_rests)), label) {
            continue;
        }
        let mut group = Group::new(Label::from_bytes(label), least);
        let mut most = least;
        let mut mention = Some(&mentions[last_mention as usize]);
        for (share, top) in tops.iter().enumerate().rev() {
            if let Some(ours) = mention.filter(|it| it.share as usize == share) {
                group.add(0, top.groups.metrics_of(ours.place as usize).to_vec());
                mention = ours.earlier.map(|earlier| &mentions[earlier as usize]);
            } else if let Some(rest) = &top.best_of_rest {
                most = most.saturating_add(bound(label, rest));
            }
        }
        match may_be_in(most, label) {
            true if most == least => sure.push(group),
            true => unsure.push(group.label),
            false => {}
        }
    }
    // The same groups are then asked about in the same words, which the shares may have cached.
    unsure.sort_unstable();
    Verdict::Among { sure, unsure }
}

/// Each distinct group of some tops, and all their mentions.
fn add_up(tops: &[Top]) -> (Vec<Seen<'_>>, Vec<Mention>) {
    let capacity = tops.iter().map(|top| top.groups.len()).sum();
    let mut seen = Vec::<Seen>::with_capacity(capacity);
    let mut mentions = Vec::with_capacity(capacity);
    let mut places = HashTable::<u32>::with_capacity(capacity);
    let hasher = RandomState::default();
    for (top, share) in tops.iter().zip(0..) {
        let rest = top.best_of_rest.as_ref().map_or(0, |rest| rest.count);
        for ((label, count), place) in top.groups.iter().zip(0..) {
            let label_at = |&at: &u32| seen[at as usize].label;
            let hash = hasher.hash_one(label);
            let entry =
                places.entry(hash, |at| label_at(at) == label, |at| hasher.hash_one(label_at(at)));
            let at = *entry.or_insert(seen.len() as u32).get() as usize;
            let last_mention = mentions.len() as u32;
            mentions.push(Mention {
                share,
                place,
                earlier: seen.get(at).map(|it| it.last_mention),
            });
            match seen.get_mut(at) {
                Some(seen) => {
                    seen.least = seen.least.saturating_add(count);
                    seen.named_rests = seen.named_rests.saturating_add(rest);
                    seen.last_mention = last_mention;
                }
                None => seen.push(Seen { label, least: count, named_rests: rest, last_mention }),
            }
        }
    }
    (seen, mentions)
}

/// The rank of the last of the top by least counts, if there are enough to fill it. Whatever ranks
/// below is out.
fn last_sure_place<'a>(
    seen: &[Seen<'a>],
    size: usize,
    min_count: u64,
) -> Option<(Reverse<u64>, &'a [u8])> {
    let mut counts: Vec<_> = seen.iter().map(|seen| Reverse(seen.least)).collect();
    let place = size.checked_sub(1).filter(|&place| place < counts.len())?;
    let count = Some(counts.select_nth_unstable(place).1.0).filter(|&count| count >= min_count)?;
    // Only the groups that tie at that count have their labels compared.
    let larger = seen.iter().filter(|seen| seen.least > count).count();
    let mut tied: Vec<_> = seen.iter().filter(|it| it.least == count).map(|it| it.label).collect();
    Some((Reverse(count), *tied.select_nth_unstable(place - larger).1))
}

/// The most rows that a group can have on a share that left it out.
fn bound(label: &[u8], best_of_rest: &Group) -> u64 {
    best_of_rest.count.saturating_sub((label < best_of_rest.label.bytes()).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::round::GroupList;

    fn group(&(name, count): &(&str, u64)) -> Group {
        Group::new(label(name), count)
    }

    fn label(name: &str) -> Label {
        Label::of_text(name.as_bytes(), false)
    }

    fn top(groups: &[(&str, u64)], best_of_rest: Option<(&str, u64)>) -> Top {
        let best_of_rest = best_of_rest.as_ref().map(group);
        let mut list = GroupList::default();
        groups.iter().for_each(|(name, _)| list.push_empty(&label(name), 0));
        list.counts = groups.iter().map(|&(_, count)| count).collect();
        Top { groups: list, best_of_rest, total: 0 }
    }

    #[track_caller]
    fn assert_among(verdict: Verdict, known: &[(&str, u64)], asked: &[&str]) {
        let Verdict::Among { mut sure, mut unsure } = verdict else { panic!("unproven") };
        sure.sort_by(|a, b| a.label.cmp(&b.label));
        unsure.sort();
        assert_eq!(sure, known.iter().map(group).collect::<Vec<_>>());
        assert_eq!(unsure, asked.iter().map(|name| label(name)).collect::<Vec<_>>());
    }

    #[test]
    fn clear_leaders_need_no_second_round() {
        let one = top(&[("a", 9), ("b", 7), ("c", 3)], Some(("d", 2)));
        let two = top(&[("a", 8), ("b", 6)], Some(("e", 2)));
        assert_among(judge(&[one, two], 2, 1), &[("a", 17), ("b", 13)], &[]);
    }

    #[test]
    fn groups_that_a_share_left_out_are_counted_again() {
        let one = top(&[("acme", 9), ("bolt", 7)], Some(("ash", 3)));
        let two = top(&[("acme", 8), ("crux", 6)], Some(("ash", 2)));
        assert_among(judge(&[one, two], 2, 1), &[("acme", 17)], &["bolt", "crux"]);
    }

    #[test]
    fn the_largest_may_be_in_no_top() {
        let tops = ["a", "b", "c"].map(|own| top(&[(own, 5)], Some(("everywhere", 4))));
        assert_eq!(judge(&tops, 1, 1), Verdict::Unproven);
    }

    #[test]
    fn a_tie_with_the_rest_is_settled_by_key() {
        let tops = |rest| vec![top(&[("m", 3)], Some((rest, 2))), top(&[("m", 1)], Some(("n", 1)))];
        assert_among(judge(&tops("b"), 1, 1), &[("m", 4)], &[]);
        let tops = |rest| vec![top(&[("m", 4)], Some((rest, 2))), top(&[], Some(("c", 2)))];
        assert_eq!(judge(&tops("b"), 1, 1), Verdict::Unproven);
        assert_among(judge(&tops("x"), 1, 1), &[], &["m"]);
    }

    #[test]
    fn too_few_groups_are_proved_only_if_the_rest_is_below_the_minimum() {
        let tops = || vec![top(&[("a", 9)], Some(("b", 2))), top(&[("a", 9)], Some(("c", 2)))];
        assert_among(judge(&tops(), 3, 5), &[("a", 18)], &[]);
        assert_eq!(judge(&tops(), 3, 4), Verdict::Unproven);
    }
}
