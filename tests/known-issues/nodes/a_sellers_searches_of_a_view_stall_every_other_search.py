"""A seller changes a row that many of a view's documents share, and searches at their token with a short timeout.

Those searches must stop when they time out, and must not keep a search of another index waiting.
CONTROL=1 changes a row that only one document has.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from core_support import IS_CONTROL, create_index, restart
from harness import run


def check(c):
    for node in c.nodes:
        c.wait_green()
        restart(c, node, "--cores", "2")
    c.create_indexed_table(replicas=2)
    db = c.connect()
    db.execute("""CREATE TABLE sellers (id int PRIMARY KEY, name text, about text);
        INSERT INTO sellers SELECT n, 'old', string_agg('w' || k, ' ')
            FROM generate_series(0, 1) n, generate_series(1, 60) k GROUP BY n;
        CREATE TABLE listings (id int PRIMARY KEY, seller int);
        INSERT INTO listings SELECT n, least(n, 1) FROM generate_series(0, 500000) n;
        CREATE VIEW v AS SELECT l.id, s.name, s.about FROM listings l JOIN sellers s ON s.id = l.seller""")
    create_index(c, "v", {"name": "keyword", "about": "text"})
    c.cli("cleanup")
    c.wait_green()

    db.execute(f"BEGIN; UPDATE sellers SET name = 'new' WHERE id = {0 if IS_CONTROL else 1}")
    [token] = db.execute("SELECT snapdex.snapshot()").fetchone()
    body = {"pit": {"id": token}, "timeout": "500ms"}
    with ThreadPoolExecutor(6) as pool:
        print("the seller gets", list(pool.map(lambda n: c.http("POST", "/v/_search", body, n % 3)[0], range(6))))

    began = time.monotonic()
    statuses = [c.http("GET", "/t/_count?timeout=1s")[0]]
    while statuses[-1] != 200 and time.monotonic() < began + 60:
        time.sleep(.1)
        statuses.append(c.http("GET", "/t/_count?timeout=1s")[0])
    seconds = time.monotonic() - began
    assert seconds < 2, f"for {seconds:.1f} s after the seller's searches ended, those of an empty index got {set(statuses[:-1])}"


run(check, "--postgres")
