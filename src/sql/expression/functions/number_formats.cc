// to_char and to_number, with the templates for numbers of PostgreSQL's manual, in the locale C.
#include <absl/strings/ascii.h>

#include <cmath>

#include "sql/expression/binding/routine.h"
#include "sql/expression/functions/template_literals.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

struct NumberTemplate {
  enum class Kind : uint8_t { literal, digit, point, group, minus, plus, sign, currency };
  enum class Signing : uint8_t { plain, anchored_before, anchored_after, placed, brackets };

  struct Part {
    Kind kind;
    std::string_view text = {};
  };

  explicit NumberTemplate(std::string_view text) {
    constexpr size_t max_bytes = 4096;
    if (text.size() > max_bytes)
      fail(sqlstate::program_limit_exceeded, "a template can have at most {} bytes", max_bytes);
    for (TextScanner scanner(text); !scanner.done();) read_part(scanner);
    reject(has_point && (whole_digits == 0 || decimals == 0),
           "a template without digits on both sides of its point");
    if (sign_position)
      signing = *sign_position == whole_digits + decimals && *sign_position > 0 ? Signing::anchored_after
                                                                                : Signing::anchored_before;
  }

  void read_part(TextScanner& scanner) {
    const auto skip = [&](std::string_view word) {
      return equals_ignoring_case(scanner.rest().substr(0, word.size()), word) &&
             !scanner.take(word.size()).empty();
    };
    const auto place_sign = [&](Kind kind) {
      parts.push_back({kind});
      if (kind != Kind::plus) signing = Signing::placed;
    };
    for (const std::string_view word : {"rn", "eeee", "th", "v", "b", "c", "sp"})
      reject(skip(word),
             fmt::format("{} in the template of a number", absl::AsciiStrToUpper(std::string(word))));
    if (const bool is_zero = skip("0"); is_zero || skip("9")) {
      if (is_zero && !has_point && !first_zero) first_zero = whole_digits;
      ++(has_point ? decimals : whole_digits);
      if (is_zero && has_point) kept_decimals = decimals;
      parts.push_back({Kind::digit});
    } else if (skip(".") || skip("d")) {
      if (std::exchange(has_point, true)) fail(sqlstate::syntax_error, "multiple decimal points");
      parts.push_back({Kind::point});
    } else if (skip(",") || skip("g")) {
      parts.push_back({Kind::group});
    } else if (skip("fm")) {
      is_trimmed = true;
    } else if (skip("mi")) {
      place_sign(Kind::minus);
    } else if (skip("pl")) {
      place_sign(Kind::plus);
    } else if (skip("sg")) {
      place_sign(Kind::sign);
    } else if (skip("pr")) {
      signing = Signing::brackets;
    } else if (skip("s")) {
      sign_position = whole_digits + decimals;
    } else if (skip("l")) {
      parts.push_back({Kind::currency});
    } else {
      for (const std::string_view character : take_template_literal(scanner))
        parts.push_back({Kind::literal, character});
    }
  }

  std::vector<Part> parts;
  size_t whole_digits = 0;
  size_t decimals = 0;
  size_t kept_decimals = 0;          // Up to the last 0, which FM does not drop.
  std::optional<size_t> first_zero;  // From here on, zeros lead the number.
  std::optional<size_t> sign_position;
  Signing signing = Signing::plain;
  bool has_point = false;
  bool is_trimmed = false;
};

class NumberWriter {
 public:
  NumberWriter(const Numeric& number, const NumberTemplate& form) : form_(form) {
    const Numeric rounded = rescale(number, static_cast<int>(form.decimals));
    is_negative_ = rounded.coefficient < 0;
    digits_ = rounded.coefficient == 0 ? "" : rounded.digits();
    const size_t width = form.whole_digits + form.decimals;
    if (digits_.size() > width) digits_.assign(width, '#');
    // Zero has a digit before the point only if there is no point.
    if (digits_.empty() && !form.has_point && width > 0) digits_ = "0";
    first_shown_ = std::min({width - digits_.size(), form.whole_digits, form.first_zero.value_or(width)});
    digits_.insert(0, width - digits_.size(), '0');
    while (form.is_trimmed && digits_.size() > form.whole_digits + form.kept_decimals &&
           digits_.back() == '0')
      digits_.pop_back();
    // So that FM9.9 makes "0." of zero.
    if (rounded.coefficient == 0 && form.is_trimmed && digits_.size() == form.whole_digits &&
        first_shown_ == form.whole_digits && first_shown_ > 0)
      --first_shown_;
  }

