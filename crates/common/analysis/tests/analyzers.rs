//! What analysers make of texts, and what they refuse. `tests/opensearch` compares many more with a
//! real OpenSearch.

use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value, json};
use snapdex_analysis::{Analysis, Analyzer, TokenCounts, graph};

fn custom(definition: Value) -> Analyzer {
    Analysis::default().custom(&definition).unwrap()
}

fn filtered(filters: Value) -> Analyzer {
    custom(json!({"tokenizer": "whitespace", "filter": filters}))
}

/// Each term with its position.
fn placed(analyzer: &Analyzer, texts: &[&str]) -> String {
    let mut terms = Vec::new();
    analyzer.each_term(texts.iter().copied(), 100, |term, at| terms.push(format!("{term}@{at}")));
    terms.join(" ")
}

fn refusal(settings: Value) -> String {
    Analysis::new(&settings).unwrap_err().to_string()
}

#[test]
fn languages_drop_stop_words_and_stem() {
    let analysis = Analysis::default();
    for (language, text, expected) in [
        ("english", "The dog's Boots were generously running", "dog@1 boot@2 were@3 gener@4 run@5"),
        ("snowball", "generously", "generous@0"),
        ("french", "L'avion et les chevaux", "avion@0 cheval@3"),
        ("german", "Die Häuser, Haeuser und Straßen", "haus@1 haus@2 strass@4"),
        ("spanish", "las luces rojas", "luz@1 roj@2"),
        ("russian", "и красные ботинки", "красн@1 ботинк@2"),
        ("turkish", "Irmak'ta", "ırmak@0"),
        ("cjk", "東京都 ｶﾞｽ", "東京@0 京都@1 ガス@2"),
    ] {
        assert_eq!(placed(analysis.analyzer(language).unwrap(), &[text]), expected, "{language}");
    }
}

#[test]
fn a_stop_word_at_the_end_of_a_value_widens_the_gap_after_it() {
    assert_eq!(placed(&filtered(json!("stop")), &["x the", "y"]), "x@0 y@102");
}

#[test]
fn stacked_tokens_are_not_part_of_a_rows_length() {
    let counts = filtered(json!("edge_ngram")).each_term(["red hat"], 100, |_, _| ());
    assert_eq!(counts, TokenCounts { all: 4, length: 2 });
}

#[test]
fn offsets_are_those_of_the_text_before_its_character_filters() {
    let mapping = json!({"type": "mapping", "mappings": ["& => and"]});
    let analyzer = custom(json!({"tokenizer": "standard", "char_filter": ["html_strip", mapping]}));
    let tokens = analyzer.tokens(&["👍<p>caf&eacute; &amp; b</p>"], 10).unwrap();
    let found: Vec<_> = tokens.iter().map(|it| (it.term.as_str(), it.offsets.clone())).collect();
    assert_eq!(found, [("👍", 0..2), ("café", 5..16), ("and", 17..22), ("b", 23..24)]);
}

#[test]
fn a_synonym_of_several_words_is_a_path_of_its_own() {
    let analyzer = filtered(json!([{"type": "synonym_graph", "synonyms": ["ny, new york"]}]));
    let tokens = analyzer.tokens(&["ny hotel"], 10).unwrap();
    assert!(analyzer.is_graph(&tokens));
    let paths: Vec<_> = graph::steps(&tokens, 10).unwrap().into_iter().map(|it| it.paths).collect();
    let first = vec![vec![("new", 1), ("york", 1)], vec![("ny", 1)]];
    assert_eq!(paths, [first, vec![vec![("hotel", 1)]]]);
}

#[test]
fn a_graph_with_very_many_paths_is_refused() {
    let analyzer = filtered(json!([]));
    let mut tokens = analyzer.tokens(&[&"a ".repeat(200)], 1000).unwrap();
    for (place, token) in tokens.iter_mut().enumerate() {
        token.increment = u32::from(place % 2 == 0);
        token.length = 2 - token.increment;
    }
    assert!(graph::steps(&tokens, 1024).unwrap_err().to_string().contains("more than 1024"));
}

#[test]
fn what_is_not_supported_is_refused_by_name() {
    for (section, definition, named) in [
        ("analyzer", json!({"type": "czech"}), "[czech]"),
        ("analyzer", json!({"tokenizer": "icu_tokenizer"}), "[icu_tokenizer]"),
        ("analyzer", json!({"tokenizer": "standard", "filter": ["kstem"]}), "[kstem]"),
        ("analyzer", json!({"tokenizer": "standard", "filter": ["shingle", "rules"]}), "[rules]"),
        ("filter", json!({"type": "stemmer", "language": "greek"}), "[greek]"),
        ("filter", json!({"type": "stop", "stopwords": "_thai_"}), "[_thai_]"),
        ("filter", json!({"type": "synonym", "synonyms_path": "a.txt"}), "[synonyms_path]"),
        ("filter", json!({"type": "ngram", "min_grams": 2}), "[min_grams]"),
        ("filter", json!({"type": "ngram", "min_gram": 3}), "[max_gram]"),
        ("tokenizer", json!({"type": "pattern", "pattern": "(?<=a)b"}), "look-around"),
        ("tokenizer", json!({"type": "pattern", "pattern": "a++"}), "possessive"),
        ("tokenizer", json!({"type": "pattern", "pattern": r"(\p{L}{99}){99}"}), "size limit"),
        ("normalizer", json!({"filter": ["porter_stem"]}), "[porter_stem]"),
    ] {
        let mut settings = json!({"filter": {"rules": {"type": "synonym", "synonyms": ["a, b"]}}});
        settings[section]["mine"] = definition;
        assert!(refusal(settings.clone()).contains(named), "{}", refusal(settings));
    }
}

