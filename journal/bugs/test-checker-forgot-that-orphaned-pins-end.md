# The promise checker did not know that a pin ends once its index is gone

Harm: fault of a test
State: fixed
Found by: the promise checker, run by a developer (a model)

**How it showed.** At a load of 800, `they_hold_when_nodes_come_and_go` failed because three pins from before a rebuild got 404. The rebuild had ended at 248 s, and the next read at them came at 311 s.

**Cause.** As the manual says, a pin whose indexes are gone ends after 30 s without use. No run had been so slow.

**Fix.** The checker allows that only for a pin from before a rebuild, and only if 30 s can have passed since its last use.
