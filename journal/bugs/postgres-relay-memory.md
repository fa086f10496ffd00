# Nothing bounded the memory of the relay

Harm: crash
State: fixed

**How it showed.** It was found by reading. A background worker that the kernel kills, or whose allocation fails, makes the postmaster end every session, as the tests that kill the relay show.

**Cause.** Responses of up to 250 MiB piled up for any backend that cancelled its searches without reading them. The feed was kept for a million commits whatever their size, and one can take megabytes. The other limits are each for one index or one backend, and nothing limited their sum.

**Fix.** Unread responses share a budget of 1 GiB. The feed's retention counts a large commit as several. The relay checks its resident memory between rounds, and exits with an error when that has grown by more than `snapdex.relay_memory`, which restarts only the relay. It cannot see what other processes take, so the kernel may still choose it on a machine that is full for other reasons.

**Test.** `postgres::relay_limits::it_ends_by_itself_before_it_takes_too_much_memory`, the unit test in `relay/memory.rs`, and `a_few_large_commits_are_not_kept_for_a_replica_that_is_down` in the link.

**Cost.** A read of `/proc` at most every 5 ms. A replica that is down must copy a peer's files sooner if commits change 16 shards or more.
