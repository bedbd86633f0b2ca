#include "sql/system/build_progress.h"

#include "base/check.h"
#include "sql/executor/session_state.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"

namespace spillway::sql::system {
namespace {

// PostgreSQL's words for the nearest of its phases.
std::string_view name_of(BuildPhase phase) {
  switch (phase) {
    case BuildPhase::initializing:
      return "initializing";
    case BuildPhase::scanning:
      return "building index: scanning table";
    case BuildPhase::loading:
      return "building index: loading tuples in tree";
    case BuildPhase::catching_up:
      return "index validation: scanning table";
    case BuildPhase::waiting_for_lock:
      return "waiting for writers before validation";
  }
  UNREACHABLE();
}

}  // namespace

void fill_build_progress(RowWriter& writer) {
  SessionState& session = writer.execution().session();
  const Authority& viewer = session.rights.authority();
  for (const BuildReport& build : session.catalog.catalog().builds().reports()) {
    const bool is_committed = session.catalog.schema()->holder_of(build.table) != nullptr;
    if (is_committed && session.find_holder(build.table) == nullptr) continue;  // It is in another database.
    writer.add({{"pid", build.backend_id},
                {"datid", session.database_entry()},
                {"datname", session.settings.database()}});
    if (!viewer.has(build.user)) continue;
    writer.amend({{"relid", build.table},
                  {"index_relid", build.index},
                  {"command", build.command},
                  {"phase", name_of(build.phase)},
                  {"lockers_total", 0},
                  {"lockers_done", 0},
                  {"current_locker_pid", 0},
                  {"blocks_total", build.ranges_total},
                  {"blocks_done", build.ranges_done},
                  {"tuples_total", build.entries_total},
                  {"tuples_done", build.entries_done},
                  {"partitions_total", 0},
                  {"partitions_done", 0}});
  }
}

}  // namespace spillway::sql::system
