//! The snapshot tokens that one transaction has issued.
//!
//! What a statement sees depends only on its snapshot's position and on the last command that
//! changed anything. Those two values identify a token. The command also determines which rollbacks
//! close it.

use std::collections::BTreeMap;
use std::sync::Arc;

use snapdex_link::Token;
use snapdex_rows::{CommandId, Position, Result};
use snapdex_schema::ErrorKind;

use crate::leader::{ExportedSnapshot, Leader};

const MAX_TOKENS: usize = 100_000;
/// A token's entries in the maps of tokens and of open snapshots.
const TOKEN_OVERHEAD_BYTES: usize = 512;

/// One transaction's tokens. Dropping it closes them.
pub struct TransactionTokens {
    leader: Arc<Leader>,
    /// Each token, and the memory that it uses.
    tokens: BTreeMap<(Option<CommandId>, Position), (Token, usize)>,
    size_bytes: usize,
}

impl TransactionTokens {
    pub fn new(leader: Arc<Leader>) -> TransactionTokens {
        TransactionTokens { leader, tokens: BTreeMap::new(), size_bytes: 0 }
    }

    /// The approximate memory that the open tokens use.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The token for `export`, which includes the commands up to `last_change`, and has allocated
    /// `export_bytes`.
    pub fn token(
        &mut self,
        last_change: Option<CommandId>,
        export: ExportedSnapshot,
        export_bytes: usize,
    ) -> Result<Token> {
        let view = (last_change, export.snapshot.position());
        if let Some((token, _)) = self.tokens.get(&view) {
            return Ok(*token);
        }
        if self.tokens.len() >= MAX_TOKENS {
            let reason = format!("a transaction may hold {MAX_TOKENS} snapshot tokens; end it");
            return Err(ErrorKind::Overloaded.because(reason).into());
        }
        let token = Token::random()?;
        let bytes = TOKEN_OVERHEAD_BYTES + export_bytes;
        self.tokens.insert(view, (token, bytes));
        self.size_bytes += bytes;
        self.leader.exports.lock().insert(token, export);
        Ok(token)
    }

    /// Closes the tokens that include a change by command `first` or a later one. `None` closes
    /// all.
    pub fn close_from(&mut self, first: Option<CommandId>) {
        for (token, bytes) in self.tokens.split_off(&(first, Position(0))).into_values() {
            self.leader.exports.lock().remove(&token);
            self.size_bytes -= bytes;
        }
    }
}

impl Drop for TransactionTokens {
    fn drop(&mut self) {
        self.close_from(None);
    }
}
