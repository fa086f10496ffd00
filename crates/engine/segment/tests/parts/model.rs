//! What a part must answer, worked out from its rows in the most obvious way.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use snapdex_schema::{FieldId, FieldType, Key, Mapping, Row, Value, analysis};
use snapdex_segment::{
    Doc, LengthColumn, NumericColumn, Ordinal, Part, PartReader, Postings, RangePostings,
    ReadError, TermDictionary, double_to_number,
};

use crate::rows::edges;

type ExpectedPostings = BTreeMap<Doc, Vec<u32>>;

pub fn check(part: &Part, rows: &[Row]) {
    let mapping = part.mapping();
    let reader = part.reader();
    assert_eq!((part.len() as usize, reader.len() as usize), (rows.len(), rows.len()));
    check_rows(part, rows);
    for (field, _) in mapping.iter() {
        let values: Vec<_> = rows.iter().map(|row| &row.values[field.index()]).collect();
        match mapping.field(field).kind {
            kind @ FieldType::Text => check_terms(&reader, field, kind, &values),
            kind @ FieldType::Keyword => {
                check_terms(&reader, field, kind, &values);
                check_keywords(&reader, field, kind, &values);
            }
            _ => check_numbers(reader.numbers(field), reader.bands(field), &values),
        }
    }
}

/// The order of docs in a segment.
pub fn compare(mapping: &Mapping, a: &Row, b: &Row) -> Ordering {
    let by_fields = mapping.sort.iter().map(|sort| {
        let order = match (&a.values[sort.field.index()], &b.values[sort.field.index()]) {
            (Value::Null, Value::Null) => return Ordering::Equal,
            (Value::Null, _) => return Ordering::Greater,
            (_, Value::Null) => return Ordering::Less,
            (Value::Text(a), Value::Text(b)) => a.cmp(b),
            (&Value::Double(a), &Value::Double(b)) if a.is_nan() || b.is_nan() => {
                a.is_nan().cmp(&b.is_nan())
            }
            (Value::Double(a), Value::Double(b)) => a.total_cmp(b),
            (a, b) => number(a).cmp(&number(b)),
        };
        if sort.descending { order.reverse() } else { order }
    });
    by_fields.fold(Ordering::Equal, Ordering::then).then(a.key.cmp(&b.key))
}

/// A text's words, or a keyword's distinct values.
pub fn terms_of(kind: FieldType, value: &Value) -> Vec<String> {
    let mut terms = Vec::new();
    match value {
        Value::Text(text) if kind == FieldType::Text => {
            analysis::words(text, |word| terms.push(word.to_owned()));
        }
        Value::Text(text) => terms.push(text.clone()),
        Value::Texts(texts) => terms.extend(BTreeSet::from_iter(texts.iter().flatten().cloned())),
        _ => {}
    }
    terms
}

fn number(value: &Value) -> Option<i128> {
    match *value {
        Value::Bool(flag) => Some(flag.into()),
        Value::Int(number) | Value::Date(number) => Some(number.into()),
        Value::Double(double) => Some(double_to_number(double).into()),
        Value::Decimal(number) => Some(number),
        _ => None,
    }
}

fn docs(len: usize) -> Vec<Doc> {
    (0..len as u32).map(Doc).collect()
}

fn check_rows(part: &Part, rows: &[Row]) {
    let mut by_key =
        BTreeMap::from([Key::Int(61), Key::Text("absent".into())].map(|k| (k, vec![])));
    for (doc, row) in docs(rows.len()).into_iter().zip(rows) {
        let mut expected = row.clone();
        for (value, field) in expected.values.iter_mut().zip(&part.mapping().fields) {
            if field.kind == FieldType::Text && !part.mapping().source {
                *value = Value::Null;
            }
        }
        // As text, NaN equals itself and −0 differs from 0.
        assert_eq!(format!("{:?}", part.row(doc).unwrap()), format!("{expected:?}"));
        assert_eq!(part.key(doc).unwrap(), row.key);
        by_key.entry(row.key.clone()).or_default().push(doc);
    }
    for (key, expected) in by_key {
        let mut found = Vec::new();
        part.find(&key, |doc| found.push(doc)).unwrap();
        found.sort();
        assert_eq!(found, expected, "docs of {key}");
    }
}

