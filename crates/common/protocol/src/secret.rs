//! The cluster's secret, and the credentials that are derived from it.
//!
//! Members prove to each other that they have the secret, and never send it. Clients are given
//! credentials instead. Each is an HMAC of its own label, so none reveals the secret or another
//! credential, and none opens a peer port.

use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::write_privately;

const MIN_BYTES: usize = 32;
const MAX_BYTES: usize = 4096;

/// What every member of a cluster has, and nobody else. It cannot be printed or serialised.
#[derive(Clone)]
pub struct Secret(Arc<[u8]>);

/// Something that a client shows in order to be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Credential {
    /// Searches every index over HTTP.
    SearchKey,
    /// Does that, and also uses the operators' endpoints.
    AdminKey,
    /// Opens a SQL session on the stand-in, or on the PostgreSQL that `snapdex dev` runs.
    SqlPassword,
}

/// Why a secret file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the secret file {}: {reason}", path.display())]
pub struct SecretError {
    path: PathBuf,
    reason: io::Error,
}

impl Secret {
    /// Reads the secret from a file that only its owner can use.
    pub fn read(path: &Path) -> Result<Secret, SecretError> {
        read(path).map_err(|reason| SecretError { path: path.into(), reason })
    }

    /// Makes a random secret, and saves it as text.
    pub fn create(path: &Path) -> Result<Secret, SecretError> {
        let create = || {
            let secret = Secret(hex::encode(random_bytes::<MIN_BYTES>()?).as_bytes().into());
            secret.save(path).map(|()| secret)
        };
        create().map_err(|reason| SecretError { path: path.into(), reason })
    }

    /// Writes the secret to a file that only its owner can use.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        write_privately(path, &self.0)
    }

    /// The text of one of the clients' credentials.
    pub fn derive(&self, credential: Credential) -> String {
        let label = match credential {
            Credential::SearchKey => "search key",
            Credential::AdminKey => "admin key",
            Credential::SqlPassword => "sql password",
        };
        hex::encode(self.mac(label).finalize().into_bytes())
    }

    /// Begins an HMAC. The label ends with a zero, so no two uses of the secret share an input.
    pub(crate) fn mac(&self, label: &str) -> Hmac<Sha256> {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC takes a key of any length");
        mac.chain_update(label).chain_update([0])
    }
}

impl From<[u8; MIN_BYTES]> for Secret {
    fn from(bytes: [u8; MIN_BYTES]) -> Secret {
        Secret(bytes.into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Bytes from the operating system's generator.
pub(crate) fn random_bytes<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}

fn read(path: &Path) -> io::Result<Secret> {
    let file = File::open(path)?;
    let mut bytes = Vec::new();
    (&file).take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(io::Error::other(format!(
            "its mode is {mode:04o}, which lets other users in; run `chmod 600` on it"
        )));
    }
    // Copies of a text often differ in their last line end. Raw bytes are taken as they are.
    let secret = str::from_utf8(&bytes).map_or(&bytes[..], |text| text.trim_ascii().as_bytes());
    if secret.len() < MIN_BYTES || bytes.len() > MAX_BYTES {
        return Err(io::Error::other(format!(
            "a secret has from {MIN_BYTES} to {MAX_BYTES} bytes; make one with \
             `(umask 077; head -c 32 /dev/urandom | base64 > FILE)`, and copy it to every member"
        )));
    }
    Ok(Secret(secret.into()))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::fs::{self, Permissions};

    use super::*;

    fn read_from(bytes: &[u8], mode: u32) -> Result<String, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        fs::set_permissions(&file, Permissions::from_mode(mode)).unwrap();
        let secret = Secret::read(file.path()).map_err(|error| error.to_string())?;
        Ok(secret.derive(Credential::SearchKey))
    }

    #[test]
    fn a_file_that_is_missing_short_or_shared_is_refused() {
        let missing = Secret::read(Path::new("/no/such/secret")).unwrap_err();
        assert!(missing.to_string().contains("/no/such/secret"));
        for bytes in [&b""[..], &[b'a'; 31], &[b'\n'; 40], &[b'a'; 5000]] {
            assert!(read_from(bytes, 0o600).unwrap_err().contains("from 32 to 4096 bytes"));
        }
        for mode in [0o640, 0o604, 0o620, 0o602] {
            assert!(read_from(&[b'a'; 32], mode).unwrap_err().contains("chmod 600"));
        }
    }

    #[test]
    fn a_line_end_is_no_part_of_a_text_but_is_part_of_raw_bytes() {
        let key = |start: &[u8], end: &[u8]| read_from(&[start, end].concat(), 0o400).unwrap();
        assert_eq!(key(&[b'a'; 32], b""), key(&[b'a'; 32], b"\r\n"));
        assert_ne!(key(&[0xff; 31], b"\n"), key(&[0xff; 31], b" "));
    }

    #[test]
    fn every_secret_and_every_credential_differs() {
        let dir = tempfile::tempdir().unwrap();
        let mut seen = HashSet::new();
        for name in ["one", "other"] {
            let made = Secret::create(&dir.path().join(name)).unwrap();
            let read = Secret::read(&dir.path().join(name)).unwrap();
            assert_eq!(format!("{read:?}"), "Secret(..)");
            for kind in [Credential::SearchKey, Credential::AdminKey, Credential::SqlPassword] {
                assert_eq!(made.derive(kind), read.derive(kind));
                assert!(seen.insert(read.derive(kind)));
            }
        }
    }
}
