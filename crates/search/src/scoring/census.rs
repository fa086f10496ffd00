//! How many visible docs of a part have a word.
//!
//! Running a common word's postings past the view costs more than all the rest of a search that
//! merely requires it. But such a word is also asked about often, and few docs have changed since
//! the last time. So its count is kept with the view's [`Moment`], and only those docs are looked up.

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Moment, Postings, View};

use crate::cache::Cache;
use crate::matching::{Compiler, Cursor};

/// Looking up a doc that has changed costs about as much as counting so many.
const DOCS_A_CHANGE: u32 = 96;
/// A note is worth its room only if at least so many changes could be looked up.
const LEAST_CHANGES: u64 = 8;

struct Note {
    field: FieldId,
    word: Box<str>,
    moment: Moment,
    count: u64,
}

pub(super) fn visible_docs(
    part: Compiler,
    (field, word): (FieldId, &str),
    view: &View,
    cache: Cache,
) -> Result<u64> {
    let Some(postings) = part.postings(field, word) else { return Ok(0) };
    let docs = u64::from(postings.len());
    if view.count() == u64::from(part.reader.len()) {
        return Ok(docs);
    }
    let place = |moment: Moment| cache.place((moment.tree(), field, word), docs / LEAST_CHANGES);
    let kept = view.moment().and_then(|moment| Some((moment, place(moment)?)));
    let fits = |note: &Note| note.field == field && *note.word == *word;
    let note = kept.as_ref().and_then(|(_, place)| place.find(fits));
    let count = match note.as_ref().and_then(|note| corrected(note, &postings, view)) {
        Some(count) => count,
        None => {
            part.deadline.spend(docs as usize / 4)?;
            view.count_among(postings)
        }
    };
    if let Some((moment, place)) = kept
        && note.is_none_or(|note| note.moment != moment)
    {
        place.keep(Note { field, word: word.into(), moment, count }, word.len());
    }
    Ok(count)
}

/// The count in this view, unless too much has changed since the note.
fn corrected(note: &Note, postings: &Postings, view: &View) -> Option<u64> {
    let mut changed = view.changes_since(note.moment, (postings.len() / DOCS_A_CHANGE) as usize)?;
    Cursor::new(postings.restart()).retain(&mut changed);
    let shown = changed.iter().filter(|&&doc| view.contains(doc)).count() as u64;
    Some(note.count + 2 * shown - changed.len() as u64)
}
