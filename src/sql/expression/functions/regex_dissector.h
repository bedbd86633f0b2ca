// Chooses among the ways in which a regular expression can match, as PostgreSQL does: by the lengths of the
// parts, from left to right. RE2 goes by the order of the alternatives, so it only says where a match begins,
// and where the longest one ends.
//
// It runs the pattern's automaton over the match, forwards to see where a part can end, and backwards to see
// where the rest can begin. It never backtracks, and can be interrupted.
#pragma once

#include <absl/functional/function_ref.h>
#include <re2/re2.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/expression/functions/regex_tree.h"

namespace spillway::sql {

class RegexDissector {
 public:
  struct Span {
    size_t begin = 0;
    size_t end = 0;
  };
  using Groups = std::vector<std::optional<Span>>;  // By number. Empty for one that took no part.

  RegexDissector(std::span<const RegexToken> tokens, const RE2::Options& options);

  size_t groups() const { return tree_.groups; }
  bool is_lazy() const { return tree_.root.greed == Greed::lazy; }
  // The end of the shortest match that begins where this one does.
  size_t shortest_end(std::string_view text, Span match);
  Groups groups_of(std::string_view text, Span match);

 private:
  using StateId = uint32_t;
  enum Direction { forwards, backwards };

  struct State {
    const RegexNode* test = nullptr;  // A character or an anchor, which leads to the next state.
    std::array<std::vector<StateId>, 2> neighbours;  // By Direction. These take no text.
    uint64_t reached_in = 0;                         // The latest step that reached it.
  };

  // The states of a node are numbered in a row, from its entry to its exit. Those of a repetition are copies
  // of its child, with a joint before, between and after them.
  struct Part {
    StateId joint(size_t copies_before) const {
      return entry + copies_before * (children[0].exit - children[0].entry + 2);
    }

    const RegexNode* node;
    StateId entry;
    StateId exit = 0;
    std::vector<Part> children = {};
  };

  struct Character {
    std::unique_ptr<RE2> expression;
    std::array<std::optional<bool>, 128> ascii;
  };

  const Part& begin_text(std::string_view text);
  Part build(const RegexNode& node);
  void build_copies(Part& repetition);
  StateId add_state();
  void link(StateId from, StateId to);

  // The test that leads on from a state, if any, and where it leads.
  std::pair<const RegexNode*, StateId> test_after(StateId state, Direction direction) const;
  bool passes(const RegexNode& test, std::string_view character);
  void follow_links(StateId first, StateId last, Direction direction, size_t position);
  void activate(StateId state);
  bool is_active(StateId state) const { return states_[state].reached_in == step_; }
  // Runs the states from `first` to `last` from one end of the span, while `visit` returns true.
  void walk(StateId first, StateId last, Direction direction, Span span,
            absl::FunctionRef<bool(size_t)> visit);
  // For each position in the span: whether those states match from there to its end.
  std::vector<bool> starts_of(StateId first, StateId last, Span span);
  // The position that the greed prefers, among those at which a walk through the part fits.
  std::optional<size_t> choose(const Part& part, Greed greed, Span span,
                               absl::FunctionRef<bool(size_t)> fits);
  bool covers(const Part& part, Span span);

  void dissect(const Part& part, Span span, Groups& groups);
  void dissect_sequence(const Part& part, Span span, Groups& groups);
  std::optional<Span> last_required_turn(const Part& repetition, Span span);
  std::optional<Span> last_optional_turn(const Part& repetition, Span span);
  std::optional<size_t> last_active_joint(const Part& repetition, size_t highest) const;

  const RegexTree tree_;
  const RE2::Options options_;
  std::vector<Character> characters_;
  std::vector<State> states_;
  std::optional<Part> whole_;  // Built when it is first needed.
  std::string_view text_;
  std::vector<StateId> active_;
  std::vector<StateId> formerly_active_;
  uint64_t step_ = 0;
};

}  // namespace spillway::sql
