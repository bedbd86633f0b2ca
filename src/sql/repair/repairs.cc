#include "sql/repair/repairs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "sql/repair/pending_reports.h"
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
  return report_on([id](const PendingReport& report) { return report.page == id; },
                   [&] { return release_page_now(id, consent, is_proof_waived); });
}

Result<std::string> Repairs::repair_table(std::string_view name, Consent consent) {
  return report_on([name](const PendingReport& report) { return report.table == name; },
                   [&] { return repair_table_now(name, consent); });
}

// PR1. A report that cannot be read or erased is left for later: the catalog may be what has to be released.
Result<std::string> Repairs::report_on(absl::FunctionRef<bool(const PendingReport&)> is_of_command,
                                       Command command) {
  Database& database = tools_.catalog.database();
  const auto find_pending = [&] {
    std::vector<PendingReport> reports;
    run_guarded([&] { reports = PendingReport::read_all(database); }).ignore();
    std::erase_if(reports, std::not_fn(is_of_command));
    return reports;
  };
  std::vector<PendingReport> told = find_pending();
  std::string earlier;
  for (const PendingReport& report : told) {
    earlier += fmt::format("An earlier repair was interrupted after its commit. {}{}\n", report.text,
                           validate_again(tools_, report.doubted_keys));
  }
  Result<std::string> outcome = command();
  if (outcome.ok() && outcome->empty()) return outcome;  // Nothing is shown.
  if (outcome.ok()) told = find_pending();
  for (const PendingReport& report : told) {
    if (!io::is_cancelled()) run_guarded([&] { report.erase(database); }).ignore();
  }
  doubts_.refresh();
  if (earlier.empty()) return outcome;
  if (outcome.ok()) return earlier + *outcome;
  if (outcome.status().is(Code::not_found)) return earlier + "Nothing else was left to do.";
  return Status(outcome.status().code(), earlier + std::string(outcome.status().message()));
}

Result<std::string> Repairs::release_page_now(PageId id, Consent consent, bool is_proof_waived) {
  const io::UnitOfWork gives_way;
  ASSIGN_OR_RETURN(const txn::Release release,
                   txn::release_with_engine(tools_.engine(), id, is_proof_waived));
  switch (release.outcome) {
    using enum txn::Release::Outcome;
    case rebuilt:
      return fmt::format("Page {} has been rebuilt. No row was lost.", id);
    case taken_as_it_is:
      return fmt::format(
          "Page {} has been taken as it is. Audit the definitions, the rights and the sequences.", id);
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

Result<std::string> Repairs::repair_table_now(std::string_view name, Consent consent) {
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
  RETURN_IF_ERROR(add_doubts(**table, findings));
  if (findings.problems.empty() && !findings.has_bad_rows && findings.bad_indexes.empty())
    return fmt::format(R"(Table "{}" is whole, and agrees with its indexes. Nothing was changed.)", name);
  ASSIGN_OR_RETURN(std::string report, findings.has_bad_rows
                                           ? rewrite_table((*table)->id, {consent})
                                           : rebuild_indexes(tools_, (*table)->id, findings.bad_indexes));
  return finish(std::move(report));
}

// The check reads through the caches, whose copy of a quarantined leaf is whole and agrees with itself.
Status Repairs::add_doubts(const Table& table, Findings& findings) {
  for (const TreeId tree : table.trees()) {
    // Unbounded: it takes as long as the table is large, and fails by itself if storage is away.
    ASSIGN_OR_RETURN(const txn::Doubts::Survey survey,
                     tools_.engine().doubts().survey(tree, io::no_deadline));
    if (survey.doubts.empty()) continue;
    if (tree == table.tree) {
      findings.has_bad_rows = true;
    } else {
      findings.bad_indexes.insert(std::ranges::find(table.indexes, tree, &Index::tree)->id);
    }
  }
  return {};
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
  Result<std::string> verdict = sql::check_rows(tools_.catalog, tools_.workspace.workers());
  const Status doubts = doubts_.check();
  if (verdict.ok()) RETURN_IF_ERROR(doubts);
  if (!verdict.status().is(Code::corrupt) || !doubts.is(Code::corrupt)) return verdict;
  return error(Code::corrupt, "{}\n{}", verdict.status().message(), doubts.message());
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
