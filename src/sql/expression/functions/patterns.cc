#include <absl/strings/ascii.h>

#include "io/tasks/task.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

enum class Matching : uint8_t { exact_case, any_case, bytes };

template <Matching matching>
Text after_one(Text text) {
  return text.substr(matching == Matching::bytes ? 1 : first_characters(text, 1).size());
}

// Takes the pattern's next literal byte, which may be escaped.
char take_literal(Text& pattern) {
  if (pattern[0] == '\\') pattern.remove_prefix(1);
  if (pattern.empty()) {
    fail(sqlstate::invalid_escape_sequence, "LIKE pattern must not end with escape character");
  }
  const char literal = pattern[0];
  pattern.remove_prefix(1);
  return literal;
}

// Only the latest % ever needs another try, so this neither recurses nor takes exponential time.
// It can take quadratic time.
template <Matching matching>
bool matches(Text text, Text pattern) {
  const auto fold = [](char byte) {
    return matching == Matching::any_case ? absl::ascii_tolower(byte) : byte;
  };
  std::optional<std::pair<Text, Text>> retry;
  constexpr size_t steps_between_yields = 1 << 20;
  for (size_t step = 1; !text.empty(); ++step) {
    if (step % steps_between_yields == 0) io::yield();
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      if (pattern.empty()) return true;
      retry = {text, pattern};
    } else if (pattern.starts_with('_')) {
      pattern.remove_prefix(1);
      text = after_one<matching>(text);
    } else if (!pattern.empty() && fold(take_literal(pattern)) == fold(text[0])) {
      text.remove_prefix(1);
    } else if (retry) {
      retry->first = after_one<matching>(retry->first);
      std::tie(text, pattern) = *retry;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == Text::npos;
}

template <Matching matching>
bool differs(Text text, Text pattern) {
  return !matches<matching>(text, pattern);
}

// The parser turns an ESCAPE clause into this call, which rewrites the pattern to use backslashes.
std::string like_escape(Text pattern, Text escape) {
  if (character_count(escape) > 1) fail(sqlstate::invalid_escape_sequence, "invalid escape string");
  std::string rewritten;
  for (bool escaped = false; !pattern.empty();) {
    const Text character = first_characters(pattern, 1);
    pattern.remove_prefix(character.size());
    const bool escapes = !escaped && character == escape;
    if (escapes || (!escaped && character == "\\")) rewritten += '\\';
    if (!escapes) rewritten += character;
    escaped = escapes;
  }
  return rewritten;
}

}  // namespace

Routines pattern_routines() {
  using enum Matching;
  Routines all = {
      {"~~", {bytea, bytea}, boolean, strict<matches<bytes>>},
      {"!~~", {bytea, bytea}, boolean, strict<differs<bytes>>},
      {"like_escape", {TypeId::text, TypeId::text}, TypeId::text, strict<like_escape>},
      {"like_escape", {bytea, bytea}, bytea, nullptr},
  };
  // Here alone the padding of a char(n) counts.
  for (const TypeId subject : {TypeId::text, bpchar, name}) {
    all.push_back({"~~", {subject, TypeId::text}, boolean, strict<matches<exact_case>>});
    all.push_back({"!~~", {subject, TypeId::text}, boolean, strict<differs<exact_case>>});
    all.push_back({"~~*", {subject, TypeId::text}, boolean, strict<matches<any_case>>});
    all.push_back({"!~~*", {subject, TypeId::text}, boolean, strict<differs<any_case>>});
  }
  return all;
}

}  // namespace spillway::sql
