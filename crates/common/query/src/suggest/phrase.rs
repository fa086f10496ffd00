//! The phrase suggester: a noisy channel over an n-gram language model, with OpenSearch's formulas.
//!
//! Each word has a few candidates. A phrase's score is the product, over its words, of how likely the
//! typo is and how likely the word is after the two before it. The best phrases are found with the
//! Viterbi algorithm, keeping the best few for each state.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use snapdex_schema::analysis::Token;
use snapdex_schema::{FieldId, Result};

use super::counts::{CountQuestion, CountReader};
use super::spell_checker::{SpellChecker, SuggestMode};

#[derive(Clone, Debug)]
pub(crate) struct PhraseSuggester {
    /// The field that has the n-grams, as shingles.
    pub field: FieldId,
    /// There is at least one.
    pub generators: Vec<SpellChecker>,
    /// How many candidates each word keeps, and how many phrases are found.
    pub size: usize,
    /// From 1 to 3.
    pub gram_size: usize,
    pub separator: String,
    pub smoothing: Smoothing,
    /// The likelihood that a word is right as it was typed.
    pub real_word_likelihood: f32,
    /// A phrase must score more than this times the typed one's score.
    pub confidence: f32,
    /// How many words may be corrected. Below 1, this is a fraction of them.
    pub max_errors: f32,
    /// A text with this many words gets no suggestions.
    pub token_limit: usize,
    /// What goes before and after each run of corrected words.
    pub tags: Option<[String; 2]>,
}

/// How an n-gram that no row has gets a probability.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Smoothing {
    StupidBackoff { discount: f64 },
    Laplace { alpha: f64 },
}

/// A term that may stand for one word of the text.
struct Candidate<'a> {
    term: &'a str,
    likelihood: f64,
    /// In the field that it was drawn from.
    occurrences: f64,
    /// What the candidates of one word are ranked by.
    promise: f64,
}

/// The start of a phrase: which candidate each word has, where 0 is the word as it was typed.
#[derive(Clone, Default)]
struct Path {
    choices: Vec<usize>,
    log_score: f64,
}

impl PhraseSuggester {
    /// The options of the suggestion's one entry, best first.
    pub(super) fn options(&self, tokens: &[Token], counts: &CountReader) -> Result<Vec<Value>> {
        let unigrams = Vec::from_iter(tokens.iter().filter(|token| token.kind != "shingle"));
        let stacks = unigrams.chunk_by(|_, next| next.increment == 0 && next.kind == "SYNONYM");
        let has_no_terms =
            counts.answer(CountQuestion::Length(self.field)).is_some_and(|it| it.count == 0);
        if has_no_terms || !(1..self.token_limit).contains(&stacks.clone().count()) {
            return Ok(Vec::new());
        }
        let words = Vec::from_iter(stacks.map(|stack| self.candidates(stack, counts)));
        let as_typed = (1..=words.len()).map(|len| self.log_score(&words, len, &[0; 3], counts));
        let cutoff = libm::exp(as_typed.sum()) * f64::from(self.confidence);
        let mut options = Vec::new();
        for Path { choices, log_score } in self.best_paths(&words, counts)? {
            let score = libm::exp(log_score);
            if score.min((score as f32).into()) > cutoff {
                options.push((score as f32, print(&words, &choices, ["", ""]), choices));
            }
        }
        options.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
        let option = |(score, text, choices): (f32, String, Vec<usize>)| match &self.tags {
            None => json!({"text": text, "score": score}),
            Some([pre, post]) => {
                json!({"text": text, "highlighted": print(&words, &choices, [pre, post]), "score": score})
            }
        };
        Ok(options.into_iter().map(option).collect())
    }

