//! The cluster's secret, and the credentials that are derived from it.
//!
//! Members prove to each other that they have the secret, and never send it. Clients are given
//! credentials instead. Each is an HMAC of its own label, so none reveals the secret or another
//! credential, and none opens a peer port.
//!
//! A secret is replaced in two steps. The new one is put beside every member's file, with `.next`
//! added to the name, and both are then accepted. Later it is renamed over the old one.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use subtle::ConstantTimeEq;
use tokio::sync::watch;

use crate::{private_file, write_privately};

const MIN_BYTES: usize = 32;
const MAX_BYTES: usize = 4096;

/// What every member of a cluster has, and nobody else. It cannot be printed or serialised. Clones
/// share it, and see it replaced.
#[derive(Clone)]
pub struct Secret {
    /// Where it can be read again.
    file: Option<Arc<Path>>,
    /// One value, or while it is being replaced, the new one and the old one.
    values: watch::Sender<Vec<SecretValue>>,
}

/// What one secret file holds.
#[derive(Clone, PartialEq)]
pub(crate) struct SecretValue {
    bytes: Arc<[u8]>,
    /// The text of each [`Credential`].
    credentials: Arc<[String; 3]>,
}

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
    /// Reads the secret, and the next one if there is any, from files that other users cannot use.
    pub fn read(path: &Path) -> Result<Secret, SecretError> {
        // A pipe can be read only once.
        let file = path.is_file().then(|| path.into());
        Ok(Secret { file, values: watch::Sender::new(read_values(path)?) })
    }

    /// Makes a random secret, and saves it as text.
    pub fn create(path: &Path) -> Result<Secret, SecretError> {
        let create = || write_privately(path, hex::encode(random_bytes::<MIN_BYTES>()?).as_bytes());
        create().map_err(|reason| SecretError { path: path.into(), reason })?;
        Secret::read(path)
    }

    /// Writes the newest secret to a file that only its owner can use.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        write_privately(path, &self.values()[0].bytes)
    }

    /// The text of one of the clients' credentials, by the newest secret.
    pub fn derive(&self, credential: Credential) -> String {
        self.derive_all(credential).swap_remove(0)
    }

    /// Every text of a credential that is accepted now, the newest first.
    pub fn derive_all(&self, credential: Credential) -> Vec<String> {
        self.values.borrow().iter().map(|it| it.credentials[credential as usize].clone()).collect()
    }

    /// The keys of the cipher for the database's table of scoped keys, the newest first.
    pub fn sealing_keys(&self) -> Vec<[u8; 32]> {
        let derive = |value: &SecretValue| value.mac("key table").finalize().into_bytes().into();
        self.values.borrow().iter().map(derive).collect()
    }

    /// Which credential `text` is, if any. It compares in constant time.
    pub fn recognise(&self, text: &[u8]) -> Option<Credential> {
        let values = self.values.borrow();
        [Credential::SearchKey, Credential::AdminKey, Credential::SqlPassword].into_iter().find(
            |&it| values.iter().any(|of| of.credentials[it as usize].as_bytes().ct_eq(text).into()),
        )
    }

    /// Keeps the secret up to date with its files. It never ends.
    pub async fn follow_files(self) {
        let Some(file) = self.file.clone() else { return std::future::pending().await };
        private_file::keep_reloading(move || self.reload(&file)).await
    }

    fn reload(&self, file: &Path) -> Result<(), SecretError> {
        let values = read_values(file)?;
        if values != *self.values.borrow() {
            let which =
                if values.len() == 1 { "only the secret" } else { "the next secret, and that" };
            self.values.send_replace(values);
            tracing::info!("now accepting {which} in {}", file.display());
        }
        Ok(())
    }

    /// The newest is first.
    pub(crate) fn values(&self) -> Vec<SecretValue> {
        self.values.borrow().clone()
    }

    /// Waits until `value` is no longer accepted.
    pub(crate) async fn retired(&self, value: &SecretValue) {
        let _ = self.values.subscribe().wait_for(|values| !values.contains(value)).await;
    }
}

impl SecretValue {
    fn new(bytes: &[u8]) -> SecretValue {
        let value = SecretValue { bytes: bytes.into(), credentials: Arc::default() };
        let derive = |label| hex::encode(value.mac(label).finalize().into_bytes());
        let credentials = ["search key", "admin key", "sql password"].map(derive).into();
        SecretValue { credentials, ..value }
    }

    /// Begins an HMAC. The label ends with a zero, so no two uses of the secret share an input.
    pub fn mac(&self, label: &str) -> Hmac<Sha256> {
        let mac = Hmac::<Sha256>::new_from_slice(&self.bytes).expect("HMAC takes any key");
        mac.chain_update(label).chain_update([0])
    }
}

impl From<[u8; MIN_BYTES]> for Secret {
    fn from(bytes: [u8; MIN_BYTES]) -> Secret {
        Secret { file: None, values: watch::Sender::new(vec![SecretValue::new(&bytes)]) }
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl fmt::Debug for SecretValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretValue(..)")
    }
}

/// Bytes from the operating system's generator.
pub(crate) fn random_bytes<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}

fn read_values(path: &Path) -> Result<Vec<SecretValue>, SecretError> {
    let read = |path: PathBuf| read_value(&path).map_err(|reason| SecretError { path, reason });
    // The next secret is read first. Otherwise a rename between the two reads would hide it.
    let mut values = match read(path.with_added_extension("next")) {
        Err(error) if error.reason.kind() == io::ErrorKind::NotFound || !path.exists() => {
            Vec::new()
        }
        next => vec![next?],
    };
    values.push(read(path.into())?);
    values.dedup();
    Ok(values)
}

fn read_value(path: &Path) -> io::Result<SecretValue> {
    let bytes = private_file::read(path, MAX_BYTES + 1)?;
    // Copies of a text often differ in their last line end. Raw bytes are taken as they are.
    let secret = str::from_utf8(&bytes).map_or(&bytes[..], |text| text.trim_ascii().as_bytes());
    if secret.len() < MIN_BYTES || bytes.len() > MAX_BYTES {
        return Err(io::Error::other(format!(
            "a secret has from {MIN_BYTES} to {MAX_BYTES} bytes; make one with \
             `(umask 077; head -c 32 /dev/urandom | base64 > FILE)`, and copy it to every member"
        )));
    }
    Ok(SecretValue::new(secret))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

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
        for mode in [0o660, 0o604, 0o620, 0o602] {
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
