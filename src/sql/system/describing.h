// What describes the objects of the catalog does so as of the transaction's snapshot (V11 in catalog_view.h).
#pragma once

#include "sql/executor/execution.h"
#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"

namespace spillway::sql::system {

// Helper tasks share the session's schema, so a statement that has them goes by the present one.
inline CatalogView::Description begin_description(const Execution& execution) {
  const bool is_alone = !execution.has_helpers() && execution.scan_share() == nullptr;
  return CatalogView::Description(is_alone ? &execution.session().catalog : nullptr);
}

template <auto function>
struct DescribingFunction;

template <typename Result, typename... Parameters, Result (*function)(Call, Parameters...)>
struct DescribingFunction<function> {
  static Result call(Call call, Parameters... arguments) {
    const auto description = begin_description(Execution::of(call.context));
    return function(call, arguments...);
  }
};

// As strict<function>. The arguments are evaluated first, since they may run any statement.
template <auto function>
inline constexpr auto describing = strict<DescribingFunction<function>::call>;

}  // namespace spillway::sql::system