    /// A word as it was typed, and then the best of its synonyms and corrections.
    fn candidates<'a>(&self, stack: &[&'a Token], counts: &CountReader<'a>) -> Vec<Candidate<'a>> {
        let candidate = |field, term: &'a str, likelihood: f32| {
            let likelihood = f64::from(likelihood);
            let occurrences = counts.count(CountQuestion::Occurrences(field, term.into())) as f64;
            let share =
                (occurrences + 1.0) / (counts.count(CountQuestion::Length(field)) as f64 + 1.0);
            Candidate { term, likelihood, occurrences, promise: likelihood * share }
        };
        let own_field = self.generators[0].field;
        let of_token =
            |token: &&'a Token| candidate(own_field, &token.term, self.real_word_likelihood);
        let typed = of_token(&stack[0]);
        let rows = counts.count(CountQuestion::RowsWith(own_field, typed.term.into()));
        let synonyms = stack[1..].iter().map(of_token).filter(|it| it.occurrences > 0.0);
        let corrections = self.generators.iter().flat_map(|generator| {
            let found = for_word_with(rows, *generator, counts).corrections(typed.term, counts);
            found.into_iter().map(|it| candidate(generator.field, it.term, it.score))
        });
        let distinct = BTreeMap::from_iter(synonyms.chain(corrections).map(|it| (it.term, it)));
        let mut best = Vec::from_iter(distinct.into_values());
        best.sort_by(|a, b| b.promise.total_cmp(&a.promise));
        best.truncate(self.size);
        best.insert(0, typed);
        best
    }

    fn best_paths(&self, words: &[Vec<Candidate>], counts: &CountReader) -> Result<Vec<Path>> {
        let max_errors = match self.max_errors {
            1.0.. => self.max_errors as usize,
            fraction => ((fraction * words.len() as f32).round() as usize).max(1),
        };
        let keep_best = |paths: &mut Vec<Path>| {
            let terms = |path: &Path| {
                Vec::from_iter(words.iter().zip(&path.choices).map(|(word, &at)| word[at].term))
            };
            paths.sort_by(|a, b| {
                b.log_score.total_cmp(&a.log_score).then_with(|| terms(a).cmp(&terms(b)))
            });
            paths.truncate(self.size);
        };
        // A state is the number of corrections so far, and the choices that the next score depends on.
        let mut states = BTreeMap::from([((0, Vec::new()), vec![Path::default()])]);
        for (len, word) in (1..).zip(words) {
            let mut next = BTreeMap::<_, Vec<Path>>::new();
            for ((errors, recent), paths) in &states {
                for choice in 0..if *errors < max_errors { word.len() } else { 1 } {
                    counts.spend(paths.len() * len)?;
                    let mut recent: Vec<usize> = [&[choice], &recent[..]].concat();
                    let log_score = self.log_score(words, len, &recent, counts);
                    recent.truncate(self.gram_size - 1);
                    let longer = paths.iter().map(|path| Path {
                        choices: [&path.choices[..], &[choice]].concat(),
                        log_score: path.log_score + log_score,
                    });
                    next.entry((errors + choice.min(1), recent)).or_default().extend(longer);
                }
            }
            next.values_mut().for_each(keep_best);
            states = next;
        }
        let mut paths = states.into_values().flatten().collect();
        keep_best(&mut paths);
        Ok(paths)
    }

    /// What the last of the first `len` words adds to a score. `recent` has the choices for it and for
    /// the words before, latest first.
    fn log_score(
        &self,
        words: &[Vec<Candidate>],
        len: usize,
        recent: &[usize],
        counts: &CountReader,
    ) -> f64 {
        // Keeps a quotient finite if the generator's field lacks a word that the model's has.
        const TINY: f64 = 1e-11;
        let gram = words[..len].iter().rev().zip(recent).map(|(word, &choice)| &word[choice]);
        let gram = Vec::from_iter(gram.take(self.gram_size));
        let count = |size: usize| {
            let terms = Vec::from_iter(gram[..size].iter().rev().map(|it| it.term));
            counts.count(CountQuestion::Occurrences(self.field, terms.join(&self.separator))) as f64
        };
        let [unigrams, bigrams, trigrams] =
            [1, 2, 3].map(|size| (size <= gram.len()).then(|| count(size)));
        let length = counts.count(CountQuestion::Length(self.field)) as f64;
        // Unless it has just one segment, OpenSearch takes this for the number of distinct terms.
        let rows = counts.count(CountQuestion::Rows) as f64;
        let unigram = |alpha: f64| (alpha + unigrams.unwrap_or(0.0)) / (length + alpha * rows);
        let probability = match (self.smoothing, bigrams, trigrams) {
            (Smoothing::Laplace { alpha }, None, _) => unigram(alpha),
            (Smoothing::Laplace { alpha }, Some(two), None) => {
                (alpha + two) / (gram[1].occurrences + alpha * rows)
            }
            (Smoothing::Laplace { alpha }, Some(two), Some(three)) => {
                (alpha + three) / (two + alpha * rows)
            }
            (Smoothing::StupidBackoff { .. }, None, _) => unigram(1.0),
            (Smoothing::StupidBackoff { discount }, Some(0.0), _) => discount * unigram(1.0),
            (Smoothing::StupidBackoff { discount }, Some(two), three) => match three {
                None => two / (gram[1].occurrences + TINY),
                Some(0.0) => discount * (two / (gram[1].occurrences + TINY)),
                Some(three) => three / (two + TINY),
            },
        };
        // OpenSearch takes logarithms to the base 10, but raises e to their sum.
        libm::log10(gram[0].likelihood * probability)
    }
}

/// A generator for a word that so many rows have. The commoner the word, the commoner still must a
/// correction be.
fn for_word_with(rows: u64, mut generator: SpellChecker, counts: &CountReader) -> SpellChecker {
    let all_rows = counts.count(CountQuestion::Rows) as f32;
    if rows > 0 && generator.mode != SuggestMode::Always {
        let least = generator.min_doc_freq;
        let plateau = f64::from(if least >= 1.0 { least } else { least * all_rows }).trunc();
        let log5 = libm::log(rows as f64 - plateau) / libm::log(5.0);
        let threshold = (rows as f64 * log5 + 1.0).round();
        generator.min_doc_freq = least.max(threshold as f32);
    }
    generator
}

/// A phrase, with tags around each run of corrected words.
fn print(words: &[Vec<Candidate>], choices: &[usize], [pre, post]: [&str; 2]) -> String {
    let chosen =
        Vec::from_iter(words.iter().zip(choices).map(|(word, &at)| (word[at].term, at > 0)));
    let runs = chosen.chunk_by(|a, b| a.1 == b.1).map(|run| {
        let text = Vec::from_iter(run.iter().map(|word| word.0)).join(" ");
        if run[0].1 { format!("{pre}{text}{post}") } else { text }
    });
    Vec::from_iter(runs).join(" ")
}
