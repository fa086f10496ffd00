//! `flatten_graph`, which lays the paths of a graph side by side, so that an index can hold them.
//!
//! Each position of the graph moves to its greatest distance from the start. A token is held back
//! until the position that it leads to can move no further.

use std::collections::{BTreeMap, BTreeSet};

use super::TokenFilter;
use crate::token::{StreamEnd, Token, Tokens};

pub struct FlattenGraph;

/// A position of the graph.
#[derive(Clone, Copy)]
struct Node {
    /// Its position after flattening.
    flat: u64,
    /// When it got that position. The tokens of nodes that share one come out in this order.
    arrival: u64,
    /// The nearest node that one of its tokens leads to.
    nearest: u64,
}

/// A position after flattening.
#[derive(Default)]
struct FlatPosition {
    /// The offsets of the tokens that start here, and of those that end here.
    start: usize,
    end: Option<usize>,
    /// Its tokens, each with its node's arrival and its node.
    tokens: Vec<(u64, u64, Token)>,
    farthest: u64,
}

#[derive(Default)]
struct Flattener {
    nodes: BTreeMap<u64, Node>,
    positions: BTreeMap<u64, FlatPosition>,
    /// The nodes whose tokens are held.
    held: BTreeSet<u64>,
    arrivals: u64,
    /// The node of the last token read. Nodes and positions count from 1.
    node: u64,
    /// The position and the start of the last token given out.
    last_position: u64,
    last_start: usize,
}

impl TokenFilter for FlattenGraph {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        let mut flattener = Flattener::default();
        flattener.place(1, 1);
        Box::new(input.map(Some).chain([None]).flat_map(move |token| {
            let is_end = token.is_none();
            token.into_iter().for_each(|token| flattener.add(token));
            flattener.release(is_end)
        }))
    }
}

impl Flattener {
    fn place(&mut self, node: u64, flat: u64) {
        self.arrivals += 1;
        self.nodes.insert(node, Node { flat, arrival: self.arrivals, nearest: u64::MAX });
        self.positions.entry(flat).or_default();
    }

    fn add(&mut self, token: Token) {
        let before = self.nodes.get(&self.node).copied();
        if token.increment > 0 {
            // A held token leads to a node after its own.
            let first_held = self.held.first().copied().unwrap_or(self.node);
            self.nodes = self.nodes.split_off(&first_held);
        }
        self.node = (self.node + u64::from(token.increment)).max(1);
        let known = self.nodes.get(&self.node).map(|node| node.flat);
        let skips = |flat: u64, before: Node| {
            token.increment > 1 && flat <= before.flat + 1 && before.nearest != self.node
        };
        // A removed token has left this one unconnected, or a gap inside a longer path.
        if known.is_none_or(|flat| before.is_some_and(|before| skips(flat, before))) {
            let last = self.positions.last_key_value().map_or(0, |(&flat, _)| flat);
            let flat = match before {
                Some(before) if before.nearest < self.node => self.nodes[&before.nearest].flat + 1,
                Some(_) => last,
                None => last + 1,
            };
            let end = known.map(|old| self.positions.entry(old).or_default().end);
            self.place(self.node, flat);
            let position = self.positions.entry(flat).or_default();
            position.end = end.unwrap_or(position.end);
        }

        let to = self.node + u64::from(token.length);
        let from = self.nodes.get_mut(&self.node).expect("the node has been placed");
        from.nearest = from.nearest.min(to);
        let Node { flat, arrival, .. } = *from;
        if self.nodes.get(&to).is_none_or(|node| node.flat <= flat) {
            self.place(to, flat + 1);
        }
        let end = &mut self.positions.entry(self.nodes[&to].flat).or_default().end;
        *end = Some(end.map_or(token.offsets.end, |end| end.min(token.offsets.end)));
        let position = self.positions.entry(flat).or_default();
        position.start = position.start.max(token.offsets.start);
        position.farthest = position.farthest.max(to);
        position.tokens.push((arrival, self.node, token));
        self.held.insert(self.node);
    }

    fn release(&mut self, is_end: bool) -> Vec<Token> {
        let current = self.nodes.get(&self.node).map_or(0, |node| node.flat);
        let mut out = Vec::new();
        while let Some(first) = self.positions.first_entry()
            && (is_end || (*first.key() < current && first.get().farthest <= self.node))
        {
            let (flat, mut position) = first.remove_entry();
            position.tokens.sort_by_key(|&(arrival, ..)| arrival);
            for (_, node, token) in position.tokens {
                self.held.remove(&node);
                let to = self.nodes[&(node + u64::from(token.length))].flat;
                let start = self.last_start.max(position.start);
                let end = self.positions.get(&to).and_then(|it| it.end).unwrap_or(0).max(start);
                let increment = flat.saturating_sub(self.last_position) as u32;
                let length = to.saturating_sub(flat).max(1) as u32;
                out.push(Token { increment, length, offsets: start..end, ..token });
                self.last_position = self.last_position.max(flat);
                self.last_start = start;
            }
        }
        out
    }
}
