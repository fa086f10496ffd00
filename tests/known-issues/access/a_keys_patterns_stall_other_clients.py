"""Each search compiles its key's filter once more on the thread that serves requests, with no deadline.

Steps: a key's filter has slow patterns, within the limits. Its holder sends eight empty searches with a `timeout` of 100 ms, and
another client then counts. (CONTROL=1 sends the same patterns as the searches' own `restriction`.)
Expected: the searches stop at their timeout, and the count does not wait for them.
Got: all wait for whole filters to be compiled.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import CONTROL, index, scoped_key
from harness import run


def timed(call):
    began = time.monotonic()
    return call(), time.monotonic() - began


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, tag text); INSERT INTO t VALUES (1, 'red')")
    index(db, "t", {"mappings": {"properties": {"tag": {"type": "keyword"}}}})
    pattern = {"regexp": {"tag": {"value": "#" + "[ -\U0010ffff]" * 8, "case_insensitive": True}}}
    rows = {"bool": {"should": [pattern] * 20}}
    key, one_compilation = timed(lambda: scoped_key(c, "tenant", indexes=["t"], filter=rows))
    body, headers = ({"restriction": rows}, {}) if CONTROL else ({}, key)
    with ThreadPoolExecutor(8) as pool:
        for _ in range(8):
            pool.submit(c.http, "POST", "/t/_search?timeout=100ms", body, headers=headers, timeout=60)
            time.sleep(.03)
        _, waited = timed(lambda: c.http("GET", "/t/_count", timeout=60))
    assert waited < one_compilation / 2, f"another client's count took {waited:.1f} s, and compiling the filter takes {one_compilation:.1f} s"


run(check, "--postgres", env={"SNAPDEX_CORES": "2"})
