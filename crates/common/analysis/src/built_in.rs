//! The built-in analysers, each as the definition of a custom one.

use serde_json::{Value, json};

use crate::Result;
use crate::options::Options;

/// The analysers that need no definition, other than [`SNOWBALL_LANGUAGES`].
pub const OTHERS: &str = "standard simple whitespace keyword stop pattern snowball cjk arabic \
    catalan dutch english french german italian portuguese romanian spanish turkish";

/// The languages whose analysers only lower the case, remove stop words and call Snowball.
pub const SNOWBALL_LANGUAGES: &str =
    "armenian basque danish estonian finnish hungarian lithuanian norwegian russian swedish";

const CATALAN_ARTICLES: &str = "d,l,m,n,s,t";
const ITALIAN_ARTICLES: &str =
    "c,l,all,dall,dell,nell,sull,coll,pell,gl,agl,dagl,degl,negl,sugl,un,m,t,s,v,d";
const DUTCH_STEMS: &str = "fiets=>fiets,bromfiets=>bromfiets,ei=>eier,kind=>kinder";

/// The `tokenizer` and `filter` of the analyser of this type.
pub fn definition(kind: &str, options: &Options) -> Result<Value> {
    let stop = |default: &str| {
        let words = options.get("stopwords").cloned().unwrap_or(format!("_{default}_").into());
        json!({"type": "stop", "stopwords": words})
    };
    let (tokenizer, filters) = match kind {
        "standard" => {
            let length = options.get("max_token_length");
            (json!({"type": kind, "max_token_length": length}), json!(["lowercase", stop("none")]))
        }
        "simple" => (json!("lowercase"), json!([])),
        "whitespace" | "keyword" => (json!(kind), json!([])),
        "stop" => (json!("lowercase"), json!([stop("english")])),
        "pattern" => {
            let (pattern, flags) = (options.get("pattern"), options.get("flags"));
            let mut filters =
                Vec::from_iter(options.flag("lowercase", true)?.then_some(json!("lowercase")));
            filters.push(stop("none"));
            (json!({"type": kind, "pattern": pattern, "flags": flags}), filters.into())
        }
        "cjk" => (json!("standard"), json!(["cjk_width", "lowercase", "cjk_bigram", stop(kind)])),
        "snowball" => {
            if options.text("language")?.is_some_and(|language| language != "English") {
                refuse!("[{}] supports [language] only as [English]; use the filter", options.name);
            }
            let filters =
                json!([stemmer("possessive_english"), "lowercase", stop("english"), kind]);
            (json!("standard"), filters)
        }
        _ => {
            let Some((mut filters, stemming)) = language(kind, stop(kind)) else {
                refuse!("the analyzer [{kind}] is not defined, or not supported")
            };
            let excluded = options.get("stem_exclusion");
            filters.extend(excluded.map(|it| json!({"type": "keyword_marker", "keywords": it})));
            filters.extend(stemming);
            (json!("standard"), filters.into())
        }
    };
    Ok(json!({"tokenizer": tokenizer, "filter": filters}))
}

fn stemmer(language: &str) -> Value {
    json!({"type": "stemmer", "language": language})
}

/// A language's filters: those before the words of `stem_exclusion` are marked, and those after.
fn language(name: &str, stop: Value) -> Option<(Vec<Value>, Vec<Value>)> {
    let lower = json!("lowercase");
    let elision =
        |articles| json!({"type": "elision", "articles": articles, "articles_case": true});
    let own = stemmer(name);
    let light = stemmer(&format!("light_{name}"));
    Some(match name {
        "arabic" => {
            (vec![lower, json!("decimal_digit"), stop, json!("arabic_normalization")], vec![own])
        }
        "catalan" => (vec![elision(CATALAN_ARTICLES), lower, stop], vec![own]),
        "dutch" => (
            vec![lower, stop],
            vec![json!({"type": "stemmer_override", "rules": DUTCH_STEMS}), own],
        ),
        "english" => (vec![stemmer("possessive_english"), lower, stop], vec![own]),
        "french" => (vec![json!("elision"), lower, stop], vec![light]),
        "german" => (vec![lower, stop], vec![json!("german_normalization"), light]),
        "italian" => (vec![elision(ITALIAN_ARTICLES), lower, stop], vec![light]),
        "portuguese" | "spanish" => (vec![lower, stop], vec![light]),
        "romanian" => (vec![lower, stop, json!("romanian_normalization")], vec![own]),
        "turkish" => {
            let lower = json!({"type": "lowercase", "language": name});
            (vec![json!("apostrophe"), lower, stop], vec![own])
        }
        _ if SNOWBALL_LANGUAGES.split(' ').any(|it| it == name) => (vec![lower, stop], vec![own]),
        _ => return None,
    })
}
