# `snapdex.hits` of a `hybrid` with `collapse` and no `size` lacks groups, once a clause has over 10,000 matches

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: 150 rows, or the refusal that the same `hybrid` gets without `collapse`. Got: 100 rows, with no error. The depth is the size of the first page, which the caller never chose.

**Cause,** as read from the code or the manual. The depth becomes the first page's size. The collapsed page is not full, so it passes for the whole answer.

**Test.** [`hits_of_a_collapsed_hybrid_silently_lack_groups`](../../tests/known-issues/sql/hits_of_a_collapsed_hybrid_silently_lack_groups.py) has the steps, and is expected to fail.
