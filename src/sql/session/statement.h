#pragma once

#include <memory>
#include <span>
#include <string>

#include "sql/executor/plan.h"
#include "sql/types/memory_charge.h"

namespace spillway::sql {

// How many statements of one message or pipeline have their pages fetched together. Many more would
// push the first pages out of the cache with the last.
inline constexpr size_t statements_ahead = 48;

// A prepared statement of one session. Its plan is replaced when the schema changes, but its
// parameter and result types stay.
class Statement {
 public:
  Statement(std::string_view text, std::shared_ptr<const Plan> plan) : plan_(std::move(plan)) {
    // A short statement is never refused: it may be the ROLLBACK or DEALLOCATE that frees memory.
    if (text.size() > short_text_bytes) charge_memory(memory_, text.size());
    memory_.resize(sizeof(Statement) + text.size());
    text_ = text;
  }

  const Plan& plan() const { return *plan_; }
  std::span<const Type> parameter_types() const { return plan_->parameter_types; }
  const ResultColumns& columns() const { return plan_->command->columns(); }

 private:
  friend class RecentStatements;

  static constexpr size_t short_text_bytes = 4 * KiB;

  MemoryShare memory_;
  std::string text_;
  std::shared_ptr<const Plan> plan_;
};

}  // namespace spillway::sql
