// Repairs is what the primary does about damaged tables: on an operator's command, and once after an upgrade.
// docs/guide/damaged-pages.md is the guide. Tasks of one worker may call it.
#pragma once

#include <string>

#include "base/ids.h"
#include "sql/repair/doubt_watch.h"
#include "sql/repair/index_upgrade.h"
#include "sql/repair/rebuild.h"

namespace spillway::sql {

struct Findings;
struct PendingReport;

class Repairs {
 public:
  // Make it before any DDL runs. From then on a table whose tree is lost gives XX001, and can be dropped.
  explicit Repairs(const RebuildTools& tools);

  // These return a report for the operator. That of the first is empty if the page is one that can only be
  // mended while there is no primary.
  Result<std::string> release_page(PageId id, Consent consent, bool is_proof_waived = false);
  Result<std::string> repair_table(std::string_view name, Consent consent);
  Result<std::string> check_rows();  // See row_check.h.

  // Fails as corrupt if a table or an index lacks its tree.
  Status check_trees_exist() const;

  DoubtWatch& doubts() { return doubts_; }
  IndexUpgrade& upgrade() { return upgrade_; }

 private:
  using Command = absl::FunctionRef<Result<std::string>()>;

  Result<std::string> report_on(absl::FunctionRef<bool(const PendingReport&)> is_of_command, Command command);
  Result<std::string> release_page_now(PageId id, Consent consent, bool is_proof_waived);
  Result<std::string> repair_table_now(std::string_view name, Consent consent);
  Status add_doubts(const Table& table, Findings& findings);
  Result<std::string> replace_tree(TreeId tree, const RepairCommand& command);
  Result<std::string> rewrite_table(ObjectId table, RepairCommand command);
  Result<std::string> give_up_tree_of_feed(TreeId tree);
  std::string finish(std::string report);

  const RebuildTools tools_;
  txn::Refusals refusals_;
  DoubtWatch doubts_{tools_};
  IndexUpgrade upgrade_{tools_};
};

}  // namespace spillway::sql
