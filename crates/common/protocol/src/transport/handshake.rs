//! How a connection begins: each side proves that it has the cluster's secret.
//!
//! ```text
//! both     greeting   "SNAPDEX\n" | version u16 | hash of the cluster's name u64
//!                     | the callee's id u64 | channel u8 | role u8
//!                     | the cluster's id, 16 bytes, or zeros | seat u64 | nonce, 32 bytes
//! caller   proof      HMAC(secret, "caller" | the caller's greeting | the callee's greeting)
//! callee   proof      HMAC(secret, "callee" | the same), or zeros if the caller's was wrong
//! ```
//!
//! A proof covers both greetings whole. Each holds a fresh nonce, so a proof is of no use on another
//! connection, and the labels keep one side's proof from being sent back as the other's. Neither
//! side reads or sends a frame until it has checked the other's proof.
//!
//! Two clusters may have the same name and secret, so frames also need the same id (see
//! `identity`). Each side learns the other's even if they differ.
//!
//! The frames that follow are [encrypted](super::encryption), with keys that are derived as the
//! proofs are.

use std::io;

use bytes::{Buf, BufMut};
use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Channel;
use super::encryption::{FrameKey, FrameKeys};
use super::keepalive::SILENCE_TIMEOUT;
use crate::identity::{Affiliation, Role};
use crate::secret::random_bytes;
use crate::{Cluster, ClusterId, MemberId, stable_hash};

const MAGIC: &[u8; 8] = b"SNAPDEX\n";
const VERSION: u16 = 13;
/// The magic and the version, which begin the greeting of every release.
const PREAMBLE_BYTES: usize = 10;
const NONCE_BYTES: usize = 32;
const PROOF_BYTES: usize = 32;
const CALLER: &str = "caller";
const CALLEE: &str = "callee";
const CALLERS_FRAMES: &str = "caller's frames";
const CALLEES_FRAMES: &str = "callee's frames";

/// What one side says of itself. None of it may be acted on until that side's proof is checked.
struct Greeting {
    cluster: u64,
    /// An address may have passed to another member, so the two sides must agree on this, if both
    /// name one.
    callee: Option<MemberId>,
    /// It means something only in the caller's greeting.
    channel: Channel,
    affiliation: Affiliation,
    nonce: [u8; NONCE_BYTES],
}

/// What the two sides have proved of themselves.
pub struct Introduction {
    pub ours: Affiliation,
    pub theirs: Affiliation,
    /// The caller's channel.
    pub channel: Channel,
    /// The member that the caller asked for, if it named one.
    pub callee: Option<MemberId>,
    pub keys: FrameKeys,
}

impl Introduction {
    /// Fails unless the two sides may exchange frames.
    pub fn check(&self) -> io::Result<()> {
        if self.ours.admits(self.theirs) {
            Ok(())
        } else if self.ours.id.is_some() && self.theirs.id.is_some() {
            Err(mismatch(
                "it belongs to another cluster of the same name; check its address and its folder",
            ))
        } else {
            Err(io::Error::other("one of the two does not know its cluster's id yet"))
        }
    }
}

/// Why a connection is refused, or ended, although both sides have the cluster's id.
pub fn unseated() -> io::Error {
    mismatch("one of the two is a store at another address than the cluster's map has for it")
}

/// The caller's side. It fails unless the other side is `callee`, or any member if that is `None`.
pub async fn call(
    stream: &mut TcpStream,
    cluster: &Cluster,
    callee: Option<MemberId>,
    channel: Channel,
) -> io::Result<Introduction> {
    let ours = Greeting::new(cluster, callee, channel)?;
    let theirs = exchange_greetings(stream, &ours).await?;
    let proof = |side| proof(cluster, side, &ours, &theirs);
    stream.write_all(&proof(CALLER).finalize().into_bytes()).await?;
    check_proof(proof(CALLEE), &read(stream).await?)?;
    let keys = frame_keys(proof(CALLERS_FRAMES), proof(CALLEES_FRAMES));
    Ok(Introduction { ours: ours.affiliation, theirs: theirs.affiliation, channel, callee, keys })
}

/// The callee's side. It fails unless the caller has the secret.
pub async fn answer(
    stream: &mut TcpStream,
    cluster: &Cluster,
    me: Option<MemberId>,
) -> io::Result<Introduction> {
    let ours = Greeting::new(cluster, me, Channel::Control)?;
    let theirs = exchange_greetings(stream, &ours).await?;
    let proof = |side| proof(cluster, side, &theirs, &ours);
    if let Err(refusal) = check_proof(proof(CALLER), &read(stream).await?) {
        // This tells a member with the wrong secret why it is refused, and a stranger nothing.
        let _ = stream.write_all(&[0; PROOF_BYTES]).await;
        return Err(refusal);
    }
    stream.write_all(&proof(CALLEE).finalize().into_bytes()).await?;
    Ok(Introduction {
        ours: ours.affiliation,
        theirs: theirs.affiliation,
        channel: theirs.channel,
        callee: theirs.callee,
        keys: frame_keys(proof(CALLEES_FRAMES), proof(CALLERS_FRAMES)),
    })
}

