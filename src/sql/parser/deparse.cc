// libpg_query's deparser leaves out brackets that matter: (a OR b) IS NULL comes back as
// a OR b IS NULL. So its text is used only once it has been parsed back to the same tree.
#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <future>

#include "sql/parser/messages.h"
#include "sql/parser/nodes.h"
#include "sql/parser/parser.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr std::string_view select_keyword = "SELECT ";

Node*& only_output(const Node& select) { return select.select_stmt->target_list[0]->res_target->val; }

Node& copy_of(const Node& node, Arena& arena) {
  return *reinterpret_cast<Node*>(unpack(pg_query__node__descriptor, pack(node.base), arena));
}

// Equal for two trees if they differ at most in where their tokens stood.
std::string shape_of(const Node& node) {
  Arena arena;
  Node& copy = copy_of(node, arena);
  clear_locations(copy.base);
  return pack(copy.base);
}

Node* connective_of_one(PgQuery__BoolExprType kind, const Node& operand, Arena& arena) {
  PgQuery__BoolExpr connective = PG_QUERY__BOOL_EXPR__INIT;
  connective.boolop = kind;
  connective.n_args = 1;
  connective.args = arena.make(arena.make(operand));
  Node node = PG_QUERY__NODE__INIT;
  node.node_case = PG_QUERY__NODE__NODE_BOOL_EXPR;
  node.bool_expr = arena.make(connective);
  return arena.make(node);
}

// The deparser always brackets an OR inside an AND, and prints no keyword if each has one operand.
const Node& with_all_brackets(const Node& expression, Arena& arena) {
  Node& copy = copy_of(expression, arena);
  std::vector<Node*> operations;
  walk(copy, [&](const Node& node) {
    for (const std::string_view kind :
         {"AExpr", "BoolExpr", "NullTest", "BooleanTest", "FuncCall", "CollateClause"}) {
      if (kind_name(node) == kind) operations.push_back(const_cast<Node*>(&node));
    }
    return true;
  });
  for (Node* operation : operations) {
    const Node* inner = connective_of_one(PG_QUERY__BOOL_EXPR_TYPE__OR_EXPR, *operation, arena);
    *operation = *connective_of_one(PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR, *inner, arena);
  }
  return copy;
}

// The library takes only whole statements. Empty if it fails.
std::string deparse_as_select(const Node& expression) {
  const ParseTree host("SELECT 1");
  PgQuery__RawStmt statement = PG_QUERY__RAW_STMT__INIT;
  statement.stmt = const_cast<Node*>(host.statements()[0].node);
  only_output(*statement.stmt) = const_cast<Node*>(&expression);
  PgQuery__RawStmt* statements = &statement;
  PgQuery__ParseResult tree = PG_QUERY__PARSE_RESULT__INIT;
  tree.version = PG_VERSION_NUM;
  tree.n_stmts = 1;
  tree.stmts = &statements;

  std::string packed = pack(tree.base);
  const PgQueryDeparseResult result = pg_query_deparse_protobuf({packed.size(), packed.data()});
  const absl::Cleanup free_result = [&] { pg_query_free_deparse_result(result); };
  return result.error == nullptr ? result.query : "";
}

bool parses_to(std::string_view select, const Node& expression) try {
  const ParseTree tree(select);
  return !tree.statements().empty() &&
         shape_of(*only_output(*tree.statements()[0].node)) == shape_of(expression);
} catch (const SqlError&) {
  return false;
}

const Node& respelled(const Node& expression, const Respellings& respellings, Arena& arena) {
  const Node& copy = copy_of(expression, arena);
  walk(copy, [&](const Node& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_A_CONST ||
        node.a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL) {
      return true;
    }
    const auto found = respellings.find(node.a_const->location);
    if (found != respellings.end()) node.a_const->sval->sval = const_cast<char*>(found->second.c_str());
    return false;
  });
  return copy;
}

std::string deparse_faithfully(const Node& written, const Respellings& respellings) {
  Arena arena;
  const Node& expression = respelled(written, respellings, arena);
  for (const Node* spelling : {&expression, &with_all_brackets(expression, arena)}) {
    const std::string select = deparse_as_select(*spelling);
    if (parses_to(select, expression)) return select.substr(select_keyword.size());
  }
  unsupported("storing an expression of this form");
}

// The libraries cannot be interrupted, and take about a tenth of a second for this much.
void check_size_for_storing(const Node& expression) {
  constexpr size_t max_nodes = 20'000;
  constexpr size_t max_bytes = 1 * MiB;
  size_t nodes = 0;
  walk(expression, [&](const Node&) { return ++nodes <= max_nodes; });
  if (nodes > max_nodes || protobuf_c_message_get_packed_size(&expression.base) > max_bytes) {
    fail(sqlstate::program_limit_exceeded, "a stored expression can have at most {} parts and {} bytes",
         max_nodes, max_bytes);
  }
}

}  // namespace

// On a thread, because the library may need more stack than a task has.
std::string deparse_expression(const Node& expression, const Respellings& respellings) {
  check_size_for_storing(expression);
  return std::async(std::launch::async, deparse_faithfully, std::cref(expression), std::cref(respellings))
      .get();
}

}  // namespace spillway::sql
