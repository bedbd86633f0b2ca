// Transformer turns libpg_query's tree into ours, and is the one place that refuses what ours has no place
// for, with 0A000 and the feature's name. To add a feature, give it a member or a kind in sql/parser/ast, and
// replace its refusal here.
//   XF1. It drops nothing that could change what a statement does: each part is either kept or refused.
//   XF2. What it makes lies in its arena, and refers to nothing in the library's tree.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <type_traits>

#include "sql/parser/ast/functions.h"
#include "sql/parser/ast/statements.h"
#include "sql/parser/transformer/raw_tree.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

class Transformer {
 public:
  // `view_query` gives the text of the query, if the statement is a CREATE VIEW.
  Transformer(Arena& arena, absl::FunctionRef<std::string_view()> view_query, bool is_stored_text)
      : arena_(arena), view_query_(view_query), is_stored_text_(is_stored_text) {}

  // A RefusedStmt if any part of it is refused.
  ast::Stmt statement_or_refusal(const RawNode& node);

 private:
  // transformer.cc
  std::string_view text(std::string_view raw) { return raw.empty() ? "" : arena_.copy(raw); }
  ast::Identifiers identifiers(RawNodes list);
  ast::ObjectName object_name(RawNodes parts);
  ast::ObjectName table_name(const PgQuery__RangeVar& table);
  ast::ObjectName new_relation_name(const PgQuery__RangeVar& relation);
  static std::optional<ast::OnCommit> on_commit(PgQuery__OnCommitAction action);
  ast::TypeName type_name(const PgQuery__TypeName& type);
  ast::List<ast::ObjectName> table_names(RawNodes list);
  ast::List<ast::Option> options(RawNodes list);
  std::string_view constant_text(const RawNode& node);

  // expressions.cc
  ast::Expr expression(const RawNode& node);
  const ast::Expr* child(const RawNode* node);  // Null stays null.
  ast::Exprs expressions(RawNodes list);
  ast::Expr literal(const PgQuery__AConst& constant);
  ast::Expr column(const PgQuery__ColumnRef& reference);
  ast::Expr indirection(const PgQuery__AIndirection& path);
  ast::Expr connective(const PgQuery__BoolExpr& raw);
  ast::Expr truth_test(const PgQuery__BooleanTest& test);
  ast::Expr operation(const PgQuery__AExpr& raw);
  ast::Expr case_expression(const PgQuery__CaseExpr& choice);
  ast::Expr call(const PgQuery__FuncCall& raw);
  ast::Expr keyword_function(const PgQuery__SQLValueFunction& function);
  ast::Expr subquery(const PgQuery__SubLink& link);
  ast::List<ast::SortItem> sort_items(RawNodes list);
  std::string_view operator_symbol(RawNodes name);

  // windows.cc
  const ast::WindowSpec* window(const PgQuery__WindowDef* raw);  // Null stays null.
  ast::WindowSpec define_window(const PgQuery__WindowDef& raw);
  void name_windows(RawNodes definitions);
  const ast::WindowSpec& window_named(std::string_view name) const;

  // queries.cc
  ast::Stmt data_statement(const RawNode& node, std::string_view refusal);
  const ast::SelectStmt* select(const PgQuery__SelectStmt& raw);
  void add_simple_select(const PgQuery__SelectStmt& raw, ast::SelectStmt& made);
  ast::LockingClause locking(const PgQuery__LockingClause& clause);
  const ast::WithClause* with(const PgQuery__WithClause* clause);
  ast::List<ast::SelectItem> select_items(RawNodes list);
  ast::List<ast::FromItem> from_items(RawNodes list);
  ast::FromItem from_item(const RawNode& node);
  ast::FromItem join(const PgQuery__JoinExpr& raw);
  ast::TableRef table_reference(const PgQuery__RangeVar& table);
  ast::Alias alias(const PgQuery__Alias* raw);
  ast::InsertStmt insert(const PgQuery__InsertStmt& raw);
  ast::MergeAction merge_action(const PgQuery__MergeWhenClause& raw);
  const ast::OnConflictClause* on_conflict(const PgQuery__OnConflictClause* clause);
  ast::List<ast::SetItem> set_items(RawNodes list);
  std::string_view inserted_column(const PgQuery__ResTarget& target);

  // grouping_sets.cc
  void add_group_by(const PgQuery__SelectStmt& raw, ast::SelectStmt& made);

