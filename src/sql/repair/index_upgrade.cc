#include "sql/repair/index_upgrade.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/codec.h"
#include "io/tasks/priority.h"
#include "sql/repair/row_check.h"
#include "txn/repair/release.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration interval_of_notes = 10s;
constexpr io::Duration patience_with_notes = 5s;
constexpr io::Duration least_pause = 1s;
constexpr int pause_for_each_attempt = 10;  // In multiples of the time that it took.

// An attempt may read a whole table, and may fail until an operator acts. False if the task is cancelled.
bool repeat_until_done(absl::FunctionRef<Status()> attempt) {
  for (bool is_first = true;; is_first = false) {
    const io::Instant start = io::now();
    const Status status = attempt();
    if (status.ok()) return true;
    if (!io::sleep_for(least_pause + pause_for_each_attempt * (io::now() - start)).ok()) return false;
    if (is_first) spdlog::warn("the check after the upgrade will be tried again: {}", status);
  }
}

class IndexUpgrade {
 public:
  // The note is the id of a tree and a key of it. Trees are checked in the order of their ids.
  IndexUpgrade(const RebuildTools& tools, txn::Catalog& notes, Bytes note, std::string& trouble)
      : tools_(tools), notes_(notes), trouble_(trouble) {
    if (note.size() < sizeof tree_) return;
    tree_ = load<TreeId>(note.data());
    key_ = note.substr(sizeof tree_);
  }

  Status attempt() {
    for (const auto& [tree, table] : trees_to_check()) {
      if (std::exchange(tree_, tree) != tree) key_.clear();
      Findings& findings = findings_[table];
      RETURN_IF_ERROR(run_guarded([&] {
        check_tree(tools_.catalog, tree, key_, findings, [&, id = table](Bytes next) {
          withdraw(id, findings).ignore();  // The next batch tries again.
          advance_to(next);
        });
      }));
      mend(table, findings).ignore();  // The other tables need not wait for an operator.
      tree_ = TreeId{raw(tree) + 1};
      key_.clear();
    }
    for (auto& [table, findings] : findings_) RETURN_IF_ERROR(mend(table, findings));
    trouble_.clear();
    return notes_.write_note(txn::Note::rows_compared, txn::upgrade_done, io::after(patience_with_notes));
  }

 private:
  std::map<TreeId, ObjectId> trees_to_check() const {
    std::map<TreeId, ObjectId> found;
    for (const auto schema = tools_.catalog.current(); const Table* table : schema->tables()) {
      const std::vector<TreeId> trees = table->trees();
      for (const TreeId tree : trees) {
        if (trees.size() > 1 && tree >= tree_) found[tree] = table->id;
      }
    }
    return found;
  }

  void advance_to(Bytes key) {
    key_ = key;
    if (io::now() < next_note_) return;
    next_note_ = io::after(interval_of_notes);
    if (std::ranges::any_of(findings_, [](const auto& table) { return !table.second.bad_indexes.empty(); }))
      return;  // IU2.
    const std::string note = std::string(bytes_of(tree_)) + key_;
    notes_.write_note(txn::Note::rows_compared, note, io::after(patience_with_notes)).ignore();
  }

  Status withdraw(ObjectId table, const Findings& findings) {
    if (std::ranges::includes(withdrawn_, findings.bad_indexes)) return {};
    RETURN_IF_ERROR(invalidate_indexes(tools_, table, findings.bad_indexes));
    withdrawn_.insert(findings.bad_indexes.begin(), findings.bad_indexes.end());
    return {};
  }

  // Damaged rows give no wrong answer, and their repair builds all indexes anew.
  Status mend(ObjectId id, Findings& findings) {
    const std::shared_ptr<const Table> table = tools_.catalog.current()->table(id);
    std::erase_if(findings.bad_indexes, [&](ObjectId index) {
      return !table || std::ranges::count(table->indexes, index, &Index::id) == 0;
    });
    for (const Index& index : table ? std::span(table->indexes) : std::span<const Index>()) {
      if (!index.is_sound) findings.bad_indexes.insert(index.id);  // It may have come to agree since.
    }
    if (findings.bad_indexes.empty()) return {};
    RETURN_IF_ERROR(withdraw(id, findings));
    const Result<std::string> report = rebuild_indexes(tools_, id, findings.bad_indexes);
    if (!report.ok()) {
      trouble_ = fmt::format(R"(cannot mend an index that disagrees with table "{}": {})",
                             full_name(tools_.catalog, *table), report.status().message());
      return report.status();
    }
    spdlog::warn("an earlier version has left a table and an index in disagreement. {}", *report);
    findings.bad_indexes.clear();
    return {};
  }

  const RebuildTools& tools_;
  txn::Catalog& notes_;
  std::string& trouble_;
  TreeId tree_{};
  std::string key_;
  io::Instant next_note_ = io::after(interval_of_notes);
  std::map<ObjectId, Findings> findings_;
  std::set<ObjectId> withdrawn_;
};

}  // namespace

void undo_harm_of_old_releases(const RebuildTools& tools, txn::Engine& engine, std::string& trouble) {
  const io::UnitOfWork gives_way;
  txn::Catalog& notes = engine.catalog();
  std::optional<IndexUpgrade> indexes;
  const auto attempt = [&]() -> Status {
    const io::Deadline deadline = io::after(patience_with_notes);
    ASSIGN_OR_RETURN(const std::string strays, notes.read_note(txn::Note::strays_freed, deadline));
    ASSIGN_OR_RETURN(const std::string rows, notes.read_note(txn::Note::rows_compared, deadline));
    Status freed = strays == txn::upgrade_done ? Status() : txn::free_all_strays(engine);
    if (rows == txn::upgrade_done) return freed;
    if (!indexes) indexes.emplace(tools, notes, rows, trouble);
    RETURN_IF_ERROR(indexes->attempt());
    return freed;
  };
  if (repeat_until_done(attempt) && indexes) spdlog::info("the check after the upgrade has ended");
}

}  // namespace spillway::sql
