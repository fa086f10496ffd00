"""A rebuild replaces a merged index with one whose merges have not been done, so the same searches suddenly cost several times as much. A cluster that
was half busy then refuses most of them until the merges end. This measures the cause, in CPU time, so that it holds on a busy machine too:
eight clients search without a pause, before the rebuild and just after it. An outage, not a wrong answer.
CONTROL=1 leaves the rebuild out."""
import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import run

ROWS = 1_500_000
WORDS = ", ".join(["'x' || floor(random() ^ 3 * 200000)"] * 7)
FIELDS = {"title": {"type": "text"}, "brand": {"type": "keyword"}, "category": {"type": "keyword"}}


def check(c):
    db, [node] = c.connect(), c.nodes
    cpu = lambda: sum(map(int, Path(f"/proc/{c.pid(node)}/stat").read_text().split()[13:15])) * 10
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, title text, brand text, category text)")
    db.execute(f"""INSERT INTO t SELECT n, concat_ws(' ', 'w' || floor(random() * 500), {WORDS}),
                   'b' || floor(random() ^ 3 * 20000), 'c' || floor(random() ^ 3 * 2000) FROM generate_series(1, {ROWS}) n""")
    db.execute("SELECT snapdex.create_index('t', %s)", [json.dumps({"settings": {"number_of_shards": 9}, "mappings": {"properties": FIELDS}})])

    def segments():
        return sum(int(line.split()[-3]) for line in c.cli("status").stdout.splitlines() if line.endswith("iB") and "node-1" in line)

    def cost(seconds=5):
        def shop(_):
            answered = 0
            while time.monotonic() < end:
                body = {"query": {"match": {"title": f"w{random.randrange(500)}"}}, "aggs": {it: {"terms": {"field": it}} for it in ("brand", "category")}}
                answered += c.http("POST", "/t/_search", body)[0] == 200
            return answered
        before, end = cpu(), time.monotonic() + seconds
        with ThreadPoolExecutor(8) as pool:
            answered = sum(pool.map(shop, range(8)))
        return (cpu() - before) / max(1, answered)
    c.cli("cleanup"), time.sleep(40)  # The first build's merges.
    cost()
    old = segments(), cost()
    if not os.environ.get("CONTROL"):
        db.execute("SELECT snapdex.rebuild_index('t')")
    new = segments(), cost(), cost(), cost()
    story = "{} segments and {:.1f} ms of CPU a search, and then {} segments and {:.1f}, {:.1f} and {:.1f} ms in three spans of 5 s".format(*old, *new)
    print(story)
    assert new[-1] < 2 * old[-1], story


os.environ.setdefault("SNAPDEX_CORES", "1")
os.environ.setdefault("SNAPDEX_MEMORY", "768")
run(check, "--postgres", "--nodes", "1", "--port", "21000")