  std::string write() {
    using enum NumberTemplate::Kind;
    const std::string_view padding = form_.is_trimmed ? "" : " ";
    size_t places = form_.whole_digits + form_.decimals + (form_.has_point ? 1 : 0);
    for (const auto& [kind, text] : form_.parts) {
      if (kind == digit || kind == point) {
        kind == digit ? write_digit(padding) : write_shown(".");
        if (--places == 0) write_closing_sign(padding);
      } else if (kind == group) {
        out_ += has_begun_ ? "," : padding;
      } else if (kind == literal || kind == currency) {
        out_ += kind == literal ? text : " ";
      } else if (kind == (is_negative_ ? plus : minus)) {
        out_ += padding;
      } else {
        out_ += is_negative_ ? '-' : '+';
      }
    }
    return std::move(out_);
  }

 private:
  using Signing = NumberTemplate::Signing;

  void write_digit(std::string_view padding) {
    const size_t position = position_++;
    if (position < first_shown_) {
      out_ += padding;
    } else if (position < digits_.size()) {
      write_shown(std::string_view(digits_).substr(position, 1));
    }
  }

  void write_shown(std::string_view character) {
    if (!std::exchange(has_begun_, true) && form_.signing != Signing::placed &&
        form_.signing != Signing::anchored_after) {
      out_ += is_negative_                                ? (form_.signing == Signing::brackets ? "<" : "-")
              : form_.signing == Signing::anchored_before ? "+"
              : form_.is_trimmed                          ? ""
                                                          : " ";
    }
    out_ += character;
  }

  void write_closing_sign(std::string_view padding) {
    if (form_.signing == Signing::anchored_after) out_ += is_negative_ ? '-' : '+';
    if (form_.signing == Signing::brackets) out_ += is_negative_ ? ">" : padding;
  }

  const NumberTemplate& form_;
  bool is_negative_ = false;
  std::string digits_;  // One for each place of the template, less those that FM drops from the end.
  size_t first_shown_ = 0;
  size_t position_ = 0;
  bool has_begun_ = false;
  std::string out_;
};

std::string numeric_to_char(const Numeric& number, std::string_view form) {
  return NumberWriter(number, NumberTemplate(form)).write();
}
std::string integer_to_char(int64_t number, std::string_view form) { return numeric_to_char({number}, form); }

std::string float_to_char(double number, std::string_view text) {
  const NumberTemplate form(text);
  constexpr size_t exact_digits = 15;
  reject(!std::isfinite(number), "to_char of a number that is not finite");
  reject(fmt::format("{:.0f}", std::abs(number)).size() + form.decimals > exact_digits,
         "to_char of a double precision with more than 15 digits");
  return NumberWriter(parse_numeric(fmt::format("{:.{}f}", number, form.decimals)), form).write();
}

// Unlike PostgreSQL, it refuses digits for which the template has no place. They would be an amount cut
// short.
Numeric to_number(std::string_view text, std::string_view written_form) {
  const NumberTemplate form(written_form);
  std::string plain;
  bool is_negative = false;
  size_t whole_digits = 0;
  for (bool has_point = false; const char character : text) {
    is_negative |=
        character == '-' || (character == '<' && form.signing == NumberTemplate::Signing::brackets);
    if (character == '.' && (!form.has_point || std::exchange(has_point, true))) whole_digits = SIZE_MAX / 2;
    if (character == ',' && (has_point || std::ranges::count(form.parts, NumberTemplate::Kind::group,
                                                             &NumberTemplate::Part::kind) == 0))
      whole_digits = SIZE_MAX / 2;
    if (is_digit(character) || character == '.') plain += character;
    if (is_digit(character) && !has_point) ++whole_digits;
  }
  if (whole_digits > form.whole_digits)
    fail(sqlstate::invalid_text_representation, R"("{}" does not fit the template "{}")", text, written_form);
  Numeric number = parse_numeric(plain);
  if (static_cast<size_t>(number.scale) > form.decimals)
    number = rescale(number, static_cast<int>(form.decimals), Rounding::toward_zero);
  return is_negative ? negate(number) : number;
}

}  // namespace

Routines number_format_routines() {
  using enum TypeId;
  return {
      {"to_char", {int4, text}, text, strict<integer_to_char>},
      {"to_char", {int8, text}, text, strict<integer_to_char>},
      {"to_char", {numeric, text}, text, strict<numeric_to_char>},
      {"to_char", {float8, text}, text, strict<float_to_char>},
      {"to_number", {text, text}, numeric, strict<to_number>},
  };
}

}  // namespace spillway::sql
