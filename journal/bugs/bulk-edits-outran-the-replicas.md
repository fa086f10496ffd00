# Sellers' bulk edits put the replicas ever further behind, and no search was answered

Harm: outage
State: fixed
Found by: an independent tester (a model)

**How it showed.** Three sessions each updated 150,000 of two million rows, again and again, on a node of 512 MiB. Within 30 s every search got 503, and none was answered for 89 s (`three_sellers_bulk_edits_put_the_replicas_ever_further_behind_and_no_search_is_answered`).

**Cause.** A loop of three steps. Seals outran merges, which left 1,200 segments. A commit's replay looked each key up in each of them. And the longer a replay took, the more batches its leader acknowledged on credit.

**Fix.** [Bulk work waits for the replicas' debt](../replica-debt.md), and the credit is gone. A replay goes part by part, and scans a part that is smaller than its list of keys. While a replica has over 24 live segments to merge, merges do not pause, and run at the searches' priority.

**Test.** `sellers_who_never_rest_do_not_outrun_the_merges`, `a_commit_costs_no_more_when_its_rows_are_in_many_segments`, and the tests in `link/stream/replica_debt.rs`. In the script the longest time without an answer is now 0.5 s, with at most 142 segments.

**Cost.** Bulk work is [slower](../replica-debt.md#what-it-costs), and holds its locks longer.
