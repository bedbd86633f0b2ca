#include "sql/executor/statement_kind.h"

#include <array>
#include <utility>

#include "io/tasks/preemption.h"
#include "sql/parser/lexer.h"

namespace spillway::sql {
namespace {

StatementKind kind_of_verb(const Token& first) {
  using enum StatementKind;
  static constexpr auto verbs =
      std::to_array<std::pair<std::string_view, StatementKind>>({{"abort", rollback},
                                                                 {"begin", begin},
                                                                 {"close", housekeeping},
                                                                 {"commit", commit},
                                                                 {"deallocate", housekeeping},
                                                                 {"discard", setup},
                                                                 {"end", commit},
                                                                 {"listen", setup},
                                                                 {"prepare", setup},
                                                                 {"release", housekeeping},
                                                                 {"reset", housekeeping},
                                                                 {"rollback", rollback},
                                                                 {"savepoint", housekeeping},
                                                                 {"set", housekeeping},
                                                                 {"start", begin},
                                                                 {"unlisten", housekeeping}});
  for (const auto& [verb, kind] : verbs) {
    if (first.is(verb)) return kind;
  }
  return first.kind == TokenKind::end ? housekeeping : work;
}

Token first_word_of_statement(Lexer& lexer) {
  Token first = lexer.next();
  while (first.is(';')) first = lexer.next();
  return first;
}

}  // namespace

StatementKind kind_of_statement(std::string_view text) {
  const auto unchecked = io::InterruptScope::uninterruptible();
  Lexer lexer(text);
  const Token first = first_word_of_statement(lexer);
  return first.is("set") && lexer.next().is("constraints") ? StatementKind::setup : kind_of_verb(first);
}

std::optional<bool> leaves_block_open(std::string_view text) {
  const auto unchecked = io::InterruptScope::uninterruptible();
  Lexer lexer(text);
  std::optional<bool> is_open;
  for (Token token; (token = first_word_of_statement(lexer)).kind != TokenKind::end;) {
    const StatementKind kind = kind_of_verb(token);
    bool goes_on = false;  // ROLLBACK TO, or AND CHAIN.
    for (Token previous; token.kind != TokenKind::end && !token.is(';');
         previous = std::exchange(token, lexer.next())) {
      goes_on |= token.is("to") || (token.is("chain") && previous.is("and"));
    }
    if (kind == StatementKind::begin) is_open = true;
    if ((kind == StatementKind::commit || kind == StatementKind::rollback) && !goes_on) is_open = false;
  }
  return is_open;
}

}  // namespace spillway::sql
