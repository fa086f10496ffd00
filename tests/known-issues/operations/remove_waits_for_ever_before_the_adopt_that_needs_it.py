"""A host with the primary and a node is lost. docs/epochs.md says to remove dead voters before `snapdex adopt`.
`snapdex remove` then waits for the map to move, which needs the database that is yet to be adopted, and it does not say so.

CONTROL=1 leaves the database running.
"""
from deployment_support import CONTROL, run


def check(s):
    s.set_up()
    s.shell("pg_basebackup -h 10.0.0.11 -c fast -D pg12")
    s.stop("node-1", 9)
    s.nodes.remove(1)
    if not CONTROL:
        s.power_cut(11)
        s.configure(12)
        s.pg_start(12)
    s.write_config(11 if CONTROL else 12)
    assert s.tell("remove", "node-1", timeout=45) is not None, "`snapdex remove` has not returned after 45 s"


run(check)
