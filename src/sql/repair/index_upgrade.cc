#include "sql/repair/index_upgrade.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <vector>

#include "io/tasks/priority.h"
#include "sql/repair/name_upgrade.h"
#include "sql/repair/repair_session.h"
#include "sql/repair/row_check.h"
#include "sql/repair/rule_upgrade.h"
#include "txn/repair/release.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration patience_with_notes = 5s;
constexpr io::Duration least_pause = 1s;
constexpr std::string_view trouble_in_background =
    "reads the tables of an earlier version once, in the background";
constexpr int pause_for_each_attempt = 10;  // In multiples of the time that it took.

// An attempt may read a whole table, and may fail until an operator acts.
void repeat_until_done(absl::FunctionRef<Status()> attempt) {
  for (bool is_first = true;; is_first = false) {
    const io::Instant start = io::now();
    const Status status = attempt();
    if (status.ok()) return;
    if (!io::sleep_for(least_pause + pause_for_each_attempt * (io::now() - start)).ok()) return;
    if (is_first) spdlog::warn("the check after the upgrade will be tried again: {}", status);
  }
}

std::set<ObjectId> withdrawn_indexes_of(const Table& table) {
  std::set<ObjectId> found;
  for (const Index& index : table.indexes) {
    if (!table.is_partitioned() && !index.is_primary() && !index.is_sound) found.insert(index.id);
  }
  return found;
}

bool has_withheld_column(const Table& table) {
  return std::ranges::any_of(table.columns, &Column::is_outdated);
}

// In the order of their urgency.
enum class Waiting : uint8_t { those_refused, searches, nobody };

Waiting who_waits_for(const Table& table) {
  const auto refuses_keys = [](const Index& index) { return !index.is_sound && index.is_unique(); };
  if (has_withheld_column(table)) return Waiting::those_refused;
  if (withdrawn_indexes_of(table).empty()) return Waiting::nobody;
  return std::ranges::any_of(table.indexes, refuses_keys) ? Waiting::those_refused : Waiting::searches;
}

// A table that fails does not hold up the others, since it may wait for an operator. The last failure stays.
void for_each_table(const std::vector<const Table*>& tables, Status& outcome,
                    absl::FunctionRef<Status(const Table&)> step) {
  for (const Table* table : tables) {
    if (!outcome.ok() && io::is_cancelled()) return;
    if (Status done = step(*table); !done.ok()) outcome = std::move(done);
  }
}

// For when one key that cannot be computed has ended the comparison of all. This tells whose it is.
Status rebuild_one_by_one(const RebuildTools& tools, const Table& table) {
  Status outcome;
  for (const Index& index : table.indexes) {
    if (index.is_sound || index.is_simple()) continue;
    const Status built = rebuild_indexes(tools, table.id, {index.id}).status();
    if (built.ok()) continue;
    outcome = error(built.code(), R"(cannot build index "{}" of table "{}" anew; drop it if this lasts: {})",
                    index.name, full_name(tools.catalog, table), built.message());
  }
  return outcome;
}

}  // namespace

Status IndexUpgrade::open() {
  ASSIGN_OR_RETURN(const UpgradeStage stage, read_stage());
  is_done_ = has_made_a_pass_ = stage.is_done;
  has_taken_over_ = stage.is_withdrawal_stored;
  if (!is_done_) {
    trouble_ =
        "checks the indexes of an earlier version, and uses none before; see `spillway trust-indexes --help`";
  }
  return {};
}

