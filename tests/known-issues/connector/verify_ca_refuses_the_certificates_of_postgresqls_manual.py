"""The connector cannot use TLS with a server whose certificate has no extensions, though libpq can.

Steps: the server gets a certificate from `openssl req -new -x509`, which is its own authority, and then one that an authority
has signed with `openssl x509 -req` and no extensions. PostgreSQL's manual makes them so. (CONTROL=1 gives both
basicConstraints=CA:FALSE.) psql and `snapdex check-database` get the same connection string.
Expected: both connect.
Got: psql does. The connector accepts the first, and refuses the second, which is of X.509 version 1.
"""
import subprocess
import time
from pathlib import Path

from connector_support import CONTROL, configure, run
from harness import BINARY
from operations_support import shell

LEAF = "basicConstraints=CA:FALSE"


def check(c):
    [server] = c.stores
    subprocess.run(f"""
        openssl req -new -x509 -nodes -subj /CN=db.example -out own.crt -keyout own.key {f'-addext {LEAF}' if CONTROL else ''}
        openssl req -new -x509 -nodes -subj /CN=root -out root.crt -keyout root.key
        openssl req -new -nodes -subj /CN=db.example -out signed.csr -keyout signed.key
        echo {LEAF} > leaf.ext
        openssl x509 -req -in signed.csr -CA root.crt -CAkey root.key -CAcreateserial -out signed.crt {'-extfile leaf.ext' if CONTROL else ''}
        chown {Path(server['dir'], 'data').owner()} *.key""", shell=True, check=True, cwd=c.dir, capture_output=True)
    refusals = []
    for name, authority in ("own", "own"), ("signed", "root"):
        for setting in ("ssl_cert_file", f"{c.dir}/{name}.crt"), ("ssl_key_file", f"{c.dir}/{name}.key"), ("ssl", "on"):
            configure(c, server, *setting)
        time.sleep(1)
        text = f"host=127.0.0.1 port=9600 user=postgres dbname=postgres sslmode=verify-ca sslrootcert={c.dir}/{authority}.crt"
        shell(c, f"psql '{text}' -c SELECT")
        done = subprocess.run([BINARY, "check-database", "--database", text, "--password-file", c.dir / "sql-password"],
                              capture_output=True, text=True, check=False)
        if done.returncode:
            refusals.append(f"{name}.crt: {done.stderr.strip()[-90:]}")
    assert not refusals, f"psql connects, and the connector does not: {refusals}"


run(check, "--nodes", "1")
