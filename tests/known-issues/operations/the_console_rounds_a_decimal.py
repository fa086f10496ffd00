"""The console shows another number than the table has, since it keeps the digits of integers only.

SOURCE=0 disables `_source` instead. The search page then shows only an error, since it always asks for highlights.
It needs `chromium`. CONTROL=1 has a shorter number.
"""
import os
import re
import subprocess

from harness import run
from known_support import CONTROL, create_index


def check(c):
    amount = "1.25" if CONTROL else "1.123456789012345678"
    has_source = os.environ.get("SOURCE") != "0"
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, amount numeric(38, 18), note text)")
    db.execute(f"INSERT INTO t VALUES (1, {amount}, 'paid')")
    create_index(db, "t", {"mappings": {"_source": {"enabled": has_source}}})
    browser = ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={c.dir}/browser", "--virtual-time-budget=5000", "--dump-dom"]
    page = subprocess.run([*browser, f"http://{c.nodes[0]['http']}/_console#search"], capture_output=True, text=True, timeout=60, check=True).stdout
    shown = " ".join(re.sub("<[^>]*>", " ", page.split('id="results"')[1].split(">", 1)[1]).split())
    wanted = ["1 result", amount] if has_source else ["1 result"]
    assert all(it in shown for it in wanted), f"the page lacks {[it for it in wanted if it not in shown]}: {shown[:200]}"


run(check)
