# A `multi_match` copied its text for every field, without a limit

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A text of 4 MB on an index of 400 keywords took 1.6 GB while it was parsed (`multi_match_copies_its_text_for_each_field`).

**Cause.** The text is copied or analysed for each field, before any budget is looked at.

**Fix.** A request's texts, each counted once for each of its fields, may have no more bytes than a body. That is checked before any is copied.

**Test.** `the_text_of_a_multi_match_counts_once_for_each_field`.

**Cost.** A new limit: on 1,000 fields, a text may have about 4 KiB.
