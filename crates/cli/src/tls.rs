//! The certificate that a member shows to clients, and the authorities that a command trusts.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use snapdex_protocol::{ServerCertificate, crypto_provider, tls_client_config};

use crate::config::Config;

#[derive(Args)]
pub struct CertificateArguments {
    /// Serve clients only over TLS, with this PEM chain of certificates. It is read again when it
    /// changes [default: `tls_cert` in the TOML file]
    // This keeps clients' keys and rows from the network. It is off because only the operator can get
    // a certificate that clients trust. Turn it on unless clients are on the same host. See
    // journal/tls.md for its cost.
    #[arg(long, value_name = "PATH", env = "SNAPDEX_TLS_CERT")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM [default: `tls_key` in the TOML file]
    #[arg(long, value_name = "PATH", env = "SNAPDEX_TLS_KEY")]
    tls_key: Option<PathBuf>,
}

/// How a command protects its connections.
pub enum Trust {
    NoTls,
    /// TLS, with the machine's authorities.
    System,
    /// TLS, with only the authorities in this PEM file.
    File(PathBuf),
}

impl CertificateArguments {
    pub fn read(self, config: Option<&Config>) -> Result<Option<ServerCertificate>> {
        let chain = self.tls_cert.or_else(|| config?.tls_cert.clone());
        let key = self.tls_key.or_else(|| config?.tls_key.clone());
        match (chain, key) {
            (Some(chain), Some(key)) => Ok(Some(ServerCertificate::read(chain, key)?)),
            (None, None) => Ok(None),
            _ => bail!("TLS needs both --tls-cert and --tls-key, or both `tls_cert` and `tls_key`"),
        }
    }
}

impl Trust {
    pub fn client_config(&self) -> Result<ClientConfig> {
        Ok(tls_client_config(match self {
            Trust::NoTls => Vec::new(),
            Trust::System => rustls_native_certs::load_native_certs().certs,
            Trust::File(path) => read_authorities(path)?,
        }))
    }
}

fn read_authorities(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = || {
        let authorities = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
        ensure!(!authorities.is_empty(), "it holds no certificate in PEM format");
        Ok(authorities)
    };
    read().with_context(|| format!("cannot read the authorities in {}", path.display()))
}

/// Accepts a certificate from the authorities in this PEM file, whichever host it names.
pub fn client_config_for_any_name(path: &Path) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(read_authorities(path)?);
    let algorithms = crypto_provider().signature_verification_algorithms;
    let mut config = tls_client_config(Vec::new());
    config.dangerous().set_certificate_verifier(Arc::new(AnyName { roots, algorithms }));
    Ok(config)
}

#[derive(Debug)]
struct AnyName {
    roots: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for AnyName {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let AnyName { roots, algorithms } = self;
        let parsed = certificate.try_into()?;
        verify_server_cert_signed_by_trust_anchor(
            &parsed,
            roots,
            intermediates,
            now,
            algorithms.all,
        )
        .map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_is_accepted_but_only_from_the_authority() {
        let [ours, theirs] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["a".into()]));
        let [ours, theirs] = [ours, theirs].map(|it| it.unwrap().cert.der().clone());
        let mut roots = RootCertStore::empty();
        roots.add(ours.clone()).unwrap();
        let algorithms = crypto_provider().signature_verification_algorithms;
        let verifier = AnyName { roots, algorithms };
        let name = ServerName::try_from("b").unwrap();
        let verify = |it| verifier.verify_server_cert(it, &[], &name, &[], UnixTime::now());
        assert!(verify(&ours).is_ok());
        assert!(verify(&theirs).is_err());
    }
}
