// The operators ~, ~*, !~ and !~*. RE2 does the matching, since it never backtracks and the pattern comes
// from the client. It gives other meanings than PostgreSQL to some texts, so a pattern is translated first,
// and what has no translation is refused.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/memory_account.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"
#include "sql/types/memory_charge.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using Text = std::string_view;

// RE2 cannot be interrupted. At worst it takes a step of some 20 ns for each byte of the text and each
// instruction of the pattern's program, so what could take it more than a moment is refused.
constexpr size_t max_pattern_bytes = 4 * KiB;
constexpr size_t max_steps = 10'000'000;
// Short work must not wait behind the long, as it would if it gave way before a CHECK such as '^[A-Z]{3}$'.
constexpr size_t short_program_size = 256;
constexpr size_t short_match_steps = 50'000;

[[noreturn]] void fail_invalid(Text reason) {
  fail(sqlstate::invalid_regular_expression, "invalid regular expression: {}", reason);
}

class Translator {
 public:
  explicit Translator(Text pattern) : scanner_(pattern) {}

  std::string translate() {
    if (scanner_.rest().starts_with("***")) unsupported("a regular expression that begins with ***");
    while (!scanner_.done()) {
      const char character = scanner_.take(1)[0];
      const bool is_bound = character == '{' && is_digit(scanner_.peek());
      if (is_bound || character == '*' || character == '+' || character == '?') {
        translate_quantifier(character);
      } else {
        translate_other(character);
      }
    }
    return std::move(out_);
  }

  // How often the program may repeat a part of the pattern.
  size_t repetitions() const { return repetitions_; }

 private:
  void translate_quantifier(char first) {
    if (!std::exchange(follows_atom_, false)) fail_invalid("quantifier operand invalid");
    out_ += first;
    if (first == '{') {
      translate_count();
      if (scanner_.skip(',')) {
        out_ += ',';
        if (is_digit(scanner_.peek())) translate_count();
      }
      if (!scanner_.skip('}')) fail_invalid("invalid repetition count(s)");
      out_ += '}';
    }
    scanner_.skip('?');  // Whether it is greedy does not change whether the text matches.
  }

  void translate_count() {
    constexpr int max_count = 1000;  // RE2's limit. PostgreSQL's is 255.
    int count = 0;
    for (const char digit : scanner_.take_while(is_digit)) {
      count = count * 10 + (digit - '0');
      if (count > max_count) fail_invalid("invalid repetition count(s)");
    }
    out_ += std::to_string(count);
    repetitions_ = std::min<size_t>(repetitions_ * std::max(count, 1), max_count);
  }

  void translate_other(char character) {
    follows_atom_ = !absl::StrContains("(|^$", character);
    if (character == '\\') return translate_escape(/*is_in_brackets=*/false);
    if (character == '[') return translate_brackets();
    out_ += character;
    if (character != '(' || !scanner_.skip('?')) return;
    if (!scanner_.skip(':')) unsupported("lookaround or an option in a regular expression");
    out_ += "?:";
  }

  // Other letters differ: \b is a backspace to PostgreSQL, and the edge of a word to RE2.
  void translate_escape(bool is_in_brackets) {
    if (scanner_.done()) fail_invalid(R"(invalid escape \ sequence)");
    const char escaped = scanner_.take(1)[0];
    if (escaped == 's' || escaped == 'S') {
      // RE2's own \s lacks the vertical tab.
      const Text spaces = escaped == 's' ? "[:space:]" : "[:^space:]";
      out_ += is_in_brackets ? std::string(spaces) : fmt::format("[{}]", spaces);
    } else if (absl::ascii_ispunct(escaped) || absl::StrContains(" dDwWfnrtv", escaped)) {
      out_ += {'\\', escaped};
    } else {
      unsupported("this escape in a regular expression");
    }
  }

  void translate_brackets() {
    out_ += scanner_.skip('^') ? "[^" : "[";
    for (bool is_first = true; is_first || !scanner_.skip(']'); is_first = false) {
      const bool is_class = translate_member();
      if (!begins_range()) continue;
      scanner_.skip('-');
      out_ += '-';
      if (is_class || translate_member() || begins_range()) fail_invalid("invalid character range");
    }
    out_ += ']';
  }

  bool begins_range() const { return scanner_.peek() == '-' && !scanner_.rest().starts_with("-]"); }

  // True if it is a class of characters, and not a single one.
  bool translate_member() {
    if (scanner_.done()) fail_invalid("brackets [] not balanced");
    const char character = scanner_.take(1)[0];
    if (character == '\\') {
      const bool is_class = absl::StrContains("dDsSwW", scanner_.peek());
      translate_escape(/*is_in_brackets=*/true);
      return is_class;
    }
    if (character == '[' && absl::StrContains(".=:", scanner_.peek())) {
      const Text name = scanner_.skip(':') ? scanner_.take_while(absl::ascii_islower) : "";
      if (name.empty() || !scanner_.skip(':') || !scanner_.skip(']')) {
        unsupported("this class of characters in a regular expression");
      }
      out_ += fmt::format("[:{}:]", name);
      // The only class that PostgreSQL extends beyond ASCII in the C collation.
      if (name == "cntrl") out_ += R"(\x{80}-\x{9f})";
      return true;
    }
    if (absl::ascii_ispunct(character)) out_ += '\\';
    out_ += character;
    out_ += scanner_.take_while(is_continuation_byte);
    return false;
  }

