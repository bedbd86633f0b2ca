#include "sql/planner/table_rules.h"

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/user_type.h"
#include "sql/executor/sequences.h"
#include "sql/expression/binding/builtin_names.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/parser/deparse.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/clause.h"
#include "sql/planner/indexes.h"
#include "sql/planner/inlined_calls.h"
#include "sql/planner/partitions.h"
#include "sql/planner/session_functions.h"
#include "sql/planner/triggers.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

class CheckClause : public Clause {
 public:
  using Clause::Clause;

  Variables* variables() const override { return nullptr; }
  // Only 0.3.0 stored such a star, and it was one value there. See deparse_expression().
  bool expands_when_compared(const ast::Star& star) override { return !star.is_stored; }

  PlannedSubquery subquery(const ast::SubqueryExpr& /*link*/) override {
    fail(sqlstate::feature_not_supported,
         "cannot use subquery in a check constraint, an index or a DEFAULT expression");
  }

  const Expression* qualified_column(const ast::ColumnRef& name) override {
    return column(name.table, name.column);
  }
  std::span<const Routine> system_routines(const ast::ObjectName& /*name*/) override { return {}; }

  // The expression runs with the rights of whoever writes a row, and its author may have had fewer.
  const Expression* function(std::string_view name, Expressions arguments) override {
    const std::optional<Routine> plain =
        name == "set_config"
            ? choose_routine(ExpressionKind::function, name, routines_named(plain_set_config_name), arguments)
            : std::nullopt;
    return plain ? make_call(ExpressionKind::function, *plain, arguments, planner_.binder())
                 : Clause::function(name, arguments);
  }
};

// A trigger guards itself against recursion with pg_trigger_depth(), which needs the session.
class WhenClause final : public CheckClause {
 public:
  using CheckClause::CheckClause;

  std::span<const Routine> system_routines(const ast::ObjectName& name) override {
    const Routine& depth = trigger_depth_routine();
    return {&depth, may_be_builtin(name) && name.name == depth.name ? 1U : 0U};
  }
};

class DefaultClause final : public CheckClause {
 public:
  using CheckClause::CheckClause;

  const Expression* column(std::string_view /*table*/, std::string_view /*name*/) override {
    fail(sqlstate::feature_not_supported, "cannot use column reference in DEFAULT expression");
  }
};

// The arguments are a condition, the domain's name, and that of the check unless it stands for NOT NULL.
Value require_for_domain(const Expression& node, EvaluationContext& context) {
  const Value verdict = node.argument(0).evaluate(context);
  if (verdict.is_null() || verdict.is_true()) return Value::of_bool(true);
  const std::string_view domain = node.argument(1).constant.bytes();
  const std::string_view check = node.argument(2).constant.bytes();
  if (check.empty()) fail(sqlstate::not_null_violation, "domain {} does not allow null values", domain);
  SqlError error(sqlstate::check_violation,
                 fmt::format(R"(value for domain {} violates check constraint "{}")", domain, check));
  error.constraint = check;
  throw error;
}

const UserType& domain_with_id(ObjectId id, const Planner& planner) {
  const auto* domain = planner.schema().find<UserType>(id);
  if (domain == nullptr) fail(sqlstate::undefined_object, "the domain of a column does not exist");
  return *domain;
}

// For text that is not that of a view which is being read or defined.
auto leave_view(Planner& planner) {
  return absl::Cleanup(
      [&planner, view = std::exchange(planner.view_context(), {})] { planner.view_context() = view; });
}

auto read_stored_text(Binder& binder) {
  binder.set_reads_stored_text(true);
  return absl::Cleanup([&binder] { binder.set_reads_stored_text(false); });
}

// The table's checks are not bound again for each partition.
std::vector<const Expression*> checks_of_partition(const Table& partition, const TableWriter& whole,
                                                   Planner& planner) {
  const std::vector<Check>& originals = whole.table().checks;
  std::vector<const Expression*> checks;
  for (const Check& check : partition.checks) {
    const auto original = std::ranges::find(originals, check.inherited_from, &Check::id);
    checks.push_back(original == originals.end() ? plan_check(check, partition, planner)
                                                 : whole.checks()[original - originals.begin()]);
  }
  std::ranges::copy(whole.checks().subspan(originals.size()), std::back_inserter(checks));
  return checks;
}

