"""Each index with a long list of synonyms adds a quarter of a second or more to every election of a store, and no session is taken meanwhile.

1. The leading store is killed, and the time until the next commit is taken. It is started again.
2. Thirty empty tables get an index each, with 20,000 lines of synonyms (750 KB).
3. The leading store is killed again.

Expected: the second pause is at most 3 s longer than the first.
Got: about 1 s, and then 8 to 14 s of "this store is taking over". A restart of PostgreSQL with such indexes shows the same.
CONTROL=1 gives each index 20 lines.
"""
import json
import time

from core_support import IS_CONTROL
from harness import run, wait_for
from operations_support import error_of


def pause_of_an_election(c):
    c.wait_green()
    time.sleep(3)
    name = wait_for("a leader", lambda: next((it["name"] for it in c.http("GET", "/_status")[1]["stores"] if (it["group"] or {}).get("leading")), None))
    with c.stopped(next(it for it in c.stores if it["name"] == name)):
        began = time.monotonic()
        wait_for("a commit", lambda: not error_of(c, f"INSERT INTO t VALUES ({time.monotonic_ns()})"), 90)
        return time.monotonic() - began


def check(c):
    c.create_indexed_table(replicas=2)
    before = pause_of_an_election(c)
    for number in range(30):
        synonyms = [f"word{number}x{line}, other{line}, third{line}" for line in range(20 if IS_CONTROL else 20_000)]
        analysis = {"filter": {"shop": {"type": "synonym_graph", "synonyms": synonyms}},
                    "analyzer": {"shop": {"tokenizer": "standard", "filter": ["lowercase", "shop"]}}}
        body = {"settings": {"analysis": analysis},
                "mappings": {"properties": {"title": {"type": "text", "analyzer": "standard", "search_analyzer": "shop"}}}}
        c.execute(f"CREATE TABLE shop{number} (id bigint PRIMARY KEY, title text)")
        c.execute(f"SELECT snapdex.create_index('shop{number}', '{json.dumps(body)}')")
    after = pause_of_an_election(c)
    outcome = f"an election stopped commits for {before:.1f} s without the synonyms, and for {after:.1f} s with them"
    print(outcome)
    assert after < before + 3, outcome


run(check)
