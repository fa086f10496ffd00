"""One store comes back with its folder from before a restore, and another with a damaged checkpoint. The third has missed a commit.
The two logs that agree do not outvote the old one, and the database stays down."""
import os

from harness import copy_folder, replace_folder, run, wait_for


def check(c):
    foreign, damaged, behind = c.stores
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, s text)")
    c.execute("INSERT INTO t SELECT n, 'x' FROM generate_series(1, 50000) n")
    c.wait_green()
    with c.stopped(*c.stores):
        for store in c.stores:
            copy_folder(store["dir"], store["dir"] + "-backup")
    c.execute("DELETE FROM t WHERE id = 1")
    with c.stopped(*c.stores):
        copy_folder(foreign["dir"], foreign["dir"] + "-abandoned")
        for store in c.stores:
            replace_folder(store, store["dir"] + "-backup")

    def is_serving_again():
        if "accept-loss" in c.cli("status").stdout:
            c.cli("accept-loss")
        return c.http("GET", "/_cluster/health")[1].get("status") == "green"

    wait_for("the restore to be accepted", is_serving_again)
    c.execute("UPDATE t SET s = 'y'")
    c.wait_green()
    c.cli("cleanup")
    wait_for("a checkpoint", lambda: os.path.getsize(damaged["dir"] + "/checkpoint") > 5000)

    with c.stopped(behind):
        c.execute("DELETE FROM t WHERE id = 2")
        with c.stopped(foreign, damaged), open(damaged["dir"] + "/checkpoint", "r+b") as file:
            replace_folder(foreign, foreign["dir"] + "-abandoned")
            flipped = os.pread(file.fileno(), 1, 5000)[0] ^ 1
            os.pwrite(file.fileno(), bytes([flipped]), 5000)
    try:
        wait_for("a session", c.connect, 30)
    except TimeoutError:
        raise AssertionError("the stores take no sessions, although two of their logs agree") from None


run(check)