TableWriter::MisreadIndex plan_both_ways(const Table& table, const Index& index, Planner& planner) {
  TableWriter::MisreadIndex misread{.index = &index};
  const auto add = [&](const std::string& text) {
    if (text.empty()) return;
    const Expression* const as_defined = bind_over_row(StoredExpression(text).node(), table, planner);
    misread.parts.push_back({plan_index_expression(text, table, planner.plan()),
                             planner.fold(planner.note_stored_code(as_defined))});
  };
  add(index.predicate);
  for (const IndexColumn& part : index.columns) add(part.expression);
  planner.plan().calls_functions = true;
  return misread;
}

TableWriter writer_with(const Table& table, std::vector<const Expression*> checks, Planner& planner) {
  std::vector<IndexFormat> indexes;
  indexes.reserve(table.indexes.size());
  for (const Index& index : table.indexes) {
    indexes.push_back(use_index_format(table, index, planner.plan()));
    const Expression* check =
        table.is_partitioned() ? nullptr : plan_index_checks(table, index, planner.plan());
    if (check == nullptr) continue;
    checks.push_back(check);
    planner.plan().calls_functions |= check->depends_on.statement;
  }
  TableWriter writer(table, std::move(checks), std::move(indexes));
  for (const Index& index : table.indexes) {
    if (!table.is_partitioned() && is_misread(table, index, planner.plan()))
      writer.add_misread_index(plan_both_ways(table, index, planner));
  }
  for (Slot position = 0; position < table.columns.size(); ++position) {
    if (!table.columns[position].is_generated) continue;
    writer.generate({position, plan_generation(table, position, planner)});
    planner.plan().calls_functions = true;  // Like a trigger, it needs whole rows and changes them.
  }
  writer.publish_as(PublishedTable::of(*planner.plan().schema, table));
  if (!table.is_partitioned() && !table.is_partition()) return writer;

  const PartitionMap& map = use_partition_map(table, planner.plan());
  const auto partitions = map.partitions().first(table.is_partitioned() ? map.partitions().size() : 0);
  std::vector<TableWriter> writers;
  writers.reserve(partitions.size());
  for (const Table* partition : partitions) {
    check_for_interrupts();
    writers.push_back(writer_with(*partition, checks_of_partition(*partition, writer, planner), planner));
  }
  writer.set_partitions(map, std::move(writers));
  return writer;
}

}  // namespace

const Expression* bind_default(const ast::Expr& expression, const Column& column, Planner& planner) {
  const Names none;
  const Expression* value = DefaultClause(planner, none, "DEFAULT expressions").bind(expression);
  return planner.binder().assign(value, column.type, column.name);
}

const Expression* bind_check(const ast::Expr& expression, const Table& table, Planner& planner) {
  const Names names(table.name, columns_of(table, 0, planner.arena()));
  return CheckClause(planner, names, "CHECK").bind_condition(&expression);
}

const Expression* bind_default(const StoredExpression& stored, const Column& column, Planner& planner) {
  const auto lenience = read_stored_text(planner.binder());
  return bind_default(stored.node(), column, planner);
}

const Expression* bind_check(const StoredExpression& stored, const Table& table, Planner& planner) {
  const auto lenience = read_stored_text(planner.binder());
  return bind_check(stored.node(), table, planner);
}

const Expression* bind_over_row(const ast::Expr& expression, const Table& table, Planner& planner) {
  const Names names(table.name, columns_of(table, 0, planner.arena()));
  return CheckClause(planner, names, "index expressions").bind_value(expression);
}

const Expression* bind_over_names(const ast::Expr& expression, const Names& names, Planner& planner) {
  return CheckClause(planner, names, "index expressions").bind(expression);
}

const Expression* bind_trigger_condition(const ast::Expr& expression, const Table& table, Planner& planner) {
  Names names("old", columns_of(table, 0, planner.arena()));
  names.add({"new", columns_of(table, static_cast<Slot>(table.columns.size()), planner.arena())});
  return WhenClause(planner, names, "WHEN").bind_condition(&expression);
}

const Expression* bind_conversion(const ast::Expr& expression, const Table& old, const Column& column,
                                  Planner& planner) {
  const Names names(old.name, columns_of(old, 0, planner.arena()));
  const Expression* value = CheckClause(planner, names, "transform expressions").bind(expression);
  return planner.binder().assign(value, column.type, column.name);
}

void respell_time_literals(const Expression& bound, const TimeContext& time, Respellings& respellings) {
  sql::visit(bound, [&](const Expression& node) {
    if (node.kind != ExpressionKind::cast || !node.argument(0).type.is(TypeId::unknown)) return true;
    const Expression& literal = node.argument(0);
    Arena arena;
    const Value value = parse_text(node.type, literal.constant.bytes(), time, arena);
    respellings[literal.index].clear();
    append_text(node.type, value, TimeZone(), respellings[literal.index]);
    return false;
  });
}

