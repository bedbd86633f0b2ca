// Stored SQL that names a user's object in a literal, as nextval('invoice_id_seq') and 'mood'::regtype do, has
// the object's id in place of that name: nextval('16390'). So it follows a rename, means the same under any
// search path, and never draws from a new sequence that has taken the name.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <string>

#include "sql/catalog/table.h"
#include "sql/parser/parser.h"

namespace spillway::sql {

// The parse tree of a default or a check, from the text that the catalog holds.
class StoredExpression {
 public:
  static constexpr std::string_view prefix = "SELECT ";  // The offsets in the tree count it.

  explicit StoredExpression(const std::string& text, ParseTree::Origin origin = ParseTree::Origin::catalog);

  const ast::Expr& node() const {
    return *tree_.statements().front().as<ast::SelectStmt>()->targets.front().value;
  }

 private:
  ParseTree tree_;
};

// Calls `visit` for each such literal that a cast or a sequence's function takes, with regclass or one of its kin.
// As in PostgreSQL, nextval('name'::text) is none: it asks for whichever sequence has that name at the time.
void for_each_name_literal(const ast::Expr& expression,
                           absl::FunctionRef<void(const ast::Literal&, TypeId)> visit);
// False spares nearly all stored text the parser.
bool may_have_name_literals(std::string_view text);

std::string text_of(ObjectId id);
// Nothing if the text is a name.
std::optional<ObjectId> id_in(std::string_view text);

// The default that makes a column serial, and the sequence of a default that is just that.
std::string next_value_text(ObjectId sequence);
std::optional<ObjectId> sequence_of_default(std::string_view text);

std::vector<std::string_view> names_of_columns(const Table& table);
// For text that was written for a table with the same columns and another name.
std::string requalified(const std::string& text, const Table& table);

bool mentions_column(const std::string& text, std::string_view column);

// Calls `visit` for the type of each cast.
void for_each_type_name(const ast::Expr& expression, absl::FunctionRef<void(const ast::TypeName&)> visit);

// Adds one for each relation, type and function that the stored text names by its id.
void add_dependencies(ObjectAddress from, const std::string& text, std::set<ObjectDependency>& found);

// Sets the table's dependencies from its columns and all its stored text.
void record_dependencies(Table& table);

}  // namespace spillway::sql
