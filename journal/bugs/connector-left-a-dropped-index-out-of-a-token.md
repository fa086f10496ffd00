# Under the connector, a token's pattern passed over a dropped index

Harm: wrong answer
State: fixed
Found by: an independent tester of everyday use (a model)

A count of an alias or pattern at one token fell when one of its indexes was dropped.

**Cause.** The token's list of indexes was filtered by the latest catalogue, and took its aliases from the serving generation.

**Fix.** The list has the names and aliases that the snapshot saw. A dropped index stays in it, and refuses the search.

**Test.** `managed::definitions::a_pattern_at_a_token_does_not_pass_over_a_dropped_index`.

**Cost.** None.
