#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "base/memory_account.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/parser/identifiers.h"
#include "sql/types/codecs/byte_string.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/letter_case.h"
#include "sql/types/text_search.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

int64_t length(Text text) { return static_cast<int64_t>(character_count(text)); }
int64_t unpadded_length(Text text) { return length(without_padding(text)); }
int64_t byte_length(Text bytes) { return std::ssize(bytes); }
int64_t bit_length(Text bytes) { return 8 * byte_length(bytes); }

Text first(Text text, int64_t count) { return first_characters(text, std::max<int64_t>(count, 0)); }
Text after_first(Text text, int64_t count) { return text.substr(first(text, count).size()); }
Text left(Text text, int64_t count) { return first(text, count < 0 ? length(text) + count : count); }
Text right(Text text, int64_t count) {
  if (count == INT32_MIN) return text;  // As in PostgreSQL, which cannot negate it.
  return after_first(text, count < 0 ? -count : length(text) - count);
}

// Positions before the first character count towards the length.
int64_t visible_length(int64_t start, int64_t count) {
  if (count < 0) fail(sqlstate::substring_error, "negative substring length not allowed");
  return std::max<int64_t>(count + std::min<int64_t>(start - 1, 0), 0);
}

Text text_from(Text text, int64_t start) { return after_first(text, start - 1); }
Text text_between(Text text, int64_t start, int64_t count) {
  return first(text_from(text, start), visible_length(start, count));
}
Text bytes_from(Text bytes, int64_t start) {
  return bytes.substr(std::clamp<int64_t>(start - 1, 0, std::ssize(bytes)));
}
Text bytes_between(Text bytes, int64_t start, int64_t count) {
  return bytes_from(bytes, start).substr(0, visible_length(start, count));
}

Text concatenate(Call call, Text head, Text tail) {
  char* joined = call.arena().allocate(head.size() + tail.size());
  return {joined, std::ranges::copy(tail, std::ranges::copy(head, joined).out).out};
}

template <auto between, auto from>
Text overlay_over(Call call, Text text, Text placed, int64_t start, int64_t count) {
  const Text head = between(text, 1, start - 1);
  if (start + count > INT32_MAX) fail(sqlstate::numeric_value_out_of_range, "integer out of range");
  return concatenate(call, concatenate(call, head, placed), from(text, start + count));
}

template <auto between, auto from, auto length_of>
Text overlay(Call call, Text text, Text placed, int64_t start) {
  return overlay_over<between, from>(call, text, placed, start, length_of(placed));
}

Text repeat(Call call, Text text, int64_t times) {
  if (times <= 0 || text.empty()) return "";
  char* const start = call.arena().allocate(text.size() * times);
  char* end = std::ranges::copy(text, start).out;
  for (size_t missing = text.size() * (times - 1); missing > 0;) {
    const size_t step = std::min<size_t>(missing, end - start);
    end = std::copy_n(start, step, end);
    missing -= step;
  }
  return {start, end};
}

template <Text (*convert)(Text, CaseRules, Arena&), CaseRules rules>
Text change_case(Call call, Text text) {
  return convert(text, rules, call.arena());
}

template <Text (*convert)(Text, CaseRules, Arena&)>
Routine case_routine(std::string_view function) {
  return {.name = function,
          .parameters = {TypeId::text},
          .result = TypeId::text,
          .evaluator = strict<change_case<convert, CaseRules::ascii>>,
          .unicode_evaluator = strict<change_case<convert, CaseRules::unicode>>};
}

Text reverse(Call call, Text text) {
  char* const start = call.arena().allocate(text.size());
  char* end = start;
  while (!text.empty()) {
    check_for_interrupts();
    const Text character = last_character(text);
    end = std::ranges::copy(character, end).out;
    text.remove_suffix(character.size());
  }
  return {start, end};
}

// Tells in constant time whether a character occurs in a text.
class CharacterSet {
 public:
  explicit CharacterSet(Text characters) {
    constexpr size_t most_to_scan_bytes = 256;
    if (characters.size() <= most_to_scan_bytes) {
      few_ = characters;
      return;
    }
    many_.resize(code_points);
    for (; !characters.empty(); characters = after_first(characters, 1)) {
      check_for_interrupts();
      many_[code_point(first(characters, 1))] = true;
    }
  }

  bool contains(Text character) const {
    check_for_interrupts();
    return many_.empty() ? few_.find(character) != Text::npos : many_[code_point(character)];
  }

