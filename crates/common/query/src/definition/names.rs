//! The names by which an index is known over HTTP: `index_name` and `aliases`.

use snapdex_schema::Result;

use crate::options::{JsonOptions, object};

/// They travel with every snapshot.
const MAX_ALIASES: usize = 64;

pub fn aliases(body: JsonOptions) -> Result<Vec<String>> {
    let mut aliases = Vec::new();
    for (name, options) in body.read("aliases", object)?.into_iter().flatten() {
        JsonOptions::in_definition("aliases", options, "is_write_index")?;
        aliases.push(checked("aliases", name)?.to_owned());
    }
    if aliases.len() > MAX_ALIASES {
        refuse!("the index has too many aliases: the limit is {MAX_ALIASES}");
    }
    Ok(aliases)
}

/// OpenSearch's rule, which keeps a name apart from endpoints, patterns and lists of names.
pub fn checked<'a>(option: &str, name: &'a str) -> Result<&'a str> {
    let is_forbidden = |it: char| {
        it.is_whitespace() || it.is_control() || it.is_uppercase() || "\\/*?\"<>|,#:".contains(it)
    };
    if ["", ".", ".."].contains(&name)
        || name.len() > 255
        || name.starts_with(['_', '-', '+'])
        || name.contains(is_forbidden)
    {
        refuse!(
            "[{option}] must have 1 to 255 bytes, no capital letter, no space and none of \
             \\/*?\"<>|,#: and must not be . or .. or begin with _, - or +"
        );
    }
    Ok(name)
}
