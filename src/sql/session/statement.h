#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "sql/activity/activity.h"
#include "sql/executor/plan.h"

namespace spillway::sql {

// How many statements of one message or pipeline have their pages fetched together. Many more would
// push the first pages out of the cache with the last.
inline constexpr size_t statements_ahead = 48;

// A prepared statement of one session. Its plan is replaced when the schema changes, but its
// parameter types and its columns stay.
class Statement : public std::enable_shared_from_this<Statement> {
 public:
  static constexpr size_t max_waived_text_bytes = 1024;

  // All of it that does not belong to its session.
  struct Image {
    std::shared_ptr<const Plan> plan;
    LogPosition schema_position{};
    std::optional<LiteralTime> literal_time;
  };

  // The activity is that of its session, to which it lends its text.
  Statement(const std::shared_ptr<const Plan>& plan, LogPosition schema_position, Activity& activity)
      : schema_position_(schema_position), activity_(activity) {
    const auto owner = std::make_shared<std::shared_ptr<const Plan>>(plan);
    plan_ = {owner, plan.get()};
    owner_ = owner.get();
  }
  Statement(const Image& image, Activity& activity) : Statement(image.plan, image.schema_position, activity) {
    literal_time_ = image.literal_time;
  }
  Statement(const Statement&) = default;
  Statement& operator=(const Statement&) = delete;
  ~Statement() { activity_.take_back_query(text()); }

  const std::string& text() const { return plan_->text; }
  const Plan& plan() const { return *plan_; }
  // It has a reference count of its own, so that copying it touches nothing that other workers do.
  const std::shared_ptr<const Plan>& shared_plan() const { return plan_; }
  std::span<const Type> parameter_types() const { return plan_->parameter_types; }
  const ResultColumns& columns() const { return plan_->command->columns(); }
  // Of the schema that gave it those types and columns.
  LogPosition schema_position() const { return schema_position_; }
  // Nothing unless the plan has such literals.
  const std::optional<LiteralTime>& literal_time() const { return literal_time_; }
  Image image() const { return {*owner_, schema_position_, literal_time_}; }
  // For the session's profile.
  std::shared_ptr<const StatementDefinition> definition() const {
    if (plan_->definition && !literal_time_) return plan_->definition;
    StatementDefinition own = plan_->define();
    own.literal_time = literal_time_;
    return std::make_shared<const StatementDefinition>(std::move(own));
  }
  // See memory_waiver.h.
  bool has_memory_waiver() const {
    return plan_->frees_memory && plan_->parameter_types.empty() && text().size() <= max_waived_text_bytes;
  }

 private:
  friend class RecentStatements;

  std::shared_ptr<const Plan> plan_;
  LogPosition schema_position_;
  Activity& activity_;
  std::optional<LiteralTime> literal_time_;
  const std::shared_ptr<const Plan>* owner_;  // What plan_ counts the references to.
};

}  // namespace spillway::sql
