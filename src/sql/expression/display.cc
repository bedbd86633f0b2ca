#include <fmt/format.h>

#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;

// Operands are shared, so the text may be exponentially longer than the statement.
class Display {
 public:
  // It stops soon after the text has more than `enough_bytes`.
  Display(const Expression& expression, size_t enough_bytes) : enough_bytes_(enough_bytes) {
    add(expression);
  }

  std::string take() { return std::move(text_); }

 private:
  bool is_full() const { return text_.size() > enough_bytes_; }

  void add(std::string_view text) { text_ += text; }

  template <typename... Parts>
  void add_all(const Parts&... parts) {
    (add(parts), ...);
  }

  void add(const Expression& node) {
    check_for_interrupts();
    if (is_full()) return;
    const std::string_view name = node.name;
    switch (node.kind) {
      case constant:
        return add_constant(node.type, node.constant);
      case parameter:
        return add(fmt::format("${}", node.index + 1));
      case column:
        return add(name);
      case subquery:
        return add("(subquery)");
      case cast:
        return add_all(node.argument(0), "::", to_string(node.type));
      case case_when:
        return add_case(node.arguments);
      case any:
      case all:
        return add_all("(", node.argument(0), " ", name, node.kind == any ? " ANY (" : " ALL (",
                       node.argument(1), "))");
      case coalesce:
      case function:
      case external:
        add(name);
        return add_in_brackets(node.arguments, ", ");
      default:
        if (node.arguments.size() > 1) return add_in_brackets(node.arguments, fmt::format(" {} ", name));
        if (name.starts_with("IS ")) return add_all("(", node.argument(0), " ", name, ")");
        return add_all("(", name, " ", node.argument(0), ")");
    }
  }

  void add_in_brackets(Expressions list, std::string_view separator) {
    add("(");
    for (size_t i = 0; i < list.size() && !is_full(); ++i) add_all(i == 0 ? "" : separator, *list[i]);
    add(")");
  }

  void add_case(Expressions branches) {
    add("CASE");
    for (; branches.size() > 1 && !is_full(); branches = branches.subspan(2)) {
      add_all(" WHEN ", *branches[0], " THEN ", *branches[1]);
    }
    add_all(" ELSE ", *branches.back(), " END");
  }

  void add_constant(Type type, Value value) {
    if (value.is_null()) return add("NULL");
    if (type.is(TypeId::boolean)) return add(value.boolean() ? "true" : "false");
    std::string text;
    append_text(type, value, TimeZone(), text);
    if (category_of(type) == TypeCategory::number) return add(text);
    add("'");
    for (const char character : std::string_view(text).substr(0, enough_bytes_)) {
      text_.append(character == '\'' ? 2 : 1, character);
    }
    add("'");
  }

  const size_t enough_bytes_;
  std::string text_;
};

}  // namespace

std::string to_string(const Expression& expression) {
  std::string text = Display(expression, max_value_bytes).take();
  check_value_size(text.size());
  return text;
}

std::string label_of(const Expression& expression) {
  constexpr size_t max_label_bytes = 4096;
  std::string text = Display(expression, max_label_bytes).take();
  if (text.size() <= max_label_bytes) return text;
  size_t end = max_label_bytes;
  while (end > 0 && is_continuation_byte(text[end])) --end;
  return text.substr(0, end) + "...";
}

}  // namespace spillway::sql
