"""A bulk load into a field of n-grams takes a node past `--memory`.

1. A node has `--memory` of 256 MiB. A field has n-grams of 1 to 50 characters, as Searchkick's `text_middle` has.
2. One statement inserts 10,000 titles of 96 characters.

Expected: the node's anonymous memory stays within 256 MiB, and the load succeeds or is refused for lack of room.
Got: about 1,460 MiB, and the load fails with 57014.
CONTROL=1 uses the standard analyser.
"""
import time
from contextlib import suppress

import psycopg

from harness import run
from known_support import CONTROL, create_index, watch_memory

LIMIT = 256
ANALYSIS = {"analyzer": {"middle": {"tokenizer": "keyword", "filter": ["grams"]}}, "filter": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": 50}}}


def check(c):
    peak, db, failure = watch_memory(c), c.connect(), None
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, title text)")
    title = {"type": "text", "analyzer": "standard" if CONTROL else "middle"}
    create_index(db, "t", {"settings": {"analysis": ANALYSIS, "max_ngram_diff": 49}, "mappings": {"properties": {"title": title}}})
    try:
        with suppress(psycopg.errors.InsufficientResources):
            db.execute("INSERT INTO t SELECT g, md5(g || 'a') || md5(g || 'b') || md5(g || 'c') FROM generate_series(1, 10000) g")
    except psycopg.errors.QueryCanceled as error:
        failure = error
    c.http("POST", "/t/_count?timeout=60s", {"query": {"term": {"title": "abc"}}}, timeout=90)
    time.sleep(3)
    print(f"peak: {peak[0]} MiB")
    assert peak[0] <= LIMIT and not failure, f"a node with a limit of {LIMIT} MiB took {peak[0]}; the load's error: {failure}"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": str(LIMIT)})
