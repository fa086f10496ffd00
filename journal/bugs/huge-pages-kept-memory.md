# A node at rest sometimes kept 30% more memory than a fresh one

Harm: broken promise
State: fixed

**How it showed.** `cleanup::space::a_held_snapshot_costs_one_version_a_row_and_its_release_gives_everything_back` failed in 2 runs of 40.

**Cause.** The allocator asked for huge pages. We believe, but have not shown, that the parts of them which it never used stayed resident.

**Fix.** The allocator no longer asks for huge pages.

**Test.** The same test, unchanged. It showed the bug only by chance, so a pass proves little; the spread of a node's size at rest fell from 22 MiB to 4.

**Cost.** About 1.5% of a search's CPU, by the earlier measurement in [giving-space-back.md](../giving-space-back.md), which is within its noise.
