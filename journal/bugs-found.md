# Bugs that fault checks found

| what | found by | the fix | its test |
|---|---|---|---|
| A store that was short of room never wrote another checkpoint, so dropping a table freed nothing. | filling a real tmpfs; see [disks.md](disks.md) | It keeps room for one, tries, and gives up in time. | `full_disks::a_store_keeps_room_for_the_checkpoint_that_frees_its_space` |
| A log that had failed a read within two seconds of its first write was cut short at the next start, as if by a crash, and not set aside. | the test beside it | A failed read notes the log's reach at once. | `damage::a_leader_that_cannot_read_its_log_starts_again_without_it` |
