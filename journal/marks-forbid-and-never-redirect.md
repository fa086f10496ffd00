# A mark may forbid, but never redirect

## The problem

[Marks](column-marks.md) let a restored definition find its columns under any names. Testers then showed nine leaks. A dump sets marks by name, even on a table that it has failed to replace. Nothing compared a view's conditions.
Definitions without marks went by names. And the connector looked for a restored table under any name. Like each design before it, this one tried to work out what the user meant.

## The rule

A relation that is made anew takes an index over only if all that the index reads is as recorded: names, marks and order, and for a view its query. Otherwise the index needs a body. A mark is written once.

| | the extension | the connector |
|---|---|---|
| A changed mark | is undone within its command. | is put back at its next look, from `snapdex.table_marks`. |
| A table's takeover | is tested at the build. Its marks cannot have changed, and the record has followed each renaming. | is tested on a copy of the columns that it took then, in `snapdex.takeovers`. |
| A definition from the same dump | goes by names. | goes by the columns' order, which the marks must confirm. One without marks goes by names and places. |
| It knows one from the same dump | because that session has created the relation. For one that has no marks or record, it is enough that `pg_restore` has several jobs, or that the tables have no keys yet. | because the dump's row of `snapdex.indexes` names the table. |

The connector cannot demand the recorded names of a full dump. cb9dfb1e recorded none, and a dump may be made before it has seen a renaming.

## Wrong guesses

- **Undoing only a change from one mark to another.** A newer schema file then marks a table that was restored without marks, and it matches. So only the dump that has just created a table may give it marks.
- **The order of the mapped columns alone.** With one mapped column, that says nothing of a swap and a schema file that the connector never saw. It now compares the order of all the marks that both sides have, which no honest dump changes.
- **Replacing a mark that two columns share.** That destroys the evidence that the others may have moved along. The connector believes none of such a table's marks.
- **Missing keys as the only sign of a full dump.** With `--single-transaction`, the keys are there by the commit.
- **Comparing views' texts.** A fresh dump of `BETWEEN`, or of `IN` on a `varchar`, prints otherwise once it has been read again. Both texts are now parsed and printed twice. A digest of the tree would have to list every field of every node, and one that it missed would be a leak.
- **Recording a view only at its build.** Renaming a function outdates the text, and locks no view. Recording it again just before a restore drops it left other dumps with the old text. It is now recorded after every renaming too.
- **Trusting any session that has created a relation, or has several jobs.** A tester then bound an index to a view that the dump had not made.

## The connector's folder

After a `--schema-only` restore, the copy in the folder may be trusted only if no body was given since it was saved. We found no proof of that.

| proof | why not |
|---|---|
| The same process saved it moments ago. | A body can come between the last save and the restore, or during a pause. And a running connector installs its schema in the middle of a restore, so the manual has it stopped. |
| A message in the slot for each body | The slot can be confirmed past a body that has not been saved, and by another connector. |
| A large object or a publication for each body | It outlives the restore, but joins every full dump, and fails some backups and `--clean` restores. |

So every such definition needs a body. None of these was built.

## Costs and what is left

- A partial dump from before a renaming needs a body, and so does each index after the connector's schema has been emptied.
- The extension's rows have another header, which cb9dfb1e cannot read. Earlier rows are read as they are, and a worker adds what they lack.
- The data of a dump that has no marks, or of a view from before this rule, passes for a full dump if `pg_restore` loads it with several jobs.
- A function's body is compared as a text. One that prints otherwise after a restore, as `BETWEEN` may, makes its view need a body, unless one session restores both the view and its definition.
- A function's settings, a composite type, and a text search configuration are not compared.
- [One history](bugs/namesake-marked-while-the-connector-was-down.md) still leaks with the connector.
