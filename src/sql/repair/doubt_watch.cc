#include "sql/repair/doubt_watch.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "btree/unproven_leaves.h"
#include "sql/repair/pending_reports.h"
#include "sql/repair/row_check.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_between_looks_at_doubts = 250ms;
constexpr io::Duration time_between_restatements = 5s;
constexpr io::Duration patience_with_record = 30s;

}  // namespace

void DoubtWatch::run() {
  txn::Engine& engine = tools_.engine();
  size_t known_doubts = 0;
  io::Instant restated_at = io::now();
  do {
    // A store keeps its doubts until they have been recorded, so all of this is tried again.
    engine.doubts().collect(page::StoreChoice::those_with_news, io::after(patience_with_record)).ignore();
    const Result<std::vector<txn::RecordedDoubt>> doubts = read_record();
    if (!doubts.ok()) continue;
    // A store reports a leaf only once, and may skip more of its updates afterwards.
    if (std::exchange(known_doubts, doubts->size()) != doubts->size() ||
        io::now() > restated_at + time_between_restatements) {
      restate_skipped_updates(*doubts);
      restated_at = io::now();
    }
  } while (io::sleep_for(time_between_looks_at_doubts).ok());
}

// A leaf that no cache has is past help.
void DoubtWatch::restate_skipped_updates(std::span<const txn::RecordedDoubt> doubts) {
  btree::Workshop& workshop = tools_.engine().forest().workshop();
  for (const txn::RecordedDoubt& doubt : doubts) {
    const Status restated =
        btree::restate_skipped_updates(workshop, doubt.page, io::after(patience_with_record));
    if (!restated.ok() && !restated.is(Code::corrupt)) return;
  }
}

Status DoubtWatch::check() {
  RETURN_IF_ERROR(tools_.engine().doubts().collect(page::StoreChoice::all, io::after(patience_with_record)));
  ASSIGN_OR_RETURN(const std::vector<txn::RecordedDoubt> doubts, read_record());
  if (doubts.empty()) return {};
  restate_skipped_updates(doubts);
  std::string lines;
  for (std::set<TreeId> named; const txn::RecordedDoubt& doubt : doubts) {
    if (named.insert(doubt.tree).second)
      lines += fmt::format("\n{}, since page {} was quarantined", describe(doubt.tree), doubt.page);
  }
  return error(Code::corrupt, "these are in doubt until `spillway release-page` has mended them:{}", lines);
}

void DoubtWatch::refresh() {
  may_have_reports_ = true;
  read_record().status().ignore();
}

std::string DoubtWatch::trouble() const {
  const std::lock_guard guard(latch_);
  return trouble_;
}

Result<std::vector<txn::RecordedDoubt>> DoubtWatch::read_record() {
  const io::Deadline deadline = io::after(patience_with_record);
  RETURN_IF_ERROR(reading_.lock_until(deadline));
  const std::lock_guard in_turn(reading_, std::adopt_lock);
  ASSIGN_OR_RETURN(std::vector<txn::RecordedDoubt> doubts, tools_.engine().doubts().list(deadline));
  std::string trouble = describe_pending_report();
  if (!doubts.empty()) {
    trouble = fmt::format(
        "has a record of quarantined page {}, which leaves {} in doubt{}; see `spillway release-page`",
        doubts.front().page, describe(doubts.front().tree),
        doubts.size() == 1 ? "" : fmt::format(", and of {} more", doubts.size() - 1));
  }
  const std::lock_guard guard(latch_);
  trouble_ = std::move(trouble);
  return doubts;
}

std::string DoubtWatch::describe_pending_report() {
  if (!may_have_reports_.exchange(false)) return {};
  std::vector<PendingReport> reports;
  const Status read = run_guarded([&] { reports = PendingReport::read_all(tools_.catalog.database()); });
  if (!read.ok() || !reports.empty()) may_have_reports_ = true;
  if (reports.empty()) return {};
  return fmt::format(
      R"(has yet to tell what a repair has given up in table "{}"; run `spillway repair-table` on it)",
      reports.front().table);
}

std::string DoubtWatch::describe(TreeId tree) const {
  if (tree == txn::list_of_trees) return "the list of trees";
  if (tree == first_tree) return "the catalog";
  const std::shared_ptr<const Schema> schema = tools_.catalog.current();
  const Table* const table = schema->owner_of(tree);
  if (table == nullptr) return fmt::format("tree {}", raw(tree));
  std::string name = fmt::format(R"(table "{}")", full_name(tools_.catalog, *table));
  if (tree == table->tree) return name;
  return fmt::format(R"(index "{}" of {})", std::ranges::find(table->indexes, tree, &Index::tree)->name,
                     name);
}

}  // namespace spillway::sql
