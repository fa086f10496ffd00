//! Asking a client for the password, by SCRAM-SHA-256, so that it never crosses the network.
//! The password is the same for every user, but there are two while it is being replaced. `pgwire` can
//! check a proof against only one, so the last step of RFC 5802 is done here.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use pgwire::api::auth::sasl::scram::{
    SCRAM_ITERATIONS, ScramSecret, ScramServerAuth, gen_salted_password,
};
use pgwire::messages::startup::{Authentication, SASLInitialResponse};
use pgwire::messages::{DecodeContext, Message};
use ring::{digest, hmac};

use super::Connection;
use super::connection::{HEADER_BYTES, malformed};
use crate::error::{Result, SqlState};

const MECHANISM: &str = "SCRAM-SHA-256";
/// A client that has not yet proved anything may make us hold only this much.
const MAX_MESSAGE_BYTES: usize = 2 << 10;

/// The password that clients must prove.
pub struct Password {
    salt: [u8; 16],
    texts: Box<dyn Fn() -> Vec<String> + Send + Sync>,
    /// The texts that were last seen, and their slow hashes.
    salted: Mutex<(Vec<String>, Vec<Vec<u8>>)>,
}

impl Password {
    /// `texts` is asked at each login for the passwords that are accepted.
    pub fn new(texts: impl Fn() -> Vec<String> + Send + Sync + 'static) -> Password {
        let password =
            Password { salt: rand::random(), texts: Box::new(texts), salted: Mutex::default() };
        password.salted();
        password
    }

    fn salted(&self) -> Vec<Vec<u8>> {
        let salt = |text: &String| {
            gen_salted_password(text, &self.salt, SCRAM_ITERATIONS)
                .expect("the default number of iterations is valid")
        };
        let mut last = self.salted.lock();
        let texts = (self.texts)();
        if texts != last.0 {
            last.1 = texts.iter().map(salt).collect();
            last.0 = texts;
        }
        last.1.clone()
    }

    /// Fails unless the client proves the password. The last reply is left for the caller to flush.
    pub(crate) async fn demand(&self, connection: &mut Connection, user: &str) -> Result<()> {
        connection.send(Authentication::SASL(vec![MECHANISM.into()]));
        let mut message = exchange(connection).await?.into();
        let first = SASLInitialResponse::decode(&mut message, &DecodeContext::default());
        let first = first.map_err(malformed)?.filter(|first| first.auth_method == MECHANISM);
        let first = first.and_then(|first| first.data);
        let first = first.ok_or_else(|| malformed(format_args!("expected {MECHANISM}")))?;

        // The challenge needs only the salt.
        let verifier = ScramSecret::verifier_from_salted_password(
            self.salt.into(),
            Vec::new(),
            SCRAM_ITERATIONS,
        );
        let (challenge, _) = ScramServerAuth::new()
            .on_client_first_message_with_secret(&first, verifier)
            .map_err(malformed)?;
        connection.send(Authentication::SASLContinue(challenge.clone().into()));

        let mut proof = exchange(connection).await?;
        proof.advance(HEADER_BYTES);
        let signature =
            self.salted().iter().find_map(|it| check_proof(it, &first, &challenge, &proof));
        let signature = signature.ok_or_else(|| {
            SqlState::INVALID_PASSWORD.because(format!(
                "password authentication failed for user \"{user}\"; \
                 `snapdex keys sql` prints the password"
            ))
        })?;
        connection.send(Authentication::SASLFinal(signature.into()));
        Ok(())
    }
}

/// The server's last message, if the client's `last` proves the password.
fn check_proof(salted: &[u8], first: &[u8], challenge: &str, last: &[u8]) -> Option<String> {
    let first_bare = str::from_utf8(first).ok()?.splitn(3, ',').nth(2)?;
    let binding = BASE64_STANDARD.encode(first.strip_suffix(first_bare.as_bytes())?);
    let nonce = challenge.split(',').next()?;
    let (last_bare, proof) = str::from_utf8(last).ok()?.rsplit_once(",p=")?;
    let proof = BASE64_STANDARD.decode(proof).ok()?;
    if last_bare != format!("c={binding},{nonce}") || proof.len() != digest::SHA256_OUTPUT_LEN {
        return None;
    }
    let transcript = format!("{first_bare},{challenge},{last_bare}");

    let key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
    let client_key = hmac::sign(&key(salted), b"Client Key");
    let stored_key = digest::digest(&digest::SHA256, client_key.as_ref());
    let signature: Vec<u8> = proof.iter().zip(client_key.as_ref()).map(|(a, b)| a ^ b).collect();
    hmac::verify(&key(stored_key.as_ref()), transcript.as_bytes(), &signature).ok()?;

    let server_key = hmac::sign(&key(salted), b"Server Key");
    let signature = hmac::sign(&key(server_key.as_ref()), transcript.as_bytes());
    Some(format!("v={}", BASE64_STANDARD.encode(signature)))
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
