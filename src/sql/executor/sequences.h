// nextval and its kin.
#pragma once

#include <cstdint>
#include <string_view>

#include "sql/catalog/schema.h"
#include "sql/expression/context.h"

namespace spillway::sql {

class Catalog;

// The default of an integer column that draws from a sequence.
class NextValue final : public External {
 public:
  NextValue(ObjectId sequence, bool is_identity) : sequence_(sequence), is_identity_(is_identity) {}

  Value evaluate(const Expression& call, EvaluationContext& context) const override;

 private:
  ObjectId sequence_;
  bool is_identity_;  // Then it takes no privilege on the sequence.
};

// A call that names its sequence, or the sequence's column, in text.
class SequenceCall final : public External {
 public:
  enum class Function : uint8_t { next_value, current_value, last_value, set_value, sequence_of_column };

  explicit SequenceCall(Function function) : function_(function) {}

  Value evaluate(const Expression& call, EvaluationContext& context) const override;

 private:
  Function function_;
};

// Gives a sequence that is about to be stored a new counter, so that a rollback brings the old position back.
void replace_counter(Sequence& sequence, CounterPosition position, Catalog& catalog);

}  // namespace spillway::sql
