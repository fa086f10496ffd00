//! Asking a client for the password, by SCRAM-SHA-256, so that it never crosses the network.
//! `pgwire` does the cryptography. There is one password, whatever the user's name.

use bytes::{Buf, Bytes};
use pgwire::api::auth::sasl::scram::{
    SCRAM_ITERATIONS, ScramSecret, ScramServerAuth, gen_salted_password,
};
use pgwire::messages::startup::{Authentication, SASLInitialResponse};
use pgwire::messages::{DecodeContext, Message};

use super::Connection;
use super::connection::{HEADER_BYTES, malformed};
use crate::error::{Result, SqlState};

const MECHANISM: &str = "SCRAM-SHA-256";
/// A client that has not yet proved anything may make us hold only this much.
const MAX_MESSAGE_BYTES: usize = 2 << 10;

/// The password that clients must prove.
pub struct Password {
    salt: [u8; 16],
    salted: Vec<u8>,
}

impl Password {
    /// Salts and hashes `text`.
    pub fn new(text: &str) -> Password {
        let salt: [u8; 16] = rand::random();
        let salted = gen_salted_password(text, &salt, SCRAM_ITERATIONS);
        Password { salt, salted: salted.expect("the default number of iterations is valid") }
    }

    /// Fails unless the client proves the password. The last reply is left for the caller to flush.
    pub(crate) async fn demand(&self, connection: &mut Connection, user: &str) -> Result<()> {
        connection.send(Authentication::SASL(vec![MECHANISM.into()]));
        let mut message = exchange(connection).await?.into();
        let first = SASLInitialResponse::decode(&mut message, &DecodeContext::default());
        let first = first.map_err(malformed)?.filter(|first| first.auth_method == MECHANISM);
        let first = first.and_then(|first| first.data);
        let first = first.ok_or_else(|| malformed(format_args!("expected {MECHANISM}")))?;

        // With a verifier, `pgwire` compares only a hash that the client cannot predict, so the time
        // that this takes tells the client nothing.
        let verifier = ScramSecret::verifier_from_salted_password(
            self.salt.into(),
            self.salted.clone(),
            SCRAM_ITERATIONS,
        );
        let (challenge, scram) = ScramServerAuth::new()
            .on_client_first_message_with_secret(&first, verifier)
            .map_err(malformed)?;
        connection.send(Authentication::SASLContinue(challenge.into()));

        let mut proof = exchange(connection).await?;
        proof.advance(HEADER_BYTES);
        let signature = scram.on_client_final_message(&proof).map_err(|_| {
            SqlState::INVALID_PASSWORD.because(format!(
                "password authentication failed for user \"{user}\"; \
                 `snapdex keys sql` prints the password"
            ))
        })?;
        connection.send(Authentication::SASLFinal(signature.into()));
        Ok(())
    }
}

/// Sends what is queued, and returns the client's answer with its header.
async fn exchange(connection: &mut Connection) -> Result<Bytes> {
    connection.flush().await?;
    loop {
        match connection.next_message_bytes() {
            Some(size)
                if connection.input[0] != b'p'
                    || !(HEADER_BYTES..=MAX_MESSAGE_BYTES).contains(&size) =>
            {
                return Err(malformed("expected an answer to the request for a password"));
            }
            Some(size) if connection.input.len() >= size => {
                return Ok(connection.input.split_to(size).freeze());
            }
            _ => connection.read().await?,
        }
    }
}
