"""Searches that used to be cheap pass admission control in an overload, and queue for seconds.

A shop has 3,000 different searches, which have each run once while they were cheap. Then the table grows, so that each takes tens of milliseconds.
A bulk edit or a rebuild does the same to their cost. They now arrive at 600 a second, which is far more than the node can serve.
Expected: from 20 s on at the latest, most are refused at once, and the rest are answered promptly.
Got: accepted searches take 3 s throughout, against 0.3 s. Each is remembered as cheap until it has succeeded again, so admission control spares it.
CONTROL=1 leaves out the first, cheap runs.
"""
import asyncio
import json
import os
import random
import statistics
import time
from collections import Counter

from core_support import create_index
from harness import run
from operations_support import CONTROL

QUERIES, RATE, SECONDS, PATH = 3000, 600, 40, "/t/_search?request_cache=false"


class AsyncClient:
    """Searches the first node over connections that it keeps open, for loads that threads cannot make. Use it within one event loop."""

    def __init__(self, c, headers=None):
        self.address, self.idle = c.nodes[0]["http"], []
        headers = {"Host": self.address, "Content-Type": "application/json", **c.authorization, **(headers or {})}
        self.headers = "".join(f"{name}: {value}\r\n" for name, value in headers.items())

    async def post(self, path, body):
        """The status."""
        reader, sender = self.idle.pop() if self.idle else await asyncio.open_connection(*self.address.split(":"))
        text = json.dumps(body)
        sender.write(f"POST {path} HTTP/1.1\r\n{self.headers}Content-Length: {len(text)}\r\n\r\n{text}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        await reader.readexactly(int(head.split("content-length:")[1].split()[0]))
        self.idle.append((reader, sender))
        return int(head.split()[1])


def body(n):
    facets = {f"{name} {k}": {"terms": {"field": name, "size": 10 + k}} for name in ("brand", "category") for k in range(6)}
    return {"size": 0, "query": {"range": {"price": {"gte": 10_000 + n}}}, "aggs": facets}


async def overload(c):
    """When each search was sent, its status, and how long it took."""
    client, began, searches = AsyncClient(c), time.monotonic(), []

    async def search():
        sent = time.monotonic()
        return sent - began, await client.post(PATH, body(random.randrange(QUERIES))), time.monotonic() - sent
    for n in range(RATE * SECONDS):
        await asyncio.sleep(max(0, began + n / RATE - time.monotonic()))
        searches.append(asyncio.create_task(search()))
    return await asyncio.gather(*searches)


def check(c):
    db = c.connect()
    fill = "INSERT INTO t SELECT g, random() * 1e5, 'b' || floor(random() * 20000), 'c' || floor(random() * 2000) FROM generate_series({}, {}) g"
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, price int, brand text, category text);" + fill.format(1, 5))
    create_index(c, "t", {"price": "integer", "brand": "keyword", "category": "keyword"}, number_of_shards=3)
    for n in range(0 if CONTROL else QUERIES):
        c.http("POST", PATH, body(n))
    for first in range(6, 4_000_000, 500_000):
        db.execute(fill.format(first, first + 499_999))
    c.cli("cleanup"), time.sleep(10)
    record, medians = asyncio.run(overload(c)), []
    for first in range(0, SECONDS, 10):
        part = [(status, took) for sent, status, took in record if first <= sent < first + 10]
        medians.append(statistics.median([took for status, took in part if status != 429] or [0]))
        print(f"from {first} s: {dict(Counter(status for status, _ in part))}, and those not refused took {medians[-1]:.2f} s in the median")
    assert max(medians[2:]) < 1, "accepted searches took " + ", ".join(f"{it:.2f}" for it in medians) + " s in the median, in spans of 10 s"


os.environ.update(SNAPDEX_MEMORY="2048", SNAPDEX_CORES="2")
run(check, "--postgres", "--nodes", "1")
