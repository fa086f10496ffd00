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
//! If even a group that nobody named could be in, nothing is proved, and all groups must be read.
//! This is the threshold algorithm of Fagin, Lotem and Naor, in the fixed phases of Cao and Wang's TPUT.

use std::cmp::Reverse;

use foldhash::HashMap;
use smallvec::SmallVec;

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
struct Seen {
    /// The sum over the shares that named it. Its label is the key that it is found by.
    group: Group,
    /// Which of the shares that left something out did name it.
    named_by: SmallVec<[u32; 4]>,
}

/// Looks for the `size` largest groups that have at least `min_count` rows.
pub(super) fn judge(mut tops: Vec<Top>, size: usize, min_count: u64) -> Verdict {
    if let [only] = &mut tops[..]
        && (only.groups.len() >= size || only.best_of_rest.is_none())
    {
        return Verdict::Among { sure: std::mem::take(&mut only.groups), unsure: Vec::new() };
    }
    let mut seen = HashMap::<Label, Seen>::default();
    seen.reserve(tops.iter().map(|top| top.groups.len()).sum());
    let mut rests = Vec::new();
    for top in tops {
        for group in top.groups {
            let unseen =
                || Seen { group: Group::new(Label::default(), 0), named_by: SmallVec::new() };
            let seen = seen.entry(group.label).or_insert_with(unseen);
            seen.group.add(group.count, group.metrics);
            seen.named_by.extend(top.best_of_rest.is_some().then_some(rests.len() as u32));
        }
        rests.extend(top.best_of_rest);
    }

    let last = last_sure_place(&seen, size, min_count);
    let may_be_in = |count: u64, label: &Label| {
        count >= min_count
            && last.as_ref().is_none_or(|last| (Reverse(count), label) <= last.rank())
    };
    // To have as many rows as every share's best of the rest, a group must be no earlier than any.
    let unnamed = rests.iter().fold(0u64, |sum, rest| sum.saturating_add(rest.count));
    if rests.iter().map(|rest| &rest.label).max().is_some_and(|label| may_be_in(unnamed, label)) {
        return Verdict::Unproven;
    }

    let (mut sure, mut unsure) = (Vec::new(), Vec::new());
    for (label, Seen { group, named_by }) in seen {
        let least = group.count;
        let silent = rests.iter().zip(0..).filter(|(_, share)| !named_by.contains(share));
        let most = silent.fold(least, |sum, (rest, _)| sum.saturating_add(bound(&label, rest)));
        match may_be_in(most, &label) {
            true if most == least => sure.push(Group { label, ..group }),
            true => unsure.push(label),
            false => {}
        }
    }
    Verdict::Among { sure, unsure }
}

/// The last of the top by least counts, if there are enough to fill it. Whatever ranks below is out.
fn last_sure_place(seen: &HashMap<Label, Seen>, size: usize, min_count: u64) -> Option<Group> {
    let enough = seen.iter().filter(|(_, seen)| seen.group.count >= min_count);
    let mut ranks: Vec<_> =
        enough.map(|(label, seen)| (Reverse(seen.group.count), label)).collect();
    let place = size.checked_sub(1).filter(|&place| place < ranks.len())?;
    let &mut (Reverse(count), label) = ranks.select_nth_unstable(place).1;
    Some(Group::new(label.clone(), count))
}

/// The most rows that a group can have on a share that left it out.
fn bound(label: &Label, best_of_rest: &Group) -> u64 {
    best_of_rest.count.saturating_sub((*label < best_of_rest.label).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(&(name, count): &(&str, u64)) -> Group {
        Group::new(label(name), count)
    }

    fn label(name: &str) -> Label {
        Label::of_text(name.as_bytes(), false)
    }

    fn top(groups: &[(&str, u64)], best_of_rest: Option<(&str, u64)>) -> Top {
        let best_of_rest = best_of_rest.as_ref().map(group);
        Top { groups: groups.iter().map(group).collect(), best_of_rest, total: 0 }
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
        assert_among(judge(vec![one, two], 2, 1), &[("a", 17), ("b", 13)], &[]);
    }

    #[test]
    fn groups_that_a_share_left_out_are_counted_again() {
        let one = top(&[("acme", 9), ("bolt", 7)], Some(("ash", 3)));
        let two = top(&[("acme", 8), ("crux", 6)], Some(("ash", 2)));
        assert_among(judge(vec![one, two], 2, 1), &[("acme", 17)], &["bolt", "crux"]);
    }

    #[test]
    fn the_largest_may_be_in_no_top() {
        let tops = ["a", "b", "c"].map(|own| top(&[(own, 5)], Some(("everywhere", 4))));
        assert_eq!(judge(tops.into(), 1, 1), Verdict::Unproven);
    }

    #[test]
    fn a_tie_with_the_rest_is_settled_by_key() {
        let tops = |rest| vec![top(&[("m", 3)], Some((rest, 2))), top(&[("m", 1)], Some(("n", 1)))];
        assert_among(judge(tops("b"), 1, 1), &[("m", 4)], &[]);
        let tops = |rest| vec![top(&[("m", 4)], Some((rest, 2))), top(&[], Some(("c", 2)))];
        assert_eq!(judge(tops("b"), 1, 1), Verdict::Unproven);
        assert_among(judge(tops("x"), 1, 1), &[], &["m"]);
    }

    #[test]
    fn too_few_groups_are_proved_only_if_the_rest_is_below_the_minimum() {
        let tops = || vec![top(&[("a", 9)], Some(("b", 2))), top(&[("a", 9)], Some(("c", 2)))];
        assert_among(judge(tops(), 3, 5), &[("a", 18)], &[]);
        assert_eq!(judge(tops(), 3, 4), Verdict::Unproven);
    }
}
