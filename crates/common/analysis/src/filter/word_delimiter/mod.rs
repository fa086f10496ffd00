//! `word_delimiter_graph` and `word_delimiter`, which split terms into parts and join the parts.
//!
//! The first makes a graph, in which `wifi` spans `wi` and `fi`. The second is older, and only
//! stacks `wifi` on `wi`.

mod parts;

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;

use self::parts::{ALPHA, DIGIT, Part, Splitter};
use super::{Filter, TokenFilter};
use crate::Result;
use crate::options::Options;
use crate::token::{StreamEnd, Token, Tokens};
use crate::unicode::units;

struct WordDelimiter {
    splitter: Splitter,
    /// The classes of the parts that become tokens, and of those whose runs are joined.
    generated: u8,
    joined: u8,
    joins_all: bool,
    keeps_original: bool,
    protected: HashSet<String>,
    is_graph: bool,
    ignores_keywords: bool,
    adjusts_offsets: bool,
}

/// One token that is made of a term's parts.
struct Piece {
    term: String,
    units: Range<usize>,
    /// Counted from the term's.
    positions: Range<u32>,
    is_joined: bool,
    /// Whether a run of parts ended before it.
    follows_run: bool,
}

/// What a stream remembers between terms.
#[derive(Default)]
struct Progress {
    /// The positions of terms that gave no token.
    gap: u32,
    last_start: usize,
    has_begun: bool,
}

pub fn graph(options: &Options) -> Result<Filter> {
    Ok(Arc::new(WordDelimiter {
        is_graph: true,
        ignores_keywords: options.flag("ignore_keywords", false)?,
        adjusts_offsets: options.flag("adjust_offsets", true)?,
        ..WordDelimiter::new(options)?
    }))
}

pub fn flat(options: &Options) -> Result<Filter> {
    Ok(Arc::new(WordDelimiter::new(options)?))
}

impl WordDelimiter {
    fn new(options: &Options) -> Result<WordDelimiter> {
        let classes = |words, numbers, default| {
            Ok(u8::from(options.flag(words, default)?) * ALPHA
                + u8::from(options.flag(numbers, default)?) * DIGIT)
        };
        Ok(WordDelimiter {
            splitter: Splitter::new(options)?,
            generated: classes("generate_word_parts", "generate_number_parts", true)?,
            joined: classes("catenate_words", "catenate_numbers", false)?,
            joins_all: options.flag("catenate_all", false)?,
            keeps_original: options.flag("preserve_original", false)?,
            protected: options.words("protected_words")?,
            is_graph: false,
            ignores_keywords: false,
            adjusts_offsets: true,
        })
    }

    /// The pieces of a term. A joined one comes after its parts.
    fn pieces(&self, term: &str, parts: &[Part]) -> Vec<Piece> {
        let piece = |parts: &[&Part], positions, is_joined| Piece {
            term: parts.iter().map(|part| &term[part.bytes.clone()]).collect(),
            units: parts[0].units.start..parts[parts.len() - 1].units.end,
            positions,
            is_joined,
            follows_run: false,
        };
        let parts = &Vec::from_iter(parts)[..];
        if parts.len() == 1 {
            return vec![piece(parts, 0..1, false)];
        }
        let mut pieces = Vec::new();
        let mut position = 0;
        let mut rest = parts;
        let mut last_run = 0;
        let mut follows_run = false;
        let mut is_joined = false;
        while let Some(first) = rest.first() {
            is_joined = first.class & self.joined != 0;
            let in_run = |part: &&&Part| is_joined && part.class & first.class != 0;
            let (run, later) = rest.split_at(rest.iter().take_while(in_run).count().max(1));
            rest = later;
            let start = position;
            let known = pieces.len();
            for part in run.chunks(1).filter(|part| part[0].class & self.generated != 0) {
                pieces.push(piece(part, position..position + 1, false));
                position += 1;
            }
            if is_joined {
                position = position.max(start + 1);
                let run = Vec::from_iter(
                    run.iter().copied().filter(|part| part.class & self.joined != 0),
                );
                last_run = run.len();
                if run.len() > 1 || first.class & self.generated == 0 {
                    pieces.push(piece(&run, start..position, true));
                }
            }
            if let Some(first) = pieces.get_mut(known) {
                first.follows_run = follows_run;
                follows_run = is_joined;
            }
        }
        if self.joins_all && parts.len() > last_run {
            let follows_run = follows_run && !is_joined;
            pieces.push(Piece { follows_run, ..piece(parts, 0..position.max(1), true) });
        }
        pieces
    }

