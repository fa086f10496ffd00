# The connector's replication connection ignored `channel_binding=require`

Harm: security
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A proxy with a trusted certificate asked for the password in the clear, and got it.

**Cause.** That connection has a login of its own, which never read the option.

**Fix.** It uses SCRAM with channel binding whenever the server offers that. If the option requires it, no other method is answered, and the server must give its proof.

**Test.** `a_login_that_must_be_bound_takes_no_other_method`, and the connector's tests in `access::tls` for a login that succeeds.

**Cost.** None.
