# An enum or an address is ordered by its text in `_id` and between tied buckets

Harm: wrong answer
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: "small", as by `ORDER BY count(*) DESC, size`, or a refusal. Got: "large".

**Cause,** as read from the code or the manual. An index has only their texts, and ties are not refused.

**Test.** [`tied_buckets_of_an_enum_are_ordered_by_their_text`](../../tests/known-issues/search/tied_buckets_of_an_enum_are_ordered_by_their_text.py) has the steps, and is expected to fail.
