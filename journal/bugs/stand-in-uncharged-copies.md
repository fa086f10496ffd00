# Short statements made a store hold gigabytes that nothing had charged

Harm: crash
State: fixed

**How it showed.** With `--session-memory 512`, one client made a store pass 2 GiB in each of these ways:

- `max` of a long text, in many groups;
- an `UPDATE` that set hundreds of columns to one long text;
- thousands of `EXISTS (SELECT * FROM w)` on a wide table, or prepared statements that were bound again after their table had become wide;
- many portals of one statement with a long list of keys;
- many sessions that each held one large row, while they waited for a lock, for more of a `COPY`, or for their next time slice.

**Cause.** Each of these was charged late or never. A plan was charged only when it was complete, and only the first time. A row was taken to live for one step, but statements waited with it in hand.

**Fix.** A plan owns its charge, which grows while it is bound. A cursor is charged what the allocator measures as it opens. Aggregates, the batches and buffer of `COPY`, and a large row that waits for a lock are charged. A cursor yields only between rows. A new row's values are measured before they are copied.

**Test.** `what_aggregates_keep_is_charged`, `a_new_row_is_measured_before_its_values_are_copied`, `binding_stops_as_soon_as_it_takes_too_much_memory`, `a_plan_that_is_bound_again_is_charged_again`, `the_keys_that_portals_copy_from_their_plan_are_charged`, `what_an_unfinished_copy_holds_is_charged`, `the_row_that_a_statement_holds_while_it_waits_for_a_lock_is_charged` and `a_row_passes_through_all_its_subqueries_in_one_step`.

**Cost.** A `COPY`, or a write of a row of over 1 MiB, can get 53200 while other sessions fill the budget. A row's subqueries share one limit of 1 GiB of work. A sorted `FOR UPDATE` unpacks each row twice.
