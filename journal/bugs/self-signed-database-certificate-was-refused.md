# The connector refused the certificates of PostgreSQL's manual

Harm: broken promise
State: partly fixed
Found by: an independent tester (a model)

**How it showed.** A certificate from `openssl req -new -x509` that was its own `sslrootcert` got `CaUsedAsEndEntity`. One that was signed without extensions got `UnsupportedCertVersion`. libpq accepts both.

**Cause.** The rules for the web's certificates were applied.

**Fix.** A certificate that is itself in the file is accepted while its dates hold. One of version 1 is still refused, since the TLS library cannot check a handshake with it, but the error says what to do.

**Test.** The unit test of `crates/cli/src/database_tls.rs`.

**Cost.** None.