  TextScanner scanner_;
  std::string out_;
  bool follows_atom_ = false;
  size_t repetitions_ = 1;
};

struct CompiledPattern {
  CompiledPattern(Text pattern, const std::string& translated, const RE2::Options& options)
      : written(pattern), expression(translated, options) {}

  std::string written;
  RE2 expression;
};

// RE2 cannot be refused memory, and a preemption point yields before it looks. Thousands of connections would
// then each hold a megabyte at once.
void check_memory_after_library() {
  if (is_out_of_memory(grace_within_statement_bytes)) throw out_of_memory_error();
}

std::shared_ptr<CompiledPattern> compile(Text pattern, bool is_case_sensitive) {
  if (pattern.size() > max_pattern_bytes) {
    fail(sqlstate::program_limit_exceeded, "regular expression is longer than {} bytes", max_pattern_bytes);
  }
  if (!is_case_sensitive && !std::ranges::all_of(pattern, absl::ascii_isascii)) {
    unsupported("ignoring case in a regular expression that is not plain ASCII");
  }
  Translator translator(pattern);
  const std::string translated = translator.translate();
  if (pattern.size() * translator.repetitions() > short_program_size) give_way_before_long_step();
  RE2::Options options(RE2::Quiet);
  options.set_case_sensitive(is_case_sensitive);
  options.set_dot_nl(true);
  options.set_never_capture(true);
  options.set_max_mem(1 * MiB);
  const auto refusal = MemoryRefusal::forbidden();  // RE2 is not written for exceptions.
  auto compiled = std::make_shared<CompiledPattern>(pattern, translated, options);
  const RE2& expression = compiled->expression;
  // RE2 refuses nested counts whose product is over 1,000 with the error that it gives for {2,1}.
  const bool is_beyond_re2 =
      expression.error_code() == RE2::ErrorPatternTooLarge || expression.error_code() == RE2::ErrorRepeatSize;
  if (is_beyond_re2) unsupported(fmt::format("this regular expression ({})", expression.error()));
  if (!expression.ok()) fail_invalid(expression.error());
  check_memory_after_library();
  return compiled;
}

// A scan usually gives the same pattern with each row. There is no cache while constants are folded.
std::shared_ptr<CompiledPattern> compile_once(Call call, Text pattern, bool is_case_sensitive) {
  StatementCache* cache = call.context.cache;
  if (cache == nullptr) return compile(pattern, is_case_sensitive);
  using Latest = std::shared_ptr<CompiledPattern>;
  Latest& latest = *cache->object_of<Latest>(&call.node, [] { return std::make_shared<Latest>(); });
  if (!latest || latest->written != pattern) latest = compile(pattern, is_case_sensitive);
  return latest;
}

// In the C collation only ASCII has case, but RE2 takes the Kelvin sign for a k and the long s for an s. So
// those two become the characters next to them, which no pattern of plain ASCII can tell from them.
Text without_foreign_cases(Text text, Arena& arena) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return text;
  return arena.copy(absl::StrReplaceAll(std::string(text), {{"\u212a", "\u2129"}, {"\u017f", "\u017e"}}));
}

template <bool is_case_sensitive, bool is_negated>
bool matches(Call call, Text text, Text pattern) {
  const std::shared_ptr<CompiledPattern> compiled = compile_once(call, pattern, is_case_sensitive);
  const size_t steps = text.size() * compiled->expression.ProgramSize();
  if (steps > max_steps) {
    fail(sqlstate::program_limit_exceeded, "regular expression is too complex for a text of {} bytes",
         text.size());
  }
  if (steps > short_match_steps) give_way_before_long_step();
  check_for_interrupts(static_cast<int32_t>(steps / 5));
  if (!is_case_sensitive) text = without_foreign_cases(text, call.arena());
  const auto refusal = MemoryRefusal::forbidden();
  const bool is_match = RE2::PartialMatch({text.data(), text.size()}, compiled->expression);
  check_memory_after_library();
  return is_match != is_negated;
}

}  // namespace

Routines regular_expression_routines() {
  using enum TypeId;
  Routines all;
  for (const TypeId subject : {text, bpchar, name}) {
    all.push_back({"~", {subject, text}, boolean, strict<matches<true, false>>});
    all.push_back({"!~", {subject, text}, boolean, strict<matches<true, true>>});
    all.push_back({"~*", {subject, text}, boolean, strict<matches<false, false>>});
    all.push_back({"!~*", {subject, text}, boolean, strict<matches<false, true>>});
  }
  return all;
}

}  // namespace spillway::sql
