// The parameters and variables of the function whose statement is being planned. Each is bound as a
// parameter.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/expression/binding/binder.h"

namespace spillway::sql {

class Variables {
 public:
  // Which is meant by a name that both a variable and a column have.
  enum class Precedence : uint8_t { neither, variable, column };

  virtual ~Variables() = default;

  virtual Precedence precedence() const = 0;
  // For variable, label.variable, row.field or label.row.field. Null if there is none. A row that lacks the
  // field fails, unless the name `has_other_meaning`.
  virtual const Expression* find(std::span<const std::string_view> name, bool has_other_meaning,
                                 Arena& arena) = 0;
  // For row.*. Nothing if no row has that name.
  virtual std::optional<std::vector<RowMember>> expand(std::string_view name, Arena& arena) = 0;
};

// Gives the variants of a plan the answers that the plan got, which lie in that plan's arena.
class RecordedVariables final : public Variables {
 public:
  explicit RecordedVariables(Variables& source) : source_(&source), precedence_(source.precedence()) {}

  // Before the source goes.
  void stop_recording() { source_ = nullptr; }

  Precedence precedence() const override { return precedence_; }

  const Expression* find(std::span<const std::string_view> name, bool has_other_meaning,
                         Arena& arena) override {
    const Expression*& answer = found_[{{name.begin(), name.end()}, has_other_meaning}];
    if (source_ != nullptr) answer = source_->find(name, has_other_meaning, arena);
    return answer;
  }

  std::optional<std::vector<RowMember>> expand(std::string_view name, Arena& arena) override {
    std::optional<std::vector<RowMember>>& answer = expanded_[std::string(name)];
    if (source_ != nullptr && (answer = source_->expand(name, arena))) {
      for (RowMember& member : *answer) member.name = arena.copy(member.name);
    }
    return answer;
  }

 private:
  Variables* source_;
  const Precedence precedence_;
  std::map<std::pair<std::vector<std::string>, bool>, const Expression*> found_;
  std::map<std::string, std::optional<std::vector<RowMember>>> expanded_;
};

}  // namespace spillway::sql
