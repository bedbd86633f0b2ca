// A repair that gives up rows has more to do after its commit: it checks foreign keys, and answers the operator.
//   PR1. Its report is stored by the commit that gives up the rows, and erased only when the answer leaves.
//        Until then `status` names it, and the same command finishes the checks and gives the report.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/repair/orphans.h"

namespace spillway::sql {

// These functions throw.
struct PendingReport {
  static std::vector<PendingReport> read_all(Database& database);

  void store(Transaction& transaction) const;
  void erase(Database& database) const;

  TreeId replaced_tree{};
  std::optional<PageId> page;  // If the command has named one.
  std::string table;           // Its name at the time.
  std::string text;
  std::vector<DoubtedKey> doubted_keys;
};

}  // namespace spillway::sql
