"""The connector takes the first `host` and `port` of a connection string, where libpq takes the last.

Steps: port 9600 and port 5432 of 127.0.0.1 lead to a server. Three strings begin by naming it, and then name another host or port,
where there is none. psql and `snapdex check-database` get each. (CONTROL=1 names only the last host and port.)
Expected: both fail, or the string is refused.
Got: psql fails. The command logs in to the server that was overridden, and approves it. `snapdex connector` reads the string
with the same function, and would follow that server.
"""
import subprocess

from connector_support import CONTROL, run
from harness import BINARY
from operations_support import shell

LOGIN = "user=postgres dbname=postgres sslmode=disable"
OVERRIDDEN = [f"host=127.0.0.1 port=9600 {LOGIN} port=9699", f"host=127.0.0.1 port=9600 {LOGIN} host=127.0.0.2",
              "postgresql://postgres@127.0.0.1/postgres?port=9699"]
PLAIN = [f"host=127.0.0.1 port=9699 {LOGIN}", f"host=127.0.0.2 port=9600 {LOGIN}", "postgresql://postgres@127.0.0.1:9699/postgres"]


def check(c):
    subprocess.run(["nft", "table ip usual { chain out { type nat hook output priority -100; tcp dport 5432 redirect to :9600; }; }"], check=True)
    approves = lambda text: not subprocess.run(
        [BINARY, "check-database", "--database", text, "--password-file", c.dir / "sql-password"], capture_output=True, check=False).returncode
    if not approves(f"host=127.0.0.1 port=9600 {LOGIN}"):
        raise RuntimeError("the server fails the check")
    astray = [text for text in (PLAIN if CONTROL else OVERRIDDEN) if shell(c, f"PGPORT=5432 psql '{text}' -c SELECT", check=False).returncode and approves(text)]
    assert not astray, f"psql finds no server, and the connector logs in to one, with {astray}"


run(check, "--nodes", "1")
