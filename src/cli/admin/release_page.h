// `spillway release-page`, `repair-table` and `trust-indexes`. docs/guide/damaged-pages.md is the guide.
#pragma once

#include "cli/admin/target.h"

namespace spillway::cli {

struct RepairRequest {
  uint64_t page = 0;
  std::string table;
  sql::Consent consent = sql::Consent::none;
  // The operator's word for a leaf of the catalog or of the list of trees. It gains a database that opens. It
  // is off because such a leaf may lack DDL, or a change of rights. Turn it on if there is no backup to go
  // back to (journal/repair-by-rebuilding.md).
  bool is_proof_waived = false;
};

Status release_page(Target& target, const RepairRequest& request);
Status repair_table(Target& target, const RepairRequest& request);
Status trust_indexes(Target& target);

}  // namespace spillway::cli
