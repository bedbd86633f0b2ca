// Recheck judges a row again, after it has changed between the statement's snapshot and its lock. PostgreSQL
// calls that EvalPlanQual. The other rows of a join stay as they were found, there as here.
//   RK1. PostgreSQL runs some subqueries as joins (is_semi_join in expression.h), and so tries only the inner
//        row that the old version had matched. Say a transfer's source goes from account 1 to the frozen
//        account 2. Then it passes over the row although `src IN (SELECT id FROM account)` holds, and takes
//        it although `NOT EXISTS (SELECT FROM account WHERE id = src AND frozen)` does not. Which inner row
//        it has depends on its plan. So if such a subquery finds a row for a column that has changed, that is
//        a 40001, unless another part of the condition rules the row out. If it finds none, both agree.
//   RK2. LATERAL items and outer joins are not computed again, so a change to a column that they have read is
//        a 40001.
//   RK3. A ctid is the row's key here, but in PostgreSQL each version has its own. So a changed row equals no
//        ctid that was read before, and any other use of its ctid is a 40001.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/executor/operators/scan.h"

namespace spillway::sql {

// Keeps the columns of scanned rows while their latest versions are in the frame (LR4).
class ScannedVersions {
 public:
  void keep(const Value* frame, const TableSlots& row);
  // Does nothing unless some are kept.
  void put_back(Value* frame);
  void note_changed(const TableSlots& row) { changed_keys_.push_back(row.key()); }
  void forget() {
    columns_.clear();
    changed_keys_.clear();
  }

  // Whether the expression reads a kept column that has another value in the frame.
  bool differ_for(const Expression& expression, const Value* frame) const;
  bool is_changed_ctid(Slot slot) const { return std::ranges::count(changed_keys_, slot) > 0; }
  bool reads_changed_ctid(const Expression& expression) const;

 private:
  absl::InlinedVector<std::pair<Slot, Value>, 24> columns_;  // Their bytes are the input's.
  absl::InlinedVector<Slot, 2> changed_keys_;
};

class Recheck {
 public:
  // A null condition always holds.
  explicit Recheck(const Expression* condition = nullptr, std::vector<const Expression*> lateral_inputs = {});

  // With the latest versions in the frame.
  bool passes(Evaluation& evaluation, const ScannedVersions& scanned) const;

 private:
  struct Conjunct {
    const Expression* condition;
    const Expression* semi_join;  // The condition itself, what it negates, or null.
    std::vector<Slot> columns;  // That it reads. It may hold a long list, and is judged under the row's lock.
  };

  void add(const Expression& condition);

  std::vector<Conjunct> conjuncts_;
  std::vector<const Expression*> lateral_inputs_;
};

}  // namespace spillway::sql
