# A retried scroll ended early, or skipped a page

Harm: wrong answer
State: fixed
Found by: independent testers of the promises and of the known issues (models)

**How it showed.** The reply with a scroll's second page was lost, and the client asked again. It got 10 rows of 15, or 15 of 25, and every status was 200.

**Cause.** The first id stood for a cursor, which moved whether or not the reply arrived. Only the id after a repeat was refused, and a client that has reached the end never sends that.

**Fix.** The first id fetches rows once, and is refused from then on. [The page on scrolls](../front-ends.md#a-scroll-keeps-its-place-in-its-id) compares the options.

**Test.** `a_first_id_that_is_sent_again_neither_skips_nor_repeats_a_page` in `tests/suite/scroll.rs`. `a_scroll_outlives_writes_and_the_node_that_began_it` retries every id again, the first too.

**Cost.** A loop that only ever sends the first id now fails at its second use. A client that loses the second page must begin again. That page takes one round trip to the database fewer.
