//! Tokens as a graph, in which each leads from its position to the one that it spans up to.
//!
//! With the synonyms `ny, new york`, the text `ny hotel` is this graph, which has two steps:
//!
//! ```text
//!    ┌── new ──► ● ── york ──┐
//!    ●                       ● ── hotel ──► ●
//!    └───────── ny ──────────┘
//! ```

use crate::{Result, Token};

/// The alternatives between two positions that every path through the graph passes.
#[derive(Debug, PartialEq)]
pub struct Step<'a> {
    /// Each path's terms, with their increments.
    pub paths: Vec<Vec<(&'a str, u32)>>,
}

impl Step<'_> {
    /// Whether its alternatives are all single terms.
    pub fn is_stack(&self) -> bool {
        self.paths.iter().all(|path| path.len() == 1)
    }
}

struct Edge<'a> {
    from: usize,
    to: usize,
    term: &'a str,
    increment: u32,
}

/// The steps of a graph, whose paths may have `most_terms` between them. As in Lucene, there are
/// none if a removed token has broken every path.
pub fn steps(tokens: &[Token], most_terms: usize) -> Result<Vec<Step<'_>>> {
    let edges = live_edges(tokens);
    let mut steps = Vec::new();
    let mut terms = 0;
    let mut rest = &edges[..];
    while let Some(first) = rest.first() {
        let mut end = first.to;
        let within = |edge: &&Edge| {
            let is_within = edge.from < end;
            end = if is_within { end.max(edge.to) } else { end };
            is_within
        };
        let (own, later) = rest.split_at(rest.iter().take_while(within).count());
        rest = later;
        // A depth-first walk, in which each entry is an edge with its depth.
        let leaving = |from, depth| {
            own.iter().rev().filter(move |it| it.from == from).map(move |it| (it, depth))
        };
        let mut open: Vec<_> = leaving(first.from, 0).collect();
        let mut path = Vec::new();
        let mut paths = Vec::new();
        while let Some((edge, depth)) = open.pop() {
            path.truncate(depth);
            path.push((edge.term, edge.increment));
            if edge.to < end {
                open.extend(leaving(edge.to, depth + 1));
                continue;
            }
            terms += path.len();
            if terms > most_terms {
                refuse!("the alternatives in the text have more than {most_terms} terms");
            }
            paths.push(path.clone());
        }
        steps.push(Step { paths });
    }
    Ok(steps)
}

/// The edges that lie on a path from the first position to the last, ordered by their starts.
fn live_edges(tokens: &[Token]) -> Vec<Edge<'_>> {
    let mut edges = Vec::new();
    let mut from = 0;
    let mut next = 0;
    let mut increment = 1;
    for token in tokens {
        // A token's edge also covers the gap before it.
        if token.increment > 0 {
            increment = token.increment;
            from = next;
            next += increment as usize;
        }
        let to = from + increment as usize - 1 + token.length as usize;
        edges.push(Edge { from, to, term: &token.term, increment });
    }
    let mut reaching_end = foldhash::HashSet::from_iter(edges.iter().map(|edge| edge.to).max());
    for edge in edges.iter().rev() {
        if reaching_end.contains(&edge.to) {
            reaching_end.insert(edge.from);
        }
    }
    let mut reached = foldhash::HashSet::from_iter([0]);
    edges.retain(|edge| {
        let is_live = reached.contains(&edge.from) && reaching_end.contains(&edge.to);
        reached.extend(is_live.then_some(edge.to));
        is_live
    });
    edges
}
