//! Pins the formats of members' messages and of stored data.
//!
//! Postcard writes fields and variants by their positions, so a type's declaration is its format.
//! This reads the declarations from the source, and compares them with the golden file of the present
//! version. It does not see codecs that are written by hand, such as those of a segment's sections.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
/// Any type that is not sent counts as stored. These are both.
const SENT_AND_STORED: &str = "ChangeBatch ClusterMap FeedRecord IndexDefinition";

#[derive(Default)]
struct Source {
    /// The serialisable types by name, with a line for each field or variant.
    types: BTreeMap<String, BTreeSet<String>>,
    aliases: BTreeMap<String, String>,
    /// The requests and one-way messages, with their numbers.
    methods: BTreeSet<String>,
}

impl Source {
    fn read() -> Source {
        let mut source = Source::default();
        let mut paths = vec![path("crates"), path("postgres/src")];
        while let Some(path) = paths.pop() {
            // The command line prints JSON, and a backend talks only to a relay of the same build.
            let skipped = ["tests", "tests.rs", "examples", "cli", "postgres/src/wire.rs"];
            if skipped.iter().any(|name| path.ends_with(name)) {
                continue;
            }
            if path.is_dir() {
                paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            } else if path.extension().is_some_and(|it| it == "rs") {
                source.add(&fs::read_to_string(path).unwrap());
            }
        }
        source
    }

    /// This relies on rustfmt, which indents all of an item but its first and last lines.
    fn add(&mut self, text: &str) {
        let mut item = String::new();
        for line in text.lines().filter(|it| !it.is_empty() && !it.trim().starts_with("//")) {
            item += &line.replace("pub(crate) ", "").replace("pub(super) ", "").replace("pub ", "");
            item.push('\n');
            if !line.starts_with(' ') && line.ends_with(['}', ';']) {
                self.add_item(std::mem::take(&mut item));
            }
        }
    }

    fn add_item(&mut self, item: String) {
        if item.starts_with("requests!") || item.starts_with("impl Message for") {
            self.methods.insert(item);
        } else if item.starts_with("type ") {
            let name = words(&item).nth(1).unwrap().into();
            *self.aliases.entry(name).or_default() += &item;
        } else if let Some((derives, declaration)) = item.split_once(")]\n")
            && derives.starts_with("#[derive(")
            && ["Serialize", "Deserialize"].iter().all(|name| derives.contains(name))
        {
            let name = words(declaration).skip_while(|it| !["struct", "enum"].contains(it)).nth(1);
            self.types.entry(name.unwrap().into()).or_default().insert(declaration.into());
        }
    }

    /// The declarations of the types that these texts name, and of all the types within those.
    fn named_by<'a>(&'a self, texts: impl IntoIterator<Item = &'a str>) -> BTreeSet<&'a str> {
        let mut found = BTreeSet::new();
        let mut unread = Vec::from_iter(texts);
        while let Some(text) = unread.pop() {
            // Every crate has an alias called `Result`, for errors that are not sent.
            let aliased =
                words(text).filter(|&it| it != "Result").filter_map(|it| self.aliases.get(it));
            let names = words(text).chain(aliased.flat_map(|alias| words(alias)));
            let named = names.filter_map(|name| self.types.get(name)).flatten();
            unread.extend(named.map(String::as_str).filter(|&it| found.insert(it)));
        }
        found
    }

    fn sent(&self) -> BTreeSet<&str> {
        let methods = self.methods.iter().map(String::as_str);
        methods.clone().chain(self.named_by(methods)).collect()
    }

    fn stored(&self) -> BTreeSet<&str> {
        let sent = self.sent();
        let all = self.types.values().flatten().map(String::as_str);
        self.named_by(all.filter(|it| !sent.contains(it)).chain([SENT_AND_STORED]))
    }
}

fn path(relative: &str) -> PathBuf {
    Path::new(ROOT).join(relative)
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

/// Compares `items` with the golden file for the last number in a constant of the protocol's crate.
fn assert_pinned(kind: &str, file: &str, constant: &str, items: BTreeSet<&str>, advice: &str) {
    let text = fs::read_to_string(path("crates/common/protocol/src").join(file)).unwrap();
    let line = text.lines().find(|line| line.contains(&format!("const {constant}:"))).unwrap();
    let version = words(line).last().unwrap();
    let golden = path(&format!("tests/formats/{kind}-{version}.txt"));
    let present = Vec::from_iter(items).join("\n");
    if std::env::var_os("UPDATE_GOLDENFILES").is_some() {
        fs::write(&golden, &present).unwrap();
    }
    let pinned = fs::read_to_string(&golden).unwrap_or_default();
    let only_in = |one: &str, other: &str| {
        Vec::from_iter(one.split("\n\n").filter(|item| !other.contains(item))).join("\n")
    };
    assert!(
        present == pinned,
        "This differs from {kind}-{version}.txt.\n\nIt was:\n{}\n\nIt is:\n{}\n\n\
         If version {version} has been released, and its bytes change, raise {constant} in {file}, \
         and {advice}. In any case, record the result:\n\
         UPDATE_GOLDENFILES=1 cargo test -p snapdex-tests --test formats",
        only_in(&pinned, &present),
        only_in(&present, &pinned),
    );
}

#[test]
fn messages_change_only_with_the_version_of_the_protocol() {
    let advice = "keep an earlier version in its range only if members still speak it";
    let source = Source::read();
    assert_pinned("protocol", "transport/handshake.rs", "PROTOCOL_VERSIONS", source.sent(), advice);
}

#[test]
fn stored_data_changes_only_with_its_format() {
    let advice = "migrate the old bytes on opening, as the modules called format7 do";
    assert_pinned("stored", "data_folder.rs", "FORMAT", Source::read().stored(), advice);
}
