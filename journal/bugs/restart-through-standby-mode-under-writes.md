# A restart through standby mode under writes rebuilt the index

Harm: other
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** A crashed server was started as a standby and promoted, as Patroni does. The log said that a page "may have had a change that the WAL lacks", and a sound index was rebuilt.

**Cause.** [The check after a crash](../postgres-epochs.md#the-check-after-a-crash) distrusts a page whose first write logs no image. But a promotion makes no checkpoint first. Until the next one begins, neither does a write to any page that has changed since the last.

**Fix.** The recovery has overwritten just those pages with images from the WAL, so they cannot be newer than it. The relay reads which they are, and trusts them. If that WAL has been removed by then, as after a second start of the relay, it can still cost a rebuild.

**Test.** `nor_do_they_if_the_server_has_come_back_through_standby_mode`. `such_a_page_is_distrusted_after_a_promotion` shows that a newer page is still found.

**Cost.** If a check is due after a promotion, the relay first reads the WAL since the last restartpoint. A standby that has caught up with its primary needs no check.
