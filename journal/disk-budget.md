# One budget for a node's disk

**The problem.** Only merges asked for room. At the reserve, a node left all its shards' Raft groups, which also stopped the aborts and horizons that would have freed space. Seals, copies and a view's assembly went on through the reserve. Testers found seven ways to a cluster that stayed down. [disk-space.md](../docs/disk-space.md) has what happens now.

## Who refuses

| option | why not |
|---|---|
| A replica refuses an entry. | It is committed, so replicas would diverge. |
| The leader refuses a batch. | A stream is ordered, so the abort and every other writer would wait behind it. |
| The link refuses once a node says that it is low. | Up to 5 MiB of each shard is on its way by then, which is more than a small disk's reserve. |
| The link admits a part of the reported room in each round. | Chosen. |

Only the last was built. A replica can still make far more of a row than the link sent, so it also paces itself, by steps that only delay its input.

The threshold for small writes is the old one. Large shared disks are often 90% full, so no threshold is above 1.5 GiB. Replicas now abstain at half of the reserve instead.

## A node that runs short alone

It goes on with the others until it abstains, and may then hold versions that it cannot free. We considered letting horizons overtake queued commits, which is unsafe, and the stores' rule of abstaining only while a majority has room, which lets a node that is far behind run through its reserve to catch up. One rule covers pins, damage and missed log instead: delete the replica and copy it again, if the copy fits and a majority is sound without it.

## A view's commit that does not fit

The old documents must stay until all the new ones exist. Pausing keeps the nodes up, but the view would never answer again. Replacing documents in place would need a state in which the replica can prove no snapshot, and that survives restarts and failovers. A rebuild is such a state already. It is begun only if what has been assembled so far would make up for the missing room, so a disk that another program has filled costs no rebuild.

## Ballast

[We had decided against it](disks.md#the-reserve), because it takes space on healthy disks. But no threshold helps once another program has taken the last byte. The alternative was to delete replicas on the link's word, without the map, and a deposed primary must not be able to do that. The file has no name, and exists only on a disk with under 4 GiB free.

## Wrong guesses

- Cleanup first kept half of the reserve, as it always had. A rolled-back load that shared a segment with ten live rows could then never be removed from an exhausted disk. It may now use half of whatever is free.
- The log's library preallocates 2 MiB for each of its two files. On a disk of 100 MiB, shrinking the log therefore used more space than it freed, and released the ballast. Small disks now get smaller files, and no preallocation.

## The seeded test

`tests/suite/small_disks/seeded.rs` takes loads, rollbacks, rebuilds, pins, updates of a shared row, drains and deaths in random order, on disks of 48 MiB and with `--memory 256`. With the space that the manual asks for, nothing may be refused. With 7 to 18 MiB free, the only error allowed is the plain refusal, no write may find a disk full, and the cluster must be green once the space is back. Both forms passed with 13 seeds on four nodes, and with one on 40. The second fails on 0a4003d0, where the log runs out of space and a shard goes down.

After [the fixes for a disk that hangs](bugs/hung-disk-blocked-an-election.md), both forms passed again with seed 0 on 40 nodes, in 197 s together on a machine with a load of about 200. On 0a4003d0 the first form passed with that seed, and the second failed at its second step, a load, with "shard 0 of index [notes] is down".

## What it costs

On a disk with ample room, it adds a few lock operations to each row, and a `statvfs` to each checkpoint. What that costs `slice` has not been measured.

Three nodes built a million short rows in three shards and ran `snapdex cleanup`, three times in turn with each commit, on a machine with a load of about 100. Together they took 21.2, 21.0 and 17.0 CPU seconds
with 0a4003d0, and 16.9, 16.4 and 15.8 with 352c1006, which has every other change of the meantime too. PostgreSQL's CPU was not counted.
