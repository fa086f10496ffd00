# At a pin or a token, an alias or a pattern silently lost an index

Harm: wrong answer
State: fixed

**Found by** an independent tester of everyday use, and one of clients (a model).

**How it showed.** At one pin an alias counted 300 rows, then 200 once a member had been dropped, then 100 once a rebuild had taken the alias from another. Each answer was a 200.

**Cause.** The database sent today's indexes and aliases with an old snapshot.

**Fix.** The extension and the stand-in send the [names as they were](../names-at-a-snapshot.md). A member that has gone is still listed, and refuses the search.

**Test.** `members_come_and_go_with_the_extension` and `members_come_and_go_on_the_stand_in`.

**Cost.** The former names are kept in memory while a snapshot can see them. The stand-in's checkpoint has a new kind of frame.