  // definitions.cc
  ast::CreateTableStmt create_table(const PgQuery__CreateStmt& raw);
  ast::PartitionKeyDef partition_key(const PgQuery__PartitionSpec& raw);
  ast::PartitionClause partition_clause(const PgQuery__RangeVar& relation,
                                        const PgQuery__PartitionBoundSpec* bound);
  ast::ColumnDef column_definition(const PgQuery__ColumnDef& raw);
  ast::ColumnDef with_clauses(ast::ColumnDef made, RawNodes clauses);
  ast::ConstraintDef constraint(const PgQuery__Constraint& raw, std::string_view beside_column = {});
  ast::Expr index_key(const PgQuery__IndexElem& element);
  ast::CreateIndexStmt create_index(const PgQuery__IndexStmt& raw);
  ast::Stmt alter_table(const PgQuery__AlterTableStmt& raw);
  ast::AlterAction alter_action(const PgQuery__AlterTableCmd& command);
  ast::IdentityDef identity(const PgQuery__Constraint& raw);
  ast::SetIdentity set_identity(std::string_view column, RawNodes list);

  // objects.cc
  ast::Stmt object_statement(const RawNode& node);
  ast::Stmt type_statement(const RawNode& node);
  ast::Stmt rename(const PgQuery__RenameStmt& raw);
  ast::DropStmt drop(const PgQuery__DropStmt& raw);
  ast::Stmt reindex(const PgQuery__ReindexStmt& raw);
  ast::RuleStmt create_rule(const PgQuery__RuleStmt& raw);
  ast::CreateViewStmt create_view(const PgQuery__ViewStmt& raw);
  ast::CreateTableAsStmt create_table_as(const PgQuery__IntoClause& into, const RawNode& query,
                                         bool if_not_exists);
  ast::CommentStmt comment(const PgQuery__CommentStmt& raw);
  ast::ObjectName any_name(const RawNode& node);
  // Refuses any other kind of object, as that `verb` and `rest` around it.
  static ast::ObjectType object_type(PgQuery__ObjectType type, std::string_view verb,
                                     std::string_view rest = {});

  // privileges.cc
  ast::Stmt rights_statement(const RawNode& node);
  ast::GrantRoleStmt grant_role(const PgQuery__GrantRoleStmt& raw);
  ast::GrantStmt grant(const PgQuery__GrantStmt& raw);
  std::string_view role_name(const PgQuery__RoleSpec* role);  // Empty for null.

  // functions.cc. The first two give nothing for a statement of another kind.
  std::optional<ast::SubscriptionStmt> subscription_statement(const RawNode& node);
  std::optional<ast::PublicationStmt> publication_statement(const RawNode& node);
  std::optional<ast::Stmt> function_statement(const RawNode& node);
  std::optional<ast::AlterTriggerStmt> trigger_change(const RawNode& node);
  ast::CreateFunctionStmt create_function(const PgQuery__CreateFunctionStmt& raw);
  ast::CreateAggregateStmt create_aggregate(const PgQuery__DefineStmt& raw);
  ast::CreateTriggerStmt create_trigger(const PgQuery__CreateTrigStmt& raw);
  ast::ObjectName function_name(const PgQuery__ObjectWithArgs& raw);
  ast::List<ast::ParameterDef> parameters(RawNodes list);
  ast::TypeSource type_source(const PgQuery__TypeName& raw);
  ast::FunctionOptions function_options(RawNodes list);

  // statements.cc
  ast::Stmt statement(const RawNode& node);
  ast::CopyStmt copy(const PgQuery__CopyStmt& raw);
  ast::TransactionStmt transaction(const PgQuery__TransactionStmt& raw);
  ast::DeclareStmt declare(const PgQuery__DeclareCursorStmt& raw);
  ast::FetchStmt fetch(const PgQuery__FetchStmt& raw);
  ast::SetStmt set(const PgQuery__VariableSetStmt& raw);
  ast::VacuumStmt vacuum(const PgQuery__VacuumStmt& raw);

  // The node of type `Sum` that holds `content`.
  template <typename Sum, typename Kind>
  Sum make(const Kind& content) {
    return Sum{{arena_.make(content)}};
  }

  // What `transform` makes of each node.
  template <typename Transform, typename Item = std::invoke_result_t<Transform, const RawNode&>>
  ast::List<Item> each(RawNodes list, Transform transform) {
    static_assert(std::is_trivially_destructible_v<Item> && alignof(Item) <= BumpAllocator::alignment);
    if (list.empty()) return {};
    Item* items = reinterpret_cast<Item*>(arena_.allocate(list.size() * sizeof(Item)));
    for (size_t i = 0; i < list.size(); ++i) {
      check_for_interrupts();
      std::construct_at(items + i, transform(*list[i]));
    }
    return {items, list.size()};
  }

  Arena& arena_;
  absl::FunctionRef<std::string_view()> view_query_;
  bool is_stored_text_;
  const PgQuery__IntoClause* into_ = nullptr;                  // The one that has been taken care of.
  std::map<std::string_view, ast::WindowSpec> named_windows_;  // Of the innermost SELECT.
};

inline bool is_descending(PgQuery__SortByDir direction) {
  return direction == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
}

inline bool has_nulls_first(PgQuery__SortByDir direction, PgQuery__SortByNulls nulls) {
  if (nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT) return is_descending(direction);
  return nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
}

}  // namespace spillway::sql
