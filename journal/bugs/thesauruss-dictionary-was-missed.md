# A view's index missed a change to a thesaurus's own dictionary

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** The index kept the former words after `ALTER TEXT SEARCH DICTIONARY`.

**Cause.** A thesaurus names that dictionary only in its options. Each session looks the name up on its own search path.

**Fix.** A view may use no thesaurus. Following the name would bring back [the guessing](../dependencies-of-an-index.md) that was given up for functions.

**Test.** `a_thesaurus_is_refused`.

**Cost.** Such a view must read a stored column instead.
