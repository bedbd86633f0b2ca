#include "sql/executor/plan.h"

namespace spillway::sql {

void Plan::prefetch(Transaction& transaction, std::span<const Value> parameters,
                    std::string& key_buffer) const {
  Arena results;
  EvaluationContext context{.parameters = parameters.data(), .arena = &results};
  for (const KeyHint& hint : hints) hint.prefetch(transaction, context, key_buffer);
}

}  // namespace spillway::sql
