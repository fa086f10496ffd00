"""After a failover, `snapdex verify` reaches the old primary, whose address the configuration still has, and says to `adopt` it.

That command then says to add `--accept-loss`. Neither mentions that another server holds the epoch, and is healthy.
Following both gives up every commit since the failover.
Expected: they name the server that the cluster follows.
CONTROL=1 gives `verify` the new primary's address.
"""
import subprocess
import time

from harness import BINARY, wait_for
from known_support import CONTROL, commits
from standbys_support import (
    address,
    crash,
    create_table,
    promote,
    run_with_standbys,
    start,
    wait_until_ready,
)


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    crash(c, old)
    promote(c, new)
    wait_for("a commit", lambda: commits(c, new, "DELETE FROM t WHERE id <= 40"))
    start(c, old)
    c.wait_green()
    time.sleep(2)
    server = new if CONTROL else old
    said = subprocess.run([BINARY, "verify", "t", "--http", c.nodes[0]["http"], "--sql", server["sql"]], capture_output=True, text=True, check=False).stderr
    assert "snapdex adopt" not in said or address(new) in said, f"under green health: {said.strip()} Then: {c.cli('adopt', address(old)).stderr.strip()}"


run_with_standbys(check, 1)
