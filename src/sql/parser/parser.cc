#include "sql/parser/parser.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <future>

#include "base/check.h"
#include "sql/parser/nesting.h"
#include "sql/parser/nodes.h"
#include "sql/types/error.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

// In units of nesting_bound: what the libraries can do on a task's stack, and on a thread's.
constexpr size_t kNestingForTask = 48;
constexpr size_t kNestingForThread = 1000;

// A tree takes about a hundred times the room of its text.
constexpr size_t kMostStatementBytes = size_t{16} << 20;

[[noreturn]] void too_deep() {
  SqlError error(sqlstate::kStatementTooComplex, "stack depth limit exceeded");
  error.detail = fmt::format("A statement may be nested {} levels deep.", kMaxTreeDepth);
  throw error;
}

// libpg_query drops the SQLSTATE, so the few that are not syntax errors are told by their words.
SqlState state_of(std::string_view message) {
  message = message.substr(0, message.find(" at or near "));
  const auto mentions = [&](std::string_view words) { return message.find(words) != std::string_view::npos; };
  if (mentions("not yet implemented") || mentions("not supported") || mentions("no longer supported")) {
    return sqlstate::kFeatureNotSupported;
  }
  if (mentions("invalid byte sequence")) return sqlstate::kCharacterNotInRepertoire;
  if (mentions("precision for type float")) return sqlstate::kInvalidParameterValue;
  return mentions("memory exhausted") ? sqlstate::kStatementTooComplex : sqlstate::kSyntaxError;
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
  ProtobufCAllocator allocator{.alloc = [](void* owner, size_t bytes) -> void* {
                                 return bytes > kMaxValueBytes ? nullptr
                                                               : static_cast<Arena*>(owner)->allocate(bytes);
                               },
                               .free = [](void*, void*) {},
                               .allocator_data = &arena};
  const PgQuery__ParseResult* tree = pg_query__parse_result__unpack(
      &allocator, result.parse_tree.len, reinterpret_cast<const uint8_t*>(result.parse_tree.data));
  if (tree == nullptr) fail(sqlstate::kProgramLimitExceeded, "statement is too large");
  for (const PgQuery__RawStmt* statement : std::span(tree->stmts, tree->n_stmts)) {
    check_depth(*statement->stmt, kMaxTreeDepth);
  }
  return *tree;
}

}  // namespace

ParseTree::ParseTree(std::string_view text) {
  if (text.size() > kMostStatementBytes) {
    fail(sqlstate::kProgramLimitExceeded, "statement is longer than {} bytes", kMostStatementBytes);
  }
  check_utf8(text);
  const size_t nesting = nesting_bound(text, kNestingForThread);
  if (nesting >= kNestingForThread) too_deep();

  char* terminated = arena_.allocate(text.size() + 1);
  *std::ranges::copy(text, terminated).out = '\0';
  const auto parse_text = [&] { return &parse(terminated, arena_); };
  const PgQuery__ParseResult* tree =
      nesting <= kNestingForTask ? parse_text() : std::async(std::launch::async, parse_text).get();

  for (const PgQuery__RawStmt* statement : std::span(tree->stmts, tree->n_stmts)) {
    const size_t bytes = statement->stmt_len > 0 ? statement->stmt_len : std::string_view::npos;
    statements_.push_back(
        {statement->stmt,
         trimmed(std::string_view(terminated, text.size()).substr(statement->stmt_location, bytes))});
  }
}

std::string deparse_expression(const Node& expression) {
  constexpr std::string_view kPrefix = "SELECT ";
  // The library deparses only whole statements, so the expression is grafted into one.
  Arena arena;
  const PgQuery__ParseResult& tree = parse("SELECT 1", arena);
  tree.stmts[0]->stmt->select_stmt->target_list[0]->res_target->val = const_cast<Node*>(&expression);
  std::string packed(pg_query__parse_result__get_packed_size(&tree), '\0');
  pg_query__parse_result__pack(&tree, reinterpret_cast<uint8_t*>(packed.data()));

  const auto deparse = [&] { return pg_query_deparse_protobuf({packed.size(), packed.data()}); };
  const PgQueryDeparseResult result = std::async(std::launch::async, deparse).get();
  const absl::Cleanup free_result = [&] { pg_query_free_deparse_result(result); };
  if (result.error != nullptr)
    unsupported(fmt::format("storing this expression ({})", result.error->message));
  return result.query + kPrefix.size();
}

}  // namespace spillway::sql
