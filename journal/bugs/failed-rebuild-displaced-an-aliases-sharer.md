# With the connector, one index's failed rebuild made a restore lose another

Harm: loss
State: fixed
Found by: the seeded test `random_migrations`

**How it showed.** Two indexes shared an alias, and one was given a body that failed. It was rebuilt with its former body while the other's table was being restored. That other index was gone.

**Cause.** The list of an alias's sharers went by the last request, which lacked the alias. When the alias came back, its holder passed for a newcomer that had displaced the restored table.

**Fix.** The list also counts the names that an index keeps until its request is accepted.

**Test.** `managed::restores::a_failed_rebuild_does_not_make_an_aliases_sharer_pass_for_its_successor`.

**Cost.** None.
