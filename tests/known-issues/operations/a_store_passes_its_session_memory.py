"""Four short statements take a stand-in store hundreds of MiB past `--session-memory`, since a step is charged only when it ends.

CONTROL=1 sends small values.
"""
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg

from core_support import IS_CONTROL, peak_mebibytes, restart
from harness import run


def check(c):
    [store] = c.stores
    restart(c, store, "--session-memory", "32")
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    c.connect().execute("INSERT INTO t VALUES (1, %s)", ["x" * (10 if IS_CONTROL else 1 << 20)])
    before = peak_mebibytes(c, store)

    def compute(_):
        with suppress(psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded):
            c.connect().execute(f"SELECT ARRAY[{', '.join(['a || a'] * 30)}] FROM t")
    list(ThreadPoolExecutor(4).map(compute, range(4)))
    grown = peak_mebibytes(c, store) - before
    assert grown < 128, f"the store has grown by {grown} MiB, with --session-memory 32"


run(check, "--stores", "1", "--nodes", "1")