fn check_numbers(numbers: NumericColumn<'_>, bands: Option<RangePostings<'_>>, values: &[&Value]) {
    let docs = docs(values.len());
    let mut gathered = Vec::new();
    let expected: Vec<_> = values.iter().map(|value| number(value)).collect();
    numbers.gather(&docs, &mut gathered).unwrap();
    for (&doc, &expected) in docs.iter().zip(&expected) {
        assert_eq!(
            (numbers.get(doc).unwrap(), numbers.has(doc).unwrap()),
            (expected, expected.is_some())
        );
        let Some(expected) = expected else {
            assert!(!numbers.is_full());
            continue;
        };
        assert!(!numbers.is_narrow() || i128::from(gathered[doc.index()]) == expected);
        assert!(numbers.bounds().contains(&expected));
        assert!(numbers.zone_bounds(doc.0 / NumericColumn::ZONE_DOCS).unwrap().contains(&expected));
    }
    let is_narrow = expected.iter().flatten().all(|&number| i64::try_from(number).is_ok());
    assert_eq!(numbers.is_narrow(), is_narrow);
    for (block, expected) in (0..).zip(expected.chunks(NumericColumn::ZONE_DOCS as usize)) {
        match (expected.iter().flatten().min(), expected.iter().flatten().max()) {
            (Some(&least), Some(&most)) => {
                assert!(!is_narrow || numbers.zone_bounds(block).unwrap() == (least..=most));
            }
            _ => assert!(numbers.zone_bounds(block).unwrap().is_empty()),
        }
        let [mut least, mut most] = [Vec::new(), Vec::new()];
        numbers.zone_map().gather_least(&[block], &mut least).unwrap();
        numbers.zone_map().gather_greatest(&[block], &mut most).unwrap();
        assert!(
            !is_narrow || numbers.zone_bounds(block).unwrap() == (least[0].into()..=most[0].into())
        );
    }
    let ends: Vec<_> = expected.iter().flatten().copied().take(3).chain(edges()).collect();
    for range in ends.iter().flat_map(|&from| ends.iter().map(move |&to| from..=to)) {
        let mut fast = docs.clone();
        let mut plain = docs.clone();
        numbers.retain(&mut fast, &range).unwrap();
        plain.retain(|doc| expected[doc.index()].is_some_and(|number| range.contains(&number)));
        assert_eq!(fast, plain, "docs in {range:?}");
        if let Some(bands) = bands {
            let mut found = Vec::new();
            for band in bands.meeting(&range).unwrap() {
                let mut postings = bands.postings(band).unwrap();
                let start = found.len();
                while postings.next_block() {
                    found.extend_from_slice(postings.docs());
                }
                let own = found[start..].iter().map(|doc| expected[doc.index()].unwrap());
                assert_eq!(
                    bands.bounds(band).unwrap(),
                    own.clone().min().unwrap()..=own.max().unwrap()
                );
            }
            assert_eq!(
                bands.doc_count(bands.meeting(&range).unwrap()).unwrap(),
                found.len() as u64
            );
            found.sort();
            numbers.retain(&mut found, &range).unwrap();
            assert_eq!(found, plain, "docs of the bands that meet {range:?}");
        }
    }
}

fn check_keywords(reader: &PartReader<'_>, field: FieldId, kind: FieldType, values: &[&Value]) {
    let keywords = reader.keywords(field);
    let terms = reader.terms(field);
    let docs = docs(values.len());
    let mut gathered = Vec::new();
    let mut all = Vec::new();
    let ordinals_of = |doc| {
        let mut found = Vec::new();
        let push = |ordinal| {
            found.push(ordinal);
            Ok(())
        };
        keywords.each(doc, push).unwrap();
        found
    };
    docs.iter().for_each(|&doc| all.extend(ordinals_of(doc).into_iter().map(|it| (doc.0, it))));
    let mut owners = Vec::new();
    keywords.gather_all(&docs, &mut gathered, Some(&mut owners)).unwrap();
    let owned = owners.into_iter().zip(gathered.iter().copied());
    assert_eq!(Vec::from_iter(owned.filter(|&(_, ordinal)| ordinal != Ordinal::NULL)), all);
    keywords.gather(&docs, &mut gathered).unwrap();
    for (&doc, value) in docs.iter().zip(values) {
        let found = ordinals_of(doc);
        assert_eq!(keywords.first(doc).unwrap(), found.first().copied());
        assert_eq!(gathered[doc.index()], keywords.first(doc).unwrap().unwrap_or(Ordinal::NULL));
        let mut found: Vec<_> =
            found.into_iter().map(|ordinal| terms.text(ordinal).unwrap()).collect();
        found.sort();
        assert_eq!(found, terms_of(kind, value));
    }
}

fn check_terms(reader: &PartReader<'_>, field: FieldId, kind: FieldType, values: &[&Value]) {
    let terms = reader.terms(field);
    let lengths = reader.lengths(field);
    let mut lists = BTreeMap::<String, ExpectedPostings>::new();
    for (doc, value) in docs(values.len()).into_iter().zip(values) {
        let words = terms_of(kind, value);
        assert_eq!(lengths.get(doc).unwrap() as usize, words.len());
        assert_eq!(lengths.has(doc).unwrap(), **value != Value::Null);
        for (word, position) in words.into_iter().zip(0..) {
            let position = if kind == FieldType::Text { position } else { 0 };
            lists.entry(word).or_default().entry(doc).or_default().push(position);
        }
    }
    assert_eq!(terms.len() as usize, lists.len());
    for ((term, list), rank) in lists.iter().zip(0..) {
        let ordinal = terms.find(term).unwrap().expect("a term of some row");
        assert_eq!(terms.text(ordinal).unwrap(), *term);
        assert!(!terms.is_sorted() || ordinal == Ordinal(rank));
        assert_eq!(terms.doc_count(ordinal).unwrap() as usize, list.len());
        assert_eq!(terms.find(&format!("{term}~")).unwrap(), None);
        check_blocks(terms.postings(ordinal).unwrap(), list, lengths);
        assert_eq!(
            TermDictionary::find_all(&[(terms, "~"), (terms, term)]).unwrap()[1],
            Some(ordinal)
        );
        for stride in [1, 7, 300, 2500] {
            check_seeks(terms.postings(ordinal).unwrap(), list, stride);
        }
    }
    check_enumeration(terms, &lists.keys().map(String::as_str).collect::<Vec<_>>());
}

