//! Checking a database's certificate against the authorities in a file, as libpq does.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};
use snapdex_protocol::{crypto_provider, tls_client_config};
use x509_cert::der::Decode;
use x509_cert::{Certificate, Version};

use crate::tls::read_authorities;

const VERSION_1: &str = "the server's certificate is of X.509 version 1, which is not supported; \
    sign it again with an extension, such as subjectAltName";

/// Accepts a certificate that is in this PEM file, or comes from an authority there.
pub fn client_config(path: &Path, accepts_any_name: bool) -> Result<ClientConfig> {
    let verifier = Verifier::new(read_authorities(path)?, accepts_any_name);
    let mut config = tls_client_config(Vec::new());
    config.dangerous().set_certificate_verifier(Arc::new(verifier));
    Ok(config)
}

#[derive(Debug)]
struct Verifier {
    trusted: Vec<CertificateDer<'static>>,
    roots: RootCertStore,
    accepts_any_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    fn new(trusted: Vec<CertificateDer<'static>>, accepts_any_name: bool) -> Verifier {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        let algorithms = crypto_provider().signature_verification_algorithms;
        Verifier { trusted, roots, accepts_any_name, algorithms }
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let contents = Certificate::from_der(certificate).ok().map(|it| it.tbs_certificate);
        if contents.as_ref().is_some_and(|it| it.version == Version::V1) {
            return Err(rustls::Error::General(VERSION_1.into()));
        }
        let parsed = certificate.try_into()?;
        // `openssl req -x509` makes an authority, which the web's rules would not let serve.
        match contents.filter(|_| self.trusted.iter().any(|it| it == certificate)) {
            Some(contents) => {
                let dates = [contents.validity.not_before, contents.validity.not_after];
                let [first, last] = dates.map(|it| it.to_unix_duration().as_secs());
                if now.as_secs() < first {
                    return Err(CertificateError::NotValidYet.into());
                } else if now.as_secs() > last {
                    return Err(CertificateError::Expired.into());
                }
            }
            None => verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &self.roots,
                intermediates,
                now,
                self.algorithms.all,
            )?,
        }
        if !self.accepts_any_name {
            verify_server_name(&parsed, name)?;
        }
        Ok(ServerCertVerified::assertion())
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
    use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair, date_time_ymd};

    use super::*;

    fn authority(last_year: i32) -> (CertificateDer<'static>, Issuer<'static, KeyPair>) {
        let mut parameters = CertificateParams::new(["a".into()]).unwrap();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = date_time_ymd(last_year, 1, 1);
        let key = KeyPair::generate().unwrap();
        (parameters.self_signed(&key).unwrap().der().clone(), Issuer::new(parameters, key))
    }

    fn signed_by(issuer: &Issuer<KeyPair>) -> CertificateDer<'static> {
        let parameters = CertificateParams::new(["a".into()]).unwrap();
        parameters.signed_by(&KeyPair::generate().unwrap(), issuer).unwrap().der().clone()
    }

    #[test]
    fn a_certificate_must_be_in_the_file_or_come_from_an_authority_there() {
        let [(ours, our_issuer), (theirs, their_issuer), (expired, _)] =
            [4000, 4000, 2000].map(authority);
        for accepts_any_name in [false, true] {
            let verifier = Verifier::new(vec![ours.clone(), expired.clone()], accepts_any_name);
            let accepts = |certificate: &CertificateDer, name: &str| {
                let name = ServerName::try_from(name).unwrap();
                verifier.verify_server_cert(certificate, &[], &name, &[], UnixTime::now()).is_ok()
            };
            for trusted in [&ours, &signed_by(&our_issuer)] {
                assert!(accepts(trusted, "a"));
                assert_eq!(accepts(trusted, "b"), accepts_any_name);
            }
            for other in [&theirs, &signed_by(&their_issuer), &expired] {
                assert!(!accepts(other, "a"));
            }
        }
    }
}
