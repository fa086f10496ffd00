# The bodies of searches from SQL waited in a queue without being charged

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Three sessions with a short `statement_timeout` took a node with `--request-memory 128` to 1,500 MiB in 5 s (`sql_search_bodies_escape_the_budget`).

**Cause.** The budget counts what a search allocates while it runs, and its body is allocated before that.

**Fix.** The body is reserved when it arrives, and the search is refused with 53000 if there is no room.

**Test.** `the_body_and_the_response_of_a_search_from_sql_are_charged`.

**Cost.** None.
