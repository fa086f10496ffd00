# Long texts and arrays made every merge take gigabytes, again after each restart

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** 130 rows that each repeated one word two million times took a node past 2 GiB in a merge (`merge_of_long_texts_exhausts_memory`). Long arrays did the same.

**Cause.** A merge bounded its batches by docs, but held 8 bytes for each occurrence of a term, then the whole encoded list, and 8 bytes for each element of 4,096 arrays.

**Fix.** It now sorts one posting for each doc, which only refers to its positions. The positions of a block that has over 2 KiB of them are copied from the inputs as the file is written. Elements of arrays are streamed. No row is refused, and the format is the same.

**Test.** `a_merge_does_not_hold_the_positions_of_a_repeated_word` and `a_merge_does_not_hold_the_elements_of_long_arrays`.

**Cost.** A merge sorts 16 bytes for each doc of a term, where it sorted 8 for each occurrence, and reads arrays in one more pass.
