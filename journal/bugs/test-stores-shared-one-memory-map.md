# The store's tests lost their leaders because dozens of clusters shared one process

Harm: test fault
State: fixed
Found by: runs of the tests on a busy machine

**How it showed.** Any of the tests in `crates/stand-in/store/tests/stores` could fail with 08007 or 57P01, as a store lost the lead although the test had done nothing to it.

**Cause.** Each test runs three stores and a node as threads, and all 24 ran at once. Samples of a stalled store's kernel stacks showed its network threads waiting, for up to 1.7 s, for the lock on the process's memory map.
A thread of any other test could hold that lock while it waited for a core. The followers heard nothing meanwhile, and rightly elected another leader. Real members do not share a process.

**Fix.** One cluster runs at a time. No test's statements, assertions or time limits have changed.

**Test.** With both versions running side by side, at a load of about 200 on 32 cores, the old program failed 4 runs of 8 and the new one none of 8.

**Cost.** The program takes about 75 s on such a machine, instead of 20 s.
