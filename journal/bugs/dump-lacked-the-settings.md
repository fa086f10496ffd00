# No dump had the values of `snapdex settings`

Harm: loss
State: fixed
Found by: an independent tester of operations (a model)

**How it showed.** After a restore from a dump, or with the connector after every folder was emptied, both settings had their defaults again.

**Cause.** They were only in the map and its copies, which are all in folders.

**Fix.** [The table of keys](../copies-of-the-keys.md) has a sealed row for them, unless they are the defaults. Settings can go back and forth, so they cannot be merged as keys are. The row therefore names its map's `bootstrap_id`.
A map with another id that has only the defaults takes them over, as a first map does from a folder. The same map with the defaults has been reset, and the row is deleted.

A run of CI then lost a reset that came just after a takeover of the settings: the row still named the earlier map, so it was offered again. Making a change wait for the row left a gap while the database was silent. So the map now records a reset, and then takes over no settings, and has every earlier row deleted.
The record is a tombstone among the keys, whose hash comes from the map's `bootstrap_id`. A new member of the map would have changed the protocol and the folder format.

**Test.** `access::key_copies::{a_dump_brings_back_the_settings_unless_they_have_been_reset, it_has_the_settings_too_until_they_are_reset}`.

**Cost.** A change writes a row in each database that has the extension. It is acknowledged before that, so that settings can be changed while the database is down. A new cluster that wants the defaults must set them, before or after it restores another's dump under the same secret.
