#include "sql/parser/normalizer.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "sql/parser/lexer.h"

namespace spillway::sql {
namespace {

using enum TokenKind;

// A statement with more is a bulk load, which would only push useful plans out of the cache.
constexpr size_t max_literals = 1000;

bool is_one_of(const Token& token, std::initializer_list<std::string_view> words) {
  return token.kind == word &&
         std::ranges::any_of(words, [&](std::string_view one) { return token.is(one); });
}

// After any other token, a literal may belong to the syntax: DATE '...', ESCAPE '!'.
bool expects_expression(const Token& previous) {
  if (previous.kind == symbol) {
    return std::string_view("([,=<>+-*/%|").find(previous.text[0]) != std::string_view::npos;
  }
  return is_one_of(previous, {"and", "between", "like", "limit", "offset", "select", "when", "then", "else"});
}

// In ORDER BY, GROUP BY and DISTINCT ON, a number may be the position of a column.
class PositionLists {
 public:
  bool are_open() const { return depth_.has_value(); }

  void see(const Token& previous, const Token& token) {
    if (!depth_) {
      if (token.is("by") || (token.is("on") && previous.is("distinct"))) depth_ = 0;
      return;
    }
    *depth_ += token.is('(') - token.is(')');
    const bool begins_clause = !previous.is('.') && is_one_of(token, {"having", "limit", "offset", "union"});
    if (*depth_ < 0 || (*depth_ == 0 && begins_clause)) depth_.reset();
  }

 private:
  std::optional<int> depth_;  // Of brackets, within the outermost such list.
};

// BETWEEN and IN read a quoted literal on their left anew for each comparison, perhaps as different
// types, but a parameter has only one.
bool repeats_left_side(const Token& previous, const Token& token) {
  const bool may_end_literal = previous.kind == plain_string || previous.is(')');
  return may_end_literal && (token.is("between") || token.is("in") || token.is("not") || token.is("collate"));
}

// The type that PostgreSQL gives to the literal, if the token is one that can be replaced.
std::optional<Type> literal_type(const Token& token) {
  if (token.kind == plain_string) return TypeId::unknown;
  if (token.kind == decimal) return TypeId::numeric;
  if (token.kind != integer) return std::nullopt;
  // The type of a number at the edge of a range depends on a minus sign that may precede it.
  constexpr int64_t edge_of_int4 = int64_t{std::numeric_limits<int32_t>::max()} + 1;
  const int64_t number = saturated_value(token.text);
  if (number == edge_of_int4 || number == std::numeric_limits<int64_t>::max()) return std::nullopt;
  return number < edge_of_int4 ? TypeId::int4 : TypeId::int8;
}

}  // namespace

bool Normalizer::normalize(std::string_view sql) {
  key_.clear();
  types_.clear();
  literals_.clear();
  Lexer lexer(sql);
  Token previous = lexer.next();
  if (!is_one_of(previous, {"select", "insert", "update", "delete", "with"})) return false;
  const char* copied_to = sql.data();
  PositionLists position_lists;
  for (Token token = lexer.next(); token.kind != end; previous = token, token = lexer.next()) {
    if (token.kind == parameter || previous.is(';') || literals_.size() > max_literals) return false;
    if (repeats_left_side(previous, token) && std::ranges::count(types_, Type(TypeId::unknown)) > 0) {
      return false;
    }
    position_lists.see(previous, token);
    const std::optional<Type> type = position_lists.are_open() ? std::nullopt : literal_type(token);
    if (!type || !expects_expression(previous)) continue;
    const bool quoted = token.kind == plain_string;
    replace({copied_to, token.text.begin()},
            quoted ? token.text.substr(1, token.text.size() - 2) : token.text, *type);
    copied_to = token.text.end();
    // "1x" is an error and "'1'x" is not, so they must not both become "$1x" or "$1 x".
    if (copied_to != sql.end() && (is_digit(*copied_to) || is_letter(*copied_to) || *copied_to == '.')) {
      return false;
    }
  }
  key_.append(copied_to, sql.end());
  text_bytes_ = key_.size();
  key_ += '\0';
  for (const Type type : types_) key_ += static_cast<char>(type.id);
  return sql.find('\0') == std::string_view::npos;
}

void Normalizer::replace(std::string_view preceding_text, std::string_view literal, Type type) {
  types_.push_back(type);
  literals_.push_back(literal);
  key_ += preceding_text;
  // "AND'x'" must not become the name "AND$1".
  if (is_letter(key_.back())) key_ += ' ';
  key_ += '$';
  const fmt::format_int number(literals_.size());
  key_.append(number.data(), number.size());
}

}  // namespace spillway::sql
