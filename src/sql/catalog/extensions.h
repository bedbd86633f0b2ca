// The functions of pgcrypto and uuid-ossp are built in, and a call finds them under any schema's name.
// PostgreSQL has them in one schema, so a dump must create the extension there and call them by that name.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/search_path.h"

namespace spillway::sql {

// Nothing unless PostgreSQL has that function only with an extension.
std::optional<std::string_view> extension_of_function(std::string_view function);

// That is the one in which the body of a function looks for it, or else `public`, unless that is gone or has a
// user's function under one of the extension's names. Then it is the oldest schema that will do. The last resort is pg_catalog, where PostgreSQL refuses pgcrypto.
ObjectId namespace_of_extension(const Schema& schema, const SearchPath& path, std::string_view extension);

// As a call must name it under that path. Nothing unless it is an extension's.
std::optional<std::string> name_of_extension_function(const Schema& schema, const SearchPath& path,
                                                      std::string_view function);

}  // namespace spillway::sql
