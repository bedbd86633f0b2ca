// A stored name that the upgrade could not replace by an id is looked up at each use, under its user's search
// path (repair/name_upgrade.h).
//   UN1. It may mean each user's object of its kind that has that name, in any namespace of the database.
//   UN2. None of those can be renamed, moved or dropped while the definition that holds it stays. The name would
//        come to mean another object, and a default would then give out its numbers a second time.
#pragma once

#include <string>
#include <vector>

#include "sql/catalog/schema.h"
#include "sql/ddl/stored_names.h"

namespace spillway::sql {

// UN1. For each name in the literal, as an array and a function's signature have several.
std::vector<std::vector<const Object*>> possible_meanings(const StoredName& name, const Schema& schema,
                                                          ObjectId database);

// False spares nearly all definitions the binder.
bool may_name_an_object(const Object& holder, const Schema& schema, ObjectId database);

// UN2, after a statement that began with the schema `before`. Fails with 2BP01.
void require_unbound_names_to_keep_their_meaning(const Schema& before, const SessionState& session);

}  // namespace spillway::sql
