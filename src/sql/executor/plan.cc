#include "sql/executor/plan.h"

namespace spillway::sql {

void Plan::prefetch(Transaction& transaction, std::span<const Value> parameters,
                    std::string& key_buffer) const {
  Arena results;
  EvaluationContext context{.parameters = parameters.data(), .arena = &results};
  for (const KeyHint& hint : hints) {
    key_buffer.clear();
    try {
      if (append_key_parts(hint.parts, context, key_buffer)) transaction.prefetch(hint.tree, key_buffer);
    } catch (const SqlError&) {
      // The statement raises it again, if it comes to evaluate that key.
    }
  }
}

}  // namespace spillway::sql
