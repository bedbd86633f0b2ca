// Additions holds the updates that a transaction has answered, but has yet to apply, since they only add to a
// column (N19 in docs/reference/promises.md). Such a row is locked in mode `add`, which other adders share. It is
// locked exclusively only within the commit, and so not over a round trip to the client.
//   AD1. While an addition waits, only other additions change its row. With the room that it has reserved,
//        applying it can therefore not fail.
//   AD2. An addition is `settled` before any statement that could see its row: it takes the exclusive lock, and
//        is applied as an ordinary update. That comes before the statement's view.
//   AD3. Whoever settles gives way first: its hold then keeps only the row's key. Otherwise two transactions
//        that add to a row and read it would each wait for the other. Such an addition has lost AD1, also if a
//        rollback to a savepoint makes it wait again.
//   AD4. Commits lock their rows in one order, and wait for no adder, so they meet in no deadlock.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/row_shares.h"
#include "sql/state/client.h"
#include "sql/types/arena.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

class Execution;
class SessionState;
struct Plan;

class Additions {
 public:
  static constexpr size_t most_additions = 64;

  explicit Additions(SessionState& session) : session_(session) {}

  // AD2. A plan with a KeyedChange, outside functions, is left to the second.
  void settle_before(const Plan& plan);
  // For a statement with a KeyedChange that has started. Nothing if it must run as usual.
  std::optional<Completion> try_to_take(Execution& execution);
  void settle_all();
  // Whether it has any, applied or not. They count as writes.
  bool has_any() const { return !entries_.empty(); }
  bool has_any_to(TreeId tree) const;
  // As the last write of the transaction.
  void apply_for_commit();

  struct Mark {
    size_t entries = 0;
    size_t settled = 0;
  };
  Mark mark() const { return {entries_.size(), settled_.size()}; }
  void roll_back_to(const Mark& mark);
  void end(TransactionEnd how);

 private:
  struct Entry {
    std::shared_ptr<const Plan> plan;
    std::span<const Value> parameters;
    std::string key;
    RowShareTable::Room room;
    bool is_applied = false;
    bool has_given_way = false;
  };

  static const Table& table_of(const Entry& entry);
  std::optional<Completion> try_to_add(Execution& execution, const std::string& key);
  void settle_row(const Table& table, Bytes key);
  void settle_if(absl::FunctionRef<bool(const Entry&)> is_due);
  void apply_if(absl::FunctionRef<bool(const Entry&)> is_due);

  SessionState& session_;
  std::vector<Entry> entries_;
  std::vector<size_t> settled_;  // The places of those that are applied, in the order in which they were.
  Arena parameters_;
};

}  // namespace spillway::sql
