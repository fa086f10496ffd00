# The benchmark of dead versions could wait for ever

Harm: test fault
State: partly fixed

**How it showed.** `dead_runs` once hung with cleanup off, 30,304 removable versions in the store, and none on the node.

**Cause.** By reading: it released its pins straight after turning cleanup off. A node hears of that within a second, but may see the new horizon first, and then removes the versions that the benchmark waits to count.

**Fix.** It keeps the pins for four seconds more. It should wait for the node to show the setting instead, which a node does not do yet.

**Test.** `dead_runs`.

**Cost.** None.