const Expression* plan_generation(const Table& table, size_t position, Planner& planner) {
  const Column& column = table.columns[position];
  return planner.fold(planner.note_stored_code(
      bind_conversion(StoredExpression(column.default_text).node(), table, column, planner)));
}

const Expression* plan_default(const Column& column, Planner& planner) {
  if (column.is_generated)
    return make_constant(column.type, Value::null(), planner.arena());  // Until admits().
  const std::optional<ObjectId> sequence =
      column.identity != Identity::none ? column.identity_sequence : sequence_of_default(column.default_text);
  if (sequence && is_integer(column.type)) {
    if (column.identity == Identity::none)
      planner.plan().used_by_stored_code.insert(planner.schema().holder_of(*sequence));
    const auto& next = planner.plan().externals.emplace_back(
        std::make_unique<NextValue>(*sequence, column.identity != Identity::none));
    return make_external(*next, "nextval", column.type, {}, planner.arena());
  }
  const bool inherits = column.default_text.empty() && column.domain != ObjectId{};
  const std::string& text =
      inherits ? domain_with_id(column.domain, planner).default_text : column.default_text;
  if (text.empty()) return make_constant(column.type, Value::null(), planner.arena());
  const auto back_to_view = leave_view(planner);
  check_stack_depth();  // The default of a parameter may call its own function.
  return planner.fold(planner.note_stored_code(bind_default(StoredExpression(text), column, planner)));
}

const Expression* plan_check(const Check& check, const Table& table, Planner& planner) {
  return planner.fold(planner.note_stored_code(bind_check(StoredExpression(check.text), table, planner)));
}

const Expression* bind_domain_check(const ast::Expr& expression, const Expression* value, Planner& planner) {
  const Names names("value", {{"value", value}});
  return CheckClause(planner, names, "CHECK").bind_condition(&expression);
}

const Expression* plan_domain_rules(ObjectId id, const Expression* value, Planner& planner,
                                    Stability stability) {
  const auto back_to_view = leave_view(planner);
  check_stack_depth();
  const UserType& domain = domain_with_id(id, planner);
  Arena& arena = planner.arena();
  value = with_domain(value, 0, arena);  // Or a polymorphic function in a check would be checked in turn.
  std::vector<const Expression*> rules;
  const auto require = [&](const Expression* condition, std::string_view check) {
    const auto name = [&](std::string_view text) {
      return make_constant(TypeId::text, Value::of_bytes(text), arena);
    };
    rules.push_back(make_node({.kind = ExpressionKind::function,
                               .stability = stability,
                               .type = TypeId::boolean,
                               .evaluator = require_for_domain,
                               .name = "DOMAIN"},
                              std::array{condition, name(domain.name), name(check)}, arena));
  };
  if (domain.not_null) require(make_null_test(ExpressionKind::is_not_null, value, arena), {});
  for (const Check& check : domain.checks)
    require(planner.note_stored_code(bind_domain_check(StoredExpression(check.text).node(), value, planner)),
            check.name);
  return planner.all_of(rules);
}

const Expression* plan_domain_rules(const Table& table, size_t position, Planner& planner) {
  const Column& column = table.columns[position];
  if (column.domain == ObjectId{}) return nullptr;
  return planner.fold(plan_domain_rules(
      column.domain, make_column(position, column.type, column.name, planner.arena()), planner));
}

TableWriter plan_writer(const Table& table, Planner& planner, std::span<const uint16_t> only_updated) {
  planner.plan().written_tables.push_back(table.lock_tree());
  std::vector<const Expression*> checks;
  checks.reserve(table.checks.size());
  for (const Check& check : table.checks) checks.push_back(plan_check(check, table, planner));
  const bool may_set_any =
      only_updated.empty() || table.is_partitioned() || may_change_updated_rows(planner.schema(), table);
  for (size_t column = 0; column < table.columns.size(); ++column) {
    if (!may_set_any && !table.columns[column].is_generated && std::ranges::count(only_updated, column) == 0)
      continue;
    if (const Expression* rules = plan_domain_rules(table, column, planner)) checks.push_back(rules);
  }
  return writer_with(table, std::move(checks), planner);
}

size_t target_column(const Table& table, std::string_view name) {
  if (const std::optional<size_t> position = table.find_column(name)) return *position;
  fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", name, table.name);
}

}  // namespace spillway::sql
