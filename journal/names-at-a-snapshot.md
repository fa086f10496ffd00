# Names as they were at a snapshot

## The problem

Rows had a history, and aliases had none. So [a pinned report lost members](bugs/pin-lost-a-member-of-its-alias.md) with no error, and [keys were checked against later names](bugs/pin-read-rows-from-before-a-table-was-published.md).

## The rule

A snapshot comes with the indexes that it sees, under the names and aliases that they had. One that has since been dropped is listed as such, and refuses any search that selects it. One that came later is not listed.

## The options

| | |
|---|---|
| Refuse every alias and pattern once any index has changed. | Safe, but one `create_index` would end every report in the server. |
| Copy the list into each pin and token. | It takes memory for each pin and index. A REPEATABLE READ transaction may also take its token long after its snapshot, when the list is already another. |
| **Keep what each change replaced.** | Chosen. The relay keeps an undo log by transaction id, until no snapshot has an earlier `xmin`. The stand-in keeps a replaced descriptor while a snapshot sees it, in its checkpoints too, since its pins outlive restarts. |

No transaction id is announced when a database is created, renamed or dropped. Those changes go by when the pin or the token was opened.

A renamed index used to have both names at an older pin. Its present name still works if a request has only that name, since the answer would otherwise be a 404. No pattern fits it, and no key opens it.
