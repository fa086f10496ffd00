# `keys create` made a key that it never showed, and `keys revoke` denied one that it had revoked

Harm: other
State: fixed
Found by: an independent tester of operations (a model), and for `revoke`, one of the operator's tools (a model)

**How it showed.** While PostgreSQL was down for over 2 s, `create` said that the name was taken and `revoke` that there was no such key, though both had worked (`keys_create_makes_a_key_that_it_never_shows`, `keys_revoke_denies_the_key_that_it_has_revoked`).

**Cause.** The request went to a second node too, whose refusal ended the command.

**Fix.** [It is sent once](failed-adopt-ran-later.md), and waits a minute for the database.

**Test.** `postgres::commands::a_change_of_keys_is_sent_once_and_waits_for_the_database`.

**Cost.** None.
