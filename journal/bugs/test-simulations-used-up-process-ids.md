# The simulation's tests could use up the machine's process ids

Harm: test fault
State: fixed

**How it showed.** On a busy machine with `pid_max` at 32,768, simulations failed with "cannot start a real thread".

**Cause.** A simulated process that is killed leaves its real threads parked, so a seed with many restarts has up to a thousand. Six tests each ran a seed on every core at the same time.

**Fix.** Those tests take turns. Their seeds, faults and checks are the same.

**Test.** `simulation/tests/seeds.rs`.

**Cost.** None.
