//! COPY's text and CSV formats: splitting a stream of bytes into lines and fields.

use std::borrow::Cow;

use bytes::BytesMut;

use crate::error::{Error, Result, SqlState};
use crate::syntax::{CopyFormat, CsvOptions};

const MAX_LINE_BYTES: usize = 64 << 20;

/// A field's bytes, or `None` for NULL.
pub(super) type RawField<'a> = Option<Cow<'a, [u8]>>;

/// Buffers bytes until they form a line. Each byte is examined once, however the input is split.
#[derive(Default)]
pub(super) struct LineSplitter {
    pending: BytesMut,
    /// The number of pending bytes that are known to contain no line ending.
    examined: usize,
    is_in_quotes: bool,
    /// The most that has been pending. The buffer may keep that size.
    buffer_bytes: usize,
}

impl LineSplitter {
    pub fn push(&mut self, bytes: &[u8]) -> Result<()> {
        if self.pending.len() > MAX_LINE_BYTES {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
                .because(format!("a line of COPY may have at most {MAX_LINE_BYTES} bytes")));
        }
        self.pending.extend_from_slice(bytes);
        self.buffer_bytes = self.buffer_bytes.max(self.pending.len());
        Ok(())
    }

    pub fn buffer_bytes(&self) -> usize {
        self.buffer_bytes
    }

    /// The next complete line, without its ending. The last line of the input needs no ending.
    pub fn next(&mut self, format: &CopyFormat, is_at_end: bool) -> Option<BytesMut> {
        let (length, ending) = match self.find_bare(b'\n', format.csv) {
            Some(end) => (end, 1),
            None if is_at_end && !self.pending.is_empty() => (self.pending.len(), 0),
            None => return None,
        };
        let mut line = self.pending.split_to(length + ending);
        let is_escape = |byte: &&u8| **byte == b'\\' && format.csv.is_none();
        let ends_in_bare_return = line[..length]
            .strip_suffix(b"\r")
            .is_some_and(|rest| rest.iter().rev().take_while(is_escape).count() % 2 == 0);
        line.truncate(length - usize::from(ends_in_bare_return));
        self.examined = 0;
        Some(line)
    }

    /// The next `wanted` byte that is neither quoted nor escaped.
    fn find_bare(&mut self, wanted: u8, csv: Option<CsvOptions>) -> Option<usize> {
        let (quote, escape) = csv.map_or((b'\\', b'\\'), |csv| (csv.quote, csv.escape));
        loop {
            let rest = self.pending.get(self.examined..)?;
            let Some(found) = memchr::memchr3(wanted, quote, escape, rest) else {
                self.examined = self.pending.len();
                return None;
            };
            let at = self.examined + found;
            let byte = rest[found];
            let escapes =
                byte == escape && (csv.is_none() || (self.is_in_quotes && escape != quote));
            self.examined = at + 1 + usize::from(escapes);
            if byte == wanted && !self.is_in_quotes {
                return Some(at);
            }
            self.is_in_quotes ^= byte == quote && !escapes;
        }
    }
}

/// Fails if a line has a carriage return that is neither quoted nor escaped. In the first line,
/// PostgreSQL would take that for the ending of every line.
pub(super) fn expect_no_bare_return(
    line: &[u8],
    is_first: bool,
    format: &CopyFormat,
) -> Result<()> {
    let splitter = || LineSplitter { pending: line.into(), ..LineSplitter::default() };
    if memchr::memchr(b'\r', line).is_none() || splitter().find_bare(b'\r', format.csv).is_none() {
        return Ok(());
    }
    Err(match is_first {
        true => SqlState::FEATURE_NOT_SUPPORTED.because(
            "the lines of COPY must end in a line feed, and not in a carriage return alone",
        ),
        false => bad_format("a carriage return in COPY's data must be quoted or escaped"),
    })
}

/// Takes the first field off `line`, which becomes `None` after its last.
pub(super) fn take_field<'a>(
    line: &mut Option<&'a [u8]>,
    format: &CopyFormat,
) -> Result<RawField<'a>> {
    let bytes = line.unwrap_or_default();
    let special = format.csv.map_or(b'\\', |csv| csv.quote);
    let plain = memchr::memchr2(format.delimiter, special, bytes).unwrap_or(bytes.len());
    let (field, end) = match format.csv {
        _ if bytes.get(plain) != Some(&special) => (Cow::Borrowed(&bytes[..plain]), plain),
        Some(csv) => {
            unquote(bytes, format.delimiter, csv).map(|(it, end)| (Cow::Owned(it), end))?
        }
        None => {
            let (field, end) = unescape(bytes, format.delimiter);
            (Cow::Owned(field), end)
        }
    };
    *line = bytes.get(end + 1..);
    Ok((&bytes[..end] != format.null.as_bytes()).then_some(field))
}

/// Decodes a field of the text format, and returns it with the offset of its end.
fn unescape(bytes: &[u8], delimiter: u8) -> (Vec<u8>, usize) {
    let mut field = Vec::new();
    let mut rest = bytes;
    while rest.first().is_some_and(|byte| *byte != delimiter) {
        let (byte, length) = match *rest {
            [b'\\', b'0'..=b'7', ..] => code(rest, 1, 3, 8),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => code(rest, 2, 2, 16),
            [b'\\', b'b', ..] => (0x08, 2),
            [b'\\', b'f', ..] => (0x0c, 2),
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', b'v', ..] => (0x0b, 2),
            [b'\\', other, ..] => (other, 2),
            _ => (rest[0], 1),
        };
        field.push(byte);
        rest = &rest[length..];
    }
    (field, bytes.len() - rest.len())
}

/// Decodes up to `most` digits from `start`. Returns the byte and the offset after the digits.
fn code(bytes: &[u8], start: usize, most: usize, radix: u32) -> (u8, usize) {
    let digits =
        bytes[start..].iter().take(most).map_while(|byte| char::from(*byte).to_digit(radix));
    let (code, end) = digits.fold((0, start), |(code, end), digit| (code * radix + digit, end + 1));
    (code as u8, end)
}

/// Decodes a CSV field, and returns it with the offset of its end. Quotes may open and close
/// anywhere within it.
fn unquote(
    bytes: &[u8],
    delimiter: u8,
    CsvOptions { quote, escape }: CsvOptions,
) -> Result<(Vec<u8>, usize)> {
    let mut field = Vec::new();
    let mut rest = bytes;
    let mut is_in_quotes = false;
    loop {
        match *rest {
            [] if is_in_quotes => return Err(bad_format("unterminated CSV quoted field")),
            [] => break,
            [byte, ..] if byte == delimiter && !is_in_quotes => break,
            [byte, next, ..]
                if is_in_quotes && byte == escape && [quote, escape].contains(&next) =>
            {
                field.push(next);
                rest = &rest[1..];
            }
            [byte, ..] if byte == quote => is_in_quotes = !is_in_quotes,
            [byte, ..] => field.push(byte),
        }
        rest = &rest[1..];
    }
    Ok((field, bytes.len() - rest.len()))
}

pub(super) fn bad_format(message: impl Into<String>) -> Error {
    SqlState::BAD_COPY_FILE_FORMAT.because(message)
}
