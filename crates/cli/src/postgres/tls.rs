//! Having the server take sessions only over TLS.

use std::fs;

use anyhow::Result;
use snapdex_protocol::{ServerCertificate, write_privately};

use super::{CLIENT_AUTHENTICATION, PostgresServer};

impl PostgresServer {
    pub(super) fn tls_settings(&self) -> [(&'static str, String); 4] {
        [
            ("ssl", "on".into()),
            ("ssl_cert_file", self.path("tls.crt")),
            ("ssl_key_file", self.path("tls.key")),
            ("hba_file", self.path("pg_hba.conf")),
        ]
    }

    /// Writes the files that those settings name.
    pub(super) fn write_tls_files(&self, certificate: &ServerCertificate) -> Result<()> {
        for (file, bytes) in [
            ("tls.crt", fs::read(&certificate.chain_file)?),
            ("tls.key", fs::read(&certificate.key_file)?),
            ("pg_hba.conf", CLIENT_AUTHENTICATION.replace("host ", "hostssl ").into()),
        ] {
            write_privately(&self.dir.join(file), &bytes)?;
            self.chown_to_server(file)?;
        }
        Ok(())
    }
}
