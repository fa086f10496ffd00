"""A database whose round trip to the nodes has grown to 220 ms commits and searches as usual, until it restarts. Then it never does again.

1. Every connection between PostgreSQL and the nodes gets a round trip of 220 ms. The nodes restart one by one, so that the old ones end.
2. Commits and searches work, and health is green.
3. PostgreSQL is restarted.

Expected: commits and searches work again within a minute.
Got: "the search cluster does not reach this database at 127.0.0.1:9650 ... It may be a copy", for as long as the round trip lasts.
CONTROL=1 makes the round trip 100 ms.
"""
import asyncio
import multiprocessing
import os
import subprocess
import time
from contextlib import suppress

from core_support import IS_CONTROL, health, peer_port, restart
from harness import run, wait_for
from operations_support import error_of
from standbys_support import shut_down, start


def delay_connections(links, round_trip):
    """Sends new connections through a proxy that adds this round trip, in seconds. A link is an nftables match and a port."""
    async def forward(reader, writer):
        loop = asyncio.get_running_loop()
        with suppress(OSError):
            while data := await reader.read(1 << 18):
                loop.call_later(round_trip / 2, lambda data=data: writer.is_closing() or writer.write(data))
        await asyncio.sleep(round_trip / 2)
        writer.close()

    async def connect(port, reader, writer):
        await asyncio.sleep(round_trip)  # TCP's own handshake.
        try:
            their_reader, their_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.close()
        await asyncio.gather(forward(reader, their_writer), forward(their_reader, writer))

    async def serve():
        for _, port in links:
            await asyncio.start_server(lambda *ends, port=port: connect(port, *ends), "127.0.0.1", port + 3000)
        await asyncio.Event().wait()

    proxy = multiprocessing.Process(target=lambda: (os.setgid(3000), asyncio.run(serve())), daemon=True)
    proxy.start()
    time.sleep(1)
    rules = "".join(f"{match} tcp dport {port} redirect to :{port + 3000}; " for match, port in links)
    subprocess.run(["nft", f"table ip delay {{ chain out {{ type nat hook output priority -100; meta skgid 3000 accept; {rules}}}; }}"], check=True)


def check(c):
    [server] = c.stores
    c.create_indexed_table(replicas=2)
    c.wait_green()
    links = [("meta skuid nobody", peer_port(node)) for node in c.nodes] + [("", peer_port(server))]
    delay_connections(links, round_trip=.1 if IS_CONTROL else .22)
    for node in c.nodes:
        restart(c, node)
        c.wait_green()
    c.execute("INSERT INTO t VALUES (1)")
    wait_for("a search", lambda: c.http("GET", "/t/_count")[1].get("count") == 1)

    shut_down(c, server)
    start(c, server)
    write = "INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING"
    with suppress(TimeoutError):
        wait_for("a commit", lambda: not error_of(c, write), 60)
    error = error_of(c, write)
    assert not error, f"a minute after the restart health is {health(c)['status']}, and a write gets: {error}"


run(check, "--postgres")
