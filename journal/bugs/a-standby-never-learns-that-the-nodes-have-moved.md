# A standby never learnt that all the nodes had moved

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** All the nodes came back at new addresses, and were admitted. The status said that the standby could take over, but once promoted it waited for the epoch for good.

**Cause.** Nodes announce their addresses only to each other and to the holder. A standby follows the map only through nodes that it can find.

**Fix.** The primary answers each of a standby's applications for enrolment with the nodes' addresses.

**Test.** `a_standby_takes_over_after_all_the_nodes_have_moved_at_once`.

**Cost.** Each answer has the roster, twice a second. A standby that has not reached its primary since the move still cannot find the nodes.
