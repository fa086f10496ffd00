//! The certificate that a member shows to clients, and the authorities that a command trusts.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rustls::ClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use snapdex_protocol::{ServerCertificate, tls_client_config};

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

pub fn read_authorities(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = || {
        let authorities = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
        ensure!(!authorities.is_empty(), "it holds no certificate in PEM format");
        Ok(authorities)
    };
    read().with_context(|| format!("cannot read the authorities in {}", path.display()))
}
