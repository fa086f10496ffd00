#!/usr/bin/python3
"""A node that is the map's only voter has lost its Raft log. All that it holds could be made again, but it exits at every start."""
import shutil
from pathlib import Path

from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    c.wait_green()
    [node] = c.nodes
    c.kill(node)
    shutil.rmtree(Path(node["dir"]) / "log")
    c.start(node)
    try:
        c.wait_green(45)
    except TimeoutError:
        raise AssertionError(f"the node has not recovered in 45 s: {c.log(node).splitlines()[-1]}") from None


run(check, "--nodes", "1")
