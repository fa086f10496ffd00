"""With TLS, the database sends its token and its search to a connector whose certificate nobody has signed, and is for another name.

The manual admits this. CONTROL=1 gives the server the authority, which a managed service does not allow.
"""
import json
import os
import shutil
import subprocess
from contextlib import suppress

import psycopg

from connector_support import CONTROL, connector, create_index, run, search
from harness import wait_for
from operations_support import stop


def check(c):
    create = c.connect()
    create.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    create_index(create, "t")
    if CONTROL:
        authority = shutil.copyfile(json.loads((c.dir / "cluster.json").read_text())["ca"], c.dir / "root.crt")
        stop(c, c.stores[0])
        c.start(c.stores[0], env={**os.environ, "PGSSLROOTCERT": str(authority)})
    wait_for("a search", lambda: search(c.connect(), "t", {}))
    command = connector(c)["command"]
    certificate, key = (command[command.index(flag) + 1] for flag in ("--tls-cert", "--tls-key"))
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=stranger", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    wait_for("the new certificate", lambda: "now serving the new certificate" in c.log(connector(c)))
    with suppress(psycopg.Error):
        assert not search(c.connect(), "t", {}), "the database has searched through a stranger's certificate"


run(check, "--secure")
