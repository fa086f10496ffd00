"""A host with the primary and a node is lost, and the backup is restored at a new address. As the manual says, the operator removes the node and runs `adopt`.
That exits with "no database of this cluster's name and secret answers", though the restored server has just been given the epoch, and commits given up.

It is a race. CONTROL=1 leaves the node running.
"""
import time

from deployment_support import CONTROL, run


def check(s):
    s.set_up()
    s.shell("pg_basebackup -h 10.0.0.11 -c fast -D pg12")
    s.sql("DELETE FROM t WHERE id > 10")
    s.power_cut(11)
    if not CONTROL:
        s.stop("node-1", 9)
        s.nodes.remove(1)
    s.write_config(12)
    s.configure(12)
    s.pg_start(12)
    time.sleep(5)
    if not CONTROL:
        s.tell("adopt", "10.0.0.12:9650", "--accept-loss")  # It is refused, and names the next command.
        s.tell("remove", "node-1", "--no-wait")
    done = s.cli("adopt", "10.0.0.12:9650", "--accept-loss")
    time.sleep(3)
    print(done.stdout, done.stderr)
    assert done.returncode == 0 or s.status()["database"]["holder"] != ["10.0.0.12:9650"], f"the server was adopted, but {done.stderr}"


run(check)
