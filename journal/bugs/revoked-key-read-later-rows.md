# A revoked key read rows that were written afterwards

Harm: security
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A client sent its headers, and its body 10 s after its key had been revoked. It got a row that had been committed meanwhile.

**Cause.** The key was checked once, before the body was read.

**Fix.** It is checked again before the response is sent, on every route. A key that is good then was good at each snapshot of the request.

**Test.** `a_key_that_is_revoked_during_its_request_reads_nothing` in `tests/suite/access/scoped_keys.rs`.

**Cost.** One more lookup for each request with a scoped key. A search whose key expires while it runs gets 401.