 private:
  static constexpr size_t code_points = 1 << 21;

  static uint32_t code_point(Text character) { return take_code_point(character); }

  Text few_;
  std::vector<bool> many_;
};

Text trim_left(Text text, Text characters) {
  const CharacterSet unwanted(characters);
  while (!text.empty() && unwanted.contains(first(text, 1))) text = after_first(text, 1);
  return text;
}

Text trim_right(Text text, Text characters) {
  const CharacterSet unwanted(characters);
  while (!text.empty() && unwanted.contains(last_character(text))) {
    text.remove_suffix(last_character(text).size());
  }
  return text;
}

Text trim_both(Text text, Text characters) { return trim_left(trim_right(text, characters), characters); }

template <Text (*trim)(Text, Text)>
Text trim_spaces(Text text) {
  return trim(text, " ");
}

template <bool on_left>
Text pad(Call call, Text text, int64_t width, Text filler) {
  const int64_t missing = width - length(text);
  if (missing <= 0 || length(filler) == 0) return first(text, width);
  const Text padding = first(repeat(call, filler, missing / length(filler) + 1), missing);
  return on_left ? concatenate(call, padding, text) : concatenate(call, text, padding);
}

template <bool on_left>
Text pad_with_spaces(Call call, Text text, int64_t width) {
  return pad<on_left>(call, text, width, " ");
}

int64_t position(Text text, Text sought) {
  const size_t found = find_bytes(text, sought);
  return found == Text::npos ? 0 : length(text.substr(0, found)) + 1;
}

int64_t position_in_bytes(Text bytes, Text sought) {
  const size_t found = find_bytes(bytes, sought);
  return found == Text::npos ? 0 : static_cast<int64_t>(found) + 1;
}

bool starts_with(Text text, Text prefix) { return text.starts_with(prefix); }

// ~<~ and its kin compare bytes, as every comparison of text does here.
template <typename Holds>
bool compare_bytes(Text left, Text right) {
  return Holds()(left, right);
}

template <typename Holds>
bool compare_without_padding(Text left, Text right) {
  const auto unpadded = [](Text text) { return text.substr(0, text.find_last_not_of(' ') + 1); };
  return Holds()(unpadded(left), unpadded(right));
}

template <typename Holds>
void add_comparison_of_bytes(std::string_view symbol, Routines& all) {
  all.push_back({symbol, {TypeId::text, TypeId::text}, boolean, strict<compare_bytes<Holds>>});
  all.push_back({symbol, {bpchar, bpchar}, boolean, strict<compare_without_padding<Holds>>});
}

std::string replace(Text text, Text sought, Text replacement) {
  std::string replaced;
  for (size_t found = 0; !sought.empty() && (found = find_bytes(text, sought)) != Text::npos;) {
    replaced.append(text.substr(0, found)).append(replacement);
    text.remove_prefix(found + sought.size());
    check_value_size(replaced.size());
  }
  return replaced.append(text);
}

Text split_part(Text text, Text separator, int64_t field) {
  if (field == 0) fail(sqlstate::invalid_parameter_value, "field position must not be zero");
  const auto end_of_field = [&](Text rest) {
    return separator.empty() ? Text::npos : find_bytes(rest, separator);
  };
  const auto skip_field = [&](Text& rest) {
    const size_t end = end_of_field(rest);
    rest = end == Text::npos ? "" : rest.substr(end + separator.size());
    return end != Text::npos;
  };
  if (field < 0) {
    field += 2;
    for (Text rest = text; skip_field(rest);) ++field;
  }
  while (field > 1 && skip_field(text)) --field;
  return field == 1 ? text.substr(0, end_of_field(text)) : "";
}

std::string digest(Text bytes, const EVP_MD* algorithm) {
  std::string result(EVP_MD_size(algorithm), '\0');
  // Making a context counts a reference to the algorithm, in memory that all workers share. One for each
  // thread will do, since this never suspends.
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                                     EVP_MD_CTX_free);
  if (context == nullptr || EVP_DigestInit_ex2(context.get(), algorithm, nullptr) != 1 ||
      EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) != 1 ||
      EVP_DigestFinal_ex(context.get(), reinterpret_cast<uint8_t*>(result.data()), nullptr) != 1) {
    fail(sqlstate::internal_error, "OpenSSL could not compute the hash");
  }
  return result;
}

