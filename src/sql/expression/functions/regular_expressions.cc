// The operators and functions of regular expressions. RE2 does the searching, since it never backtracks and
// the pattern comes from the client.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/memory_account.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/functions/regex_dissector.h"
#include "sql/expression/functions/regex_translation.h"
#include "sql/expression/strict.h"
#include "sql/types/array.h"
#include "sql/types/error.h"
#include "sql/types/memory_charge.h"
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

struct RegexMode {
  bool operator==(const RegexMode&) const = default;

  bool is_case_sensitive = true;
  bool captures = false;
  CaseRules rules = CaseRules::ascii;
};

struct CompiledPattern {
  std::string written;
  RegexMode mode;
  std::unique_ptr<RE2> expression;
  std::unique_ptr<RegexDissector> dissector = nullptr;  // If the mode captures.
};

// RE2 cannot be refused memory, and a preemption point yields before it looks. Thousands of connections would
// then each hold a megabyte at once.
void check_memory_after_library() {
  if (is_out_of_memory(grace_within_statement_bytes)) throw out_of_memory_error();
}

std::unique_ptr<RE2> compile_with_re2(const std::string& translated, const RE2::Options& options) {
  const auto refusal = MemoryRefusal::forbidden();  // RE2 is not written for exceptions.
  auto expression = std::make_unique<RE2>(translated, options);
  // RE2 refuses nested counts whose product is over 1,000 with the error that it gives for {2,1}.
  const bool is_beyond_re2 = expression->error_code() == RE2::ErrorPatternTooLarge ||
                             expression->error_code() == RE2::ErrorRepeatSize;
  if (is_beyond_re2) unsupported(fmt::format("this regular expression ({})", expression->error()));
  if (!expression->ok()) fail_invalid_regex(expression->error());
  check_memory_after_library();
  return expression;
}

std::shared_ptr<CompiledPattern> compile(Text pattern, RegexMode mode) {
  if (pattern.size() > max_pattern_bytes) {
    fail(sqlstate::program_limit_exceeded, "regular expression is longer than {} bytes", max_pattern_bytes);
  }
  if (!mode.is_case_sensitive && mode.rules == CaseRules::ascii &&
      !std::ranges::all_of(pattern, absl::ascii_isascii)) {
    unsupported("ignoring case in a regular expression that is not plain ASCII");
  }
  const TranslatedRegex translated = translate_regex(pattern, mode.rules, mode.is_case_sensitive);
  if (pattern.size() * translated.repetitions > short_program_size || mode.rules == CaseRules::unicode)
    give_way_before_long_step();

  RE2::Options options(RE2::Quiet);
  options.set_case_sensitive(mode.is_case_sensitive || translated.spells_out_cases);
  options.set_dot_nl(true);
  options.set_never_capture(true);
  options.set_longest_match(mode.captures);
  options.set_max_mem(1 * MiB);
  CompiledPattern compiled{std::string(pattern), mode, compile_with_re2(translated.pattern, options)};
  if (mode.captures) compiled.dissector = std::make_unique<RegexDissector>(translated.tokens, options);
  if (mode.captures && compiled.dissector->is_lazy()) {
    options.set_longest_match(false);  // Or each of many short matches would cost a pass over the whole text.
    compiled.expression = compile_with_re2(translated.pattern, options);
  }
  return std::make_shared<CompiledPattern>(std::move(compiled));
}

// A scan usually gives the same pattern with each row. There is no cache while constants are folded.
std::shared_ptr<CompiledPattern> compile_once(Call call, Text pattern, RegexMode mode) {
  StatementCache* cache = call.context.cache;
  if (cache == nullptr) return compile(pattern, mode);
  using Latest = std::array<std::shared_ptr<CompiledPattern>, 2>;  // For each of CaseRules.
  std::shared_ptr<CompiledPattern>& latest =
      cache->object_of<Latest>(&call.node, [] { return std::make_shared<Latest>(); })
          ->at(static_cast<size_t>(mode.rules));
  if (!latest || latest->written != pattern || latest->mode != mode) latest = compile(pattern, mode);
  return latest;
}

// Unlike PostgreSQL, RE2 takes the Kelvin sign for a k and the long s for an s. So
// those two become the characters next to them, which no pattern of plain ASCII can tell from them.
Text without_foreign_cases(Text text, Arena& arena) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return text;
  return arena.copy(absl::StrReplaceAll(std::string(text), {{"\u212a", "\u212b"}, {"\u017f", "\u017e"}}));
}

