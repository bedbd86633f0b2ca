#include "sql/repair/index_upgrade.h"

#include <re2/re2.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <mutex>

#include "io/tasks/priority.h"
#include "sql/repair/row_check.h"
#include "txn/repair/release.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration patience_with_notes = 5s;
constexpr io::Duration least_pause = 1s;
constexpr int pause_for_each_attempt = 10;  // In multiples of the time that it took.

// The stages before txn::indexes_current. Any other note means that the check is yet to begin.
constexpr Bytes stage_withdrawn = "held";
constexpr Bytes stage_harm_found = "harm";
constexpr Bytes stage_expressions_withdrawn = "expr";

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

std::set<ObjectId> secondary_indexes_of(const Table& table, bool are_sound) {
  std::set<ObjectId> found;
  for (const Index& index : table.indexes) {
    if (!table.is_partitioned() && !index.is_primary() && index.is_sound == are_sound) found.insert(index.id);
  }
  return found;
}

// 0.3.0 read some patterns and templates otherwise, rounded some numbers otherwise, and did not round an
// argument to the scale of its domain. A stored function may do any of these. Stored text names one by its
// id.
bool may_have_other_values(const Index& index) {
  static const LazyRE2 changed = {
      R"((?i)~|\|/|\b(similar|regexp_\w+|substring|sqrt|to_char|to_number|decode|epoch)\b|"\d+"\s*\()"};
  const auto has_changed = [](const std::string& text) { return RE2::PartialMatch(text, *changed); };
  return index.is_built() && (has_changed(index.predicate) ||
                              std::ranges::any_of(index.columns, has_changed, &IndexColumn::expression));
}

Status mark_chosen_indexes(const RebuildTools& tools, bool are_sound,
                           absl::FunctionRef<bool(const Index&)> is_chosen) {
  for (const auto schema = tools.catalog.current(); const Table* table : schema->tables()) {
    std::set<ObjectId> chosen = secondary_indexes_of(*table, !are_sound);
    for (const Index& index : table->indexes) {
      if (!is_chosen(index)) chosen.erase(index.id);
    }
    const Status marked = mark_indexes(tools, table->id, chosen, are_sound);
    if (tools.catalog.current()->table(table->id)) RETURN_IF_ERROR(marked);
  }
  return {};
}

// For when one key that cannot be computed has ended the comparison of all. This tells whose it is.
Status rebuild_one_by_one(const RebuildTools& tools, const Table& table) {
  Status outcome;
  for (const Index& index : table.indexes) {
    if (index.is_sound || !may_have_other_values(index)) continue;
    const Status built = rebuild_indexes(tools, table.id, {index.id}).status();
    if (built.ok()) continue;
    outcome = error(built.code(), R"(cannot build index "{}" of table "{}" anew; drop it if this lasts: {})",
                    index.name, full_name(tools.catalog, table), built.message());
  }
  return outcome;
}

}  // namespace

Status IndexUpgrade::withdraw_indexes() {
  ASSIGN_OR_RETURN(const std::string stage, read_stage());
  if (stage == txn::indexes_current) {
    has_made_a_pass_ = true;
    return {};
  }
  if (stage == txn::upgrade_done || stage == stage_expressions_withdrawn) {
    trouble_ = "checks the indexes on expressions that an earlier version has computed, and uses none before";
    if (stage == txn::upgrade_done)
      RETURN_IF_ERROR(mark_chosen_indexes(tools_, /*are_sound=*/false, may_have_other_values));
    return write_stage(stage_expressions_withdrawn);
  }
  trouble_ =
      "checks the indexes of an earlier version, and uses none before; see `spillway trust-indexes --help`";
  if (stage == stage_withdrawn || stage == stage_harm_found) return {};
  RETURN_IF_ERROR(mark_chosen_indexes(tools_, /*are_sound=*/false, [](const Index&) { return true; }));
  return write_stage(stage_withdrawn);
}

void IndexUpgrade::run() {
  const io::UnitOfWork gives_way;
  repeat_until_done([this] { return attempt(); });
}

