# A primary that the last release had detached took commits after its deposition

Harm: loss
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Under `0a4003d0` a primary was detached during an outage, crashed, and was replaced by its standby. After the upgrade it acknowledged indexed commits that no search showed, with the whole map up.

**Cause.** That release's `detach` gave the folder the mark of a restored backup, which never asks the map. Today's `detach` leaves a waiver and goes on claiming, but nothing converted the old mark.

**Fix.** A folder with that mark whose saved map enrols it is no backup, since a backup draws a new id. It is made what a `detach` without `--only-primary` leaves today. A server whose saved map no longer names it still runs apart, as a copy does.

**Test.** `postgres::detached_before_upgrade`.

**Cost.** Such a server needs the map again, or an operator's word if it has a standby. A standby that was promoted and detached claims the epoch after the upgrade.
