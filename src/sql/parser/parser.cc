#include "sql/parser/parser.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <future>

#include "base/units.h"
#include "sql/parser/lexer.h"
#include "sql/parser/messages.h"
#include "sql/parser/nesting.h"
#include "sql/parser/nodes.h"
#include "sql/types/error.h"
#include "sql/types/memory_charge.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

// In units of nesting_bound: what the libraries can do on a task's stack, and on a thread's.
constexpr size_t nesting_for_task = 48;
constexpr size_t nesting_for_thread = 1000;

constexpr size_t max_statement_bytes = 16 * MiB;

// libpg_query builds two trees of its own, from memory that we cannot watch.
MemoryShare charge_for_library(std::string_view text) {
  constexpr size_t uncharged_text_bytes = 4 * KiB;
  constexpr size_t bytes_per_token = 128;
  constexpr size_t copies_of_text = 4;
  if (text.size() <= uncharged_text_bytes) return {};
  size_t tokens = 0;
  for (Lexer lexer(text); lexer.next().kind != TokenKind::end;) ++tokens;
  return charge_memory(tokens * bytes_per_token + copies_of_text * text.size());
}

[[noreturn]] void too_deep() {
  SqlError error(sqlstate::statement_too_complex, "stack depth limit exceeded");
  error.detail = fmt::format("A statement may be nested {} levels deep.", max_tree_depth);
  throw error;
}

// libpg_query drops the SQLSTATE, so the few that are not syntax errors are told by their words.
SqlState state_of(std::string_view message) {
  message = message.substr(0, message.find(" at or near "));
  const auto mentions = [&](std::string_view words) { return message.find(words) != std::string_view::npos; };
  if (mentions("not yet implemented") || mentions("not supported") || mentions("no longer supported")) {
    return sqlstate::feature_not_supported;
  }
  if (mentions("invalid byte sequence")) return sqlstate::character_not_in_repertoire;
  if (mentions("precision for type float")) return sqlstate::invalid_parameter_value;
  return mentions("memory exhausted") ? sqlstate::statement_too_complex : sqlstate::syntax_error;
}

void check_depth(const Node& node, int levels_left) {
  if (levels_left == 0) too_deep();
  walk(node, [&](const Node& visited) {
    if (&visited != &node) check_depth(visited, levels_left - 1);
    return &visited == &node;
  });
}

const PgQuery__ParseResult& parse(const char* text, Arena& arena) {
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(text);
  const absl::Cleanup free_result = [&] { pg_query_free_protobuf_parse_result(result); };
  if (result.error != nullptr) {
    SqlError error(state_of(result.error->message), result.error->message);
    error.position = result.error->cursorpos;
    throw error;
  }
  const auto* tree = reinterpret_cast<const PgQuery__ParseResult*>(
      unpack(pg_query__parse_result__descriptor, {result.parse_tree.data, result.parse_tree.len}, arena));
  for (const PgQuery__RawStmt* statement : std::span(tree->stmts, tree->n_stmts)) {
    check_depth(*statement->stmt, max_tree_depth);
  }
  return *tree;
}

}  // namespace

ParseTree::ParseTree(std::string_view text) {
  if (text.size() > max_statement_bytes) {
    fail(sqlstate::program_limit_exceeded, "statement is longer than {} bytes", max_statement_bytes);
  }
  check_utf8(text);
  const size_t nesting = nesting_bound(text, nesting_for_thread);
  if (nesting >= nesting_for_thread) too_deep();

  const MemoryShare library_memory = charge_for_library(text);
  char* terminated = arena_.allocate(text.size() + 1);
  *std::ranges::copy(text, terminated).out = '\0';
  const auto parse_text = [&] { return &parse(terminated, arena_); };
  const PgQuery__ParseResult* tree =
      nesting <= nesting_for_task ? parse_text() : std::async(std::launch::async, parse_text).get();

  for (const PgQuery__RawStmt* statement : std::span(tree->stmts, tree->n_stmts)) {
    const size_t bytes = statement->stmt_len > 0 ? statement->stmt_len : std::string_view::npos;
    statements_.push_back(
        {statement->stmt,
         trimmed(std::string_view(terminated, text.size()).substr(statement->stmt_location, bytes))});
  }
}

}  // namespace spillway::sql
