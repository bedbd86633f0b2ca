// nextval and its kin, over the sequences of serial and identity columns.
#pragma once

#include <cstdint>
#include <string_view>

#include "sql/catalog/schema.h"
#include "sql/expression/context.h"

namespace spillway::sql {

// The default of a column that has a sequence.
class NextValue final : public External {
 public:
  explicit NextValue(Sequence sequence) : sequence_(std::move(sequence)) {}

  Value evaluate(const Expression& call, EvaluationContext& context) const override;

 private:
  Sequence sequence_;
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

}  // namespace spillway::sql
