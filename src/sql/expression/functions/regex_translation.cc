#include "sql/expression/functions/regex_translation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/memory_account.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using Text = std::string_view;

// Each takes some milliseconds to find.
template <size_t index>
Text members_of_class() {
  static const std::string members = [] {
    const ChargedTo nobody(nullptr);  // It outlives the connection that happens to need it first.
    std::string text;
    for (const auto& [first, last] : foreign_members_of_class(
             std::array{"alpha", "upper", "lower", "space", "print", "graph", "punct"}[index]))
      text += fmt::format(R"(\x{{{:x}}}-\x{{{:x}}})", first, last);
    return text;
  }();
  return members;
}

// What a class holds beyond ASCII, under Unicode's rules.
Text foreign_members(Text name) {
  if (name == "alpha" || name == "alnum" || name == "word") return members_of_class<0>();
  if (name == "upper") return members_of_class<1>();
  if (name == "lower") return members_of_class<2>();
  if (name == "space") return members_of_class<3>();
  if (name == "print") return members_of_class<4>();
  if (name == "graph") return members_of_class<5>();
  return name == "punct" ? members_of_class<6>() : "";
}

// RE2 turns "[Ee]" and "(?:E|e)" into an e that ignores case, and then loses the E if it merges that with an
// alternative such as "[a-f]" (its issue 467). A further member, which no text holds, keeps them a class.
constexpr Text absent_member = R"(\x00)";

class Translator {
 public:
  Translator(Text pattern, CaseRules rules, bool is_case_sensitive)
      : scanner_(pattern),
        is_unicode_(rules == CaseRules::unicode),
        is_case_sensitive_(is_case_sensitive),
        spells_out_cases_(!is_case_sensitive && !std::ranges::all_of(pattern, absl::ascii_isascii)) {}

  TranslatedRegex translate() {
    if (scanner_.rest().starts_with("***")) unsupported("a regular expression that begins with ***");
    std::vector<RegexToken> tokens;
    while (!scanner_.done()) {
      check_size();
      const size_t start = out_.size();
      const std::optional<Quantifier> quantifier = translate_token();
      tokens.push_back({out_.substr(start), quantifier});
    }
    return {std::move(out_), std::move(tokens), repetitions_, spells_out_cases_};
  }

 private:
  std::optional<Quantifier> translate_token() {
    if (is_letter(scanner_.peek()) || !absl::ascii_isascii(scanner_.peek())) {
      translate_letter();
      return std::nullopt;
    }
    const char character = scanner_.take(1)[0];
    const bool is_bound = character == '{' && is_digit(scanner_.peek());
    if (is_bound || character == '*' || character == '+' || character == '?')
      return translate_quantifier(character);
    translate_other(character);
    return std::nullopt;
  }

  void check_size() const {
    constexpr size_t max_translated_bytes = 256 * 1024;
    reject(out_.size() > max_translated_bytes,
           "a regular expression with so many classes, on a text that is not plain ASCII");
  }

  uint32_t take_point() {
    Text rest = scanner_.rest();
    const uint32_t point = take_code_point(rest);
    scanner_ = TextScanner(rest);
    return point;
  }

  void append_cases(uint32_t point) {
    for (const uint32_t form : cases_of(point)) append_member(form);
  }

  void append_member(uint32_t point) { out_ += fmt::format(R"(\x{{{:x}}})", point); }

  void translate_letter() {
    const bool is_first = out_.empty() || out_.ends_with('(') || out_.ends_with("(?:") || out_.ends_with('|');
    const bool is_lone_capital =
        is_first && absl::ascii_isupper(scanner_.peek()) &&
        (scanner_.rest().size() == 1 || scanner_.peek(1) == '|' || scanner_.peek(1) == ')');
    const uint32_t point = take_point();
    follows_atom_ = true;
    if (!spells_out_cases_ && !is_lone_capital) return append_code_point(point, out_);
    out_ += '[';
    spells_out_cases_ ? append_cases(point) : append_member(point);
    if (point < 0x80) out_ += absent_member;
    out_ += ']';
  }

  Quantifier translate_quantifier(char first) {
    if (!std::exchange(follows_atom_, false)) fail_invalid_regex("quantifier operand invalid");
    out_ += first;
    Quantifier quantifier{.least = first == '+' ? 1U : 0U, .greed = Greed::greedy};
    if (first == '?') quantifier.most = 1;
    if (first == '{') {
      quantifier.least = translate_count();
      if (scanner_.skip(',')) {
        out_ += ',';
        if (is_digit(scanner_.peek())) quantifier.most = translate_count();
      } else {
        quantifier.most = quantifier.least;
        quantifier.greed = Greed::none;
      }
      if (!scanner_.skip('}')) fail_invalid_regex("invalid repetition count(s)");
      out_ += '}';
    }
    if (scanner_.skip('?')) {
      out_ += '?';
      if (quantifier.greed == Greed::greedy) quantifier.greed = Greed::lazy;
    }
    return quantifier;
  }

