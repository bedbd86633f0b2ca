// Replacing the damaged trees of a table, in one transaction and beside the traffic, as a schema change does.
//   RB1. The old trees are not touched until the commit drops them. So a statement gets the right answer or
//        XX001 at every moment, and a repair that is killed has changed nothing.
//   RB2. A table gets all its indexes anew with its rows, so they agree whatever rows are lost.
//   RB3. It commits only if the consent covers all rows in doubt (txn/repair/refusals.h), and if those that
//        it keeps obey the constraints of the table, and its bounds if it is a partition.
//   RB4. Once rows have been given up, nothing that rested on them counts as sound: no foreign key from or to
//        the table (orphans.h), and no slot that may have sent them (RP5).
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "sql/activity/activity.h"
#include "sql/catalog/catalog.h"
#include "sql/executor/workspace.h"
#include "sql/repair/consent.h"
#include "txn/repair/refusals.h"

namespace spillway::sql {

class FunctionRunner;
class SessionState;

struct RebuildTools {
  txn::Engine& engine() const;

  Catalog& catalog;
  Workspace& workspace;
  ActivityRegistry& sessions;
  std::function<std::unique_ptr<FunctionRunner>(SessionState&)> new_function_runner;
  mutable int32_t next_backend_id = INT32_MAX;  // Those of clients count upward.
};

// What the operator has asked for.
struct RepairCommand {
  Consent consent;
  std::optional<PageId> page = std::nullopt;
  bool may_have_old_redo = true;  // The check after the upgrade has yet to read the table.
};

// Takes indexes out of use, or puts them back. Writers keep them up to date either way.
Status mark_indexes(const RebuildTools& tools, ObjectId table, const std::set<ObjectId>& indexes,
                    bool are_sound);

// Both return a report for the operator. They fail as invalid_argument if they refuse, and the first as
// corrupt if the table is damaged too.
Result<std::string> rebuild_indexes(const RebuildTools& tools, ObjectId table,
                                    const std::set<ObjectId>& indexes);
Result<std::string> rebuild_table(const RebuildTools& tools, ObjectId table, const RepairCommand& command,
                                  txn::Refusals& refusals);

// Runs work of the SQL layer, which throws, for a caller that does not.
Status run_guarded(absl::FunctionRef<void()> work);

}  // namespace spillway::sql
