// The structure of a regular expression, and which of its parts take as much of a text as they can. The rules
// are those of PostgreSQL's manual, section 9.7.3.5.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/expression/functions/regex_translation.h"

namespace spillway::sql {

struct RegexNode {
  enum class Kind { character, text_begin, text_end, word_edge, sequence, alternatives, repetition, group };

  Kind kind;
  std::vector<RegexNode> children = {};
  size_t number = 0;  // Of a group, or a character's place in RegexTree::characters.
  Quantifier quantifier = {};
  Greed greed = Greed::none;
  bool has_mixed_greed = false;
  bool has_groups = false;
};

struct RegexTree {
  RegexNode root;
  std::vector<std::string> characters;  // Each is a pattern for RE2 that matches one character.
  size_t groups = 0;
};

// RE2 must have accepted the pattern that the tokens spell.
RegexTree parse_regex(std::span<const RegexToken> tokens);

// For each level of a recursion over a tree.
void check_regex_depth();

}  // namespace spillway::sql
