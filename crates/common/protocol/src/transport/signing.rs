//! Signing frames, so that only the two members who made a connection can speak on it.
//!
//! The handshake alone does not show that. A stranger who holds a member's address for a moment,
//! as any local user can while that member restarts, may pass a real caller's handshake on, and
//! then send frames of its own. So each direction has a key, which is derived from the secret and
//! both greetings, and each frame has a tag:
//!
//! ```text
//! HMAC(key, how many frames came before it, u64 | the frame after its prefix), the first 16 bytes
//! ```
//!
//! A frame that is forged, altered, repeated, reordered or sent back ends the connection.

use std::io;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

pub const TAG_BYTES: usize = 16;

/// The keys of one connection.
pub struct FrameKeys {
    /// For the frames that this side sends.
    pub sending: FrameKey,
    /// For those that it receives.
    pub receiving: FrameKey,
}

/// The key of one direction. It must be given each frame once, in the order of the connection.
pub struct FrameKey {
    mac: Hmac<Sha256>,
    frames: u64,
}

impl FrameKey {
    pub(super) fn new(key: &[u8]) -> FrameKey {
        let mac = Hmac::new_from_slice(key).expect("HMAC takes a key of any length");
        FrameKey { mac, frames: 0 }
    }

    /// The tag of the next frame, given what follows its prefix.
    pub fn sign(&mut self, content: &[u8]) -> [u8; TAG_BYTES] {
        let digest = self.next(content).finalize().into_bytes();
        *digest.first_chunk().expect("a digest is longer than a tag")
    }

    /// Checks the tag of the next frame, in constant time.
    pub(super) fn verify(&mut self, content: &[u8], tag: &[u8; TAG_BYTES]) -> io::Result<()> {
        let reason = "a frame has the wrong signature, so it was damaged or forged on its way";
        let verified = self.next(content).verify_truncated_left(tag);
        verified.map_err(|_| io::Error::new(io::ErrorKind::PermissionDenied, reason))
    }

    fn next(&mut self, content: &[u8]) -> Hmac<Sha256> {
        let mac = self.mac.clone().chain_update(self.frames.to_le_bytes());
        self.frames += 1;
        mac.chain_update(content)
    }
}
