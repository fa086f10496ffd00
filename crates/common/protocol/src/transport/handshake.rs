//! How a connection begins. [TLS](super::tls) proves that each side has the cluster's secret, and each
//! then sends a greeting:
//!
//! ```text
//! length u8 | oldest version u16 | newest version u16 | hash of the cluster's name u64
//! | the callee's id u64 | channel u8 | role u8 | the cluster's id, 16 bytes, or zeros | seat u64
//! ```
//!
//! Both use the newest version of the protocol that both speak. Every release must be able to read
//! that much of another's greeting, so a later one may only add to its end.
//!
//! Two clusters may have the same name and secret, so frames also need the same id (see
//! `identity`). Each side learns the other's even if they differ.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::keepalive::SILENCE_TIMEOUT;
use super::records::PeerStream;
use super::{Channel, tls};
use crate::identity::{Affiliation, Role};
use crate::secret::SecretValue;
use crate::{Cluster, ClusterId, MemberId, stable_hash};

/// The versions of the protocol that this release speaks.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 17..=17;
/// The least that follows a greeting's length.
const GREETING_BYTES: usize = 46;

/// What one side says of itself.
struct Greeting {
    versions: RangeInclusive<u16>,
    cluster: u64,
    /// An address may have passed to another member, so the two sides must agree on this, if both
    /// name one.
    callee: Option<MemberId>,
    /// It means something only in the caller's greeting.
    channel: Channel,
    affiliation: Affiliation,
}

/// What the two sides have proved of themselves.
pub struct Introduction {
    pub ours: Affiliation,
    pub theirs: Affiliation,
    /// The caller's channel.
    pub channel: Channel,
    /// The member that the caller asked for, if it named one.
    pub callee: Option<MemberId>,
    /// The version of the protocol that both are to speak.
    pub version: u16,
    secret: SecretValue,
}

impl Introduction {
    /// Waits until the connection must end, because what was proved counts no longer.
    pub async fn revoked(&self, cluster: &Cluster, is_calling: bool) -> io::Error {
        io::Error::other(tokio::select! {
            () = cluster.secret.retired(&self.secret) => "the secret has been replaced",
            () = cluster.identity.revoked(self.ours, self.theirs, is_calling) => {
                "the cluster's id or its database has changed"
            }
        })
    }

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
/// Each of its two round trips may take `step_limit`.
pub async fn call(
    socket: TcpStream,
    cluster: &Cluster,
    callee: Option<MemberId>,
    channel: Channel,
    step_limit: Duration,
) -> io::Result<(PeerStream, Introduction)> {
    socket.set_nodelay(true)?;
    let securing = Box::pin(tls::connect(socket, &cluster.secret));
    let (stream, secret) = timeout(step_limit, securing).await??;
    let ours = Greeting::new(cluster, callee, channel);
    timeout(step_limit, exchange_greetings(stream, secret, ours, true)).await?
}

/// The callee's side. It fails unless the caller has the secret.
pub async fn answer(
    socket: TcpStream,
    cluster: &Cluster,
    me: Option<MemberId>,
) -> io::Result<(PeerStream, Introduction)> {
    socket.set_nodelay(true)?;
    // A caller that sends nothing costs no cryptography.
    timeout(SILENCE_TIMEOUT, socket.readable()).await??;
    let securing = Box::pin(tls::accept(socket, &cluster.secret));
    let (stream, secret) = timeout(SILENCE_TIMEOUT, securing).await??;
    let ours = Greeting::new(cluster, me, Channel::Control);
    timeout(SILENCE_TIMEOUT, exchange_greetings(stream, secret, ours, false)).await?
}

/// Whether `error` means that the other side answered, but is not who it should be.
pub fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied)
}

impl Greeting {
    fn new(cluster: &Cluster, callee: Option<MemberId>, channel: Channel) -> Greeting {
        let affiliation = cluster.identity.affiliation();
        let (oldest, newest) = PROTOCOL_VERSIONS.into_inner();
        let versions = cluster.identity.protocol_version().clamp(oldest, newest)..=newest;
        let cluster = stable_hash(cluster.name.as_bytes());
        Greeting { versions, cluster, callee, channel, affiliation }
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![GREETING_BYTES as u8];
        bytes.put_u16_le(*self.versions.start());
        bytes.put_u16_le(*self.versions.end());
        bytes.put_u64_le(self.cluster);
        bytes.put_u64_le(self.callee.map_or(0, |callee| callee.0));
        bytes.put_u8(self.channel as u8);
        bytes.put_u8(self.affiliation.role as u8);
        bytes.put_slice(&self.affiliation.id.map_or([0; 16], |id| id.0));
        bytes.put_u64_le(self.affiliation.seat);
        assert_eq!(bytes.len(), 1 + GREETING_BYTES);
        bytes
    }

    /// Decodes what follows the length.
    fn decode(mut bytes: &[u8]) -> io::Result<Greeting> {
        if bytes.len() < GREETING_BYTES {
            return Err(mismatch("its greeting is too short"));
        }
        let versions = bytes.get_u16_le()..=bytes.get_u16_le();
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
        Ok(Greeting { versions, cluster, callee, channel, affiliation })
    }

    /// The newest version that both sides speak.
    fn version_with(&self, theirs: &Greeting) -> io::Result<u16> {
        let version = *self.versions.end().min(theirs.versions.end());
        if self.versions.contains(&version) && theirs.versions.contains(&version) {
            return Ok(version);
        }
        Err(mismatch(&format!(
            "it speaks versions {:?} of the peer protocol, and this member {:?}; upgrade the older",
            theirs.versions, self.versions
        )))
    }
}

async fn exchange_greetings(
    mut stream: PeerStream,
    secret: SecretValue,
    ours: Greeting,
    is_calling: bool,
) -> io::Result<(PeerStream, Introduction)> {
    stream.write_all(&ours.encode()).await?;
    stream.flush().await?;
    let mut bytes = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut bytes).await?;
    let theirs = Greeting::decode(&bytes)?;
    let version = ours.version_with(&theirs)?;
    if theirs.cluster != ours.cluster {
        return Err(mismatch(
            "it belongs to another cluster; check the cluster's name and addresses",
        ));
    }
    if ours.callee.zip(theirs.callee).is_some_and(|(ours, theirs)| ours != theirs) {
        return Err(mismatch("the address is now another member's"));
    }
    let Greeting { channel, callee, .. } = *if is_calling { &ours } else { &theirs };
    let [ours, theirs] = [ours.affiliation, theirs.affiliation];
    Ok((stream, Introduction { ours, theirs, channel, callee, version, secret }))
}

fn mismatch(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A greeting as it arrives from a later release, which has added to it.
    fn greeting(versions: RangeInclusive<u16>) -> Greeting {
        let affiliation = Affiliation { role: Role::Node, id: None, seat: 1 };
        let sent =
            Greeting { versions, cluster: 1, callee: None, channel: Channel::Search, affiliation };
        Greeting::decode(&[&sent.encode()[1..], b"more"].concat()).unwrap()
    }

    #[test]
    fn both_sides_choose_the_newest_version_that_both_speak() {
        for (theirs, expected) in
            [(3..=5, Some(5)), (5..=9, Some(5)), (1..=4, Some(4)), (6..=7, None), (1..=2, None)]
        {
            let [ours, theirs] = [3..=5, theirs].map(greeting);
            assert_eq!(ours.version_with(&theirs).ok(), expected);
            assert_eq!(theirs.version_with(&ours).ok(), expected);
        }
        assert!(Greeting::decode(&[0; GREETING_BYTES - 1]).is_err());
    }
}
