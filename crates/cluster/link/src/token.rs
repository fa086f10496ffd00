//! The secret that names a snapshot.

use std::fmt;

use serde::{Deserialize, Serialize};
use snapdex_protocol::map::KeyHash;
use snapdex_protocol::to_database::{TOKEN_BYTES, token_is_not_open};
use snapdex_schema::{Error, ErrorKind, Result};

const TAG_MASK: u128 = (1 << 48) - 1;

/// 128 random bits that name an open snapshot. They say nothing of it, so they cannot be forged.
///
/// In the pin of a scoped key, 48 of them are the key's tag instead. Wherever the pin is kept or
/// inherited, it can then be found when that key is revoked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(u128);

impl Token {
    /// Generates a new token.
    pub fn random() -> Result<Token> {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).map_err(|error| {
            ErrorKind::Unavailable.because(format!("the system has no random numbers: {error}"))
        })?;
        Ok(Token(u128::from_le_bytes(bytes)))
    }

    pub(crate) fn tagged(self, key: KeyHash) -> Token {
        Token(self.0 & !TAG_MASK | Token::tag_of(key))
    }

    pub(crate) fn tag(self) -> u128 {
        self.0 & TAG_MASK
    }

    pub(crate) fn tag_of(key: KeyHash) -> u128 {
        u128::from_le_bytes(*key.0.first_chunk().expect("a hash has 32 bytes")) & TAG_MASK
    }

    /// The token that is written exactly as `text`.
    pub fn parse(text: &str) -> Option<Token> {
        u128::from_str_radix(text, 16).ok().map(Token).filter(|token| token.to_string() == text)
    }

    /// The error for a token that is not open. It is the same whatever the reason.
    pub fn not_open_error() -> Error {
        token_is_not_open()
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:0TOKEN_BYTES$x}", self.0)
    }
}