    fn split(&self, mut token: Token, progress: &mut Progress) -> Vec<Token> {
        if self.ignores_keywords && token.is_keyword {
            return vec![token];
        }
        let parts = self.splitter.parts(&token.term);
        let own_increment = token.increment;
        token.increment = token.increment.saturating_add(std::mem::take(&mut progress.gap));
        let is_whole = parts.first().is_some_and(|part| part.bytes == (0..token.term.len()));
        let tokens = if is_whole || self.protected.contains(&token.term) {
            vec![token]
        } else if parts.is_empty() && self.keeps_original {
            token.increment = if self.is_graph { own_increment } else { token.increment };
            vec![token]
        } else if parts.is_empty() {
            let leaves_no_gap = !self.is_graph && own_increment == 1 && progress.has_begun;
            progress.gap = token.increment - u32::from(leaves_no_gap);
            Vec::new()
        } else if self.is_graph {
            self.as_graph(&token, self.pieces(&token.term, &parts), progress)
        } else {
            self.as_stacks(&token, self.pieces(&token.term, &parts), parts.len() == 1, progress)
        };
        progress.has_begun |= !tokens.is_empty();
        tokens
    }

    fn as_graph(
        &self,
        token: &Token,
        mut pieces: Vec<Piece>,
        progress: &mut Progress,
    ) -> Vec<Token> {
        pieces.sort_by_key(|piece| (piece.units.start, std::cmp::Reverse(piece.units.end)));
        if self.keeps_original {
            let positions = 0..pieces.iter().map(|piece| piece.positions.end).fold(1, u32::max);
            let units = 0..units(&token.term);
            let term = token.term.clone();
            pieces.insert(0, Piece { term, units, positions, is_joined: true, follows_run: false });
        }
        progress.gap = token.increment;
        let has_offsets = self.adjusts_offsets && token.fills_offsets();
        let mut position = 0;
        let place = |piece: Piece| {
            let offsets = if has_offsets { within(token, &piece) } else { token.offsets.clone() };
            let offsets =
                offsets.start.max(progress.last_start)..offsets.end.max(progress.last_start);
            progress.last_start = offsets.start;
            let step =
                piece.positions.start - std::mem::replace(&mut position, piece.positions.start);
            let increment = std::mem::take(&mut progress.gap).saturating_add(step);
            Token {
                offsets,
                length: piece.positions.len() as u32,
                ..token.with(piece.term, increment)
            }
        };
        pieces.into_iter().map(place).collect()
    }

    fn as_stacks(
        &self,
        token: &Token,
        pieces: Vec<Piece>,
        is_single: bool,
        progress: &mut Progress,
    ) -> Vec<Token> {
        let mut gap = if self.keeps_original { 0 } else { token.increment };
        let has_offsets = token.fills_offsets();
        let mut tokens = Vec::new();
        for piece in pieces {
            let is_stacked = match tokens.is_empty() {
                true => self.keeps_original,
                false => piece.is_joined && !piece.follows_run,
            };
            let increment = if is_stacked { 0 } else { gap.max(1) };
            gap = 0;
            let mut offsets = within(token, &piece);
            if !has_offsets {
                let has_start = is_single && offsets.start <= token.offsets.end;
                offsets =
                    if has_start { offsets.start } else { token.offsets.start }..token.offsets.end;
            }
            tokens.push(Token { increment, ..Token::new(piece.term, offsets, token.kind) });
        }
        progress.gap = gap;
        tokens.sort_by_key(|token| (token.offsets.start, std::cmp::Reverse(token.increment)));
        if self.keeps_original {
            tokens.insert(0, token.clone());
        } else if let Some(first) = tokens.first_mut().filter(|_| !progress.has_begun) {
            first.increment = first.increment.max(1);
        }
        tokens
    }
}

fn within(token: &Token, piece: &Piece) -> Range<usize> {
    token.offsets.start + piece.units.start..token.offsets.start + piece.units.end
}

impl TokenFilter for WordDelimiter {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        let mut progress = Progress::default();
        Box::new(input.flat_map(move |token| self.split(token, &mut progress)))
    }

    fn growth(&self) -> usize {
        1 + [self.joined != 0, self.joins_all, self.keeps_original]
            .map(usize::from)
            .iter()
            .sum::<usize>()
    }

    fn stacks(&self) -> bool {
        self.growth() > 1
    }

    fn in_rules(&self) -> super::InRules {
        super::InRules::Refused
    }
}
