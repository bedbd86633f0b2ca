#include "sql/expression/functions/regex_dissector.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/memory_account.h"
#include "sql/types/interrupts.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using Kind = RegexNode::Kind;
using Text = std::string_view;

// Without an upper bound, the last copy repeats.
size_t copies_for(const Quantifier& quantifier) {
  return quantifier.most.value_or(std::max<size_t>(quantifier.least, 1));
}

bool is_word_edge(std::string_view text, size_t position) {
  const auto is_in_word = [&](size_t place) {
    return place < text.size() && (absl::ascii_isalnum(text[place]) || text[place] == '_');
  };
  return is_in_word(position - 1) != is_in_word(position);
}

}  // namespace

RegexDissector::RegexDissector(std::span<const RegexToken> tokens, const RE2::Options& options)
    : tree_(parse_regex(tokens)), options_(options), characters_(tree_.characters.size()) {}

size_t RegexDissector::shortest_end(Text text, Span match) {
  const Part& whole = begin_text(text);
  return choose(whole, Greed::lazy, match, [&](size_t) { return is_active(whole.exit); }).value_or(match.end);
}

RegexDissector::Groups RegexDissector::groups_of(Text text, Span match) {
  Groups found(1 + groups());
  found[0] = match;
  dissect(begin_text(text), match, found);
  return found;
}

const RegexDissector::Part& RegexDissector::begin_text(Text text) {
  text_ = text;
  if (!whole_) {
    states_.clear();  // An earlier attempt may have been interrupted.
    whole_ = build(tree_.root);
  }
  return *whole_;
}

RegexDissector::Part RegexDissector::build(const RegexNode& node) {
  check_regex_depth();
  check_for_interrupts();
  Part part{&node, add_state()};
  if (node.kind == Kind::repetition) {
    build_copies(part);
    return part;
  }
  for (const RegexNode& child : node.children) part.children.push_back(build(child));
  part.exit = add_state();
  if (node.kind == Kind::alternatives) {
    for (const Part& child : part.children) {
      link(part.entry, child.entry);
      link(child.exit, part.exit);
    }
  } else if (node.kind == Kind::sequence || node.kind == Kind::group) {
    link(part.entry, part.entry + 1);
    for (const Part& child : part.children) link(child.exit, child.exit + 1);
  } else {
    states_[part.entry].test = &node;
  }
  return part;
}

void RegexDissector::build_copies(Part& repetition) {
  const Quantifier& quantifier = repetition.node->quantifier;
  const size_t copies = copies_for(quantifier);
  for (size_t built = 0; built < copies; ++built) {
    Part copy = build(repetition.node->children[0]);
    repetition.exit = add_state();
    link(copy.entry - 1, copy.entry);
    link(copy.exit, repetition.exit);
    if (built == 0) repetition.children.push_back(std::move(copy));
  }
  for (size_t turns = quantifier.least; turns < copies; ++turns)
    link(repetition.joint(turns), repetition.exit);
  if (!quantifier.most) link(repetition.exit, repetition.joint(copies - 1));
}

RegexDissector::StateId RegexDissector::add_state() {
  states_.emplace_back();
  return states_.size() - 1;
}

void RegexDissector::link(StateId from, StateId to) {
  states_[from].neighbours[forwards].push_back(to);
  states_[to].neighbours[backwards].push_back(from);
}

bool RegexDissector::passes(const RegexNode& test, Text character) {
  if (test.kind != Kind::character) return false;
  Character& wanted = characters_[test.number];
  const auto ask_re2 = [&] {
    if (wanted.expression)
      check_for_interrupts(10);
    else if (tree_.characters[test.number].size() > 1 * KiB)
      give_way_before_long_step();  // One of Unicode's classes.
    else
      check_for_interrupts(500);
    const auto refusal = MemoryRefusal::forbidden();  // RE2 is not written for exceptions.
    if (!wanted.expression)
      wanted.expression = std::make_unique<RE2>(tree_.characters[test.number], options_);
    return RE2::FullMatch({character.data(), character.size()}, *wanted.expression);
  };
  if (character.size() > 1 || !absl::ascii_isascii(character[0])) return ask_re2();
  std::optional<bool>& known = wanted.ascii[character[0]];
  if (!known) known = ask_re2();
  return *known;
}

void RegexDissector::activate(StateId state) {
  if (std::exchange(states_[state].reached_in, step_) != step_) active_.push_back(state);
}

void RegexDissector::follow_links(StateId first, StateId last, Direction direction, size_t position) {
  for (size_t followed = 0; followed < active_.size();) {
    const StateId state = active_[followed++];
    for (const StateId neighbour : states_[state].neighbours[direction]) {
      if (first <= neighbour && neighbour <= last) activate(neighbour);
    }
    const auto [test, next] = test_after(state, direction);
    if (test == nullptr || test->kind == Kind::character) continue;
    if (test->kind == Kind::word_edge ? is_word_edge(text_, position)
                                      : position == (test->kind == Kind::text_begin ? 0 : text_.size())) {
      activate(next);
    }
  }
}

std::pair<const RegexNode*, RegexDissector::StateId> RegexDissector::test_after(StateId state,
                                                                                Direction direction) const {
  if (direction == forwards) return {states_[state].test, state + 1};
  return {state == 0 ? nullptr : states_[state - 1].test, state - 1};
}

