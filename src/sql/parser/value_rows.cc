#include "sql/parser/value_rows.h"

#include <absl/strings/str_replace.h>

#include <limits>

#include "sql/parser/lexer.h"

namespace spillway::sql {
namespace {

using enum TokenKind;

class RowParser {
 public:
  RowParser(std::string_view statement, std::string_view rows, Arena& arena)
      : statement_(statement), lexer_(rows), token_(lexer_.next()), arena_(arena) {}

  // A constant or a parameter, a cast of one, or something else without either, such as now().
  struct Item {
    std::optional<ast::Expr> constant;
    std::string_view rest;
  };

  bool skip(char symbol) { return token_.is(symbol) && (take(), true); }

  Item item() {
    const char* const start = token_.text.data();
    const bool is_negative = skip('-');
    const std::optional<ast::Expr> value = constant(is_negative, start);
    if (value) take();
    const std::string_view rest = rest_of_item();
    // The sign of -1::text belongs to the cast.
    if (value && (rest.empty() || (!is_negative && rest.starts_with("::")))) return {value, rest};
    return {std::nullopt, {start, rest.end()}};
  }

 private:
  Token take() { return std::exchange(token_, lexer_.next()); }

  std::string_view rest_of_item() {
    const char* const start = token_.text.data();
    const char* last = start;
    for (int depth = 0; token_.kind != end && (depth > 0 || !(token_.is(',') || token_.is(')')));) {
      depth += (token_.is('(') || token_.is('[')) - (token_.is(')') || token_.is(']'));
      last = take().text.end();
    }
    return {start, last};
  }

  std::optional<ast::Expr> constant(bool is_negative, const char* start) {
    using Kind = ast::Literal::Kind;
    constexpr int64_t largest = std::numeric_limits<int32_t>::max();
    const auto make = [&](const auto& node) { return ast::Expr{{arena_.make(node)}}; };
    const auto literal = [&](Kind kind, int64_t number, std::string_view text) {
      return make(ast::Literal{kind, static_cast<int32_t>(number), text.empty() ? "" : arena_.copy(text),
                               static_cast<uint32_t>(start - statement_.data())});
    };
    const std::string_view text = token_.text;
    if (token_.kind == integer && saturated_value(text) <= largest)
      return literal(Kind::integer, is_negative ? -saturated_value(text) : saturated_value(text), {});
    if (token_.kind == integer || token_.kind == decimal)
      return literal(Kind::number, 0, (is_negative ? "-" : "") + std::string(text));
    if (is_negative) return std::nullopt;
    if (token_.kind == plain_string) return literal(Kind::string, 0, text.substr(1, text.size() - 2));
    if (token_.kind == other_string && text.starts_with('\'') &&
        text.find_first_of("\r\n") == std::string_view::npos)
      return literal(Kind::string, 0,
                     absl::StrReplaceAll(std::string(text.substr(1, text.size() - 2)), {{"''", "'"}}));
    if (token_.kind == parameter && saturated_value(text.substr(1)) <= largest)
      return make(ast::ParameterRef{static_cast<int32_t>(saturated_value(text.substr(1)))});
    if (token_.is("true") || token_.is("false")) return literal(Kind::boolean, token_.is("true") ? 1 : 0, {});
    return token_.is("null") ? std::optional(literal(Kind::null, 0, {})) : std::nullopt;
  }

  const std::string_view statement_;
  Lexer lexer_;
  Token token_;
  Arena& arena_;
};

// What is more than a constant must be spelled as in the first row, where the grammar has made `model` of it.
std::optional<ast::Expr> value_like(const RowParser::Item& item, const RowParser::Item& first,
                                    const ast::Expr& model, Arena& arena) {
  if (item.constant && item.rest.empty()) return item.constant;
  if (equals_ignoring_case(item.rest, "default")) return ast::Expr{{arena.make(ast::DefaultValue{})}};
  if (item.rest != first.rest || item.constant.has_value() != first.constant.has_value()) return std::nullopt;
  if (item.constant) {
    const auto* cast = model.as<ast::TypeCast>();
    if (cast == nullptr || !(cast->operand->is<ast::Literal>() || cast->operand->is<ast::ParameterRef>()))
      return std::nullopt;
    return ast::Expr{{arena.make(ast::TypeCast{arena.make(*item.constant), cast->type})}};
  }
  const bool is_bare_call = model.is<ast::FunctionCall>() && model.as<ast::FunctionCall>()->arguments.empty();
  return is_bare_call || model.is<ast::KeywordFunction>() ? std::optional(model) : std::nullopt;
}

}  // namespace

std::optional<ValueRows> ValueRows::in(std::string_view text) {
  Lexer lexer(text);
  Token token = lexer.next();
  if (!token.is("insert")) return std::nullopt;
  while (token.kind != end && !token.is("values") && !token.is(';')) token = lexer.next();
  if (!token.is("values")) return std::nullopt;
  ValueRows found;
  found.text_ = text;
  do {
    const Token opening = token = lexer.next();
    if (!opening.is('(')) return std::nullopt;
    for (int depth = 1; depth > 0; depth += token.is('(') - token.is(')')) {
      if ((token = lexer.next()).kind == end) return std::nullopt;
    }
    if (found.first_row_.empty()) found.first_row_ = {opening.text.end(), token.text.end()};
    found.later_rows_ = {found.first_row_.end(), token.text.end()};
  } while ((token = lexer.next()).is(','));
  // A table may be called "values".
  while (token.kind != end && !token.is("values")) token = lexer.next();
  return token.kind == end && !found.later_rows_.empty() ? std::optional(found) : std::nullopt;
}

std::string ValueRows::text_with_first_row() const {
  return std::string(text_).replace(later_rows_.data() - text_.data(), later_rows_.size(), later_rows_.size(),
                                    ' ');
}

bool ValueRows::add_later_rows(ast::Stmt& statement, Arena& arena) const {
  const auto* insert = statement.as<ast::InsertStmt>();
  if (insert == nullptr || insert->source == nullptr || insert->source->values.size() != 1) return false;
  const ast::Exprs models = insert->source->values.front();
  RowParser first_parser(text_, first_row_, arena);
  std::vector first{first_parser.item()};
  while (first_parser.skip(',')) first.push_back(first_parser.item());
  if (first.size() != models.size()) return false;

  std::vector rows{models};
  for (RowParser parser(text_, later_rows_, arena); parser.skip(',');) {
    const std::span<ast::Expr> row = arena.copy(std::span<const ast::Expr>(models.data(), models.size()));
    for (size_t i = 0; i < row.size(); ++i) {
      if (!parser.skip(i == 0 ? '(' : ',')) return false;
      const std::optional<ast::Expr> value = value_like(parser.item(), first[i], models[i], arena);
      if (!value) return false;
      row[i] = *value;
    }
    if (!parser.skip(')')) return false;
    rows.emplace_back(row.data(), row.size());
  }
  ast::SelectStmt& source = *arena.make(*insert->source);
  source.values = {arena.copy(std::span<const ast::Exprs>(rows)).data(), rows.size()};
  ast::InsertStmt& whole = *arena.make(*insert);
  whole.source = &source;
  statement = {{&whole}};
  return true;
}

}  // namespace spillway::sql
