//! A segment's file. Whatever has happened to it, a search of it fails or gives the right answer.

use std::fs;
use std::sync::{Arc, LazyLock};

use snapdex_query::Body;
use snapdex_segment::{Part, Segment, View};

use crate::Target;
use crate::sample_index::{MAPPING, VIEWS, search, temporary_path, write_segment};

const BODY: &str = r#"{"size": 99, "aggs": {"tags": {"terms": {"field": "tags"}}}, "query": {"bool":
    {"should": [{"match_phrase": {"title": "red wool"}}, {"range": {"price": {"gt": 5}}}, {"ids": {"values": [1]}}]}}}"#;

pub const TARGET: Target = Target {
    name: "segment-file",
    seeds: || {
        let (_dir, path) = temporary_path();
        write_segment(&path);
        vec![fs::read(path).expect("cannot read")]
    },
    run: |input| {
        static EXPECTED: LazyLock<Option<String>> = LazyLock::new(|| answer(VIEWS[1].clone()));
        let (_dir, path) = temporary_path();
        fs::write(&path, input).expect("cannot write");
        let segment = Segment::open(&path, MAPPING.clone()).ok()?;
        let answer = answer(View::all(Part::Segment(Arc::new(segment))))?;
        assert_eq!(Some(answer), *EXPECTED);
        Some(())
    },
};

fn answer(view: View) -> Option<String> {
    search(&Body::parse(BODY).ok()?, &[view], 0).ok()
}
