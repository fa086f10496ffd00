# A client with no key could make a node refuse every search

Harm: hang
State: fixed

**How it showed.** With `--request-memory 256`, 150 connections each sent `GET /` with a few kilobytes of gzip, and left the last bytes out. Searches with the key then got 429.

**Cause.** `/` and `/_cluster/health` read a request's body, though they have no use for it. It was decompressed, and charged to the budget of searches for up to a minute.

**Fix.** The layer that checks keys drops the body of a request to a public route.

**Test.** `no_body_is_read_without_a_key` in `tests/suite/access`.

**Cost.** None.