/// Whether `error` means that the other side answered, but is not who it should be.
pub fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied)
}

impl Greeting {
    fn new(cluster: &Cluster, callee: Option<MemberId>, channel: Channel) -> io::Result<Greeting> {
        let affiliation = cluster.identity.affiliation();
        let cluster = stable_hash(cluster.name.as_bytes());
        Ok(Greeting { cluster, callee, channel, affiliation, nonce: random_bytes()? })
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u16_le(VERSION);
        bytes.put_u64_le(self.cluster);
        bytes.put_u64_le(self.callee.map_or(0, |callee| callee.0));
        bytes.put_u8(self.channel as u8);
        bytes.put_u8(self.affiliation.role as u8);
        bytes.put_slice(&self.affiliation.id.map_or([0; 16], |id| id.0));
        bytes.put_u64_le(self.affiliation.seat);
        bytes.put_slice(&self.nonce);
        bytes
    }

    /// Decodes what follows the preamble.
    fn decode(mut bytes: &[u8]) -> io::Result<Greeting> {
        let cluster = bytes.get_u64_le();
        let callee = Some(MemberId(bytes.get_u64_le())).filter(|callee| callee.0 != 0);
        let channel = *[Channel::Control, Channel::Search]
            .get(usize::from(bytes.get_u8()))
            .ok_or_else(|| mismatch("it names no known channel"))?;
        let role = *[Role::Client, Role::Node, Role::Store]
            .get(usize::from(bytes.get_u8()))
            .ok_or_else(|| mismatch("it names no known role"))?;
        let mut id = [0; 16];
        bytes.copy_to_slice(&mut id);
        let id = (id != [0; 16]).then_some(ClusterId(id));
        let affiliation = Affiliation { role, id, seat: bytes.get_u64_le() };
        let mut nonce = [0; NONCE_BYTES];
        bytes.copy_to_slice(&mut nonce);
        Ok(Greeting { cluster, callee, channel, affiliation, nonce })
    }
}

async fn exchange_greetings(stream: &mut TcpStream, ours: &Greeting) -> io::Result<Greeting> {
    let mut bytes = ours.encode();
    stream.set_nodelay(true)?;
    stream.write_all(&bytes).await?;

    // Another release's greeting may be shorter, so the preamble is checked before the rest is read.
    let preamble: [u8; PREAMBLE_BYTES] = read(stream).await?;
    if !preamble.starts_with(MAGIC) {
        return Err(mismatch("it does not speak Snapdex's peer protocol; check the port"));
    }
    if !bytes.starts_with(&preamble) {
        return Err(mismatch(
            "it speaks another version of the peer protocol; run the same release",
        ));
    }
    let rest = &mut bytes[PREAMBLE_BYTES..];
    timeout(SILENCE_TIMEOUT, stream.read_exact(rest)).await??;
    let theirs = Greeting::decode(rest)?;
    if theirs.cluster != ours.cluster {
        return Err(mismatch(
            "it belongs to another cluster; check the cluster's name and addresses",
        ));
    }
    if ours.callee.zip(theirs.callee).is_some_and(|(ours, theirs)| ours != theirs) {
        return Err(mismatch("the address is now another member's"));
    }
    Ok(theirs)
}

fn proof(cluster: &Cluster, side: &str, caller: &Greeting, callee: &Greeting) -> Hmac<Sha256> {
    cluster.secret.mac(side).chain_update(caller.encode()).chain_update(callee.encode())
}

fn frame_keys(sending: Hmac<Sha256>, receiving: Hmac<Sha256>) -> FrameKeys {
    let key = |mac: Hmac<Sha256>| FrameKey::new(&mac.finalize().into_bytes().into());
    FrameKeys { sending: key(sending), receiving: key(receiving) }
}

/// Compares in constant time.
fn check_proof(expected: Hmac<Sha256>, received: &[u8; PROOF_BYTES]) -> io::Result<()> {
    let reason = "it does not have the same secret; give every member a copy of one secret file";
    expected
        .verify_slice(received)
        .map_err(|_| io::Error::new(io::ErrorKind::PermissionDenied, reason))
}

async fn read<const N: usize>(stream: &mut TcpStream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    timeout(SILENCE_TIMEOUT, stream.read_exact(&mut bytes)).await??;
    Ok(bytes)
}

fn mismatch(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
