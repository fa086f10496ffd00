# A lone store dropped acknowledged commits after one flipped bit in the last two seconds of its log

Harm: lost commit
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `damage_to_the_last_seconds_of_a_log`, the store started and served without ten acknowledged commits.

**Cause.** The log's library takes any flaw in its newest file for a torn write, and cuts off all that follows. Our only evidence against that was the file `reach`, which is written every two seconds.

**Fix.** After each fsync the log appends a *seal*, which says that the batch was synced. At start the newest file is searched for seals as plain bytes, so they are found behind a flaw too. A log that ends before a sealed batch is damaged. Each seal begins with a random salt, so a row cannot imitate one.
Two things still look like a crash, because nothing on the disk differs from one: damage to the very last batch when a power cut has also taken its seal, and a cut that removes the last batches together with their seals.

**Test.** `log_store::tests::no_flipped_bit_in_the_latest_batches_silently_drops_an_entry` flips a bit in every byte of a log. `a_seal_in_an_entry_does_not_make_a_torn_write_look_like_damage` checks the salt.

**Cost.** One more write of about 70 bytes for each batch, without an fsync, after the batch has been acknowledged. The file `reach` gains the salt, and the old form is still read.
