// The operators and functions of bit and bit varying, whose values have one character for each bit.
#include <algorithm>
#include <functional>
#include <string>

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

char digit_of_bit(int bit) { return (bit & 1) != 0 ? '1' : '0'; }

template <typename Operation>
std::string combine_bits(std::string_view left, std::string_view right) {
  constexpr SqlState string_data_length_mismatch{"22026"};
  if (left.size() != right.size())
    fail(string_data_length_mismatch, "cannot combine bit strings of different sizes");
  std::string bits(left.size(), '0');
  std::ranges::transform(left, right, bits.begin(),
                         [](char one, char other) { return digit_of_bit(Operation()(one, other)); });
  return bits;
}

std::string invert_bits(std::string_view bits) {
  return combine_bits<std::bit_xor<>>(bits, std::string(bits.size(), '1'));
}

std::string shift_bits_left(std::string_view bits, int64_t count) {
  const size_t lost = std::min<size_t>(std::abs(count), bits.size());
  return count >= 0 ? std::string(bits.substr(lost)).append(lost, '0')
                    : std::string(lost, '0').append(bits.substr(0, bits.size() - lost));
}

std::string shift_bits_right(std::string_view bits, int64_t count) { return shift_bits_left(bits, -count); }

std::string join_bits(std::string_view left, std::string_view right) {
  check_value_size(left.size() + right.size());
  return std::string(left).append(right);
}

size_t bit_position(std::string_view bits, int64_t position) {
  constexpr SqlState array_subscript_error{"2202E"};
  if (static_cast<size_t>(position) < bits.size()) return position;
  fail(array_subscript_error, "bit index {} out of valid range (0..{})", position, std::ssize(bits) - 1);
}

int64_t get_bit(std::string_view bits, int64_t position) { return bits[bit_position(bits, position)] & 1; }

std::string set_bit(std::string_view bits, int64_t position, int64_t bit) {
  std::string changed(bits);
  changed[bit_position(bits, position)] = digit_of_bit(static_cast<int>(bit));
  if (bit != 0 && bit != 1) fail(sqlstate::invalid_parameter_value, "new bit must be 0 or 1");
  return changed;
}

int64_t length_in_bits(std::string_view bits) { return std::ssize(bits); }
int64_t length_in_octets(std::string_view bits) { return (std::ssize(bits) + 7) / 8; }
int64_t count_ones(std::string_view bits) { return std::ranges::count(bits, '1'); }

}  // namespace

Routines bit_string_routines() {
  using enum TypeId;
  return {
      {"&", {bit, bit}, bit, strict<combine_bits<std::bit_and<>>>},
      {"|", {bit, bit}, bit, strict<combine_bits<std::bit_or<>>>},
      {"#", {bit, bit}, bit, strict<combine_bits<std::bit_xor<>>>},
      {"~", {bit}, bit, strict<invert_bits>},
      {"<<", {bit, int4}, bit, strict<shift_bits_left>},
      {">>", {bit, int4}, bit, strict<shift_bits_right>},
      {"||", {varbit, varbit}, varbit, strict<join_bits>},
      {"bit_count", {bit}, int8, strict<count_ones>},
      {"bit_count", {bytea}, int8, nullptr},
      {"bit_length", {bit}, int4, strict<length_in_bits>},
      {"get_bit", {bit, int4}, int4, strict<get_bit>},
      {"get_bit", {bytea, int8}, int4, nullptr},
      {"length", {bit}, int4, strict<length_in_bits>},
      {"octet_length", {bit}, int4, strict<length_in_octets>},
      {"overlay", {bit, bit, int4}, bit, nullptr},
      {"overlay", {bit, bit, int4, int4}, bit, nullptr},
      {"position", {bit, bit}, int4, nullptr},
      {"set_bit", {bit, int4, int4}, bit, strict<set_bit>},
      {"set_bit", {bytea, int8, int4}, bytea, nullptr},
      {"substring", {bit, int4}, bit, nullptr},
      {"substring", {bit, int4, int4}, bit, nullptr},
  };
}

}  // namespace spillway::sql
