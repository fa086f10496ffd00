# A refusal closed its connection without saying so

Harm: other
State: fixed
Found by: an independent reviewer of the tests (a model)

**How it showed.** After a 405 that was sent before the request's body had arrived, the client's next request on that connection failed. A test had met this once, and had been made to resend.

**Cause.** hyper closes a connection whose last body is unread, and adds no header.

**Fix.** Any response to a request with an unread body has `Connection: close`. The test resends nothing again.

**Test.** `http::a_refusal_that_leaves_the_body_unread_says_that_the_connection_closes`.

**Cost.** None.
