#include "sql/types/json/json_path.h"

#include "sql/types/compare.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

void require_simple_path(bool is_simple) {
  reject(!is_simple, R"(a jsonpath other than one such as $.a[0] == "b")");
}

// Of a string, a number, true, false or null. A jsonpath has further ways to write the first two.
std::string canonical_scalar(std::string_view text) try {
  std::string scalar = canonical_json(text);
  require_simple_path(Json(scalar).is_scalar());
  return scalar;
} catch (const SqlError& error) {
  require_simple_path(error.state != sqlstate::invalid_text_representation);
  throw;
}

std::string take_path_key(TextScanner& in) {
  if (in.peek() != '"') {
    require_simple_path(is_letter(in.peek()) || in.peek() == '_');
    return std::string(
        in.take_while([](char each) { return is_letter(each) || is_digit(each) || each == '_'; }));
  }
  size_t size = 1;
  while (in.peek(size) != '"' && in.peek(size) != '\0') size += in.peek(size) == '\\' ? 2 : 1;
  return Json(canonical_scalar(in.take(size + 1))).unquoted();
}

// In lax mode, an array stands for its elements wherever it is not wanted as an array.
std::vector<Json> unwrapped(const std::vector<Json>& values) {
  std::vector<Json> flat;
  for (const Json value : values) {
    if (value.kind() != Json::Kind::array) flat.push_back(value);
    for (JsonParts parts(value); value.kind() == Json::Kind::array && parts.next();)
      flat.push_back(parts.value());
  }
  return flat;
}

std::optional<bool> is_equal_scalar(Json value, Json constant) {
  if (value.kind() == constant.kind())
    return compare(TypeId::jsonb, Value::of_bytes(value.text()), Value::of_bytes(constant.text())) == 0;
  if (value.kind() == Json::Kind::null || constant.kind() == Json::Kind::null) return false;
  return std::nullopt;
}

}  // namespace

JsonPath::JsonPath(std::string_view text) {
  TextScanner in(trimmed(text));
  const auto skip = [&](char expected) {
    in.skip_spaces();
    return in.skip(expected);
  };
  const bool has_brackets = in.peek() == '(' && in.rest().ends_with(')');
  if (has_brackets) in = TextScanner(in.rest().substr(1, in.rest().size() - 2));
  require_simple_path(skip('$'));
  while (true) {
    check_for_interrupts();
    if (skip('.')) {
      steps_.emplace_back(take_path_key(in));
      continue;
    }
    if (!skip('[')) break;
    if (skip('*')) {
      steps_.emplace_back(AllElements());
    } else {
      const std::string_view digits = in.digits();
      require_simple_path(!digits.empty() && digits.size() < 10 && (digits == "0" || digits.front() != '0'));
      steps_.emplace_back(static_cast<int32_t>(saturated_value(digits)));
    }
    require_simple_path(skip(']'));
  }
  require_simple_path(skip('=') && in.skip('='));
  constant_ = canonical_scalar(in.rest());
}

std::string JsonPath::text() const {
  std::string text = "($";
  for (const Step& step : steps_) {
    if (const auto* key = std::get_if<std::string>(&step)) {
      append_json_string(*key, text += '.');
    } else {
      text += std::holds_alternative<int32_t>(step) ? fmt::format("[{}]", std::get<int32_t>(step)) : "[*]";
    }
  }
  return text + " == " + constant_ + ")";
}

std::optional<bool> JsonPath::matches(Json document) const {
  std::vector<Json> values = {document};
  for (const Step& step : steps_) {
    check_for_interrupts();
    const auto* const index = std::get_if<int32_t>(&step);
    if (index == nullptr) values = unwrapped(values);
    if (std::holds_alternative<AllElements>(step)) continue;
    std::vector<Json> reached;
    for (const Json value : values) {
      const std::optional<Json> part = index == nullptr ? value.member(std::get<std::string>(step))
                                       : value.kind() == Json::Kind::array ? value.element(*index)
                                       : *index == 0                       ? std::optional(value)
                                                                           : std::nullopt;
      if (part) reached.push_back(*part);
    }
    values = std::move(reached);
  }
  std::optional<bool> outcome = false;
  for (const Json value : unwrapped(values)) {
    const std::optional<bool> is_equal = is_equal_scalar(value, Json(constant_));
    if (is_equal == true) return true;
    if (!is_equal) outcome.reset();
  }
  return outcome;
}

}  // namespace spillway::sql
