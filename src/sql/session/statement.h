#pragma once

#include <memory>
#include <span>
#include <string>

#include "sql/executor/plan.h"
#include "sql/types/memory_charge.h"

namespace spillway::sql {

// A prepared statement of one session. Its plan is replaced when the schema changes, but its
// parameter and result types stay.
class Statement {
 public:
  Statement(std::string_view text, std::shared_ptr<const Plan> plan)
      : memory_(text.size() > uncharged_text_bytes ? MemoryCharge(text.size()) : MemoryCharge()),
        text_(text),
        plan_(std::move(plan)) {}

  const Plan& plan() const { return *plan_; }
  std::span<const Type> parameter_types() const { return plan_->parameter_types; }
  const ResultColumns& columns() const { return plan_->command->columns(); }

 private:
  friend class RecentStatements;

  static constexpr size_t uncharged_text_bytes = size_t{4} << 10;

  MemoryCharge memory_;
  std::string text_;
  std::shared_ptr<const Plan> plan_;
};

}  // namespace spillway::sql
