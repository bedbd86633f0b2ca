#include "sql/expression/tree.h"

#include <algorithm>

#include "sql/expression/comparison.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;

// BETWEEN and its kin use an operand twice, so nesting them doubles the work at each level.
constexpr uint32_t max_weight = 10'000'000;

}  // namespace

const Expression* make_node(Expression node, Expressions arguments, Arena& arena) {
  check_for_interrupts();
  node.arguments = arena.copy(arguments);
  node.weight = 1;
  node.depth = node.element == nullptr ? 1 : node.element->depth + 1;
  node.depends_on = {.columns = node.kind == column,
                     .parameters = node.kind == parameter,
                     .statement = node.stability == Stability::stable,
                     .is_volatile = node.stability == Stability::volatile_call};
  for (const Expression* argument : arguments) {
    node.depends_on.columns |= argument->depends_on.columns;
    node.depends_on.parameters |= argument->depends_on.parameters;
    node.depends_on.statement |= argument->depends_on.statement;
    node.depends_on.is_volatile |= argument->depends_on.is_volatile;
    node.weight += argument->weight;
    if (node.weight > max_weight) fail(sqlstate::statement_too_complex, "expression is too complex");
    node.depth = std::max(node.depth, argument->depth + 1);
  }
  if (node.depth > max_expression_depth)
    fail(sqlstate::statement_too_complex, "expression is nested too deeply");
  return arena.make(node);
}

const Expression* make_constant(Type type, Value value, Arena& arena) {
  return make_node({.kind = constant, .type = type, .constant = value.copy_to(arena)}, {}, arena);
}

const Expression* make_column(uint32_t index, Type type, std::string_view name, Arena& arena) {
  return make_node({.kind = column, .index = index, .type = type, .name = arena.copy(name)}, {}, arena);
}

const Expression* make_column_for(uint32_t index, const Expression& value, std::string_view name,
                                  Arena& arena) {
  const Expression* column =
      with_domains(make_column(index, value.type, name, arena), value.domains(), arena);
  return with_c_collation(column, value.has_c_collation, arena);
}

const Expression* with_c_collation(const Expression* value, bool has_it, Arena& arena) {
  if (value->has_c_collation == has_it) return value;
  Expression node = *value;
  node.has_c_collation = has_it;
  return arena.make(node);
}

const Expression* with_domain(const Expression* value, uint32_t domain, Arena& arena) {
  return with_domains(value, {.own = domain}, arena);
}

const Expression* with_domains(const Expression* value, Domains domains, Arena& arena) {
  if (value->domains() == domains) return value;
  Expression node = *value;
  node.domain = domains.own;
  node.element_domain = domains.of_elements;
  return arena.make(node);
}

Domains common_domains(Expressions values) {
  const auto differs = [&](const Expression* value) { return value->domains() != values.front()->domains(); };
  return values.empty() || std::ranges::any_of(values, differs) ? Domains() : values.front()->domains();
}

const Expression* make_external(const External& function, std::string_view name, Type type,
                                Expressions arguments, Arena& arena) {
  const auto call = [](const Expression& self, EvaluationContext& context) {
    return self.external->evaluate(self, context);
  };
  return make_node({.kind = external,
                    .stability = Stability::volatile_call,
                    .type = type,
                    .evaluator = call,
                    .name = arena.copy(name),
                    .external = &function},
                   arguments, arena);
}

std::vector<const Expression*> conjuncts_of(const Expression& condition) {
  if (condition.kind != logical_and) return {&condition};
  return {condition.arguments.begin(), condition.arguments.end()};
}

bool identical(Type type, Value left, Value right) {
  if (left.is_null() || right.is_null()) return left.is_null() == right.is_null();
  if (type.is(TypeId::numeric) && left.scale() != right.scale()) return false;
  if (left.has_bytes() != right.has_bytes()) return false;
  if (!left.has_bytes()) return left.integer() == right.integer();
  const Bytes one = left.bytes();
  const Bytes other = right.bytes();
  return one.size() == other.size() && (one.data() == other.data() || one == other);
}

bool equivalent(const Expression& left, const Expression& right) {
  check_for_interrupts();
  if (left.kind != right.kind || left.type != right.type) return false;
  if (left.kind == column || left.kind == parameter) return left.index == right.index;
  if (left.kind == constant) return identical(left.type, left.constant, right.constant);
  return left.comparison == right.comparison && left.evaluator == right.evaluator &&
         left.name == right.name && left.subquery == right.subquery &&
         (left.external == right.external || (left.index != 0 && left.index == right.index)) &&
         std::ranges::equal(
             left.arguments, right.arguments,
             [](const Expression* one, const Expression* other) { return equivalent(*one, *other); });
}

void visit(const Expression& root, absl::FunctionRef<bool(const Expression&)> visitor) {
  check_for_interrupts();
  if (!visitor(root)) return;
  for (const Expression* argument : root.arguments) sql::visit(*argument, visitor);
}

bool reads_column(const Expression& root, absl::FunctionRef<bool(uint32_t)> test) {
  bool found = false;
  sql::visit(root, [&](const Expression& node) {
    found |= node.kind == column && test(node.index);
    return !found;
  });
  return found;
}

const Expression* rewrite(const Expression& root, Arena& arena,
                          absl::FunctionRef<const Expression*(const Expression&)> replacement) {
  check_for_interrupts();
  if (const Expression* replaced = replacement(root)) return replaced;
  std::vector<const Expression*> arguments;
  for (const Expression* argument : root.arguments) {
    arguments.push_back(rewrite(*argument, arena, replacement));
  }
  if (std::ranges::equal(arguments, root.arguments)) return &root;
  if (root.kind == any || root.kind == all) {
    return make_quantified(root.kind, root.comparison, arguments[0], arguments[1], arena);
  }
  return make_node(root, arguments, arena);
}

}  // namespace spillway::sql
