"""Each replica keeps a compression table for each text field, outside every share of `--memory`.

Steps: one node with `--memory 256`. Index a table with 40 text columns of 100 characters in 60 shards, and insert 36,000 rows, in
commits of 200. Then insert a few rows each second.
Expected: the node stays within 256 MiB, or refuses the index.
Got: as merges train the 2,400 tables, the node passes its limit twice over.
CONTROL=1 uses 4 shards.
"""
import time

from core_support import IS_CONTROL, create_index, peak_mebibytes
from harness import run

COLUMNS = [f"c{number}" for number in range(40)]
TEXTS = ", ".join("repeat('some words ' || i % 1000 || ' ', 7)" for _ in COLUMNS)


def check(c):
    db = c.connect()
    db.execute(f"CREATE TABLE t (id bigint PRIMARY KEY, {', '.join(f'{column} text' for column in COLUMNS)})")
    create_index(c, "t", dict.fromkeys(COLUMNS, "text"), number_of_shards=4 if IS_CONTROL else 60)
    for first in range(0, 36000, 200):
        db.execute(f"INSERT INTO t SELECT i, {TEXTS} FROM generate_series({first}, {first + 199}) i")
    for first in range(36000, 38400, 60):
        db.execute(f"INSERT INTO t SELECT i, {TEXTS} FROM generate_series({first}, {first + 59}) i")
        time.sleep(1)
    peak = peak_mebibytes(c, c.nodes[0])
    print(f"the node took {peak} MiB")
    assert peak <= 256, f"a node with --memory 256 took {peak} MiB"


run(check, "--nodes", "1", "--stores", "1", env={"SNAPDEX_MEMORY": "256"})
