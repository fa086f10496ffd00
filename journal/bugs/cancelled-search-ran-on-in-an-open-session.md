# A cancelled search ran on, and could fail its connection's next write

Harm: other
State: fixed
Found by: an independent tester of everyday use (a model)

**How it showed.** After `statement_timeout`, a search kept a core busy for as long as its pooled session stayed open. If its response passed 1 MiB, a write on that session a minute later failed with 57014.

**Cause.** The backend told the relay nothing. The relay finished the search, and then hung up because nobody read the response.

**Fix.** The backend says that it has given the search up, even while the error unwinds. The relay then cancels it, and frees any response. The rest of a frame that has begun is sent as zeros, so the connection survives, with its transaction's tokens and changes.

**Test.** `slow_searches::a_very_slow_search_from_postgres_stops_when_its_statement_is_cancelled`, and `a_reply_that_is_given_up_keeps_its_header_and_its_length_but_no_memory`.

**Cost.** None.
