//! TLS 1.3 between members, with nothing to configure but the cluster's secret.
//!
//! Every member derives the same Ed25519 key from the secret. Each side shows it as a raw public key
//! (RFC 7250), and accepts no other. So there is no certificate to issue or to expire, and no clock
//! matters. The key only signs: traffic keys come from an ephemeral exchange, and sessions are never
//! resumed, so whoever learns the secret later cannot read recorded traffic.
//!
//! While the secret is being replaced, a member has two. The caller lists a fingerprint of each as
//! its application protocols (ALPN), and the callee chooses the newest that it has too. It names that
//! one as the only authority that it accepts.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};

use hmac::Mac;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::ring::{cipher_suite, sign};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::records::PeerStream;
use crate::certificate::crypto_provider;
use crate::secret::{Secret, SecretValue};

/// What precedes the 32 bytes of an Ed25519 key in PKCS #8: see RFC 8410, section 7.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// What precedes a common name of 24 bytes in DER.
const COMMON_NAME_PREFIX: &[u8] = b"\x31\x21\x30\x1f\x06\x03\x55\x04\x03\x0c\x18";

/// One side's keys for one handshake. It both shows a key and checks the other side's.
#[derive(Debug)]
struct MemberKeys {
    provider: Arc<CryptoProvider>,
    /// The newest is first.
    candidates: Vec<MemberKey>,
    /// Set once the two sides' keys have been compared, to the one that both have.
    chosen: OnceLock<Option<MemberKey>>,
}

#[derive(Clone, Debug)]
struct MemberKey {
    secret: SecretValue,
    fingerprint: Vec<u8>,
    /// The fingerprint as a common name.
    authority: DistinguishedName,
    pair: Arc<CertifiedKey>,
}

/// The caller's side. It also returns the secret that the callee has proved.
pub async fn connect(stream: TcpStream, secret: &Secret) -> io::Result<(PeerStream, SecretValue)> {
    MemberKeys::new(secret.values().into_iter().map(MemberKey::derive)).connect(stream).await
}

/// The callee's side. It also returns the secret that the caller has proved.
pub async fn accept(stream: TcpStream, secret: &Secret) -> io::Result<(PeerStream, SecretValue)> {
    MemberKeys::new(secret.values().into_iter().map(MemberKey::derive)).accept(stream).await
}

impl MemberKey {
    fn derive(secret: SecretValue) -> MemberKey {
        let bytes = |label| secret.mac(label).finalize().into_bytes();
        let fingerprint =
            format!("snapdex/{}", hex::encode(&bytes("fingerprint")[..8])).into_bytes();
        let authority =
            DistinguishedName::in_sequence(&[COMMON_NAME_PREFIX, &fingerprint].concat());
        let private = sign::any_eddsa_type(&[PKCS8_PREFIX, &bytes("member key")].concat().into())
            .expect("any 32 bytes are an Ed25519 key");
        let public = private.public_key().expect("an Ed25519 key has a public half").to_vec();
        let pair = Arc::new(CertifiedKey::new(vec![public.into()], private));
        MemberKey { secret, fingerprint, authority, pair }
    }
}

impl MemberKeys {
    fn new(candidates: impl IntoIterator<Item = MemberKey>) -> Arc<MemberKeys> {
        let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        Arc::new(MemberKeys {
            provider: Arc::new(CryptoProvider { cipher_suites, ..crypto_provider() }),
            candidates: candidates.into_iter().collect(),
            chosen: OnceLock::new(),
        })
    }

