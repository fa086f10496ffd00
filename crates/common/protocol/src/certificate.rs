//! The operator's certificate, with which a member serves its clients over TLS.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

use crate::private_file;

/// The key's file may hold the chain too.
const MAX_KEY_FILE_BYTES: usize = 1 << 20;

/// A chain of certificates and its private key, as their files last held them.
#[derive(Clone, Debug)]
pub struct ServerCertificate {
    /// The PEM file of the chain, the member's own certificate first.
    pub chain_file: PathBuf,
    /// The PEM file of the key.
    pub key_file: PathBuf,
    current: Arc<RwLock<Arc<CertifiedKey>>>,
}

/// Why a certificate or its key cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {} for TLS: {reason}", path.display())]
pub struct CertificateError {
    path: PathBuf,
    reason: Reason,
}

type Reason = Box<dyn Error + Send + Sync>;

/// The cryptography of all our TLS.
#[allow(
    deprecated,
    reason = "it lacks post-quantum key exchange; journal/tls.md says why it is used"
)]
pub fn crypto_provider() -> CryptoProvider {
    // By default a client begins with P-384, which is far slower.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    CryptoProvider { kx_groups, ..ring::default_provider() }
}

/// The settings of a client that trusts these authorities.
pub fn tls_client_config(authorities: Vec<CertificateDer>) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    ClientConfig::builder_with_provider(crypto_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

impl ServerCertificate {
    /// Reads both files, and checks that they belong together.
    pub fn read(chain_file: PathBuf, key_file: PathBuf) -> Result<Self, CertificateError> {
        let current = Arc::new(RwLock::new(read_pair(&chain_file, &key_file)?));
        Ok(ServerCertificate { chain_file, key_file, current })
    }

    /// Accepts TLS 1.2 and 1.3. This starts a task that reads the files again and again, so that
    /// new connections get a certificate soon after it is replaced.
    pub fn into_acceptor(self) -> TlsAcceptor {
        let config = ServerConfig::builder_with_provider(crypto_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self.clone()));
        tokio::spawn(private_file::keep_reloading(move || self.reload()));
        Arc::new(config).into()
    }

    /// The member's own certificate, as new connections get it.
    pub fn der(&self) -> Vec<u8> {
        self.current.read().cert[0].to_vec()
    }

    fn reload(&self) -> Result<(), CertificateError> {
        let new = read_pair(&self.chain_file, &self.key_file)?;
        if new.cert != self.current.read().cert {
            *self.current.write() = new;
            tracing::info!("now serving the new certificate in {}", self.chain_file.display());
        }
        Ok(())
    }
}

impl ResolvesServerCert for ServerCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

fn read_pair(chain_file: &Path, key_file: &Path) -> Result<Arc<CertifiedKey>, CertificateError> {
    let chain = read_chain(chain_file)
        .map_err(|reason| CertificateError { path: chain_file.into(), reason })?;
    read_key(key_file, chain).map_err(|reason| CertificateError { path: key_file.into(), reason })
}

fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, Reason> {
    let chain = CertificateDer::pem_slice_iter(&fs::read(path)?).collect::<Result<Vec<_>, _>>()?;
    if chain.is_empty() { Err("it holds no certificate in PEM format".into()) } else { Ok(chain) }
}

fn read_key(path: &Path, chain: Vec<CertificateDer<'static>>) -> Result<Arc<CertifiedKey>, Reason> {
    let key = PrivateKeyDer::from_pem_slice(&private_file::read(path, MAX_KEY_FILE_BYTES)?)
        .map_err(|_| "it holds no private key in PEM format without a passphrase")?;
    match CertifiedKey::from_der(chain, key, &crypto_provider()) {
        Err(rustls::Error::InconsistentKeys(_)) => Err("it is not the certificate's key".into()),
        pair => Ok(Arc::new(pair?)),
    }
}
