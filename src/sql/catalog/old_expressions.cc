#include "sql/catalog/old_expressions.h"

#include "sql/catalog/table.h"
#include "sql/catalog/user_type.h"
#include "sql/parser/lexer.h"
#include "sql/parser/splice.h"
#include "sql/settings/parameters.h"

namespace spillway::sql {
namespace {

constexpr std::string_view set_config_name = "set_config";

template <typename MaybeConstTable, typename MaybeConstType>
void for_each_expression(auto& object, const auto& visit) {
  if (object.kind() == ObjectKind::table) {
    auto& table = static_cast<MaybeConstTable&>(object);
    for (auto& column : table.columns) visit(column.default_text);
    for (auto& check : table.checks) visit(check.text);
    for (auto& trigger : table.triggers) visit(trigger.condition);
  } else if (object.kind() == ObjectKind::type) {
    auto& domain = static_cast<MaybeConstType&>(object);
    visit(domain.default_text);
    for (auto& check : domain.checks) visit(check.text);
  }
}

bool names_plain_parameter(std::string_view arguments) {
  // As deparse_expression() writes a literal without a cast and with one.
  constexpr std::pair<std::string_view, std::string_view> forms[] = {{"('", "', "},
                                                                     {"(CAST('", "' AS text), "}};
  for (const auto& [before, after] : forms) {
    if (!arguments.starts_with(before)) continue;
    const std::string_view rest = arguments.substr(before.size());
    const std::string_view name = rest.substr(0, rest.find('\''));
    return rest.substr(name.size()).starts_with(after) && !bears_on_rights(name);
  }
  return false;
}

// It does not parse, since a text that is too deep for that must not keep the catalog from opening.
void restrict_calls(std::string& text) {
  Splicer splicer(text);
  Lexer lexer(text);
  for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
    if (!token.is(set_config_name) && token.text != R"("set_config")") continue;
    const size_t begin = token.text.data() - text.data();
    const size_t end = begin + token.text.size();
    const std::string_view rest = std::string_view(text).substr(end);
    if (rest.starts_with('(') && !names_plain_parameter(rest))
      splicer.replace(begin, end, std::string(plain_set_config_name));
  }
  text = splicer.result();
}

}  // namespace

void restrict_old_expressions(Object& object) {
  if (may_call_set_config(object)) for_each_expression<Table, UserType>(object, restrict_calls);
}

bool may_call_set_config(const Object& object) {
  bool is_found = false;
  for_each_expression<const Table, const UserType>(
      object, [&](const std::string& text) { is_found |= text.find(set_config_name) != std::string::npos; });
  return is_found;
}

}  // namespace spillway::sql
