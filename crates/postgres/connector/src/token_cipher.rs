//! Keeps tokens, and the uncommitted rows in them, from other readers of logical messages.
//!
//! PostgreSQL has no cipher without an extension, but it has SHA-256. That is all that the symmetric
//! half of ECIES needs (SEC 1 v2, section 5.1): the key derivation function of ANSI X9.63, XOR
//! encryption and HMAC. `snapdex.encrypt` follows it, with a random nonce as the shared information.
//!
//! ```text
//!   nonce │ tag │ ciphertext          MAC key ‖ key stream = KDF(key, nonce)
//! ```

use anyhow::{Context, Result};
use ring::hmac;
use sha2::Sha256;

use crate::login::Session;

const NONCE_BYTES: usize = 16;
/// The length of a tag, and of its key.
const MAC_BYTES: usize = 32;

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
        let (header, ciphertext) =
            message.split_at_checked(NONCE_BYTES + MAC_BYTES).context("it is too short")?;
        let (nonce, tag) = header.split_at(NONCE_BYTES);
        let mut derived = vec![0; MAC_BYTES + ciphertext.len()];
        ansi_x963_kdf::derive_key_into::<Sha256>(&self.0, nonce, &mut derived)?;
        let (mac_key, stream) = derived.split_at(MAC_BYTES);
        let mac_key = hmac::Key::new(hmac::HMAC_SHA256, mac_key);
        hmac::verify(&mac_key, ciphertext, tag).ok().context("it is forged, or has another key")?;
        Ok(ciphertext.iter().zip(stream).map(|(byte, mask)| byte ^ mask).collect())
    }
}
