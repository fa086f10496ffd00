"""A node of 256 MiB holds an index of five million rows, and serves 350 faceted searches a second with ease. Then one UPDATE changes 200,000 ordinary
rows. Many searches are then refused for a while, and the node can pass its --memory. Not a wrong answer.
CONTROL=1 leaves the UPDATE out."""
import json
import os
import random
import threading
import time
from collections import Counter
from contextlib import suppress

from harness import run

ROWS, MEMORY, RATE = 5_000_000, 256, 350
FACETS = "brand", "category", "origin"


def check(c):
    db, [node] = c.connect(), c.nodes
    db.execute("CREATE TABLE t (id bigint, price int, title text, brand text, category text, origin text)")
    words = ", ".join(["'w' || floor(20 * 10000 ^ random())"] * 8)
    db.execute(f"""INSERT INTO t SELECT n, random() * 1e5, concat_ws(' ', {words}), 'b' || floor(5 * 4000 ^ random()), 'c' || floor(5 * 400 ^ random()),
                   'o' || n % 60 FROM generate_series(1, {ROWS}) n; ALTER TABLE t ADD PRIMARY KEY (id)""")
    types = dict.fromkeys(FACETS, "keyword") | {"id": "long", "price": "integer", "title": "text"}
    body = {"settings": {"number_of_shards": 6, "sort.field": "category"}, "mappings": {"properties": {name: {"type": it} for name, it in types.items()}}}
    db.execute("SELECT snapdex.create_index('t', %s)", [json.dumps(body)])
    c.cli("cleanup")
    c.kill(node), c.start(node, "--memory", str(MEMORY), "--cores", "2"), time.sleep(2), c.wait_green()

    def search(tally):
        body = {"query": {"match": {"title": f"w{int(20 * 10000 ** random.random())}"}}, "aggs": {it: {"terms": {"field": it}} for it in FACETS}}
        with suppress(OSError):
            tally[c.http("POST", "/t/_search", body)[0]] += 1

    def load(seconds):
        tally, began, threads = Counter(), time.monotonic(), []
        for n in range(RATE * seconds):
            time.sleep(max(0, began + n / RATE - time.monotonic()))
            threads.append(threading.Thread(target=search, args=[tally]))
            threads[-1].start()
        for thread in threads:
            thread.join()
        return tally, int(open(f"/proc/{c.pid(node)}/status").read().split("VmHWM:")[1].split()[0]) >> 10
    load(5)
    print("before: replies {}, and a peak of {} MiB".format(*load(5)), flush=True)
    if not os.environ.get("CONTROL"):
        threading.Thread(target=db.execute, args=[f"UPDATE t SET price = price + 1 WHERE id > {ROWS - 200_000}"]).start()
    tally, peak = load(20)
    story = f"replies {dict(tally)}, and a peak of {peak} MiB"
    print("after:", story)
    assert peak <= MEMORY and tally[200] > .8 * RATE * 20, story


os.environ.setdefault("SNAPDEX_MEMORY", "4096")  # Only for the build.
run(check, "--postgres", "--nodes", "1", "--port", "21000")
