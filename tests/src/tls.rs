//! TLS for the harness's clients. As with the secret, one setting holds for the whole process, so that a
//! client needs only an address. It suits a program that has one cluster at a time.

use std::path::Path;
use std::sync::{PoisonError, RwLock};

use anyhow::Result;
use rustls::ClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use snapdex_protocol::{crypto_provider, tls_client_config};
use tokio_postgres_rustls::MakeRustlsConnect;
use ureq::tls::{Certificate, TlsConfig};

static AUTHORITIES: RwLock<Vec<CertificateDer<'static>>> = RwLock::new(Vec::new());

/// Has every later client use TLS, and trust the authority in this PEM file.
pub(crate) fn trust(path: &Path) -> Result<()> {
    *AUTHORITIES.write().unwrap_or_else(PoisonError::into_inner) =
        vec![CertificateDer::from_pem_file(path)?];
    Ok(())
}

fn authorities() -> Vec<CertificateDer<'static>> {
    AUTHORITIES.read().unwrap_or_else(PoisonError::into_inner).clone()
}

/// `http` or `https`.
pub fn scheme() -> &'static str {
    if authorities().is_empty() { "http" } else { "https" }
}

/// The settings for a client that uses TLS.
pub fn client_config() -> ClientConfig {
    tls_client_config(authorities())
}

/// What SQL sessions are to use, if they use TLS.
pub fn for_sql() -> Option<MakeRustlsConnect> {
    (!authorities().is_empty()).then(|| MakeRustlsConnect::new(client_config()))
}

pub(crate) fn for_http() -> TlsConfig {
    let roots = authorities().into_iter().map(|it| Certificate::from_der(&it).to_owned());
    let config = TlsConfig::builder().root_certs(roots.into());
    config.unversioned_rustls_crypto_provider(crypto_provider().into()).build()
}
