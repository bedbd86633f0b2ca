// What stored SQL keeps in place of a literal that names an object (catalog/references.h).
#pragma once

#include <optional>
#include <string_view>

#include "sql/catalog/object.h"
#include "sql/types/type.h"

namespace spillway::sql {

class SessionState;

// For a literal of regclass or its kin, or of an array of those. The object is locked, so it stays until the
// definition that needs it has committed. Nothing if the literal keeps its meaning as it stands, because it
// names what is built in. Fails with 0A000 for a name that could change and has no id to stand for it.
std::optional<ObjectId> lock_named_by(SessionState& session, Type type, std::string_view literal);

}  // namespace spillway::sql
