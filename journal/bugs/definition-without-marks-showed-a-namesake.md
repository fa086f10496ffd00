# A definition without marks showed a private namesake after a restore

Harm: leak
State: fixed
Found by: an independent tester (a model)

**How it showed.** During the upgrade from 15ecc4aa, a table was restored from before a private column had been replaced by a mapped one of its name. It showed with the extension and with the connector.

**Cause.** Such a definition went by names and places, whatever dump the table came from. The extension gave no marks until the nodes were up.

**Fix.** Only a definition that comes in the same dump as its table goes by names. A relay that is waiting for the cluster has the marks given meanwhile.

**Test.** In `managed::column_marks::upgrades`: `an_index_that_has_yet_to_get_its_marks_shows_no_namesake` and `the_extension_gives_marks_without_the_cluster`.

**Cost.** A partial dump without marks always needs a body.