// It comes before any index is put back, which the next primary would otherwise withdraw again (IW1).
Status IndexUpgrade::store_withdrawal() {
  const std::lock_guard guard(judging_);
  ASSIGN_OR_RETURN(UpgradeStage stage, read_stage());
  if (stage.is_withdrawal_stored && stage.are_columns_marked) return {};
  stage.is_withdrawal_stored = stage.are_columns_marked = true;
  for (const auto schema = tools_.catalog.current(); const Table* table : schema->tables()) {
    if (who_waits_for(*table) == Waiting::nobody) continue;
    const Status stored = run_guarded([&] {
      RepairSession session(tools_, table->id);
      session.store(session.table());
      session.commit();
    });
    if (!stored.ok() && tools_.catalog.current()->table(table->id))
      return error(stored.code(), "has yet to check the indexes of an earlier version: {}", stored.message());
  }
  return write_stage(stage);
}

void IndexUpgrade::run() {
  const io::UnitOfWork gives_way;
  for (Status stored = store_withdrawal(); !stored.ok(); stored = store_withdrawal()) {
    trouble_ = stored.message();
    note_pass();
    if (!io::sleep_for(least_pause).ok()) return;
  }
  repeat_until_done([this] { return attempt(); });
}

void IndexUpgrade::keep_notes() {
  const io::UnitOfWork gives_way;
  std::optional<SchemaVersion> described;
  do {
    const SchemaVersion version = tools_.catalog.version();
    if (version == described) continue;
    Result<std::vector<std::string>> found = describe_unbound_names(tools_);
    if (!found.ok()) continue;
    notes_ = *std::move(found);
    std::ranges::copy(describe_unchecked_columns(tools_.catalog), std::back_inserter(notes_));
    described = version;
    if (notes_.empty()) return;  // Only a copy of such a definition can have another.
  } while (io::sleep_for(least_pause).ok());
}

void IndexUpgrade::note_pass() {
  has_made_a_pass_ = true;
  passed_.notify();
}

void IndexUpgrade::await_first_pass(io::Deadline deadline) {
  passed_.wait_until(deadline, [this] { return has_made_a_pass_ || has_taken_over_; }).ignore();
}

Result<std::string> IndexUpgrade::trust_indexes() {
  RETURN_IF_ERROR(store_withdrawal());
  const std::lock_guard guard(judging_);
  ASSIGN_OR_RETURN(const UpgradeStage stage, read_stage());
  if (stage.is_done) return std::string("No index waits for its check. Nothing was changed.");
  if (stage.has_found_harm) {
    return error(
        Code::invalid_argument,
        "an index has been found to disagree with its table, so all must be checked. Nothing was changed");
  }
  size_t left_out = 0;
  for (const auto schema = tools_.catalog.current(); const Table* table : schema->tables()) {
    std::set<ObjectId> chosen = withdrawn_indexes_of(*table);
    for (const Index& index : table->indexes) {
      if (stage.has_old_expressions && !index.is_simple()) left_out += chosen.erase(index.id);
    }
    const Status marked = mark_indexes(tools_, table->id, chosen, /*are_sound=*/true);
    if (tools_.catalog.current()->table(table->id)) RETURN_IF_ERROR(marked);
  }
  if (left_out > 0) {
    return fmt::format(
        "Indexes on plain columns are in use. Those with an expression or a condition, {} in all, still wait "
        "for their check, since this version may compute other keys.",
        left_out);
  }
  trouble_ = trouble_in_background;
  return std::string("All indexes are in use. Their check goes on in the background.");
}

Status IndexUpgrade::attempt() {
  Status checked = check_tables();
  note_pass();
  ASSIGN_OR_RETURN(const std::string strays, tools_.engine().catalog().read_note(
                                                 txn::Note::strays_freed, io::after(patience_with_notes)));
  if (strays != txn::upgrade_done) RETURN_IF_ERROR(txn::free_all_strays(tools_.engine()));
  return checked;
}

