//! Keeps tokens, and the uncommitted rows in them, from other readers of logical messages.
//!
//! PostgreSQL has no cipher without an extension, but it has SHA-256, so `snapdex.encrypt` uses that in
//! counter mode. A message is a random nonce, and then its text combined by exclusive or with the blocks
//! `SHA-256(SHA-256(key ‖ nonce) ‖ counter)`. All these inputs have fixed lengths.

use anyhow::{Context, Result};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

use crate::login::Session;

const NONCE_BYTES: usize = 16;

const ENSURE_KEY: &str = "DO $$ BEGIN
    IF NOT (SELECT relispopulated FROM pg_class WHERE oid = 'snapdex.token_key'::regclass) THEN
        REFRESH MATERIALIZED VIEW snapdex.token_key;
    END IF;
END $$";

#[derive(Clone, PartialEq)]
pub struct TokenKey(Vec<u8>);

impl TokenKey {
    /// Reads the database's key, which is drawn first if there is none.
    pub async fn read(session: &Session) -> Result<TokenKey> {
        session.batch_execute(ENSURE_KEY).await?;
        Ok(TokenKey(session.query_one("TABLE snapdex.token_key", &[]).await?.get(0)))
    }

    pub fn decrypt(&self, message: &[u8]) -> Result<Vec<u8>> {
        let (nonce, text) = message.split_at_checked(NONCE_BYTES).context("it has no nonce")?;
        let seed = digest(&SHA256, &[&self.0, nonce].concat());
        let mut text = text.to_vec();
        for (counter, block) in (0_u32..).zip(text.chunks_mut(SHA256_OUTPUT_LEN)) {
            let stream = digest(&SHA256, &[seed.as_ref(), &counter.to_be_bytes()].concat());
            block.iter_mut().zip(stream.as_ref()).for_each(|(byte, mask)| *byte ^= mask);
        }
        Ok(text)
    }
}