void RegexDissector::walk(StateId first, StateId last, Direction direction, Span span,
                          absl::FunctionRef<bool(size_t)> visit) {
  ++step_;
  active_.clear();
  activate(direction == forwards ? first : last);
  size_t& position = direction == forwards ? span.begin : span.end;
  while (!active_.empty()) {
    follow_links(first, last, direction, position);
    check_for_interrupts(static_cast<int32_t>(active_.size()));
    if (!visit(position) || span.begin == span.end) return;
    const Text rest = text_.substr(span.begin, span.end - span.begin);
    const Text character = direction == forwards ? first_characters(rest, 1) : last_character(rest);
    position = direction == forwards ? position + character.size() : position - character.size();
    ++step_;
    formerly_active_.swap(active_);
    active_.clear();
    for (const StateId state : formerly_active_) {
      const auto [test, next] = test_after(state, direction);
      if (test != nullptr && passes(*test, character)) activate(next);
    }
  }
}

std::vector<bool> RegexDissector::starts_of(StateId first, StateId last, Span span) {
  std::vector<bool> starts(span.end - span.begin + 1);
  walk(first, last, backwards, span, [&](size_t position) {
    starts[position - span.begin] = is_active(first);
    return true;
  });
  return starts;
}

std::optional<size_t> RegexDissector::choose(const Part& part, Greed greed, Span span,
                                             absl::FunctionRef<bool(size_t)> fits) {
  std::optional<size_t> chosen;
  walk(part.entry, part.exit, forwards, span, [&](size_t position) {
    if (fits(position)) chosen = position;
    return !chosen || greed != Greed::lazy;
  });
  return chosen;
}

bool RegexDissector::covers(const Part& part, Span span) {
  return choose(part, Greed::greedy, span, [&](size_t) { return is_active(part.exit); }) == span.end;
}

// The part matches the span, so a choice is always found, unless the text is malformed.
void RegexDissector::dissect(const Part& part, Span span, Groups& groups) {
  const RegexNode& node = *part.node;
  if (!node.has_groups) return;
  check_regex_depth();
  if (node.kind == Kind::group) {
    groups[node.number] = span;
    dissect(part.children[0], span, groups);
  } else if (node.kind == Kind::sequence) {
    dissect_sequence(part, span, groups);
  } else if (node.kind == Kind::alternatives) {
    const auto first =
        std::ranges::find_if(part.children, [&](const Part& one) { return covers(one, span); });
    if (first != part.children.end()) dissect(*first, span, groups);
  } else {
    const std::optional<Span> turn =
        node.quantifier.least > 0 ? last_required_turn(part, span) : last_optional_turn(part, span);
    if (turn) dissect(part.children[0], *turn, groups);
  }
}

void RegexDissector::dissect_sequence(const Part& part, Span span, Groups& groups) {
  for (const Part& child : std::span(part.children).first(part.children.size() - 1)) {
    const std::vector<bool> rest = starts_of(child.exit + 1, part.exit, span);
    const std::optional<size_t> end = choose(child, child.node->greed, span, [&](size_t position) {
      return is_active(child.exit) && rest[position - span.begin];
    });
    if (!end) return;
    dissect(child, {std::exchange(span.begin, *end), *end}, groups);
  }
  dissect(part.children.back(), span, groups);
}

// All turns but the last take their share as one part, by the greed of the quantifier.
std::optional<RegexDissector::Span> RegexDissector::last_required_turn(const Part& repetition, Span span) {
  const Quantifier& quantifier = repetition.node->quantifier;
  const Part& turn = repetition.children[0];
  const std::vector<bool> last = starts_of(turn.entry, turn.exit, span);
  const std::optional<size_t> begin = choose(repetition, repetition.node->greed, span, [&](size_t position) {
    if (!last[position - span.begin]) return false;
    const std::optional<size_t> turns = last_active_joint(repetition, copies_for(quantifier) - 1);
    return turns && *turns + 1 >= quantifier.least;
  });
  if (!begin) return std::nullopt;
  return Span{*begin, span.end};
}

// Each turn takes its share by the greed of what is repeated. None is empty, unless the span is.
std::optional<RegexDissector::Span> RegexDissector::last_optional_turn(const Part& repetition, Span span) {
  const Quantifier& quantifier = repetition.node->quantifier;
  const Part& turn = repetition.children[0];
  if (span.begin == span.end) {
    if (turn.node->greed == Greed::lazy || !covers(turn, span)) return std::nullopt;
    return span;
  }
  // For each position, how many turns may have gone by at most. Zero if the rest cannot match from there.
  std::vector<uint16_t> most_turns(span.end - span.begin + 1);
  walk(repetition.entry, repetition.exit, backwards, span, [&](size_t position) {
    most_turns[position - span.begin] = last_active_joint(repetition, copies_for(quantifier)).value_or(0);
    return true;
  });
  Span rest = span;
  for (size_t turns = 1;; turns += quantifier.most ? 1 : 0) {
    const std::optional<size_t> end = choose(turn, turn.node->greed, rest, [&](size_t position) {
      return position > rest.begin && is_active(turn.exit) && most_turns[position - span.begin] >= turns;
    });
    if (!end || *end == span.end) return rest;
    rest.begin = *end;
  }
}

std::optional<size_t> RegexDissector::last_active_joint(const Part& repetition, size_t highest) const {
  check_for_interrupts(static_cast<int32_t>(highest / 8));
  for (size_t joint = highest + 1; joint-- > 0;) {
    if (is_active(repetition.joint(joint))) return joint;
  }
  return std::nullopt;
}

}  // namespace spillway::sql
