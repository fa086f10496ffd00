"""Sixty rows of 7 MB, made of two words, take a node past `--memory` of 256 MiB, though each of them fits.

Expected: the node stays within 256 MiB.
Got: about 320 MiB.
CONTROL=1 inserts five rows.
"""
from core_support import IS_CONTROL, create_index, peak_mebibytes
from harness import run

LIMIT = 256


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    create_index(c, "t", {"v": "text"})
    db.execute(f"""INSERT INTO t SELECT id, (SELECT string_agg('w' || n % 2, ' ') FROM generate_series(1, 2400000) n) || id
        FROM generate_series(1, {5 if IS_CONTROL else 60}) id""")
    c.cli("cleanup")
    peak = peak_mebibytes(c, c.nodes[0])
    assert peak <= LIMIT, f"a node with a limit of {LIMIT} MiB took {peak}"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": str(LIMIT)})
