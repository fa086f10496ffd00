# Local days differed from PostgreSQL's

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to searches (a model)

**How it showed.** With PostgreSQL and the nodes on one host, 5 January 2027 in Vancouver had other rows in a search than in SQL.

**Cause.** [Making the nodes agree](nodes-took-time-zones-from-their-hosts.md) gave them the program's own rules, which were of a later edition than the host's.

**Fix.** The node that coordinates a search asks the database for each zone's rules. If they differ from the built-in ones, it puts them into the body, which is all that a leaf parses. The extension reads the server's own file. The connector finds the changes of offset by converting times, and takes the yearly rule after them from whichever built-in zone fits. If none does, that search is refused.

Another tester found three gaps in that, now closed: a zone within a `wrapper` was missed, a standby's search waited for a dead primary, and the connector needed a free connection. A standby now sends its own files along.

**Test.** `tests/suite/time_zones.rs`. It can fail only where the two editions differ, as Debian's do in Amsterdam before 1970.

**Cost.** Each search walks its body for `time_zone`. A node asks about each zone once a minute, which takes the connector a query of 100,000 conversions. Where the rules differ, a body grows by a few KiB, and its aggregations are parsed afresh.