// The matches in one text, from left to right.
class RegexSearch {
 public:
  RegexSearch(Call call, Text text, Text pattern, RegexMode mode) : text_(text), searched_(text) {
    // Unicode's classes make a large program, which plain ASCII does not need.
    if (std::ranges::all_of(text, absl::ascii_isascii) && std::ranges::all_of(pattern, absl::ascii_isascii))
      mode.rules = CaseRules::ascii;
    compiled_ = compile_once(call, pattern, mode);
    const size_t steps = text.size() * compiled_->expression->ProgramSize();
    if (steps > max_steps) {
      fail(sqlstate::program_limit_exceeded, "regular expression is too complex for a text of {} bytes",
           text.size());
    }
    if (steps > short_match_steps) give_way_before_long_step();
    check_for_interrupts(static_cast<int32_t>(steps / 5));
    if (!mode.is_case_sensitive && std::ranges::all_of(pattern, absl::ascii_isascii))
      searched_ = without_foreign_cases(text, call.arena());
  }

  bool next() {
    if (start_ > text_.size() || !find_leftmost()) return false;
    if (!compiled_->dissector) return true;
    groups_.clear();
    if (compiled_->dissector->is_lazy()) match_.end = compiled_->dissector->shortest_end(searched_, match_);
    start_ =
        end() + (begin() < end() ? 0 : std::max<size_t>(first_characters(text_.substr(end()), 1).size(), 1));
    return true;
  }

  size_t begin() const { return match_.begin; }
  size_t end() const { return match_.end; }
  size_t groups() const { return compiled_->dissector->groups(); }
  // Zero is the whole match. NULL for a group that took no part in it.
  Value group(size_t number) {
    if (number > groups()) return Value::null();
    if (number > 0 && groups_.empty()) groups_ = compiled_->dissector->groups_of(searched_, match_);
    const std::optional<RegexDissector::Span> span = number == 0 ? match_ : groups_[number];
    return span ? Value::of_bytes(text_.substr(span->begin, span->end - span->begin)) : Value::null();
  }

 private:
  bool find_leftmost() {
    check_for_interrupts(100);
    const re2::StringPiece searched(searched_.empty() ? "" : searched_.data(), searched_.size());
    re2::StringPiece found = searched.substr(0, 0);
    const bool is_match = [&] {
      const auto refusal = MemoryRefusal::forbidden();
      return compiled_->expression->Match(searched, start_, searched.size(), RE2::UNANCHORED, &found,
                                          compiled_->dissector ? 1 : 0);
    }();
    check_memory_after_library();
    if (!is_match) return false;
    match_.begin = found.data() - searched.data();
    match_.end = match_.begin + found.size();
    check_for_interrupts(static_cast<int32_t>(found.size()));
    return true;
  }

  Text text_;
  Text searched_;  // It has the same offsets.
  std::shared_ptr<CompiledPattern> compiled_;
  RegexDissector::Span match_;
  RegexDissector::Groups groups_;  // Empty until one is asked for.
  size_t start_ = 0;
};

template <bool is_case_sensitive, bool is_negated, CaseRules rules>
bool matches(Call call, Text text, Text pattern) {
  return RegexSearch(call, text, pattern, {is_case_sensitive, false, rules}).next() != is_negated;
}

RegexMode mode_with_flags(Text flags, CaseRules rules, bool may_be_global) {
  RegexMode mode{.captures = true, .rules = rules};
  for (const char flag : flags) {
    if (flag == 'g' && !may_be_global)
      fail(sqlstate::invalid_parameter_value, R"(this function has no option "g")");
    if (flag == 'i' || flag == 'c') mode.is_case_sensitive = flag == 'c';
    if (!absl::StrContains("icg", flag))
      unsupported(fmt::format("the option {} of a regular expression", flags));
  }
  return mode;
}

Value first_group(Call call, std::span<const Text> texts, CaseRules rules) {
  RegexSearch search(call, texts[0], texts[1], mode_with_flags("", rules, false));
  return search.next() ? search.group(std::min<size_t>(search.groups(), 1)) : Value::null();
}

