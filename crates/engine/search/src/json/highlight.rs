//! A hit's `highlight`.

use snapdex_highlight::Highlighter;

use super::size_guard::SizeGuard;
use crate::json_writer::JsonWriter;

/// Adds the member to a hit, unless no field has a fragment.
pub(super) fn write_highlight(
    json: &mut JsonWriter,
    fetched: &str,
    highlighter: &Highlighter,
    guard: &SizeGuard,
) {
    let fields = guard.run(json.size_bytes(), |check| highlighter.fragments(fetched, check));
    let Some(fields) = fields.filter(|fields| !fields.is_empty()) else { return };
    json.name("highlight").object(|json| {
        for (name, fragments) in fields {
            json.name(name).array(|json| fragments.iter().for_each(|it| json.string(it)));
        }
    });
}
