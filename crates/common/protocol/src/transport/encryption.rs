//! Encrypting frames, so that only the two members who made a connection can speak or listen on it.
//!
//! The handshake alone does not ensure that. A stranger who holds a member's address for a moment,
//! as any local user can while that member restarts, may pass a real caller's handshake on, and
//! then read the frames or send its own. So each direction has a key, which is derived from the
//! secret and both greetings, and each frame is sealed with ChaCha20-Poly1305. Its nonce is the
//! number of frames that came before it, and no key outlives its connection, so none is used twice.
//!
//! A frame that is forged, altered, repeated, reordered or sent back ends the connection.

use std::io;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, Tag, UnboundKey};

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
    /// It is boxed because it is large, and is held by every future that serves a connection.
    cipher: Box<LessSafeKey>,
    frames: u64,
}

impl FrameKey {
    pub(super) fn new(key: &[u8; 32]) -> FrameKey {
        let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the cipher takes 32 bytes");
        FrameKey { cipher: Box::new(LessSafeKey::new(key)), frames: 0 }
    }

    /// Encrypts what follows the next frame's prefix, and returns its tag.
    pub fn seal(&mut self, content: &mut [u8]) -> Tag {
        let nonce = self.next_nonce();
        let sealed = self.cipher.seal_in_place_separate_tag(nonce, Aad::empty(), content);
        sealed.expect("a frame is far shorter than the cipher's limit")
    }

    /// Checks the next frame against its tag, and decrypts it.
    pub(super) fn open(&mut self, content: &mut [u8], tag: [u8; TAG_BYTES]) -> io::Result<()> {
        let reason = "a frame has the wrong signature, so it was damaged or forged on its way";
        let nonce = self.next_nonce();
        match self.cipher.open_in_place_separate_tag(nonce, Aad::empty(), tag.into(), content, 0..)
        {
            Ok(_) => Ok(()),
            Err(_) => Err(io::Error::new(io::ErrorKind::PermissionDenied, reason)),
        }
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[..size_of::<u64>()].copy_from_slice(&self.frames.to_le_bytes());
        self.frames += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}
