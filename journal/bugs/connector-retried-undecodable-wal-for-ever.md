# WAL that could not be decoded stopped every index for good

Harm: hang
State: fixed
Found by: an independent tester of the connector (a model)

After a `bytea` of 520 MiB, `pg_resetwal`, or the restore of a slot without its WAL, the connector reconnected and failed every second.

**Cause.** It gave up its slot for one SQLSTATE only.

**Fix.** Three errors of the server from one position cost the slot. Those of connections, privileges, resources and operators do not count.

**Test.** `managed::unreported_changes::a_slot_is_given_up_if_it_cannot_be_decoded_but_not_for_lost_connections`.

**Cost.** One rebuild of every index.
