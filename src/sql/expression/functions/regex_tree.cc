#include "sql/expression/functions/regex_tree.h"

#include <algorithm>
#include <utility>

#include "io/tasks/task.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

using Kind = RegexNode::Kind;

bool clash(Greed one, Greed other) { return one != Greed::none && other != Greed::none && one != other; }

// A parent that has no greed of its own takes that of its first child that has one.
void adopt(RegexNode& parent, RegexNode child) {
  parent.has_groups |= child.has_groups;
  parent.has_mixed_greed |= child.has_mixed_greed || clash(parent.greed, child.greed);
  if (parent.greed == Greed::none) parent.greed = child.greed;
  parent.children.push_back(std::move(child));
}

RegexNode around(RegexNode parent, RegexNode child) {
  adopt(parent, std::move(child));
  return parent;
}

RegexNode unwrapped(RegexNode node) {
  if (node.children.size() == 1) return std::move(node.children[0]);
  return node;
}

class Parser {
 public:
  explicit Parser(std::span<const RegexToken> tokens) : tokens_(tokens) {}

  RegexTree parse() {
    RegexNode root = alternatives();
    return {std::move(root), std::move(characters_), groups_};
  }

 private:
  bool is_next(std::string_view text) const { return next_ < tokens_.size() && tokens_[next_].text == text; }

  RegexNode alternatives() {
    check_regex_depth();
    RegexNode all = around({.kind = Kind::alternatives, .greed = Greed::greedy}, sequence());
    while (is_next("|")) {
      ++next_;
      adopt(all, sequence());
    }
    return unwrapped(std::move(all));
  }

  // Neighbours that have no group and agree in their greed take their share of the text as one part.
  RegexNode sequence() {
    RegexNode all{Kind::sequence};
    RegexNode part{Kind::sequence};
    const auto end_part = [&] {
      if (!part.children.empty()) adopt(all, unwrapped(std::exchange(part, {Kind::sequence})));
    };
    while (next_ < tokens_.size() && !is_next("|") && !is_next(")")) {
      RegexNode next = quantified(atom());
      const bool stands_alone = next.has_groups || next.has_mixed_greed || clash(part.greed, next.greed);
      if (stands_alone) end_part();
      adopt(stands_alone ? all : part, std::move(next));
    }
    end_part();
    return unwrapped(std::move(all));
  }

  RegexNode quantified(RegexNode repeated) {
    if (next_ == tokens_.size()) return repeated;
    const std::optional<Quantifier>& quantifier = tokens_[next_].quantifier;
    if (!quantifier) return repeated;
    ++next_;
    if (quantifier->most == 0) return {Kind::sequence};
    return around({.kind = Kind::repetition, .quantifier = *quantifier, .greed = quantifier->greed},
                  std::move(repeated));
  }

  RegexNode atom() {
    const std::string& text = tokens_[next_++].text;
    if (text == R"(\b)") return {Kind::word_edge};
    if (text == "^" || text == "$") return {text == "^" ? Kind::text_begin : Kind::text_end};
    if (text.starts_with('(')) {
      const size_t number = text == "(" ? ++groups_ : 0;
      RegexNode inner = alternatives();
      ++next_;
      if (number == 0) return inner;
      return around({.kind = Kind::group, .number = number, .has_groups = true}, std::move(inner));
    }
    const size_t place = std::ranges::find(characters_, text) - characters_.begin();
    check_for_interrupts(static_cast<int32_t>(place));
    if (place == characters_.size()) characters_.push_back(text);
    return {.kind = Kind::character, .number = place};
  }

  std::span<const RegexToken> tokens_;
  size_t next_ = 0;
  std::vector<std::string> characters_;
  size_t groups_ = 0;
};

}  // namespace

RegexTree parse_regex(std::span<const RegexToken> tokens) { return Parser(tokens).parse(); }

void check_regex_depth() {
  if (io::stack_bytes_left() < 64 * KiB) fail_invalid_regex("regular expression is too complex");
}

}  // namespace spillway::sql
