# With the connector, TLS fails with a certificate that is self-signed or has no extensions, as PostgreSQL's manual makes them

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: both connect. Got: psql does. The connector says "Other(OtherError(CaUsedAsEndEntity))" and "Other(OtherError(UnsupportedCertVersion))". Every other sslmode that encrypts is refused too, so the only way to connect is sslmode=disable.

**Cause,** as read from the code or the manual. The connector applies the rules for the web's certificates.

**Test.** [`verify_ca_refuses_the_certificates_of_postgresqls_manual`](../../tests/known-issues/connector/verify_ca_refuses_the_certificates_of_postgresqls_manual.py) has the steps, and is expected to fail.