#[test]
fn an_analyser_that_could_multiply_a_text_too_much_is_refused() {
    let grams = json!({"type": "ngram", "min_gram": 1, "max_gram": 50});
    let widest = json!({"type": "shingle", "max_shingle_size": i32::MAX});
    let doubling = json!({"type": "pattern_replace", "pattern": ".", "replacement": "$0$0"});
    for (option, filters) in [
        ("filter", json!([grams, grams])),
        ("filter", json!([widest])),
        ("char_filter", json!(vec![doubling; 10])),
    ] {
        let settings = json!({"analyzer": {"mine": {"tokenizer": "keyword", option: filters}}});
        assert!(refusal(settings).contains("times as long"));
    }
    let error = filtered(json!([grams])).tokens(&[&"a".repeat(20_000)], 10).unwrap_err();
    assert!(error.to_string().contains("the limit for its analyser"));
}

#[test]
fn settings_are_stored_as_they_were_given() {
    let analysis = Analysis::new(&json!({"analyzer": {"default": {"type": "english"}}})).unwrap();
    let read: Analysis = serde_json::from_value(json!(analysis)).unwrap();
    assert_eq!(read, analysis);
    assert_eq!(placed(read.analyzer("default").unwrap(), &["boots"]), "boot@0");
}

/// Each would take hours if its time were quadratic.
#[test]
fn long_runs_of_broken_markup_are_stripped() {
    let analyzer = custom(json!({"tokenizer": "letter", "char_filter": "html_strip"}));
    for piece in ["<?&", r#"<a " x=""#] {
        let text = format!("{}<><p>end", piece.repeat(300_000));
        assert!(placed(&analyzer, &[&text]).rsplit(' ').next().unwrap().starts_with("end@"));
    }
}

fn any_filter() -> impl Strategy<Value = Value> {
    let named = "lowercase uppercase asciifolding cjk_width german_normalization apostrophe reverse \
        trim elision stop unique keyword_repeat ngram edge_ngram shingle cjk_bigram word_delimiter \
        word_delimiter_graph flatten_graph flatten_graph flatten_graph";
    let stemmers = "arabic armenian basque catalan danish dutch english estonian finnish french \
        german hungarian irish italian lithuanian norwegian portuguese romanian russian spanish \
        swedish turkish porter2 minimal_english minimal_french light_french light_german \
        light_italian light_portuguese light_spanish";
    let rules = ["a, b c", "a b => e, d a e", "c a, b"];
    let defined = vec![
        json!({"type": "synonym", "synonyms": rules, "lenient": true}),
        json!({"type": "synonym_graph", "synonyms": rules, "lenient": true}),
        json!({"type": "word_delimiter", "catenate_all": true, "catenate_words": true}),
        json!({"type": "word_delimiter_graph", "catenate_numbers": true, "preserve_original": true}),
        json!({"type": "length", "min": 2}),
        json!({"type": "truncate", "length": 1}),
        json!({"type": "pattern_replace", "pattern": "a*", "replacement": ""}),
    ];
    prop_oneof![
        3 => select(Vec::from_iter(named.split(' '))).prop_map(Value::from),
        1 => select(Vec::from_iter(stemmers.split(' ')))
            .prop_map(|language| json!({"type": "stemmer", "language": language})),
        3 => select(defined),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, ..ProptestConfig::default() })]

    /// A panic would stop a shard at a row that has already committed.
    #[test]
    fn no_analyser_fails_on_any_text(
        tokenizer in select(vec!["standard", "whitespace", "keyword", "ngram"]),
        filters in proptest::collection::vec(any_filter(), 0..6),
        text in "([abc] |the |[a-eA1'è<>&;-]{1,5}|[\\p{Greek}\\p{Han}\\p{Cyrillic}👍]|\\PC| ){0,16}",
    ) {
        let parts = json!({"char_filter": "html_strip", "tokenizer": tokenizer, "filter": filters});
        let Ok(analyzer) = Analysis::default().custom(&parts) else { return Ok(()) };
        let mut positions = Vec::new();
        let counts = analyzer.each_term([text.as_str(); 2], 0, |_, at| positions.push(at));
        prop_assert!(positions.is_sorted());
        positions.dedup();
        prop_assert_eq!(counts.length as usize, positions.len());
        prop_assert!(analyzer.stacks() || counts.all == counts.length);
        if let Ok(tokens) = analyzer.tokens(&[&text], 1000) {
            let _ = graph::steps(&tokens, 1000);
        }
    }
}

#[test]
fn bigrams_reach_across_stacked_shingles() {
    let analyzer = custom(json!({"tokenizer": "standard", "filter": ["shingle", "cjk_bigram"]}));
    assert_eq!(placed(&analyzer, &["東京都"]), "東@0 東 京@0 京 都@0 京都@1");
}
