// Planning the query of a view (catalog/stored_view.h) as part of a statement that reads it.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "sql/catalog/user_type.h"
#include "sql/planner/names.h"
#include "sql/planner/select.h"

namespace spillway::sql {

// The tree must be that of one query.
const ast::SelectStmt& select_in(const ParseTree& tree);

// While it lives, the planner is inside a view, whose text sees none of the reader's names.
class ViewScope {
 public:
  // The view is locked whenever the plan runs.
  ViewScope(Planner& planner, const StoredView& view);
  // For a view of the system's.
  ViewScope(Planner& planner, std::string_view query) : ViewScope(planner, query, nullptr) {}
  ViewScope(const ViewScope&) = delete;
  ViewScope& operator=(const ViewScope&) = delete;
  ~ViewScope();

  const ast::SelectStmt& query() const { return select_in(tree_); }

 private:
  ViewScope(Planner& planner, std::string_view query, const StoredView* view);

  Planner& planner_;
  const ParseTree tree_;
  const ViewContext outer_;
  std::vector<EnclosingQuery> enclosing_queries_;
  std::vector<CommonTableName> common_tables_;
  SearchPath search_path_;
  const size_t time_literals_ = planner_.binder().time_literals().size();
  const size_t name_literals_ = planner_.binder().name_literals().size();
};

// Whether a stored query that failed to bind is itself to blame, as opposed to a cancel or a lack of memory.
bool is_fault_of_query(const SqlError& error);

// The columns of a relation as the view's query knows them: under their old names, and without later ones.
// One that has been dropped keeps its place, and has no value.
NamedValues as_bound(const NamedValues& columns, const RelationBinding& binding);

// What the query of a view uses, when it is defined or printed. The planner notes it.
struct ViewUses {
  struct Mention {
    RelationBinding binding;
    NamedValues columns;
  };

  struct Star {
    std::vector<std::string> tables;
    std::string select_list;    // Empty if it cannot be written out.
    bool is_selection = false;  // As in (t).*
  };

  struct CallInFrom {
    bool has_alias = false;
    std::vector<Type> types;  // As in TableFunction.
    std::string name;
  };

  struct Call {
    std::vector<std::optional<DeclaredType>> conversions;  // For each argument, as they are written.
    size_t spread = 0;  // How many of the last ones make up a variadic parameter.
  };

  void note_star(const ast::Star& star, const Names& names);
  // For an entry of a select list that is (t).*
  void note_star(const ast::SelectItem& entry, std::string_view table, const Names& names);
  void note_relation(const ast::TableRef& reference, ObjectId relation, std::string_view schema,
                     const NamedValues& columns);
  void note_literals_in(const ast::Expr& expression);

  // Then a whole row is bound as one of NULLs, so that only the columns which the query names count as used.
  bool blanks_whole_rows = false;

  std::vector<Mention> relations;
  std::vector<NameLiteral> sequence_literals;  // The binder does not see these as regclass.
  std::vector<TypeBinding> types;
  std::vector<ObjectId> keys;                             // The primary keys that its GROUP BY relies on.
  std::set<ObjectId> row_types;                           // Those whose fields it names or counts.
  std::set<std::pair<ObjectId, size_t>> selected_fields;  // Of those types, by position.
  // These are by offset.
  std::map<uint32_t, Star> stars;
  std::map<uint32_t, Call> stored_calls;
  std::map<uint32_t, CallInFrom> calls_in_from;
  std::map<uint32_t, std::string> builtin_calls;  // Those without a schema, and those of extensions.
  std::map<uint32_t, Type> expanded_rows;         // The entries of select lists that are (value).*
  std::map<uint32_t, size_t> short_rows;          // How many fields each ROW lacks.
  std::map<uint32_t, std::string> longer_literals;
  std::set<uint32_t> unexpanded_stars;           // If the view lacks standard rows.
  std::map<uint32_t, std::string> sole_columns;  // Likewise: the column that the name of a function means.
  std::map<uint32_t, std::string>
      implied_aliases;  // Of the entries of select lists that hold a changed name.
  // The present names, by the anchor's offset and the ordinal of each ast::FieldSelect.
  std::map<std::pair<uint32_t, int32_t>, std::string> renamed_fields;
  size_t changed_names = 0;  // It grows whenever a renamed field or a sole column is bound.
};

}  // namespace spillway::sql