Value groups_of_match(RegexSearch& search, Arena& arena) {
  std::vector<Value> groups;
  for (size_t number = search.groups() == 0 ? 0 : 1; number <= search.groups(); ++number)
    groups.push_back(search.group(number));
  return Array::pack(groups, arena);
}

Value all_groups(Call call, std::span<const Text> texts, CaseRules rules) {
  RegexSearch search(call, texts[0], texts[1], mode_with_flags(texts[2], rules, false));
  return search.next() ? groups_of_match(search, call.arena()) : Value::null();
}

Value has_match(Call call, std::span<const Text> texts, CaseRules rules) {
  RegexMode mode = mode_with_flags(texts[2], rules, false);
  mode.captures = false;
  return Value::of_bool(RegexSearch(call, texts[0], texts[1], mode).next());
}

Value first_match(Call call, std::span<const Text> texts, CaseRules rules) {
  RegexSearch search(call, texts[0], texts[1], mode_with_flags("", rules, false));
  return search.next() ? search.group(0) : Value::null();
}

Value count_of_matches(Call call, std::span<const Text> texts, CaseRules rules) {
  int64_t count = 0;
  for (RegexSearch search(call, texts[0], texts[1], mode_with_flags("", rules, false)); search.next();)
    ++count;
  return Value::of_integer(count);
}

// An array with one such array for each match.
Value all_matches(Call call, std::span<const Text> texts, CaseRules rules) {
  RegexSearch search(call, texts[0], texts[1], mode_with_flags(texts[2], rules, true));
  const bool is_global = texts[2].find('g') != Text::npos;
  std::vector<Value> found;
  for (size_t bytes = 0; (is_global || found.empty()) && search.next(); check_value_size(bytes))
    bytes += found.emplace_back(groups_of_match(search, call.arena())).bytes().size();
  return Array::pack(found, call.arena());
}

Value with_matches_replaced(Call call, std::span<const Text> texts, CaseRules rules) {
  const Text text = texts[0];
  const Text replacement = texts[2];
  const bool is_global = texts[3].find('g') != Text::npos;
  std::string out;
  size_t copied = 0;
  for (RegexSearch search(call, text, texts[1], mode_with_flags(texts[3], rules, true)); search.next();) {
    out += text.substr(copied, search.begin() - copied);
    copied = search.end();
    for (size_t i = 0; i < replacement.size(); ++i) {
      const char escaped = replacement[i] == '\\' && i + 1 < replacement.size() ? replacement[i + 1] : '\0';
      const bool is_group = escaped == '&' || (escaped >= '1' && escaped <= '9');
      out += is_group ? search.group(escaped == '&' ? 0 : escaped - '0').bytes() : replacement.substr(i, 1);
      if (is_group || escaped == '\\') ++i;
      check_value_size(out.size());
    }
    if (!is_global) break;
  }
  return Value::of_bytes(call.arena().copy(out.append(text.substr(copied))));
}

// An empty match at either end, or next to another match, splits nothing.
Value split_at_matches(Call call, std::span<const Text> texts, CaseRules rules) {
  const Text text = texts[0];
  std::vector<Value> parts;
  size_t taken = 0;
  for (RegexSearch search(call, text, texts[1], mode_with_flags(texts[2], rules, false)); search.next();) {
    if (search.begin() == text.size() || search.end() == taken) continue;
    parts.push_back(Value::of_bytes(text.substr(taken, search.begin() - taken)));
    taken = search.end();
  }
  parts.push_back(Value::of_bytes(text.substr(taken)));
  return Array::pack(parts, call.arena());
}

using RegexFunction = Value (*)(Call, std::span<const Text>, CaseRules);

// Flags that are left out are empty.
template <RegexFunction function, CaseRules rules>
Value with_texts(const Expression& node, EvaluationContext& context) {
  std::array<Text, 4> texts;
  for (size_t i = 0; i < node.arguments.size(); ++i) {
    const Value value = node.argument(i).evaluate(context);
    if (value.is_null()) return value;
    texts.at(i) = value.bytes();
  }
  return function({node, context}, texts, rules);
}

template <RegexFunction function>
Routine regex_function(Text name, size_t parameters, Type result) {
  return {.name = name,
          .parameters = std::vector<Type>(parameters, TypeId::text),
          .result = result,
          .evaluator = with_texts<function, CaseRules::ascii>,
          .unicode_evaluator = with_texts<function, CaseRules::unicode>};
}