fn check_blocks(mut postings: Postings<'_>, list: &ExpectedPostings, lengths: LengthColumn<'_>) {
    let best = postings.best();
    let mut found = Vec::new();
    while postings.next_block() {
        let impact = postings.impact();
        let (docs, frequencies) = postings.docs_and_frequencies();
        for (&doc, &frequency) in docs.iter().zip(frequencies) {
            let shortest = if frequency > 1 { impact.shortest_repeating } else { impact.shortest };
            assert!(shortest <= lengths.get(doc).unwrap() && frequency <= impact.most_frequent);
            for mean in [1.0, 7.5, 300.0] {
                let penalty =
                    (0.25 + 0.75 * lengths.get(doc).unwrap() as f32 / mean) / frequency as f32;
                let least = [impact.best, best].map(|best| best.least_penalty(mean));
                assert!(least.iter().all(|&least| least <= penalty * (1.0 + 10.0 * f32::EPSILON)));
            }
        }
        found.extend(docs.iter().zip(frequencies).map(|(&doc, &n)| (doc, n as usize)));
        let docs = docs.to_vec();
        for place in (0..docs.len()).rev() {
            assert_eq!(positions(&mut postings, place as u8), list[&docs[place]]);
        }
    }
    assert!(postings.docs().is_empty() && !postings.next_block());
    assert_eq!(found, Vec::from_iter(list.iter().map(|(&doc, positions)| (doc, positions.len()))));
}

fn positions(postings: &mut Postings<'_>, place: u8) -> Vec<u32> {
    let positions = postings.positions().unwrap();
    let span = positions.span(place);
    positions.decode(span.clone(), &mut Vec::new())[..span.len()].to_vec()
}

fn check_locating(mut postings: Postings<'_>, list: &ExpectedPostings, stride: u32) {
    let Some(last) = postings.last().filter(|_| postings.bitmap().is_some()) else { return };
    let all = Vec::from_iter((0..last.0 + 100).step_by(stride as usize).map(Doc));
    let mut docs = &all[..];
    while let Some(&first) = docs.first() {
        let mut places = Vec::new();
        postings.locate_by_bitmap(docs, &mut places);
        if places.is_empty() {
            return assert!(first > last);
        }
        for (doc, &place) in docs.iter().zip(&places) {
            assert_eq!(positions(&mut postings, place), list.get(doc).cloned().unwrap_or_default());
        }
        // The cursor can go on in the usual way.
        if first.0 % 2 == 0 {
            let place = postings.seek(first).unwrap();
            assert_eq!(Some(&postings.docs()[place]), list.range(first..).next().map(|it| it.0));
        }
        docs = &docs[places.len()..];
    }
}

fn check_seeks(mut postings: Postings<'_>, list: &ExpectedPostings, stride: u32) {
    check_locating(postings.restart(), list, stride);
    let mut target = Doc(stride - 1);
    while let Some((&doc, expected)) = list.range(target..).next() {
        let place = postings.seek(target).expect("a doc at or after the target");
        let positions = positions(&mut postings, place as u8);
        assert_eq!((postings.docs()[place], &positions), (doc, expected));
        target = Doc(doc.0 + stride);
    }
    assert_eq!((postings.seek(target), postings.seek(target)), (None, None));
}

fn check_enumeration(terms: TermDictionary<'_>, all: &[&str]) {
    let agrees = |mut found: Vec<_>, wanted: &dyn Fn(&str) -> bool| {
        found.sort();
        assert_eq!(found, Vec::from_iter(all.iter().copied().filter(|term| wanted(term))));
    };
    let probes = ["", "a", "a\0", "same first bytes", "w1", "\u{10ffff}"];
    let probes: Vec<_> = probes.into_iter().chain(all.get(all.len() / 2).copied()).collect();
    let bounds = probes.iter().flat_map(|&end| [Bound::Included(end), Bound::Excluded(end)]);
    let bounds: Vec<_> = bounds.chain([Bound::Unbounded]).collect();
    for range in bounds.iter().flat_map(|&from| bounds.iter().map(move |&to| (from, to))) {
        let mut found = Vec::new();
        terms
            .between(range.0, range.1, |_, ordinals| {
                found.extend(ordinals.iter().map(|&ordinal| terms.text(ordinal).unwrap()));
                Ok::<_, ReadError>(())
            })
            .unwrap();
        agrees(found, &|term| RangeBounds::<str>::contains(&range, term));
    }
}
