# After a restart, a view replayed a burst of commits one at a time

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** 500 quick updates of a shared row cost two assemblies, or 500 if the nodes restarted meanwhile. Searches of the view were refused for as long (`a_restart_makes_a_view_replay_a_burst_commit_by_commit`).

**Cause.** Commits are assembled together only under the latest queued horizon, which a checkpoint did not record. A failover forgot it too.

**Fix.** The replica finds it again in its queue.

**Test.** `view_limits::so_are_those_that_a_checkpoint_has_queued` in the index.

**Cost.** None.
