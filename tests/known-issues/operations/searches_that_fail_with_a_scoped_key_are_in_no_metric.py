"""Searches that fail with a scoped key are in no metric, so the alert SnapdexSearchesFailing cannot fire.

A shop searches with a scoped key, as docs/security.md advises. A node loses touch with the other two, and answers each search with 503.
Expected: that node's snapdex_searches_total counts them as unavailable_shards_exception, as it does with the search key.
Got: it counts none, since they fail while the key is looked up. The alert cannot fire.
CONTROL=1 uses the search key.
"""
import re
import signal
import time

import harness
from operations_support import CONTROL


def check(c):
    c.create_indexed_table(replicas=2)
    key = c.cli("keys", *(["search"] if CONTROL else ["create", "shop", "--indexes", "t"])).stdout.strip()

    def search():
        return c.http("GET", "/t/_search?timeout=1s", headers={"Authorization": f"Bearer {key}"})[0]

    def counted():
        text = c.http("GET", "/metrics")[1].decode()
        return sum(map(float, re.findall(r'^snapdex_searches_total\{outcome="unavailable_shards_exception"\} (\S+)', text, re.MULTILINE)))

    harness.wait_for("an answer", lambda: search() == 200)
    for node in c.nodes[1:]:
        c.signal(node, signal.SIGSTOP)
    time.sleep(5)
    before = counted()
    failed = [search() for _ in range(3)].count(503)
    assert counted() - before >= failed, f"{failed} searches got 503, and the metric rose by {counted() - before:.0f}"


harness.run(check, "--postgres")
