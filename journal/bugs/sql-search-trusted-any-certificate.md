# A search in SQL trusted any certificate at the connector's address

Harm: leak
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** With TLS, the database sent its token and its search to whatever answered at that address.

**Cause.** libpq checks a certificate only against a file on the database's machine, which a managed service does not let its customers write.

**Fix.** The database demands SCRAM with channel binding. The password is the token, which it sends encrypted as the user's name. Only a holder of `snapdex.token_key` can finish that exchange, and only with the certificate that the database saw. The script that first showed this gave the real connector a self-signed certificate. That is still accepted, and now rightly, so the test uses an impostor.

**Test.** `access::tls::a_search_in_sql_gives_no_token_to_an_impostor_at_the_connectors_address`.

**Cost.** One more round trip with TLS. libpq cannot bind to a certificate that is signed with Ed25519, or through a proxy that ends TLS.
