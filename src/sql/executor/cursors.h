// The cursors that a session has declared. They end with their transaction or savepoint, but for a held one
// whose transaction has committed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/run.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

class HeldCursor;

class Cursors {
 public:
  enum class Mark : uint64_t {};

  // Null if there is none.
  Run* find(std::string_view name) const;
  // These fail with 34000 or 42P03.
  Run& get(std::string_view name) const;
  void add(std::string_view name, std::unique_ptr<Run> run);
  void close(std::string_view name);

  void close_all() { open_.clear(); }
  // A held cursor outlasts a refusal, unless the dropped replies were about it. It may then have rows that are not
  // durable (R5), or stand behind rows that its client never got.
  bool has_unanswered() const { return has_unanswered_; }
  void note_answer();
  void close_unanswered();

  // A function that its query calls must not close it meanwhile.
  Completion while_fetching(std::string_view name, absl::FunctionRef<Completion()> fetch);
  HeldCursor* find_held(std::string_view name) const;
  void add(std::string_view name, std::shared_ptr<HeldCursor> held, ResultColumns columns);
  // The latest cursor, a held one, is that of a loop. It then outlasts a rollback too, until the loop ends.
  void keep_for_loop() { open_.back().is_of_loop = true; }
  void end_loops_after(Mark mark);
  // Of a cursor of either kind. Null if there is none.
  const ResultColumns* columns_of(std::string_view name) const;
  // Before a commit.
  void close_unheld() {
    if (!open_.empty()) std::erase_if(open_, [](const Open& cursor) { return !cursor.held; });
  }
  void close_uncommitted() { roll_back_to(committed_); }
  Mark mark() const { return Mark{declared_}; }
  void roll_back_to(Mark mark);
  void end(TransactionEnd how) {
    how == TransactionEnd::committed ? void(committed_ = mark()) : close_uncommitted();
  }
  // No name finds those that were declared before this mark.
  Mark hidden() const { return hidden_; }
  void hide_up_to(Mark mark) { hidden_ = mark; }

  bool has_held() const {
    return std::ranges::any_of(open_, [](const Open& cursor) { return cursor.held != nullptr; });
  }
  bool any_reads(TreeId table) const;

 private:
  struct Open {
    std::string name;
    Mark mark;
    std::unique_ptr<Run> run;
    std::shared_ptr<HeldCursor> held = {};  // In place of the run.
    ResultColumns held_columns = {};
    bool is_of_loop = false;
    mutable bool is_unanswered = false;
  };

  std::vector<Open>::const_iterator named(std::string_view name) const;
  void note_use(std::string_view name) const;

  std::vector<Open> open_;
  std::vector<std::string_view> fetching_;
  uint64_t declared_ = 0;
  Mark committed_{};
  Mark hidden_{};
  mutable bool has_unanswered_ = false;
};

}  // namespace spillway::sql
