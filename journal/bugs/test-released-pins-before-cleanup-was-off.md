# The benchmark of dead versions could wait for ever

Harm: test fault
State: fixed

**How it showed.** `dead_runs` once hung with cleanup off, 30,304 removable versions in the store, and none on the node.

**Cause.** By reading: it released its pins straight after turning cleanup off. A node hears of that within a second, but may see the new horizon first, and then removes the versions that the benchmark waits to count.

**Fix.** It keeps the pins until the node's metric `snapdex_cleanup_automatic` is 0, which is the very setting that its replicas go by. Besides, in a test any run of the benchmark fails after 15 minutes, and shows the cluster's logs.

**Test.** `dead_runs`.

**Cost.** None.