void IndexUpgrade::await_first_pass(io::Deadline deadline) {
  passed_.wait_until(deadline, [this] { return has_made_a_pass_; }).ignore();
}

Result<std::string> IndexUpgrade::trust_indexes() {
  const std::lock_guard guard(judging_);
  ASSIGN_OR_RETURN(const std::string stage, read_stage());
  if (stage == stage_expressions_withdrawn) {
    return error(Code::invalid_argument,
                 "this version may compute other keys for the indexes that wait, so they must be checked. "
                 "Nothing was changed");
  }
  if (stage == txn::indexes_current) return std::string("No index waits for its check. Nothing was changed.");
  if (stage == stage_harm_found) {
    return error(
        Code::invalid_argument,
        "an index has been found to disagree with its table, so all must be checked. Nothing was changed");
  }
  RETURN_IF_ERROR(mark_chosen_indexes(tools_, /*are_sound=*/true, std::not_fn(may_have_other_values)));
  return std::string("All indexes are in use. `spillway verify-rows` can still check them.");
}

Status IndexUpgrade::attempt() {
  Status checked = check_tables();
  has_made_a_pass_ = true;
  passed_.notify();
  ASSIGN_OR_RETURN(const std::string strays, tools_.engine().catalog().read_note(
                                                 txn::Note::strays_freed, io::after(patience_with_notes)));
  if (strays != txn::upgrade_done) RETURN_IF_ERROR(txn::free_all_strays(tools_.engine()));
  return checked;
}

Status IndexUpgrade::check_tables() {
  ASSIGN_OR_RETURN(const std::string stage, read_stage());
  if (stage == txn::indexes_current) return {};
  Status outcome;
  for (const auto schema = tools_.catalog.current(); const Table* table : schema->tables()) {
    Status mended = check_and_mend(table->id);
    if (mended.ok()) continue;
    if (io::is_cancelled()) return mended;
    outcome = std::move(mended);  // The other tables need not wait for an operator.
  }
  if (!outcome.ok()) {
    trouble_ = outcome.message();
    return outcome;
  }
  const std::lock_guard guard(judging_);
  RETURN_IF_ERROR(write_stage(txn::indexes_current));
  trouble_.clear();
  spdlog::info("the check after the upgrade has ended");
  return {};
}

Status IndexUpgrade::check_and_mend(ObjectId id) {
  const std::shared_ptr<const Table> table = tools_.catalog.current()->table(id);
  if (!table) return {};
  std::set<ObjectId> agreeing = secondary_indexes_of(*table, /*are_sound=*/false);
  if (agreeing.empty()) return {};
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
    return error(Code::corrupt,
                 R"(cannot check the indexes of table "{}", which is damaged; run `spillway repair-table`)",
                 name);
  }
  if (!findings.bad_indexes.empty()) {
    const std::lock_guard guard(judging_);
    RETURN_IF_ERROR(write_stage(stage_harm_found));
    RETURN_IF_ERROR(mark_indexes(tools_, id, findings.bad_indexes, /*are_sound=*/false));  // IU3.
  }
  std::erase_if(agreeing, [&](ObjectId index) { return findings.bad_indexes.contains(index); });
  RETURN_IF_ERROR(mark_indexes(tools_, id, agreeing, /*are_sound=*/true));
  if (findings.bad_indexes.empty()) return {};
  const Result<std::string> report = rebuild_indexes(tools_, id, findings.bad_indexes);
  if (!report.ok()) {
    return error(report.status().code(), R"(cannot mend an index that disagrees with table "{}": {})", name,
                 report.status().message());
  }
  spdlog::warn("an earlier version has left a table and an index in disagreement. {}", *report);
  return {};
}

Result<std::string> IndexUpgrade::read_stage() const {
  return tools_.engine().catalog().read_note(txn::Note::rows_compared, io::after(patience_with_notes));
}

Status IndexUpgrade::write_stage(Bytes stage) const {
  return tools_.engine().catalog().write_note(txn::Note::rows_compared, stage,
                                              io::after(patience_with_notes));
}

}  // namespace spillway::sql
