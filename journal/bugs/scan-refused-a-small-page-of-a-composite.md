# `snapdex.scan` refused a small page of a `composite` over several long arrays

Harm: broken promise
State: fixed

**How it showed.** The index answered it, but the scan said that the response would pass 65,535 buckets. This was seen by hand.

**Cause.** The oracle listed all the combinations of a row's values before it looked at the page.

**Fix.** It lists only a row's first combinations after `after`, as many as the page can hold.

**Test.** `a_small_page_of_millions_of_combinations_is_answered`.

**Cost.** None.
