# A view's searches timed out while a shared row kept changing

Harm: hang
State: partly fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** A seller of 150,000 listings was updated 20 times a second. Joining them took 3 s, but a search with a timeout of 10 s got 503 (`searches_of_a_view_time_out_while_a_shared_row_keeps_changing`).

**Cause.** Commits are assembled together only behind the horizon. A waiting search held the horizon at its node's last renewal, up to half a second before its own snapshot. So it waited for ten assemblies.

**Fix.** A search narrows its lease to its snapshot once it has one.

**Test.** `the_lease_reaches_back_to_the_oldest_search_and_no_further` in `cluster/node`.

**Cost.** None. Searches that overlap still each need an assembly at their own snapshot, and so can still time out. Eight that take 3 s each cannot all end within 10 s. They would have to move to one later snapshot while they wait, which has not been tried.
