# One wrong bit in the newest file of moved entries dropped them in silence

Harm: lost commit
State: fixed

**How it showed.** A test flipped a bit at many places in every file of a log. In the newest `.rewrite` file, that made the whole logs of some groups vanish, with no error.
The member then looked like one with an older disk, so only a group with no other member could lose commits.

**Cause.** The log's library takes a bad batch in its newest files for a torn write, and cuts it off. Entries that it has moved get no batch numbers, and their first copies are deleted, so nothing showed that they were missing.

**Fix.** The new file `rewrite-reach` records how much of that file has been synced. A cut into those bytes is refused, as it is [in an older file](damaged-older-log-file.md), and the log counts as damaged.

**Test.** `log_store::tests::a_flipped_bit_in_any_file_is_harmless_or_is_found_as_damage`.

**Cost.** One more small file is written after the log has been purged or shrunk. A log without it opens as before.