std::string encode_with_escapes(Text bytes) {
  std::string text;
  for (const char byte : bytes) {
    check_for_interrupts();
    if (byte == '\0' || static_cast<uint8_t>(byte) >= 0x80) {
      fmt::format_to(std::back_inserter(text), "\\{:03o}", static_cast<uint8_t>(byte));
    } else {
      text.append(byte == '\\' ? 2 : 1, byte);
    }
  }
  return text;
}

std::string encode(Text bytes, Text format) {
  if (format == "escape") return encode_with_escapes(bytes);
  std::string text;
  if (format == "hex") {
    append_hex(bytes, text);
    return text;
  }
  if (format != "base64") unsupported(fmt::format("encoding \"{}\"", format));
  constexpr size_t bytes_per_line = 57;
  for (size_t start = 0; start < bytes.size(); start += bytes_per_line) {
    check_for_interrupts();
    const Text line = bytes.substr(start, bytes_per_line);
    text += absl::Base64Escape({line.data(), line.size()}) + (line.size() == bytes_per_line ? "\n" : "");
  }
  return text;
}

// Abseil's would take a text that is cut short. As in PostgreSQL, the first padding holds for all later
// groups.
std::string decode_base64(Text text) {
  constexpr Text alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  std::string bytes;
  uint32_t group = 0;
  int symbols = 0;
  int bytes_per_group = 3;
  for (const char symbol : text) {
    if (symbol == ' ' || symbol == '\t' || symbol == '\n' || symbol == '\r') continue;
    if (symbol == '=' && bytes_per_group == 3 && symbols >= 2) bytes_per_group = symbols - 1;
    const size_t bits = symbol == '=' && bytes_per_group < 3 ? 0 : alphabet.find(symbol);
    if (bits == Text::npos) fail(sqlstate::invalid_parameter_value, "invalid base64 sequence");
    group = group << 6 | static_cast<uint32_t>(bits);
    if (++symbols < 4) continue;
    check_for_interrupts();
    for (int i = 0; i < bytes_per_group; ++i) bytes += static_cast<char>(group >> (16 - 8 * i));
    group = 0;
    symbols = 0;
  }
  if (symbols != 0)
    fail(sqlstate::invalid_parameter_value, "the base64 sequence is cut short, or lacks its padding");
  return bytes;
}

Text decode(Call call, Text text, Text format) {
  if (format == "hex") return parse_hex(text, call.arena());
  if (format == "escape") {
    // It would be taken for the other notation.
    if (text.starts_with("\\x"))
      fail(sqlstate::invalid_text_representation, "invalid input syntax for type bytea");
    return parse_bytea(text, call.arena());
  }
  if (format != "base64") unsupported(fmt::format("encoding \"{}\"", format));
  return call.arena().copy(decode_base64(text));
}

std::string md5(Text bytes) {
  // With EVP_md5(), each call would look the algorithm up, under a lock that all workers share.
  static const EVP_MD* const algorithm = [] {
    const ChargedTo nobody(nullptr);
    const EVP_MD* const fetched = EVP_MD_fetch(nullptr, "MD5", nullptr);
    return fetched != nullptr ? fetched : EVP_md5();
  }();
  return encode(digest(bytes, algorithm), "hex");
}

template <const EVP_MD* (*algorithm)()>
std::string sha2(Text bytes) {
  return digest(bytes, algorithm());
}

}  // namespace

