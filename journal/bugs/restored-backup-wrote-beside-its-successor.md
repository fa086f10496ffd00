# A failed primary that was restored from its backup took writes beside its successor

Harm: lost commit
State: fixed, unless no node answers it
Found by: an independent tester (a model)

**How it showed.** After a failover, the dead machine was restored from a base backup and started. A client that listed both hosts wrote to it. Its commits were acknowledged, no search showed them, and health was green.

**Cause.** A restored or new server has no epoch to confirm, so its relay confirmed every commit without asking anybody.

**Fix.** It asks the nodes, as a client, which server the map has as its holder. If that is at another address, an indexed commit fails with 57014 and names the two ways on. A dump's own writes go on, so that a restore onto a new server still works.

We did not make it wait for a silent map. That is what a restore after the loss of a whole site looks like, and the application's SQL must come back without the nodes. So a restored server that reaches no node, or that has the holder's own address, still takes writes.

**Test.** `a_restored_backup_takes_no_write_while_the_cluster_follows_another_server`.

**Cost.** A staging copy that reaches the live nodes with their secret must be told to run apart. So must a restore at a new address be adopted before it takes writes. Each such commit asks every node twice, until then.
