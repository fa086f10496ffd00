# A revoked key worked again after two nodes lost their folders

Harm: security
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** One node of three missed a revocation and a new key. The other two then lost their folders. The revoked key searched again and the new one got 401, although PostgreSQL had run throughout and had both changes.

**Cause.** The map went on from the surviving log, and the database's copy was replaced by it, as a cached copy should be.

**Fix.** Each member keeps [a copy of the keys that only grows](../copies-of-the-keys.md). A new leader of the map merges the database's before any node admits a key.

**Test.** `access::key_copies::a_revocation_stands_although_the_map_goes_back_to_before_it`.

**Cost.** After an election, scoped keys wait for one answer from the database, and for up to a second for a silent member.
