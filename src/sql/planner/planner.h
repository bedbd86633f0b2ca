// Planner is what all parts of one statement share while it is being planned: the schema, the
// binder, the slots of the frame, and the Plan that they add to.
#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/executor/plan.h"
#include "sql/expression/binding/binder.h"
#include "sql/types/enumeration.h"

namespace spillway::sql {

class Estimator;
class Names;
class SubqueryLookahead;
enum class RequirementId : uint32_t;
struct NamedValue;
struct CommonQuery;
struct SystemRelation;
struct TriggerFiring;
class Variables;
struct ViewUses;

// A query around the one that is being planned.
struct EnclosingQuery {
  const Names* names;
  bool is_lateral = false;  // Then the names are those to the left of an item in its FROM.
  // What the subquery uses of this query and those around it, and the slots in which it finds those values.
  std::vector<const Expression*> arguments = {};
  std::vector<Slot> argument_slots = {};
  bool has_volatile_subquery = false;
  Scope* clause = nullptr;  // In which the subquery stands, while that is being bound.
};

// An entry of WITH, as the queries that may read it see it.
struct CommonTableName {
  // An entry of WITH RECURSIVE can be named before it is complete.
  enum class Stage : uint8_t { not_begun, not_recursive, in_seed, in_step, complete };

  std::string_view name;
  Stage stage = Stage::not_begun;
  ResultColumns columns = {};
  Slot handle = 0;
  size_t level = 0;     // How many queries enclose the one that it belongs to.
  bool varies = false;  // Whether its rows may differ from one start of that query to the next.
  size_t reads = 0;
  std::shared_ptr<CommonQuery> query = {};  // Once it is complete (with.h).
};

// Which view's query is being planned (views.h).
struct ViewContext {
  const StoredView* view = nullptr;    // Null for the statement's own text, and for a view of the system's.
  const ViewContext* outer = nullptr;  // That of the text that reads the view.
  ViewUses* uses = nullptr;            // Only for the query of a view that is being defined or printed.
};

class Planner final : public EnumCatalog, public RowTypes {
 public:
  // With `run` it makes a variant for that run (plan_variants.h).
  Planner(Plan& plan, ParameterTypes& parameters, RunContext* run = nullptr);
  ~Planner() override;

  Plan& plan() const { return plan_; }
  const Schema& schema() const { return *plan_.schema; }
  Arena& arena() { return plan_.arena; }
  Binder& binder() { return binder_; }
  ParameterTypes& parameters() { return parameters_; }
  Estimator& estimator() { return *estimator_; }
  bool has_guessed() const;
  SubqueryLookahead& subquery_lookahead() { return *subquery_lookahead_; }

  // Comparing the ways to plan a subquery multiplies with each level. Once the effort is spent, one is tried.
  void spend_effort() { ++effort_; }
  bool has_effort_left() const { return effort_ < 2000; }

  // A table, a view or a sequence. Fails with 42P01 if there is none.
  const Object& find_relation(const ast::ObjectName& name) const;
  Definition enum_of(Type type) const override;
  // A text keeps the value that it has in the plan's `enum_literals`, and is otherwise added to them.
  const EnumLabel* find_literal(Type type, std::string_view text) const override;
  std::vector<CompositeField> row_fields(Type type) const override;
  // These are in row_types.cc.
  std::vector<CompositeField> written_fields(Type type) const override;
  void note_selection(const ast::FieldSelect& selection, Type type, size_t position) override;
  // Rounds and checks those that are not NULL, unless they have the domain already, or it is zero.
  const Expression* constrain_elements(const Expression* array, uint32_t domain);
  const Expression* domain_check(Type type, uint32_t domain) override;
  Type parent_row_type(Type type) const override;
  void note_built_row(const Expression& source, Type type) override;
  // The named row types whose fields a text counts on (ddl/relation_rows.h), by the view that has the text.
  using FixedRows = std::set<std::pair<const StoredView*, ObjectId>>;
  const FixedRows& fixed_rows() const { return fixed_rows_; }
  void note_short_row(uint32_t offset, size_t missing) override;
  void note_longer_literal(uint32_t offset, std::string_view text) override;
  // See StoredView::has_standard_rows.
  bool has_standard_rows() const;
  // Null unless the statement stands in a function.
  Variables* variables() const { return variables_; }
  void set_variables(Variables* variables) { variables_ = variables; }
  // Null unless that function is a trigger's.
  const TriggerFiring* firing() const { return firing_; }
  void set_firing(const TriggerFiring* firing) { firing_ = firing; }
  void set_refreshed_view(ObjectId view) { refreshed_view_ = view; }
  // A materialized one that the statement reads, or null.
  const Table* unpopulated_view() const { return unpopulated_view_; }
  NamedType find_type(const ast::TypeName& written);
  // Null unless the name stands in the query of a stored view.
  const RelationBinding* binding_of(const ast::ObjectName& name) const;
  ViewContext& view_context() { return view_context_; }

