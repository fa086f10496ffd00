//! What counts as white space in the text of a value.

/// Unlike Rust, PostgreSQL takes a vertical tab for white space.
pub(super) fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || c == '\x0b'
}
