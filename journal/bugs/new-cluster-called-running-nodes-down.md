# The status of a new cluster called running nodes down

Harm: other
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** Before PostgreSQL first started, each node called all the nodes down, itself among them, and suggested `remove` or `vouch`.

**Cause.** The database draws the cluster's id, and members without one exchange no requests.

**Fix.** A node without the id goes by the handshakes that it has seen, and says that it waits for the database.

**Test.** `nodes_that_wait_for_their_first_database_are_not_called_down` in `tests/suite/diagnosis.rs`.

**Cost.** None.
