# With the connector, a `--schema-only --clean` restore lost every definition

Harm: loss
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After the restore and its `adopt`, searches got 404 under green health.

**Cause.** The restore replaces the connector's tables with empty ones.

**Fix.** Each connector keeps a copy of the definitions in its folder, and gives it to a new installation. A comment would have carried them within the dump, but would have changed an application's checked-in schema at every build.

A tester then showed that the copy brought back a body which had been replaced while the connector was down, and with it a removed column. The first answer was a digest in a comment, and to leave out a definition that differed from it.
That lost the index whichever of the two was newer, and did nothing for a dump with `--no-comments`.

Now the argument of a fourth trigger identifies the table's last body, and its comment has that body. The copy lists every body that it knows of, even those of dropped indexes. So a body in the dump is either a former one, and the copy counts, or a newer one, and is asked for again.
Without the comment, the index keeps its names and refuses searches until it is given a body. A time would have been simpler than the list, but would make each developer's checked-in schema differ.

**Test.** In `managed::restores`: `a_schema_only_restore_keeps_the_definitions`, the two that keep a body, and `a_dump_without_comments_brings_back_no_body_that_has_been_replaced`.

**Cost.** One more query twice a second, and a row of about 100 bytes for each distinct body that a table is ever given. What neither the dump nor the folder has cannot come back: all definitions if that folder is lost too, and a body that was given after the dump while the connector was down. An index that was never built does not come back either.

**Since then** the copy [gives back only names and settings](a-schema-only-restore-undoes-a-narrower-body-that-the-connector-never-saw.md), and that trigger and its tests are gone.
