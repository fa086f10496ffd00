"""What the cases in `leads` share."""
import os
import shutil
import subprocess
from pathlib import Path

from harness import postgres_version, wait_for
from operations_support import stop


def programs(c, server):
    """The folder of a running server's programs."""
    return Path(os.readlink(f"/proc/{c.pid(server)}/exe")).parent


def data(server):
    return Path(server["dir"]) / "data"


def as_owner(server, *words, cwd="/"):
    """Runs one of PostgreSQL's programs as the server's user."""
    done = subprocess.run(words, user=Path(server["dir"], "secret").owner(), cwd=cwd, check=False, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{words[0]}: {done.stdout[-1000:]} {done.stderr}")
    return done.stdout


def pg_upgrade(c, major):
    """Shuts down the server of `dev --managed`, upgrades it, and returns a session on the new one."""
    [server] = c.stores
    env = {**os.environ, **postgres_version(major)}
    old_programs, new_programs = programs(c, server), Path(env["PG_CONFIG"]).parent
    old, new, work = data(server), data(server).with_name("new"), c.dir / "work"
    stop(c, server)
    for folder in new, work:
        folder.mkdir(0o700)
        shutil.chown(folder, old.owner())
    as_owner(server, new_programs / "initdb", "-D", new, "-U", "administrator", "--locale=C", "-E", "UTF8", "--no-sync", "--no-data-checksums")
    (new / "postgresql.conf").write_text("include '../store.conf'\n")
    as_owner(server, new_programs / "pg_upgrade", "-b", old_programs, "-d", old, "-D", new, "-U", "administrator", "--no-sync", cwd=work)
    shutil.copyfile(old / "pg_hba.conf", new / "pg_hba.conf")
    shutil.rmtree(old)
    new.rename(old)
    c.start(server, env=env)
    return wait_for("the new server", c.connect)
