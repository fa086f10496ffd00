# A node that is out of file descriptors sleeps in every larger search

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the searches take about as long as before. Got: the governor cannot open /proc/self/status, so it never renews the requests' limits.

**Cause,** as read from the code or the manual. The governor cannot open `/proc/self/status`, so it never renews the requests' limits.

**Test.** [`a_node_out_of_files_sleeps_in_every_larger_search`](../../tests/known-issues/nodes/a_node_out_of_files_sleeps_in_every_larger_search.py) has the steps, and is expected to fail.
