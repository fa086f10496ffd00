"""The connector misses writes under an access method that is not decoded, if the table is a heap again before it looks.

A second access method is compiled here: a heap whose inserts are not decoded, as those of columnar methods are not.
One transaction moves the indexed table to it, loads 50 rows, and moves it back.
Expected: searches count the new rows, or are refused until a rebuild.
Got: they count the old rows for good, with green health.
CONTROL=1 commits each step, and waits in between. It needs a C compiler and the headers of PostgreSQL 15.
"""
import subprocess

from connector_support import await_upkeep, build, run, session, value
from operations_support import CONTROL, PROGRAMS, first_count, health, keywords

METHOD = """
#include "postgres.h"
#include "access/heapam.h"
#include "access/tableam.h"
#include "fmgr.h"
PG_MODULE_MAGIC;
#define HEAP GetHeapamTableAmRoutine()
static TableAmRoutine quiet;

static void insert(Relation table, TupleTableSlot *row, CommandId command, int options, BulkInsertState state) {
    HEAP->tuple_insert(table, row, command, options | HEAP_INSERT_NO_LOGICAL, state);
}

static double scan(Relation table, Relation index, struct IndexInfo *info, bool sync, bool any, bool progress,
                   BlockNumber from, BlockNumber count, IndexBuildCallback each, void *state, TableScanDesc shared) {
    table->rd_tableam = HEAP;
    double rows = HEAP->index_build_range_scan(table, index, info, sync, any, progress, from, count, each, state, shared);
    table->rd_tableam = &quiet;
    return rows;
}

static bool needs_toast(Relation table) { return false; }

PG_FUNCTION_INFO_V1(handler);
Datum handler(PG_FUNCTION_ARGS) {
    quiet = *HEAP;
    quiet.tuple_insert = insert;
    quiet.index_build_range_scan = scan;
    quiet.relation_needs_toast_table = needs_toast;
    PG_RETURN_POINTER(&quiet);
}
"""


def check(c):
    headers = subprocess.check_output([f"{PROGRAMS}/pg_config", "--includedir-server"], text=True).strip()
    subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-o", c.dir / "quiet.so", "-x", "c", "-"], input=METHOD, text=True, check=True)
    session(c, c.stores[0], "administrator").execute(f"""CREATE FUNCTION quiet(internal) RETURNS table_am_handler LANGUAGE c AS '{c.dir}/quiet.so', 'handler';
        CREATE ACCESS METHOD quiet TYPE TABLE HANDLER quiet""")
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t SELECT generate_series(1, 100), 'a'")
    build(db, "create_index", "t", keywords("note"))
    steps = ["ALTER TABLE t SET ACCESS METHOD quiet", "INSERT INTO t SELECT generate_series(101, 150), 'b'", "ALTER TABLE t SET ACCESS METHOD heap"]
    for step in steps if CONTROL else [";".join(steps)]:
        db.execute(step)
        await_upkeep()
    rows, count = value(db, "SELECT count(*) FROM t"), first_count(c, "t")
    assert count == rows or isinstance(count, str), f"the table has {rows} rows, and a search counts {count}; health is {health(c)}"


run(check, "--nodes", "1")
