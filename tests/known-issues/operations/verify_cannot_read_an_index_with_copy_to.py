"""`snapdex verify` cannot check any index that has a `copy_to` field, since it selects that field as a column.

Expected: it compares the index with its table, and exits with 0. Got: 2, with `column "everything" does not exist`.
CONTROL=1 leaves that field out.
"""
import json

from harness import run
from operations_support import CONTROL


def check(c):
    fields = {"title": {"type": "text"}} if CONTROL else {"title": {"type": "text", "copy_to": "everything"}, "everything": {"type": "text"}}
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, title text); INSERT INTO t VALUES (1, 'red lamp')")
    c.execute(f"SELECT snapdex.create_index('t', '{json.dumps({'mappings': {'properties': fields}})}')")
    verify = c.cli("verify", "t")
    assert verify.returncode == 0, f"verify exits with {verify.returncode}: {verify.stderr}"


run(check, "--postgres")
