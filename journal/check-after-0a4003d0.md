# Independent checks of the fixes since `0a4003d0`

Independent testers (models) made these checks on the unchanged programs, as separate processes. Their recorders are kept outside this repository.

## The promises

This was at `4514506dc`, which is before the last fixes. Eight records had about 170,000 answers and 140 rounds of faults, on PostgreSQL 15, 17 and 18, the connector and the stand-in.
The faults were kills, pauses, cuts, power cuts, full and failing disks, jumps of clocks, old disks and failovers. No recorded answer differed from SQL at its snapshot.

- The checker called 29 answers stale, just after asynchronous failovers. The logs show prepared transactions whose commit had not reached the standby, so the tester took that for the checker's fault.
- It flagged ten refusals on standbys. Nine are the known issue of a worker's restart, and one led to the second bug below.

Scripts tried further sequences. The manual of `0a4003d0` and the requirements were divided into 302 promises. "Held" means only that no run broke one, and many had a single sequence.
It does not overrule the [known issues](../docs/known-issues.md), which were not run again.

| promises about | held | broken | not tested |
|---|---|---|---|
| the requirements | 10 | 2 | 2 |
| snapshots and exactness | 16 | 2 | 0 |
| commits and durability | 6 | 0 | 0 |
| cleanup and disk space | 6 | 0 | 3 |
| failures and availability | 18 | 0 | 2 |
| overload and memory | 4 | 2 | 8 |
| epochs, standbys and failover | 16 | 2 | 1 |
| backup and restore | 6 | 0 | 4 |
| restarts, upgrades and changing nodes | 10 | 0 | 10 |
| builds, and PostgreSQL's commands | 20 | 0 | 5 |
| partitions | 6 | 0 | 0 |
| views | 12 | 0 | 5 |
| row-level security | 2 | 0 | 5 |
| security and privileges | 1 | 0 | 19 |
| the connector | 4 | 0 | 13 |
| mappings and types | 1 | 0 | 9 |
| requests and answers | 6 | 0 | 16 |
| text, ranking, nested documents and vectors | 4 | 0 | 17 |
| clients | 2 | 0 | 5 |
| diagnosis and deployment | 2 | 0 | 10 |
| the checker's own rules | 8 | 0 | 0 |
| all | 160 | 8 | 134 |

Four bugs broke those eight, and have been fixed since. Other testers found more in the same code, which [the list of bugs](bugs/README.md) has.

- [A standby's report saw a later commit](bugs/standby-report-saw-a-later-commit.md)
- [A savepoint made a standby's snapshot too old](bugs/savepoint-made-a-standbys-snapshot-too-old.md)
- [A refused row outlived its savepoint](bugs/refused-row-outlived-its-savepoint.md)
- [An outline passed the memory limit](bugs/outline-passed-the-memory-limit.md)

## The Debian packages

This was at `352c10068`, from the manual alone, on four hosts made of namespaces, each with its own systemd. They had the machine's other packages, so a missing dependency would not have shown.

Three nodes with TLS were green beside an existing PostgreSQL 15. A rolling restart, a dump, a base backup, their restores and the upgrade from `0a4003d0` worked.
`rebuild` and `verify` needed variables that the page on backups did not name, and going back to `0a4003d0` lost the scoped keys.
Ubuntu, the packages for 16 to 18, the connector's and the stand-in's units, and a reboot were not tried.

## Upgrades

At `4514506dc`, 25 seeded upgrades from `0a4003d0` held, with kills, drains, keys and aliases: 12 with the extension, 5 with the connector and 8 with the stand-in.
Scripts found that [a detached server](bugs/detached-before-the-upgrade.md) and [a subscriber of all tables](bugs/connectors-upgrade-stopped-subscribers.md) were not provided for. `pg_upgrade` was not tried.
