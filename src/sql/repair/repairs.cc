#include "sql/repair/repairs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "sql/repair/row_check.h"
#include "txn/outcomes/outcomes.h"
#include "txn/repair/release.h"

namespace spillway::sql {

Repairs::Repairs(const RebuildTools& tools) : tools_(tools) {
  for (const auto schema = tools.catalog.current(); const Table* table : schema->tables()) {
    for (const TreeId tree : table->trees()) tools.engine().catalog().expect(tree);
  }
}

Result<std::string> Repairs::release_page(PageId id, Consent consent, bool is_proof_waived) {
  const io::UnitOfWork gives_way;
  ASSIGN_OR_RETURN(const txn::Release release,
                   txn::release_with_engine(tools_.engine(), id, is_proof_waived));
  switch (release.outcome) {
    using enum txn::Release::Outcome;
    case rebuilt:
      return fmt::format("Page {} has been rebuilt. It holds no rows.", id);
    case taken_from_cache:
      return fmt::format(
          "Page {} has been taken from a cache as it is. Audit the definitions, the rights and the "
          "sequences.",
          id);
    case freed:
      return fmt::format("No tree led to page {}, so it has been freed.", id);
    case discarded:
      return fmt::format("Page {} belongs to no table. It is freed when the transactions that use it end.",
                         id);
    case needs_new_tree: {
      ASSIGN_OR_RETURN(std::string report, replace_tree(release.tree, {consent, id}));
      return finish(std::move(report));
    }
    case needs_no_engine:
    case needs_the_engine:
      return std::string();
  }
  UNREACHABLE();
}

Result<std::string> Repairs::replace_tree(TreeId tree, const RepairCommand& command) {
  const std::shared_ptr<const Schema> schema = tools_.catalog.current();
  const Table* const table = schema->owner_of(tree);
  if (table == nullptr) {
    bool has_ids = false;
    RETURN_IF_ERROR(run_guarded([&] { has_ids = tools_.workspace.transaction_ids().give_up_tree(tree); }));
    if (has_ids)
      return std::string(
          "What has become of some transactions' ids is forgotten. No row of a table was lost.");
    ASSIGN_OR_RETURN(const bool has_outcomes, txn::Outcomes::is_kept_in(tools_.catalog.database(), tree));
    if (!has_outcomes) return give_up_tree_of_feed(tree);
    return error(Code::invalid_argument,
                 "the page holds no rows, only replies that are kept for a gateway. Restart each gateway. "
                 "The page is freed ten minutes later");
  }
  if (tree != table->tree) {
    const ObjectId index = std::ranges::find(table->indexes, tree, &Index::tree)->id;
    Result<std::string> report = rebuild_indexes(tools_, table->id, {index});
    if (!report.status().is(Code::corrupt)) return report;
  }
  return rewrite_table(table->id, command);
}

Result<std::string> Repairs::rewrite_table(ObjectId table, RepairCommand command) {
  command.may_have_old_redo = !upgrade_.has_read(table);
  return rebuild_table(tools_, table, command, refusals_);
}

Result<std::string> Repairs::give_up_tree_of_feed(TreeId tree) {
  ReplicationSlots& slots = tools_.workspace.replication_slots();
  bool is_of_feed = false;
  RETURN_IF_ERROR(run_guarded([&] { is_of_feed = slots.give_up_tree(tree); }));
  if (!is_of_feed)
    return error(Code::not_found, "the page belongs to tree {}, which no table has", raw(tree));
  std::string report = "A part of the change feed has been given up. No row of a table was lost.";
  for (const ReplicationSlot& slot : slots.all()) {
    if (slot.is_lost())
      report +=
          fmt::format("\nReplication slot \"{}\" is lost. Drop it, and copy the tables anew.", slot.name);
  }
  return report;
}

Result<std::string> Repairs::repair_table(std::string_view name, Consent consent) {
  const io::UnitOfWork gives_way;
  const std::shared_ptr<const Schema> schema = tools_.catalog.current();
  const std::vector<const Table*> tables = schema->tables();
  const auto table =
      std::ranges::find(tables, name, [this](const Table* each) { return full_name(tools_.catalog, *each); });
  if (table == tables.end()) {
    return error(
        Code::not_found,
        R"(there is no table "{}". Outside `public` of the main database, write DATABASE.SCHEMA.TABLE)",
        name);
  }
  Findings findings;
  RETURN_IF_ERROR(
      run_guarded([&] { check_table(tools_.catalog, tools_.workspace.workers(), **table, findings); }));
  if (findings.problems.empty())
    return fmt::format(R"(Table "{}" is whole, and agrees with its indexes. Nothing was changed.)", name);
  ASSIGN_OR_RETURN(std::string report, findings.has_bad_rows
                                           ? rewrite_table((*table)->id, {consent})
                                           : rebuild_indexes(tools_, (*table)->id, findings.bad_indexes));
  return finish(std::move(report));
}

// The repair has committed, so the operator must get its report whatever fails here.
std::string Repairs::finish(std::string report) {
  spdlog::warn("a repair has replaced trees: {}", report.substr(0, report.find('\n')));  // Keys are data.
  const Status freed = txn::free_all_strays(tools_.engine());
  if (!freed.ok() || tools_.engine().store().discarded_count() > 0)
    report += "\nThe old pages are freed, and their quarantine ends, once no snapshot can read them.";
  return report;
}

Result<std::string> Repairs::check_rows() {
  return sql::check_rows(tools_.catalog, tools_.workspace.workers());
}

Status Repairs::check_trees_exist() const {
  for (const auto schema = tools_.catalog.current(); const Table* table : schema->tables()) {
    for (const TreeId id : table->trees()) {
      RETURN_IF_ERROR(io::preemption_point());
      const txn::TreeHandle tree = tools_.engine().catalog().find(id);
      if (tree == nullptr || tree->base() != btree::lost_root) continue;
      return error(Code::corrupt,
                   "the list of trees lacks tree {} of table {}; see `spillway repair-table --help`", raw(id),
                   full_name(tools_.catalog, *table));
    }
  }
  return {};
}

}  // namespace spillway::sql
