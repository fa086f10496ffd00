# A certificate that is signed with RSA-PSS and SHA-384 failed searches in SQL with no reason

Harm: other
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** With the connector, every search in SQL failed with "does not answer". The release 0a4003d0, which did not [authenticate the connector](sql-search-trusted-any-certificate.md), answers.

**Cause.** For channel binding, libpq hashes such a certificate with SHA-384. Our SCRAM library uses SHA-256, and cannot be given another hash. The connector then closed the connection in silence.

**Fix.** Only the error: it now says which signatures work, as do the manual and the changelog. The certificate must be issued again.

**Test.** `access::tls::a_search_in_sql_says_that_the_connectors_certificate_cannot_be_bound`.

**Cost.** None.