template <bool is_case_sensitive, bool is_negated>
Routine regex_operator(Text symbol, TypeId subject) {
  return {.name = symbol,
          .parameters = {subject, TypeId::text},
          .result = TypeId::boolean,
          .evaluator = strict<matches<is_case_sensitive, is_negated, CaseRules::ascii>>,
          .unicode_evaluator = strict<matches<is_case_sensitive, is_negated, CaseRules::unicode>>};
}

// The parser turns SIMILAR TO into a match with what this gives.
std::string similar_to_regex(Text pattern, Text escape) {
  if (character_count(escape) > 1) fail(sqlstate::invalid_escape_sequence, "invalid escape string");
  std::string out = "^(?:";
  size_t open_brackets = 0;  // Two within the class of "[[:alpha:]_]".
  size_t first_member = 0;   // Where it is in `out`. A "]" there closes nothing.
  for (bool is_escaped = false; !pattern.empty(); check_for_interrupts()) {
    const Text character = first_characters(pattern, 1);
    pattern.remove_prefix(character.size());
    if (std::exchange(is_escaped, false)) {
      reject(character == "\"", "a separator in SIMILAR TO");
      out.append("\\").append(character);
    } else if (character == escape) {
      is_escaped = true;
    } else if (open_brackets > 0 || character == "[") {
      if (open_brackets == 0) first_member = out.size() + (pattern.starts_with('^') && escape != "^" ? 2 : 1);
      if (character == "[") ++open_brackets;
      if (character == "]" && out.size() > first_member) --open_brackets;
      out += character == "\\" ? "\\\\" : character;
    } else {
      if (Text("\\.^$").find(character) != Text::npos) out += '\\';
      out += character == "%" ? ".*" : character == "_" ? "." : character == "(" ? "(?:" : character;
    }
  }
  return out + ")$";
}

std::string similar_with_backslashes(Text pattern) { return similar_to_regex(pattern, "\\"); }

}  // namespace

Routines regular_expression_routines() {
  using enum TypeId;
  Routines all = {regex_function<first_group>("substring", 2, text),
                  {"similar_to_escape", {text}, text, strict<similar_with_backslashes>},
                  {"similar_to_escape", {text, text}, text, strict<similar_to_regex>},
                  regex_function<count_of_matches>("regexp_count", 2, int4),
                  {"regexp_count", {text, text, int4}, int4, nullptr},
                  {"regexp_count", {text, text, int4, text}, int4, nullptr},
                  regex_function<first_match>("regexp_substr", 2, text),
                  {"regexp_substr", {text, text, int4}, text, nullptr},
                  {"regexp_substr", {text, text, int4, int4}, text, nullptr},
                  {"regexp_substr", {text, text, int4, int4, text}, text, nullptr},
                  {"regexp_substr", {text, text, int4, int4, text, int4}, text, nullptr},
                  {"regexp_replace", {text, text, text, int4}, text, nullptr},
                  {"regexp_replace", {text, text, text, int4, int4}, text, nullptr},
                  {"regexp_replace", {text, text, text, int4, int4, text}, text, nullptr}};
  for (const size_t flags : {0, 1}) {
    all.push_back(regex_function<all_groups>("regexp_match", 2 + flags, Type(text).array()));
    all.push_back(regex_function<all_matches>("regexp_matches", 2 + flags, Type(text).array()));
    all.back().generator = array_elements;
    all.push_back(regex_function<with_matches_replaced>("regexp_replace", 3 + flags, text));
    all.push_back(regex_function<split_at_matches>("regexp_split_to_array", 2 + flags, Type(text).array()));
    all.push_back(regex_function<split_at_matches>("regexp_split_to_table", 2 + flags, text));
    all.back().generator = array_elements;
    all.push_back(regex_function<has_match>("regexp_like", 2 + flags, boolean));
  }
  for (const TypeId subject : {text, bpchar, name}) {
    all.push_back(regex_operator<true, false>("~", subject));
    all.push_back(regex_operator<true, true>("!~", subject));
    all.push_back(regex_operator<false, false>("~*", subject));
    all.push_back(regex_operator<false, true>("!~*", subject));
  }
  return all;
}

}  // namespace spillway::sql
