#!/usr/bin/python3
"""Two nodes come back empty, and the third with its file of the map damaged. The map could be made again, but every voter waits for another's copy."""
import shutil
import time
from pathlib import Path

from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    c.wait_green()
    # The map's log is compacted once it is idle.
    time.sleep(15)
    for node in c.nodes:
        c.kill(node)
    for node in c.nodes[1:]:
        shutil.rmtree(node["dir"])
    saved_map = Path(c.nodes[0]["dir"]) / "map"
    saved_map.write_bytes(bytes(saved_map.stat().st_size))
    for node in c.nodes:
        c.start(node)
    try:
        c.wait_green(75)
    except TimeoutError:
        raise AssertionError(f"every node has been up for 75 s: {c.log(c.nodes[0]).splitlines()[-1]}") from None


run(check)
