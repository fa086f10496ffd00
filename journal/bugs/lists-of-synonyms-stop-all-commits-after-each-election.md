# Long lists of synonyms lengthened every election and restart of the database

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** With 30 indexes of 20,000 synonyms each, an election of a store stopped all sessions for 8 to 14 s, against 1 s without them.

**Cause.** A new link compiled every index's analysers, to learn how much they multiply a text. It needs that for the limit on rows, and for the window of bulk work.

**Fix.** Both are found when they are first needed. That election now takes 0.8 s.

**Test.** `a_link_starts_without_compiling_any_analyser`.

**Cost.** The first write to such an index after a takeover waits for its analysers, a quarter of a second.