Routines string_routines() {
  Routines all = {
      {"||", {TypeId::text, TypeId::text}, TypeId::text, strict<concatenate>},
      {"||", {bytea, bytea}, bytea, strict<concatenate>},
      {"bit_length", {TypeId::text}, int4, strict<bit_length>},
      {"bit_length", {bytea}, int4, strict<bit_length>},
      {"btrim", {TypeId::text}, TypeId::text, strict<trim_spaces<trim_both>>},
      {"btrim", {TypeId::text, TypeId::text}, TypeId::text, strict<trim_both>},
      {"btrim", {bytea, bytea}, bytea, nullptr},
      {"decode", {TypeId::text, TypeId::text}, bytea, strict<decode>},
      {"encode", {bytea, TypeId::text}, TypeId::text, strict<encode>},
      {"left", {TypeId::text, int4}, TypeId::text, strict<left>},
      {"length", {bytea}, int4, strict<byte_length>},
      case_routine<to_title>("initcap"),
      case_routine<to_lower>("lower"),
      {"lpad", {TypeId::text, int4}, TypeId::text, strict<pad_with_spaces<true>>},
      {"lpad", {TypeId::text, int4, TypeId::text}, TypeId::text, strict<pad<true>>},
      {"ltrim", {TypeId::text}, TypeId::text, strict<trim_spaces<trim_left>>},
      {"ltrim", {TypeId::text, TypeId::text}, TypeId::text, strict<trim_left>},
      {"ltrim", {bytea, bytea}, bytea, nullptr},
      {"md5", {TypeId::text}, TypeId::text, strict<md5>},
      {"md5", {bytea}, TypeId::text, strict<md5>},
      {"quote_ident", {TypeId::text}, TypeId::text, strict<quote_identifier>},
      {"octet_length", {TypeId::text}, int4, strict<byte_length>},
      {"octet_length", {bpchar}, int4, strict<byte_length>},
      {"octet_length", {bytea}, int4, strict<byte_length>},
      {"overlay",
       {TypeId::text, TypeId::text, int4},
       TypeId::text,
       strict<overlay<text_between, text_from, length>>},
      {"overlay",
       {TypeId::text, TypeId::text, int4, int4},
       TypeId::text,
       strict<overlay_over<text_between, text_from>>},
      {"overlay", {bytea, bytea, int4}, bytea, strict<overlay<bytes_between, bytes_from, byte_length>>},
      {"overlay", {bytea, bytea, int4, int4}, bytea, strict<overlay_over<bytes_between, bytes_from>>},
      {"position", {TypeId::text, TypeId::text}, int4, strict<position>},
      {"position", {bytea, bytea}, int4, strict<position_in_bytes>},
      {"repeat", {TypeId::text, int4}, TypeId::text, strict<repeat>},
      {"replace", {TypeId::text, TypeId::text, TypeId::text}, TypeId::text, strict<replace>},
      {"reverse", {TypeId::text}, TypeId::text, strict<reverse>},
      {"right", {TypeId::text, int4}, TypeId::text, strict<right>},
      {"rpad", {TypeId::text, int4}, TypeId::text, strict<pad_with_spaces<false>>},
      {"rpad", {TypeId::text, int4, TypeId::text}, TypeId::text, strict<pad<false>>},
      {"rtrim", {TypeId::text}, TypeId::text, strict<trim_spaces<trim_right>>},
      {"rtrim", {TypeId::text, TypeId::text}, TypeId::text, strict<trim_right>},
      {"rtrim", {bytea, bytea}, bytea, nullptr},
      {"sha224", {bytea}, bytea, strict<sha2<EVP_sha224>>},
      {"sha256", {bytea}, bytea, strict<sha2<EVP_sha256>>},
      {"sha384", {bytea}, bytea, strict<sha2<EVP_sha384>>},
      {"sha512", {bytea}, bytea, strict<sha2<EVP_sha512>>},
      {"split_part", {TypeId::text, TypeId::text, int4}, TypeId::text, strict<split_part>},
      {"starts_with", {TypeId::text, TypeId::text}, boolean, strict<starts_with>},
      {"^@", {TypeId::text, TypeId::text}, boolean, strict<starts_with>},
      {"strpos", {TypeId::text, TypeId::text}, int4, strict<position>},
      {"substring", {TypeId::text, TypeId::text, TypeId::text}, TypeId::text, nullptr},
      case_routine<to_upper>("upper"),
  };
  add_comparison_of_bytes<std::less<>>("~<~", all);
  add_comparison_of_bytes<std::less_equal<>>("~<=~", all);
  add_comparison_of_bytes<std::greater<>>("~>~", all);
  add_comparison_of_bytes<std::greater_equal<>>("~>=~", all);
  for (const std::string_view name : {"length", "char_length", "character_length"}) {
    all.push_back({name, {TypeId::text}, int4, strict<length>});
    all.push_back({name, {bpchar}, int4, strict<unpadded_length>});
  }
  for (const std::string_view name : {"substr", "substring"}) {
    all.push_back({name, {TypeId::text, int4}, TypeId::text, strict<text_from>});
    all.push_back({name, {TypeId::text, int4, int4}, TypeId::text, strict<text_between>});
    all.push_back({name, {bytea, int4}, bytea, strict<bytes_from>});
    all.push_back({name, {bytea, int4, int4}, bytea, strict<bytes_between>});
  }
  return all;
}

}  // namespace spillway::sql
