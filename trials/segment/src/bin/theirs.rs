//! `theirs ROWS DIR`: the same rows and the same search, on one tantivy segment.
//!
//! The search uses tantivy's blocks and columns directly, with no collector or aggregation code.

use std::hint::black_box;
use std::path::PathBuf;

use segment_trials::*;
use snapdex_larkspur::{Catalogue, Random, table};
use snapdex_schema::{FieldType, Key, Value};
use tantivy::indexer::NoMergePolicy;
use tantivy::schema::{FAST, INDEXED, IndexRecordOption, STORED, STRING, Schema, TEXT};
use tantivy::{Index, IndexSettings, IndexSortByField, IndexWriter, Order, TantivyDocument, Term};

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let (len, dir) = (args[1].parse::<i64>().unwrap(), PathBuf::from(&args[2]));
    let (catalogue, mapping) = (Catalogue::new(1, len as u64), table::mapping());
    let mut schema = Schema::builder();
    let id = schema.add_i64_field("id", INDEXED | FAST);
    // As in ours, only text is stored, and only the id and the wide integers are indexed.
    let fields = Vec::from_iter(mapping.fields.iter().map(|field| match field.kind {
        FieldType::Text => schema.add_text_field(&field.name, TEXT | STORED),
        FieldType::Keyword { .. } => schema.add_text_field(&field.name, STRING | FAST),
        FieldType::Long => schema.add_i64_field(&field.name, INDEXED | FAST),
        _ => schema.add_i64_field(&field.name, FAST),
    }));
    let per_row = |seconds: f64| seconds * 1e6 / len as f64;
    if !dir.exists() {
        std::fs::create_dir_all(&dir).unwrap();
        let sort = IndexSortByField { field: "category".into(), order: Order::Asc };
        let settings = IndexSettings { sort_by_field: Some(sort), ..Default::default() };
        let index =
            Index::builder().schema(schema.build()).settings(settings).create_in_dir(&dir).unwrap();
        let mut writer: IndexWriter = index.writer_with_num_threads(1, 1 << 30).unwrap();
        writer.set_merge_policy(Box::new(NoMergePolicy));
        let (mut add, mut merge) = (0.0, 0.0);
        for first in (1..=len).step_by(100_000) {
            let docs =
                Vec::from_iter(rows(&catalogue, first..first + 100_000).into_iter().map(|row| {
                    let (mut doc, Key::Int(key)) = (TantivyDocument::new(), row.key) else {
                        panic!()
                    };
                    doc.add_i64(id, key);
                    for (&field, value) in fields.iter().zip(row.values) {
                        match value {
                            Value::Int(number) | Value::Date(number) => doc.add_i64(field, number),
                            Value::Text(text) => doc.add_text(field, text),
                            Value::Texts(all) => {
                                all.iter().flatten().for_each(|text| doc.add_text(field, text))
                            }
                            _ => {}
                        }
                    }
                    doc
                }));
            add += seconds(|| {
                docs.into_iter().for_each(|doc| _ = writer.add_document(doc).unwrap());
                writer.commit().unwrap();
            })
            .1;
        }
        let ids = index.searchable_segment_ids().unwrap();
        if ids.len() > 10 {
            merge =
                seconds(|| ids.chunks(10).for_each(|ids| _ = writer.merge(ids).wait().unwrap())).1;
        }
        let cpu = cpu_seconds();
        let last =
            seconds(|| writer.merge(&index.searchable_segment_ids().unwrap()).wait().unwrap()).1;
        let [add, merge, last, cpu] = [add, merge, last, cpu_seconds() - cpu].map(per_row);
        println!(
            "µs a row: add and commit {add:.2}, merge {merge:.2}, last merge {last:.2} (CPU {cpu:.2})"
        );
        writer.garbage_collect_files().wait().unwrap();
    }
    let files = std::fs::read_dir(&dir).unwrap().map(Result::unwrap);
    let sizes = Vec::from_iter(
        files.map(|file| (file.path(), file.metadata().unwrap().len() as f64 / len as f64)),
    );
    for (path, size) in sizes.iter().filter(|file| file.1 > 0.05) {
        print!("{:?} {size:.1}, ", path.extension().unwrap());
    }
    println!("{:.1} bytes a row", sizes.iter().map(|file| file.1).sum::<f64>());

    let searcher = Index::open_in_dir(&dir).unwrap().reader().unwrap().searcher();
    let [segment] = searcher.segment_readers() else { panic!("not one segment") };
    let (columns, title) = (segment.fast_fields(), fields[TITLE.index()]);
    let (keys, mut visible) = (columns.i64("id").unwrap(), vec![0u64; len as usize / 64 + 1]);
    for doc in 0..len as u32 {
        visible[doc as usize / 64] |= u64::from(is_visible(keys.first(doc).unwrap())) << (doc % 64);
    }
    let facets = FACETS.map(|field| columns.str(&mapping.field(field).name).unwrap().unwrap());
    let (prices, norms) =
        (columns.i64("price").unwrap(), segment.get_fieldnorms_reader(title).unwrap());
    let (terms, words, mut tally) =
        (segment.inverted_index(title).unwrap(), words(&catalogue, 2000), Tally::new());
    let (mut docs, mut frequencies, mut ordinals, mut numbers) =
        ([0; 128], [0; 128], [0; 128], [0; 128]);
    let took = micros(&words, |word| {
        let term = Term::from_field_text(title, word);
        let Some(mut postings) =
            terms.read_block_postings(&term, IndexRecordOption::WithFreqs).unwrap()
        else {
            return;
        };
        while !postings.docs().is_empty() {
            let mut len = 0;
            for (&doc, &frequency) in postings.docs().iter().zip(postings.freqs()) {
                (docs[len], frequencies[len]) = (doc, frequency);
                len += (visible[doc as usize / 64] >> (doc % 64) & 1) as usize;
            }
            let docs = &docs[..len];
            tally.matches += len as u64;
            docs.iter().zip(frequencies).for_each(|(&doc, n)| tally.score(n, norms.fieldnorm(doc)));
            for (facet, counts) in facets.iter().zip(&mut tally.counts) {
                facet.ords().values.get_vals(docs, &mut ordinals[..len]);
                ordinals[..len].iter().for_each(|&ordinal| counts[ordinal as usize] += 1);
            }
            prices.values.get_vals(docs, &mut numbers[..len]);
            numbers[..len].iter().for_each(|&price| tally.price(price));
            postings.advance();
        }
    });
    println!("search {took:.0} µs, {} matches, bands {:?}", tally.matches / 10_000, tally.bands);
    black_box(&tally.best);
    let info = |word: &String| terms.get_term_info(&Term::from_field_text(title, word));
    println!("term {:.2} µs", micros(&words, |word| _ = black_box(info(word))));
    let mut random = Random::new(3);
    let ids: Vec<_> = (0..200_000).map(|_| random.below(len as u64) as i64 + 1).collect();
    let store = segment.get_store_reader(100).unwrap();
    let took =
        micros(&ids[..20_000], |&id| _ = black_box(store.get::<TantivyDocument>(id as u32 - 1)));
    let (mut text, brands) = (String::new(), &facets[1]);
    let brand = micros(&ids[..20_000], |&id| {
        _ = brands.ord_to_str(brands.ords().first(id as u32 - 1).unwrap(), &mut text)
    });
    println!("stored title {took:.2} µs, a brand from its column {brand:.2} µs");
    let by_key = segment.inverted_index(id).unwrap();
    let find =
        |key| by_key.read_block_postings(&Term::from_field_i64(id, key), IndexRecordOption::Basic);
    println!("key hit {:.3} µs", micros(&ids, |&key| _ = black_box(find(key))));
}
