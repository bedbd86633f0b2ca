// OperationList is a statement that touches one row at most, as a flat list of operations. Running it opens
// no operators. It is a part of its plan, and immutable. The folder lists/ makes and runs it.
//   OL1. It has the effects, the answer and the errors of the plan's command. It owns no rule: locking,
//        checking and the upkeep of indexes are left to the same RowLock and TableWriter.
//   OL2. If it meets a case that it was not made for, it is dropped before it has had any effect, and the
//        command runs in its place.
#pragma once

#include <optional>
#include <vector>

#include "sql/executor/operations.h"
#include "sql/state/client.h"

namespace spillway::sql {

class OperationList {
 public:
  // Null unless the plan's command is of that kind.
  static std::unique_ptr<const OperationList> of(const Plan& plan);

  // For Command::flatten() and Operator::flatten().
  void add(Operation operation) { operations_.push_back(std::move(operation)); }
  void set_verb(std::string_view verb) { verb_ = verb; }

  // Nothing if it was dropped.
  std::optional<Completion> run(Execution& execution, RowSink& sink) const;

 private:
  std::vector<Operation> operations_;
  std::string_view verb_;
};

}  // namespace spillway::sql
