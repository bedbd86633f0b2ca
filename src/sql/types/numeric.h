// Exact decimal arithmetic.
//   N1. Every result has the value and the scale that PostgreSQL would give it.
//   N2. Its range is PostgreSQL's too. A result beyond that fails with 22003.
//   NL1. A number is long exactly if its coefficient has more than 38 digits. Arithmetic on the others
//       allocates nothing, unless a step on the way needs more than 128 bits.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace spillway::sql {

__extension__ using Int128 = __int128;

// The number coefficient / 10^scale. The scale shows in the output: 1.5 and 1.50 differ in it.
struct Numeric {
  static constexpr int max_short_digits = 38;
  static constexpr int max_whole_digits = 131'072;
  static constexpr int max_scale = 16'383;
  static constexpr int max_precision = 1000;  // Of a column. It also bounds the scale of a quotient.

  // `digits` has no leading zero. Fails if the number is out of range.
  static Numeric of_digits(bool negative, std::string digits, int scale);

  bool is_long() const { return !long_digits.empty(); }
  // Of the coefficient, without its sign.
  std::string digits() const;
  // Zero has none.
  int digit_count() const;

  Int128 coefficient = 0;  // Of a long number, only its sign: 1 or -1.
  int scale = 0;
  std::string long_digits = {};
};

enum class Rounding : uint8_t { half_away_from_zero, toward_zero, down, up };

// Given a scale, this rounds as it reads, so that the text may hold any number of decimals.
Numeric parse_numeric(std::string_view text, std::optional<int> scale = std::nullopt);
Numeric parse_binary_numeric(std::string_view bytes, std::optional<int> scale);
void append_numeric(const Numeric& number, std::string& out);
void append_binary_numeric(const Numeric& number, std::string& out);

Numeric negate(Numeric number);
Numeric add(const Numeric& left, const Numeric& right);
Numeric subtract(const Numeric& left, const Numeric& right);
Numeric multiply(const Numeric& left, const Numeric& right);
Numeric divide(const Numeric& left, const Numeric& right);
Numeric divide_to_integer(const Numeric& left, const Numeric& right);
Numeric modulo(const Numeric& left, const Numeric& right);
// Rounded. The number is not negative.
Numeric square_root_at_own_scale(const Numeric& number);
int compare(const Numeric& left, const Numeric& right);

// A negative scale rounds to tens, hundreds and so on.
Numeric rescale(const Numeric& number, int scale, Rounding rounding = Rounding::half_away_from_zero);
// Makes it fit numeric(precision, scale), or fails.
Numeric constrain(const Numeric& number, int precision, int scale);
// Drops trailing zero decimals, so that equal numbers become identical.
Numeric trim_scale(Numeric number);

[[noreturn]] void numeric_overflow();

std::optional<int64_t> round_to_int64(const Numeric& number);
Int128 power_of_ten(int exponent);  // From 0 to max_short_digits.

}  // namespace spillway::sql
