// InheritedChanges repeats in each partition what one statement changes in a partitioned table, and refuses
// what would make a partition differ from its table (T4 in catalog/table.h). For other tables it does
// nothing.
#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "sql/ddl/table_draft.h"

namespace spillway::sql {

class InheritedChanges {
 public:
  // Before the draft is changed. `is_only` says whether the statement leaves the partitions out.
  InheritedChanges(Execution& execution, TableDraft& draft, bool is_only);

  // Before and after the draft has been given an action.
  void check(const ast::AlterAction& action) const;
  void note(const ast::AlterAction& action);
  // After TableDraft::rebuild_indexes().
  void note_rebuild(std::string_view index);

  // In place of TableDraft::alter(). The table is locked in `final_mode` while its partitions are changed.
  void alter(std::string_view command, LockMode final_mode);

 private:
  void check_for_partition(const ast::AlterAction& action) const;
  void check_for_only(const ast::AlterAction& action) const;
  void alter_partitions(std::string_view command, LockMode final_mode);

  Execution& execution_;
  TableDraft& draft_;
  const std::shared_ptr<const Table> before_;
  std::vector<ObjectId> partitions_;
  const bool is_only_;
  bool cascades_ = false;
  std::vector<std::function<void(TableDraft&)>>
      steps_;  // The changes of columns. Those of parts go by their ids.
};

}  // namespace spillway::sql
