#include "sql/planner/inverted_paths.h"

#include <algorithm>
#include <array>
#include <optional>

#include "sql/planner/estimator.h"
#include "sql/planner/index_matching.h"
#include "sql/planner/indexes.h"

namespace spillway::sql {
namespace {

struct TermOperator {
  std::string_view name;
  size_t indexed_side;
  TermTest::Kind kind;
};

constexpr std::array<TermOperator, 7> term_operators = {{{"@>", 0, TermTest::Kind::contains},
                                                         {"<@", 1, TermTest::Kind::contains},
                                                         {"&&", 0, TermTest::Kind::overlaps},
                                                         {"&&", 1, TermTest::Kind::overlaps},
                                                         {"?", 0, TermTest::Kind::has_label},
                                                         {"?&", 0, TermTest::Kind::has_all_labels},
                                                         {"?|", 0, TermTest::Kind::has_any_label}}};

// The operand's terms are made as if it had the index's type.
bool can_serve(const TermFormat& format, TermTest::Kind kind, Type operand) {
  if (kind != TermTest::Kind::contains && kind != TermTest::Kind::overlaps) return format.has_labels();
  return operand.id == format.type().id && operand.is_array == format.type().is_array;
}

std::optional<TermTest> as_term_test(const Expression& condition, const TableSlots& slots,
                                     const IndexFormat& format) {
  if (condition.kind != ExpressionKind::operation || condition.arguments.size() != 2) return std::nullopt;
  const Index& index = format.index();
  for (const auto& [name, side, kind] : term_operators) {
    const Expression& tested = condition.argument(side);
    const Expression& operand = condition.argument(1 - side);
    if (condition.name != name || !is_known_before_scan(slots, operand)) continue;
    for (size_t part = 0; part < index.columns.size(); ++part) {
      if (!has_terms(*slots.table, index.columns[part]) ||
          !matches_index_expression(tested, *format.keys()[part], slots.first))
        continue;
      const TermFormat terms(*slots.table, index, part);
      if (can_serve(terms, kind, operand.type)) return TermTest{kind, terms, &tested, &operand};
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<AccessPath> paths_through_inverted_indexes(Planner& planner, const TableSlots& slots,
                                                       Expressions conditions, Expressions as_written) {
  std::vector<AccessPath> paths;
  for (const Index& index : slots.table->indexes) {
    if (!index.is_inverted || planner.schema().hides(index)) continue;
    const IndexFormat format = use_index_format(*slots.table, index, planner.plan());
    AccessPath path{.remaining = {conditions.begin(), conditions.end()}, .terms = {.index = &index}};
    for (const Expression* condition : conditions) {
      const std::optional<TermTest> test = as_term_test(*condition, slots, format);
      if (!test) continue;
      path.terms.tests.push_back(*test);
      path.searched.push_back(condition);
    }
    const auto implies_it = [&](Expressions known) {
      return planner.estimator().implies(known, *format.predicate(), slots.first);
    };
    if (!path.searched.empty() &&
        (format.predicate() == nullptr || implies_it(conditions) || implies_it(as_written)))
      paths.push_back(std::move(path));
  }
  return paths;
}

}  // namespace spillway::sql
