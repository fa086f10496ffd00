"""Health is yellow, which means that everything works, while no commit to the index can succeed.

Steps: pause node-3 while 200 MB are written, so that it must copy the shard when it goes on. A low `--copy-rate` stands for a
large shard. Kill node-2 during that copy.
Expected: commits succeed, or else health is red.
Got: node-1 still leads, since node-3 answers its heartbeats, but it can commit nothing. Every commit fails with 57014, and health
stays yellow for as long as the copy lasts.
CONTROL=1 does not kill node-2.
"""
import signal
import time

import psycopg

from core_support import IS_CONTROL, create_index, health
from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    db.execute("INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 400000) i")
    create_index(c, "t", {"v": "keyword"})
    c.wait_green()
    c.cli("settings", "--copy-rate", "64KiB").check_returncode()
    c.signal(c.nodes[2], signal.SIGSTOP)
    for turn in range(200):
        db.execute(f"UPDATE t SET v = repeat('{turn:04}', 2500) WHERE id <= 100")
    time.sleep(12)  # The others take a checkpoint.
    c.signal(c.nodes[2], signal.SIGCONT)
    time.sleep(5)
    if not IS_CONTROL:
        c.kill(c.nodes[1])
    time.sleep(5)

    try:
        db.execute("INSERT INTO t VALUES (0, '')")
    except psycopg.Error as error:
        time.sleep(5)
        now = health(c)
        assert now["status"] == "red", f"a commit fails ({error}), and health is {now['status']}: {now['reasons']}"


run(check, "--postgres", env={"SNAPDEX_MEMORY": "512"})