  size_t translate_count() {
    constexpr int max_count = 1000;  // RE2's limit. PostgreSQL's is 255.
    int count = 0;
    for (const char digit : scanner_.take_while(is_digit)) {
      count = count * 10 + (digit - '0');
      if (count > max_count) fail_invalid_regex("invalid repetition count(s)");
    }
    out_ += std::to_string(count);
    repetitions_ = std::min<size_t>(repetitions_ * std::max(count, 1), max_count);
    return count;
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
    if (scanner_.done()) fail_invalid_regex(R"(invalid escape \ sequence)");
    const char escaped = scanner_.take(1)[0];
    if (is_unicode_ && absl::StrContains("sSwW", escaped)) {
      const bool is_negated = absl::ascii_isupper(escaped);
      const Text name = absl::ascii_tolower(escaped) == 's' ? "space" : "word";
      reject(is_negated && is_in_brackets, R"(\S or \W within brackets, on a text that is not plain ASCII)");
      const std::string members = fmt::format("[:{}:]{}", name, foreign_members(name));
      out_ += is_in_brackets ? members : fmt::format("[{}{}]", is_negated ? "^" : "", members);
    } else if (escaped == 's' || escaped == 'S') {
      // RE2's own \s lacks the vertical tab.
      const Text spaces = escaped == 's' ? "[:space:]" : "[:^space:]";
      out_ += is_in_brackets ? std::string(spaces) : fmt::format("[{}]", spaces);
    } else if (escaped == 'y' && !is_in_brackets) {
      reject(is_unicode_, R"(\y on a text that is not plain ASCII)");
      out_ += R"(\b)";
      follows_atom_ = false;
    } else if (absl::ascii_ispunct(escaped) || absl::StrContains(" dDwWfnrtv", escaped)) {
      out_ += {'\\', escaped};
    } else {
      unsupported("this escape in a regular expression");
    }
  }

  void translate_brackets() {
    out_ += scanner_.skip('^') ? "[^" : "[";
    bool has_lone_capital = false;
    for (bool is_first = true; is_first || !scanner_.skip(']'); is_first = false) {
      check_size();
      const size_t start = out_.size();
      const std::optional<uint32_t> first = translate_member();
      std::optional<uint32_t> last = first;
      if (begins_range()) {
        out_ += scanner_.take(1);
        if (first) last = translate_member();
        if (!first || !last || begins_range()) fail_invalid_regex("invalid character range");
        if (spells_out_cases_) append_cases_outside(*first, *last);
      } else if (first && spells_out_cases_) {
        out_.resize(start);
        append_cases(*first);
      }
      has_lone_capital |= first && first == last && *first >= 'A' && *first <= 'Z';
    }
    if (has_lone_capital || spells_out_cases_) out_ += absent_member;
    out_ += ']';
  }

  void append_cases_outside(uint32_t first, uint32_t last) {
    for (uint32_t point = first; point <= last; ++point) {
      check_for_interrupts();
      for (const uint32_t form : cases_of(point)) {
        if (form < first || form > last) append_member(form);
      }
    }
  }

  bool begins_range() const { return scanner_.peek() == '-' && !scanner_.rest().starts_with("-]"); }

  // Gives the character, or nothing for a class of them.
  std::optional<uint32_t> translate_member() {
    if (scanner_.done()) fail_invalid_regex("brackets [] not balanced");
    const uint32_t character = take_point();
    if (character == '\\') {
      const char escaped = scanner_.peek();
      translate_escape(/*is_in_brackets=*/true);
      if (absl::StrContains("dDsSwW", escaped)) return std::nullopt;
      const size_t control = Text("tnvfr").find(escaped);  // In the order of their codes.
      return static_cast<uint32_t>(control == Text::npos ? escaped : '\t' + control);
    }
    if (character == '[' && absl::StrContains(".=:", scanner_.peek())) {
      const Text name = scanner_.skip(':') ? scanner_.take_while(absl::ascii_islower) : "";
      if (name.empty() || !scanner_.skip(':') || !scanner_.skip(']')) {
        unsupported("this class of characters in a regular expression");
      }
      const Text meant = !is_case_sensitive_ && (name == "upper" || name == "lower") ? "alpha" : name;
      out_ += fmt::format("[:{}:]", meant);
      if (is_unicode_) out_ += foreign_members(meant);
      // The only class that PostgreSQL extends beyond ASCII in the C collation.
      if (name == "cntrl") out_ += R"(\x{80}-\x{9f})";
      return std::nullopt;
    }
    append_member(character);
    return character;
  }

  TextScanner scanner_;
  const bool is_unicode_;
  const bool is_case_sensitive_;
  const bool spells_out_cases_;
  std::string out_;
  bool follows_atom_ = false;
  size_t repetitions_ = 1;
};

}  // namespace

void fail_invalid_regex(std::string_view reason) {
  fail(sqlstate::invalid_regular_expression, "invalid regular expression: {}", reason);
}

TranslatedRegex translate_regex(std::string_view pattern, CaseRules rules, bool is_case_sensitive) {
  return Translator(pattern, rules, is_case_sensitive).translate();
}

}  // namespace spillway::sql