Status IndexUpgrade::check_tables() {
  ASSIGN_OR_RETURN(const UpgradeStage stage, read_stage());
  if (stage.is_done) return {};
  Status outcome = replace_names_by_ids(tools_);  // First, since the tables may take hours.
  const std::shared_ptr<const Schema> schema = tools_.catalog.current();
  std::vector<const Table*> tables = schema->tables();
  std::ranges::sort(tables, {},
                    [](const Table* table) { return std::pair(who_waits_for(*table), table->id); });
  for_each_table(tables, outcome, [&](const Table& table) {
    if (!has_made_a_pass_ && who_waits_for(table) == Waiting::nobody) {
      trouble_ = outcome.ok() ? trouble_in_background : outcome.message();
      note_pass();
    }
    // What it finds is reported below, since it may wait for an operator.
    if (has_withheld_column(table)) check_rules(table.id, stage).ignore();
    return check_and_mend(table.id);
  });
  note_pass();
  if (outcome.ok()) {
    trouble_ = trouble_in_background;
    std::ranges::reverse(tables);  // So that `status` names the most urgent of those that fail.
    for_each_table(tables, outcome, [&](const Table& table) { return check_rules(table.id, stage); });
  }
  if (!outcome.ok()) {
    trouble_ = outcome.message();
    return outcome;
  }
  const std::lock_guard guard(judging_);
  RETURN_IF_ERROR(write_stage({.is_done = true}));
  is_done_ = true;
  trouble_.clear();
  spdlog::info("the check after the upgrade has ended");
  return {};
}

Status IndexUpgrade::check_rules(ObjectId id, const UpgradeStage& stage) {
  if (!obey_their_rules_.contains(id)) RETURN_IF_ERROR(check_rules_again(tools_, id, stage));
  obey_their_rules_.insert(id);
  return {};
}

Status IndexUpgrade::check_and_mend(ObjectId id) {
  const std::shared_ptr<const Table> table = tools_.catalog.current()->table(id);
  if (!table || table->is_partitioned() || compared_.contains(id)) return {};
  std::set<ObjectId> agreeing = withdrawn_indexes_of(*table);
  const std::string name = full_name(tools_.catalog, *table);
  Findings findings;
  const Status checked =
      run_guarded([&] { check_table(tools_.catalog, tools_.workspace.workers(), *table, findings); });
  if (!checked.ok()) {
    if (!io::is_cancelled()) RETURN_IF_ERROR(rebuild_one_by_one(tools_, *table));
    return error(checked.code(), R"(has yet to check the indexes of an earlier version, in table "{}": {})",
                 name, checked.message());
  }
  if (findings.has_bad_rows) {
    return error(Code::corrupt, R"(cannot check table "{}", which is damaged; run `spillway repair-table`)",
                 name);
  }
  if (!findings.bad_indexes.empty()) {
    const std::lock_guard guard(judging_);
    ASSIGN_OR_RETURN(UpgradeStage stage, read_stage());
    stage.has_found_harm = true;
    RETURN_IF_ERROR(write_stage(stage));
    RETURN_IF_ERROR(mark_indexes(tools_, id, findings.bad_indexes, /*are_sound=*/false));  // IU3.
  }
  std::erase_if(agreeing, [&](ObjectId index) { return findings.bad_indexes.contains(index); });
  RETURN_IF_ERROR(mark_indexes(tools_, id, agreeing, /*are_sound=*/true));
  if (!findings.bad_indexes.empty()) {
    const Result<std::string> report = rebuild_indexes(tools_, id, findings.bad_indexes);
    if (!report.ok()) {
      return error(report.status().code(), R"(cannot mend an index that disagrees with table "{}": {})", name,
                   report.status().message());
    }
    spdlog::warn("an earlier version has left a table and an index in disagreement. {}", *report);
  }
  compared_.insert(id);
  return {};
}

Result<UpgradeStage> IndexUpgrade::read_stage() const {
  return read_upgrade_stage(tools_.catalog.database());
}

Status IndexUpgrade::write_stage(const UpgradeStage& stage) const {
  return tools_.engine().catalog().write_note(txn::Note::rows_compared, stage.encode(),
                                              io::after(patience_with_notes));
}

}  // namespace spillway::sql
