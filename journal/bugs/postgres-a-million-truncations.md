# A million truncations stopped `TRUNCATE` for everybody

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Each build or truncation takes a generation, even if it is rolled back. When an incarnation's 20 bits
of them had run out, all of those failed until an operator restarted the relay (`a_million_truncations`).

**Cause.** Only a new incarnation has new generations.

**Fix.** The relay restarts by itself when it has handed out its last generation.

**Test.** `postgres::relay_limits::it_starts_again_when_it_has_used_up_its_generations`.

**Cost.** Once in a million builds, pins end and open writers abort.
