# Splitting a long text into tokens took gigabytes that were not charged

Harm: crash
State: fixed

**How it showed.** A query of 16 MiB of blanks or commas took a store about 2 GiB, whatever its `--session-memory`.

**Cause.** The tokenizer makes all of a text's tokens in one call, and each takes about a hundred bytes.

**Fix.** Its callback charges them to the session as they are made, and a refusal ends the call with 53200.

**Test.** `all_sessions_share_one_budget_which_spares_small_statements`.

**Cost.** A text with millions of tokens needs a `--session-memory` of gigabytes.
