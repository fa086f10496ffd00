//! The authority and the certificate of `dev --secure`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use snapdex_protocol::{write_atomically, write_privately};

use super::dev_folder::is_own_file;

pub const AUTHORITY_FILE: &str = "ca.pem";

/// The paths of the PEM files.
pub struct DevCertificates {
    pub authority: PathBuf,
    pub chain: PathBuf,
    pub key: PathBuf,
}

impl DevCertificates {
    /// Finds the files in `dir`, or makes them. The authority's key is not kept, so trusting the
    /// authority means trusting one certificate, which is only for loopback addresses.
    pub fn open(dir: &Path, cluster: &str) -> Result<DevCertificates> {
        let [authority, chain, key] = [AUTHORITY_FILE, "tls.crt", "tls.key"].map(|it| dir.join(it));
        let exists = is_own_file(&authority)? && is_own_file(&chain)? && is_own_file(&key)?;
        let files = DevCertificates { authority, chain, key };
        if !exists {
            files.issue(cluster).context("cannot make a certificate")?;
        }
        Ok(files)
    }

    fn issue(&self, cluster: &str) -> Result<()> {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, format!("Snapdex {cluster}"));
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

        let mut server =
            CertificateParams::new(["localhost", "127.0.0.1", "::1"].map(String::from))?;
        server.distinguished_name.push(DnType::CommonName, "localhost");
        server.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        server.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;

        // The authority's file comes back last, so a crash leaves no set that looks whole.
        _ = std::fs::remove_file(&self.authority);
        write_privately(&self.key, key.serialize_pem().as_bytes())?;
        write_atomically(&self.chain, server.signed_by(&key, &authority)?.pem().as_bytes())?;
        Ok(write_atomically(&self.authority, authority.pem().as_bytes())?)
    }
}