    async fn connect(self: Arc<Self>, stream: TcpStream) -> io::Result<(PeerStream, SecretValue)> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(self.clone())
            .with_client_cert_resolver(self.clone());
        config.alpn_protocols = self.candidates.iter().map(|key| key.fingerprint.clone()).collect();
        config.resumption = Resumption::disabled();
        let no_name = Ipv4Addr::UNSPECIFIED.into();
        let outcome = TlsConnector::from(Arc::new(config)).connect(no_name, stream).await;
        self.conclude(outcome.map(|stream| Box::new(stream.into())))
    }

    async fn accept(self: Arc<Self>, stream: TcpStream) -> io::Result<(PeerStream, SecretValue)> {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(self.clone())
            .with_cert_resolver(self.clone());
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        let outcome = TlsAcceptor::from(Arc::new(config)).accept(stream).await;
        self.conclude(outcome.map(|stream| Box::new(stream.into())))
    }

    /// Adds the chosen secret to a success, and puts a failure in an operator's words.
    fn conclude<T>(&self, outcome: io::Result<T>) -> io::Result<(T, SecretValue)> {
        let wrong_secret = || {
            let reason =
                "it does not have the same secret; give every member a copy of one secret file";
            io::Error::new(io::ErrorKind::PermissionDenied, reason)
        };
        let stream = outcome.map_err(|error| match error.downcast::<Error>() {
            Err(error) => error,
            Ok(_) if matches!(self.chosen.get(), Some(None)) => wrong_secret(),
            Ok(Error::InvalidCertificate(_))
            | Ok(Error::AlertReceived(AlertDescription::AccessDenied)) => wrong_secret(),
            Ok(error) => io::Error::new(
                io::ErrorKind::InvalidData,
                format!(
                    "it does not speak Snapdex's peer protocol ({error}); check the port, and that \
                     it runs the same release"
                ),
            ),
        })?;
        Ok((stream, self.chosen().ok_or_else(wrong_secret)?.secret.clone()))
    }

    fn choose(&self, is_shared: impl Fn(&&MemberKey) -> bool) -> Option<&MemberKey> {
        self.chosen.get_or_init(|| self.candidates.iter().find(is_shared).cloned()).as_ref()
    }

    fn chosen(&self) -> Option<&MemberKey> {
        self.chosen.get()?.as_ref()
    }

    fn check_key(&self, shown: &CertificateDer) -> Result<(), Error> {
        match self.chosen() {
            Some(key) if key.pair.cert[0] == *shown => Ok(()),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn check_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &shown.as_ref().into(), signature, algorithms)
    }
}

impl ResolvesServerCert for MemberKeys {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let offered = || hello.alpn().into_iter().flatten();
        Some(self.choose(|key| offered().any(|name| name == key.fingerprint))?.pair.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl ResolvesClientCert for MemberKeys {
    fn resolve(&self, authorities: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.choose(|key| authorities == [key.authority.as_ref()])?.pair.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// The methods that the verifiers of both sides have.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.check_signature(message, shown, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for MemberKeys {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for MemberKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.chosen().map_or(&[], |key| std::slice::from_ref(&key.authority))
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}

#[cfg(test)]
pub(super) mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// The caller's end of a new connection, and the callee's.
    pub async fn socket_pair() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (caller, listener.accept().await.unwrap().0)
    }

    fn key(byte: u8) -> MemberKey {
        MemberKey::derive(Secret::from([byte; 32]).values().remove(0))
    }

    /// The secrets that the caller and the callee take to be proved.
    async fn shake(callers: &[MemberKey], callees: &[MemberKey]) -> [Option<SecretValue>; 2] {
        let (caller, callee) = socket_pair().await;
        let outcomes = tokio::join!(
            MemberKeys::new(callers.to_vec()).connect(caller),
            MemberKeys::new(callees.to_vec()).accept(callee)
        );
        <[_; 2]>::from(outcomes).map(|outcome| Some(outcome.ok()?.1))
    }

    #[tokio::test]
    async fn members_use_the_newest_secret_that_both_have() {
        let both = [key(2), key(1)];
        for (others, chosen) in [(&both[..], 2), (&both[..1], 2), (&both[1..], 1)] {
            let expected = [(); 2].map(|()| Some(key(chosen).secret));
            assert_eq!(shake(&both, others).await, expected);
            assert_eq!(shake(others, &both).await, expected);
        }
        assert_eq!(shake(&both, &[key(3)]).await, [None, None]);
    }

    /// Anybody can learn the fingerprint and the public key.
    #[tokio::test]
    async fn a_stranger_gets_nowhere_with_what_members_show() {
        let members = [key(1)];
        let copied = CertifiedKey::new(key(1).pair.cert.clone(), key(2).pair.key.clone());
        for pair in [key(2).pair, Arc::new(copied)] {
            let strangers = [MemberKey { pair, ..key(1) }];
            assert_eq!(shake(&strangers, &members).await[1], None);
            assert_eq!(shake(&members, &strangers).await[0], None);
        }
    }
}
