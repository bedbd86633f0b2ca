// Up to 0.3.0, any writer could put a check or a default on any table, and nothing recorded who had. Those
// run with the rights of whoever writes a row. Of all that they could call, only set_config() can turn such
// rights against their holder (journal/bugs/rights-definitions-of-unknown-authors.md).
#pragma once

#include "sql/catalog/object.h"

namespace spillway::sql {

// As set_config(), but it fails with 42501 for a parameter that bears_on_rights().
inline constexpr std::string_view plain_set_config_name = "spillway_set_plain_config";

// For an object of an earlier version. Its expressions then call that function wherever set_config() might
// name such a parameter. As the mark is in the text, it passes to every copy, also through a dump.
void restrict_old_expressions(Object& object);
// False if that would surely change nothing.
bool may_call_set_config(const Object& object);

}  // namespace spillway::sql
