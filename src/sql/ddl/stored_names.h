// The literals of a definition that name an object, and still hold the name in place of its id. Only versions
// before 0.5.0 stored such a name of a user's object. The binder finds them, so a literal counts whether a cast,
// a function or an operator gives it its type.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "sql/catalog/stored_view.h"
#include "sql/types/type.h"

namespace spillway::sql {

class SessionState;

struct StoredName {
  uint32_t offset;  // In a StoredExpression, or in the query of a view.
  Type type;
  std::string text;
  bool is_cast = false;  // The text shows its type.
};

// By offset. A view that nobody can read has none.
std::vector<StoredName> names_stored_in(const StoredView& view, const SessionState& session);
// For each default, check, condition and key of a table, a domain or a function.
void for_each_text_with_names(Object& object, const SessionState& session,
                              absl::FunctionRef<void(std::string&, std::vector<StoredName>)> visit);
std::vector<StoredName> all_names_stored_in(const Object& object, const SessionState& session);

}  // namespace spillway::sql
