# One test's child process held the lock of another test's log

Harm: test fault
State: fixed

**How it showed.** On a very busy machine, `a_flaw_at_the_end_of_an_older_file_is_damage_and_not_a_failed_disk` could not open its log again: "it is open already".

**Cause.** Another test in the same program ran `cp`. Until a child has started its program, it shares all of its parent's open files, and so their locks.

**Fix.** That test now has a program to itself. So has the protocol's test that starts a child beside the tests of a folder's lock. Their assertions are unchanged.

**Test.** The failing test passed 300 of 300 runs alone. With the one that runs `cp`, it or its neighbour failed in 9 of 60.

**Cost.** None.
