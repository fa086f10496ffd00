"""On a low disk, deleting only rows that a view gathers frees nothing, and stops its searches.

Steps: a view gathers each listing's two reviews. Another program's file leaves the node low. Searches work.
The operator deletes each listing's older review.
Expected (docs/disk-space.md): deleting rows frees space, and the cluster recovers. At the least, searches still work.
Got: the commit's documents are paused for want of room. Searches get 503.
CONTROL=1 then deletes all but ten of the listings.
"""
import shutil
import subprocess
import time
from contextlib import suppress

import psycopg

from core_support import IS_CONTROL, create_index, give_small_disk, health
from harness import run, wait_for

TEXT = "(SELECT string_agg(md5(random() || '.' || id || j), ' ') FROM generate_series(1, 20) j)"


def check(c):
    [node] = c.nodes
    give_small_disk(c, node, 400)
    db = c.connect()
    db.execute(f"""CREATE TABLE listings (id int PRIMARY KEY); INSERT INTO listings SELECT generate_series(0, 9999);
        CREATE TABLE reviews (id int PRIMARY KEY, listing int, body text);
        INSERT INTO reviews SELECT id, id % 10000, {TEXT} FROM generate_series(0, 19999) id;
        CREATE VIEW v AS SELECT l.id, ARRAY(SELECT body FROM reviews WHERE listing = l.id) AS reviews FROM listings l""")
    create_index(c, "v", {"reviews": "text"})
    c.cli("cleanup")
    time.sleep(3)
    size = shutil.disk_usage(node["dir"]).free - (17 << 20)
    subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)
    time.sleep(2)

    def answers():
        return c.http("GET", "/v/_count?timeout=1s")[0] == 200

    wait_for("a search on the low disk", answers, 10)
    db.execute("SET snapdex.timeout = '8s'")
    with suppress(psycopg.errors.QueryCanceled):
        db.execute("DELETE FROM reviews WHERE id < 10000")
        if IS_CONTROL:
            db.execute("DELETE FROM listings WHERE id >= 10")
    with suppress(TimeoutError):
        wait_for("a search", answers, 40)
    assert answers(), f"searches fail, and {shutil.disk_usage(node['dir']).free >> 20} MiB are free: {health(c)['reasons']}"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": "1024"})
