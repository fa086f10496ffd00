# Text beyond ASCII counted twice against a view's limits

Harm: other
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** A document with 19 MiB of Cyrillic was refused as having over 32 MiB, and a row of 10.5 MB as having over 16 MiB (`text_beyond_ascii_counts_twice_against_the_limits`).

**Cause.** A view's rows are stored as text with a character for each byte, and both limits measured that text in UTF-8.

**Fix.** Both count its characters.

**Test.** `postgres::views::limits::text_beyond_ascii_counts_once_against_the_limits`.

**Cost.** Such a row can take up to 32 MiB in the log.
