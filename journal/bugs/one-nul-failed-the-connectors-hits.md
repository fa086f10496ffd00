# One escaped NUL failed the connector's `snapdex.hits`

Harm: refusal
State: fixed
Found by: an independent tester of the clients (a model)

It raised 22P05 if a hit had `\u0000` in a `json` column.

**Cause.** PostgreSQL's JSON operators unescape every string.

**Fix.** Such escapes are removed before the keys are read.

**Test.** `managed::setup::hits_are_listed_whatever_their_json_holds`.

**Cost.** None.