  // Finds the table, or fails with 42P01, and has it locked whenever the plan runs.
  const Table& use_table(const ast::ObjectName& name);
  void use_table(const Table& table);
  // Null unless the name means a relation of pg_catalog or information_schema.
  const SystemRelation* find_system_relation(const ast::ObjectName& name) const;
  void note_catalog_read();

  // These note what the user needs in order to run the plan. Within a view, its owner needs it.
  RequirementId require(const Object& object, Privileges privilege,
                        Requirement::Columns by = Requirement::Columns::none);
  // The columns are given by position. Without any, the privilege on any column will do.
  bool is_replica() const { return plan_.search_path.is_replica(); }
  void require_on_columns(const Table& table, Privileges privilege, std::span<const size_t> columns);
  void require_column(RequirementId requirement, int16_t number);
  void require_usage_of(std::string_view name_space) const;
  // For a default, a check or the like, which it returns.
  const Expression* note_stored_code(const Expression* code);
  // For a column that the statement names. It also marks it as used.
  void note_read(const NamedValue& column);
  // The relation of that reading has taken all slots from `first` on.
  void note_slots_of(RequirementId reading, Slot first);
  // For FOR UPDATE of the table in that slot, and of the views through which it is read.
  void require_update_of(Slot slot);

  // For FOR UPDATE.
  void lock_rows_of(const Table& table);
  size_t row_locks() const { return row_locks_; }

  // The first of `count` consecutive slots.
  Slot add_slots(size_t count);
  // A scan decodes only the columns that are used.
  void mark_used(const Expression& expression);
  void mark_used(Slot slot);
  bool is_used(Slot slot) const { return slot < uses_.size() && uses_[slot] > 0; }
  // How often any of these slots has been marked.
  size_t count_uses(Slot first, size_t slots) const;
  void forget_uses(Slot first, size_t slots);
  // Undoes one mark_used().
  void drop_use(Slot slot);
  // For binding values that their readers will mark.
  void without_marking(absl::FunctionRef<void()> bind);

  // For each value that is bound. Null is allowed.
  void note_if_volatile(const Expression* value);
  // It grows with each volatile value and each FOR UPDATE.
  size_t side_effects() const { return volatile_values_ + row_locks_; }
  // For one that has become a join.
  void forget_subquery(const Subquery& subquery);

  // The expression with its constant parts computed. Null stays null.
  const Expression* fold(const Expression* expression);
  // Null if there are none.
  const Expression* all_of(Expressions conditions);

  // For each key of GROUP BY, ORDER BY or a window. Fails if it is volatile, and the statement's text no
  // longer shows which expressions repeat it.
  void note_key(const Expression& key) const;

  // Has this place prefetched, as far as it is known from the parameters alone.
  bool hint(const KeyHint& place);  // True if the whole key will be fetched.
  void hint_call(const StoredFunction& function, Expressions inputs);

  // Outermost first.
  std::vector<EnclosingQuery>& enclosing_queries() { return enclosing_queries_; }
  // Whether what is planned now may depend on the row of an outer query, or on the round of a recursion.
  bool may_vary() const;
  // Has each subquery from that level inward take the value as an argument, so that it is known to depend on
  // it. Returns the column in which the innermost finds it.
  const Expression* pass_inward(const Expression* value, std::string_view name, size_t level);

  // Those that may be named here. A later one hides an earlier one.
  std::vector<CommonTableName>& common_tables() { return common_tables_; }

 private:
  bool hint_parameters_of(const Expression& value);  // False if it has none.
  struct Reading {
    RequirementId requirement;
    Slot first;
    Slot end;
  };

  Plan& plan_;
  ParameterTypes& parameters_;
  Binder binder_;
  ViewContext view_context_;
  FixedRows fixed_rows_;
  Variables* variables_ = nullptr;
  const TriggerFiring* firing_ = nullptr;
  ObjectId refreshed_view_{};
  const Table* unpopulated_view_ = nullptr;
  size_t row_locks_ = 0;
  std::vector<Reading> readings_;
  size_t volatile_values_ = 0;
  size_t effort_ = 0;
  std::vector<size_t> uses_;
  std::vector<EnclosingQuery> enclosing_queries_;
  std::vector<CommonTableName> common_tables_;
  std::unique_ptr<Estimator> estimator_;
  std::unique_ptr<SubqueryLookahead> subquery_lookahead_;
};

// Whether computing it once more, and early, changes nothing: it runs no subquery and draws no number.
inline bool is_safe_to_look_ahead(const Expression& value) {
  return !value.depends_on.is_volatile && !value.depends_on.statement;
}

[[noreturn]] void fail_undefined_table(const ast::ObjectName& name);
[[noreturn]] void fail_damaged(const StoredView& view);

// Planning compares the entries of a list with one another, which takes quadratic time.
inline void limit_list(size_t entries, std::string_view list) {
  constexpr size_t most = 1664;
  if (entries > most) fail(sqlstate::too_many_columns, "{} can have at most {} entries", list, most);
}

}  // namespace spillway::sql
