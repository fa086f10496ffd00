# A refusal closed its connection without saying so

Harm: other
State: fixed
Found by: an independent reviewer of the tests (a model)

**How it showed.** After a 405 that was sent before the request's body had arrived, the client's next request on that connection failed. A test had met this once, and had been made to resend.

**Cause.** hyper closes a connection whose last body is unread, and adds no header.

**Fix.** The node reads and discards the rest of the body, up to 1 MiB and for up to a second. If more is left, or the body is malformed, the response has `Connection: close`. The test resends nothing again.

The first fix closed after every such refusal. An independent tester of the clients (a model) found that a Java client which waits for the 401 challenge then lost 1 to 11% of its searches.

**Test.** `http::a_refusal_keeps_its_connection_if_the_body_comes_and_otherwise_says_that_it_closes`.

**Cost.** A refusal waits up to a second for a body that is slow to come.
