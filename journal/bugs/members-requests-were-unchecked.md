# One request from a member could stop every node for good, or exhaust a process

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Two generations whose Raft groups had the same id were logged in the map, and every node then exited at every start (`stranger_stops_every_node_for_good`). A frame of 48 MiB took 1.2 GB to
decode (`stranger_fills_postgres_memory`). Connections that had completed the handshake were not limited (`stranger_takes_a_nodes_files`). The secret keeps strangers out, but a faulty member could still do the same.

**Cause.** The map's leader trusted what it was sent. A frame was limited by its own size, and not by what it decodes to.

**Fix.** The map's leader checks a generation's definition and group ids, and the settings, before it logs them. A request or message may have 4 MiB outside its strings and byte arrays, and a search 32 MiB.
A process accepts at most 4,096 connections from members, and gives them at most a quarter of its files. Replies are still limited only by the size of a frame, since they come from a member that was asked.

**Test.** `a_change_that_nodes_could_not_apply_leaves_the_map_as_it_was`, `a_small_frame_cannot_be_decoded_into_a_huge_request` and `not_even_members_can_take_all_of_a_nodes_files`.

**Cost.** Decoding a request counts its bytes. A process needs about eight open files for each other member.
