"""Debian's `pg_repack`. Nothing is installed.

PG_REPACK names a folder in which the package postgresql-15-repack is unpacked. Without it, the package is fetched on
import, before the case has entered its network namespace.
"""
import os
import subprocess
import tempfile
from pathlib import Path


def unpacked_package():
    if "PG_REPACK" not in os.environ:
        os.environ["PG_REPACK"] = folder = f"{tempfile.gettempdir()}/snapdex-pg-repack"
        if not os.path.exists(f"{folder}/usr"):
            os.makedirs(folder, exist_ok=True)
            fetch = "apt-get download postgresql-15-repack && dpkg -x *.deb . && chmod -R a+rX ."
            if subprocess.run(fetch, shell=True, cwd=folder, capture_output=True, check=False).returncode:
                print("could not be run: no pg_repack")
                raise SystemExit(2)
    return Path(os.environ["PG_REPACK"]) / "usr"


PACKAGE = unpacked_package()


def load_repack(db):
    [script] = PACKAGE.glob("share/postgresql/15/extension/pg_repack--*.sql")
    db.execute(script.read_text().replace("MODULE_PATHNAME", f"{PACKAGE}/lib/postgresql/15/lib/pg_repack"))


def repack(c, table):
    """The finished command. It may fail only with a refusal that names an index, or in a deadlock."""
    host, port = c.stores[0]["sql"].split(":")
    result = subprocess.run([PACKAGE / "lib/postgresql/15/bin/pg_repack", "-h", host, "-p", port, "-U", "postgres",
                             "-t", table, "postgres"], capture_output=True, text=True, timeout=200, check=False)
    if result.returncode and "index" not in result.stderr and "deadlock" not in result.stderr:
        raise RuntimeError(result.stderr)
    return result
