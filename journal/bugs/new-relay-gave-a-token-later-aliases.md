# After a restart of the relay, an alias at a token lost an index

Harm: wrong answer
State: fixed
Found by: an independent tester who checked a record of requests against the promises (a model)

**How it showed.** A REPEATABLE READ report counted 200 rows through an alias, and then 100 with its next token. An index had left the alias, and the relay had restarted.

**Cause.** [Former names](../names-at-a-snapshot.md) are only in the relay's memory. A new relay takes any snapshot that lacks no commit of the feed, and a change to a catalogue has none there.

**Fix.** Shared memory keeps the highest id that has changed a catalogue. No snapshot outlives that memory. A new relay refuses a token, with 72000, to a snapshot that may lack such a change. Refusing every earlier snapshot would have failed statements that had only waited for the relay.

**Test.** `a_new_relay_gives_no_token_whose_names_it_cannot_tell`.

**Cost.** Such a transaction must begin again to get a token. It can still search in SQL.
