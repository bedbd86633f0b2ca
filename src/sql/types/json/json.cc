#include "sql/types/json/json.h"

#include <array>
#include <charconv>

#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

// Just past the string that begins there.
size_t end_of_string(std::string_view text, size_t at) {
  for (++at; at < text.size() && text[at] != '"'; ++at) at += text[at] == '\\' ? 1 : 0;
  return std::min(at + 1, text.size());
}

// Of the value at the front.
size_t value_size(std::string_view text) {
  size_t depth = 0;
  size_t at = 0;
  while (at < text.size()) {
    const char next = text[at];
    if (depth == 0 && (next == ',' || next == ':' || next == ']' || next == '}')) break;
    depth += next == '[' || next == '{' ? 1 : 0;
    depth -= next == ']' || next == '}' ? 1 : 0;
    at = next == '"' ? end_of_string(text, at) : at + 1;
  }
  return at;
}

}  // namespace

void check_json_depth(size_t depth) {
  if (depth > max_json_depth)
    fail(sqlstate::statement_too_complex, "JSON can be nested at most {} deep", max_json_depth);
}

Json::Json(std::string_view text) : text_(trimmed(text)) {}

Json::Kind Json::kind() const {
  switch (text_.empty() ? 'n' : text_.front()) {
    case 'n':
      return Kind::null;
    case '"':
      return Kind::string;
    case 't':
    case 'f':
      return Kind::boolean;
    case '[':
      return Kind::array;
    case '{':
      return Kind::object;
    default:
      return Kind::number;
  }
}

std::string_view Json::kind_name() const {
  constexpr std::array names = {"null", "string", "number", "boolean", "array", "object"};
  return names.at(static_cast<size_t>(kind()));
}

// In the canonical form only numbers can be spelt in two ways, as 1.0 and 1.
std::string_view Json::identity() const {
  if (kind() != Kind::number || text_.find('.') == std::string_view::npos) return text_;
  const std::string_view digits = text_.substr(0, text_.find_last_not_of('0') + 1);
  return digits.ends_with('.') ? digits.substr(0, digits.size() - 1) : digits;
}

std::string Json::unquoted() const {
  if (text_.size() < 2) return {};
  return text_.find('\\') == std::string_view::npos ? std::string(text_.substr(1, text_.size() - 2))
                                                    : unescape_json_string(text_);
}

bool Json::is_string(std::string_view content) const {
  if (kind() != Kind::string || text_.size() < content.size() + 2) return false;
  return text_.find('\\') == std::string_view::npos ? text_.substr(1, text_.size() - 2) == content
                                                    : unquoted() == content;
}

size_t Json::size() const {
  size_t count = 0;
  for (JsonParts parts(*this); parts.next();) ++count;
  return count;
}

std::optional<Json> Json::member(std::string_view key) const {
  std::optional<Json> found;
  for (JsonParts parts(*this); kind() == Kind::object && parts.next();) {
    if (parts.key().is_string(key)) found = parts.value();
  }
  return found;
}

std::optional<Json> Json::element(int64_t index) const {
  if (kind() != Kind::array) return std::nullopt;
  if (index < 0) index += static_cast<int64_t>(size());
  for (JsonParts parts(*this); index >= 0 && parts.next(); --index) {
    if (index == 0) return parts.value();
  }
  return std::nullopt;
}

JsonParts::JsonParts(Json whole)
    : rest_(whole.is_scalar() ? "" : whole.text().substr(1)), has_keys_(whole.kind() == Json::Kind::object) {}

bool JsonParts::next() {
  if (has_keys_) key_ = take();
  value_ = take();
  return !value_.text().empty();
}

Json JsonParts::take() {
  constexpr size_t bytes_in_a_step = 64;
  const size_t size = value_size(rest_);
  check_for_interrupts(static_cast<int32_t>(1 + size / bytes_in_a_step));
  const Json taken(rest_.substr(0, size));
  rest_.remove_prefix(std::min(size + 1, rest_.size()));
  return taken;
}

std::optional<int32_t> json_subscript(std::string_view step) {
  while (!step.empty() && is_space(step.front())) step.remove_prefix(1);
  if (step.starts_with('+')) step.remove_prefix(1);
  int32_t index = 0;
  const auto [end, error] = std::from_chars(step.begin(), step.end(), index);
  return error == std::errc() && end == step.end() ? std::optional(index) : std::nullopt;
}

void append_json_string(std::string_view content, std::string& out) {
  constexpr std::string_view special = "\"\\\b\f\n\r\t";
  constexpr std::string_view escapes = "\"\\bfnrt";
  out += '"';
  for (const char next : content) {
    if (static_cast<uint8_t>(next) >= ' ' && next != '"' && next != '\\') {
      out += next;
    } else if (const size_t place = special.find(next); place != std::string_view::npos) {
      out += {'\\', escapes[place]};
    } else {
      check_for_interrupts();
      out += fmt::format("\\u{:04x}", static_cast<int>(next));
    }
  }
  out += '"';
}

}  // namespace spillway::sql
