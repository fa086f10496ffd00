#!/usr/bin/python3
"""A standby without the secret streams from the primary, and an enrolled one streams from that. The primary only compares the numbers of
streaming and enrolled standbys, so the status stops naming the first."""
import shutil
import subprocess
import time
from pathlib import Path

from harness import copy_folder, run, wait_for

PROGRAMS = Path("/usr/lib/postgresql/15/bin")


def start_standby(c, number, has_secret):
    """It streams from the server with the number before."""
    primary, folder = Path(c.stores[0]["dir"]), c.dir / f"standby-{number}"
    user = (primary / "data").owner()
    folder.mkdir()
    for name in ["extension", "store.conf"] + ["secret"] * has_secret:
        copy_folder(primary / name, folder / name)
    (folder / "data").mkdir(0o700)
    shutil.chown(folder / "data", user)
    backup = [PROGRAMS / "pg_basebackup", "-h", "127.0.0.1", "-p", str(19399 + number), "-U", "postgres", "-c", "fast", "-R", "-D", folder / "data"]
    subprocess.run(backup, user=user, cwd="/", check=True)
    libraries = f"{folder}/extension/usr/lib/postgresql/15/lib:$libdir"
    with open(folder / "store.conf", "a") as settings:
        settings.write(f"port = {19400 + number}\nsnapdex.store = 'store-1=127.0.0.1:{19450 + number}'\n"
                       f"snapdex.secret_file = '{folder}/secret'\ndynamic_library_path = '{libraries}'\n")
    subprocess.Popen([PROGRAMS / "postgres", "-D", folder / "data"], user=user, cwd="/", stderr=subprocess.DEVNULL)


def check(c):
    def status():
        return c.http("GET", "/_status")[1]

    c.create_indexed_table()
    start_standby(c, 1, has_secret=False)
    wait_for("the warning", lambda: "not enrolled" in str(status()))
    start_standby(c, 2, has_secret=True)
    wait_for("the second standby to be enrolled", lambda: status()["database"]["standbys"])
    time.sleep(3)  # The primary hears of that.
    assert "not enrolled" in str(status()), "the status no longer names the standby that is not enrolled"


run(check, "--postgres", "--port", "19000")
