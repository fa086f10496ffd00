/* Stands for other extensions. Like pgaudit, it logs each utility command that succeeds. Like
   TimescaleDB, it runs every VACUUM without calling the next hook. */
#include "postgres.h"

#include "fmgr.h"
#include "tcop/utility.h"

PG_MODULE_MAGIC;

static ProcessUtility_hook_type next_hook;

static void on_utility(PlannedStmt *planned, const char *text, bool read_only,
                       ProcessUtilityContext context, ParamListInfo parameters,
                       QueryEnvironment *environment, DestReceiver *destination,
                       QueryCompletion *completion) {
  bool skips = next_hook == NULL || IsA(planned->utilityStmt, VacuumStmt);
  (skips ? standard_ProcessUtility : next_hook)(planned, text, read_only, context, parameters,
                                                environment, destination, completion);
  elog(LOG, "audited: %s", text);
}

void _PG_init(void) {
  next_hook = ProcessUtility_hook;
  ProcessUtility_hook = on_utility;
}
