// Making, comparing and rewriting expressions.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"

namespace spillway::sql {

// These copy what they are given into the arena.
const Expression* make_constant(Type type, Value value, Arena& arena);
const Expression* make_column(uint32_t index, Type type, std::string_view name, Arena& arena);
// A column that holds what `value` gave.
const Expression* make_column_for(uint32_t index, const Expression& value, std::string_view name,
                                  Arena& arena);
const Expression* with_domain(const Expression* value, uint32_t domain, Arena& arena);
const Expression* with_domains(const Expression* value, Domains domains, Arena& arena);
// Zeros unless all have the same.
Domains common_domains(Expressions values);
const Expression* with_c_collation(const Expression* value, bool has_it, Arena& arena);
// The call counts as volatile.
const Expression* make_external(const External& function, std::string_view name, Type type,
                                Expressions arguments, Arena& arena);
// Works out the node's dependencies, weight and depth. Fails with 54001 if either is too great.
const Expression* make_node(Expression node, Expressions arguments, Arena& arena);

// The conditions that must all hold for `condition` to hold: itself, unless it is an AND.
std::vector<const Expression*> conjuncts_of(const Expression& condition);

// Whether the two are the same tree, as GROUP BY and DISTINCT need to know.
bool equivalent(const Expression& left, const Expression& right);
// Stricter than equality: 1.0 and 1.00 print differently.
bool identical(Type type, Value left, Value right);

// Calls `visitor` for each node, parents first. False skips a node's arguments.
void visit(const Expression& root, absl::FunctionRef<bool(const Expression&)> visitor);

// Whether it reads a column whose index passes the test.
bool reads_column(const Expression& root, absl::FunctionRef<bool(uint32_t)> test);

// A copy in which each subtree for which `replacement` does not return null has been replaced.
const Expression* rewrite(const Expression& root, Arena& arena,
                          absl::FunctionRef<const Expression*(const Expression&)> replacement);

// Computes the parts that depend on nothing, and fails as they do, as PostgreSQL's planner does.
const Expression* fold_constants(const Expression& root, Arena& arena);

// For EXPLAIN.
std::string to_string(const Expression& expression);
// The same, cut at a few kilobytes. It names the column that holds the value, and every plan pays for that.
std::string label_of(const Expression& expression);

}  // namespace spillway::sql
