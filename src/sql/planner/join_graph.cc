#include "sql/planner/join_graph.h"

#include <algorithm>
#include <bit>
#include <map>

#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/simplified_conditions.h"

namespace spillway::sql {
namespace {

// The work of JG3 grows with the square of this.
constexpr size_t max_equal_columns = 8;
constexpr size_t max_copied_conditions = 16;

bool is_null_without(const Expression& value, absl::FunctionRef<bool(Slot)> is_missing) {
  check_for_interrupts();
  if (value.kind == ExpressionKind::column) return is_missing(value.index);
  return value.is_strict && std::ranges::any_of(value.arguments, [&](const Expression* argument) {
           return is_null_without(*argument, is_missing);
         });
}

// Whether no row that the right side of a left join matches has a NULL there.
bool is_set_in_every_match(Slot slot, const JoinGroup& right) {
  const auto has_it_in_key = [&](const JoinItem& item) {
    const Table* table = item.relation == nullptr ? nullptr : item.relation->table;
    const Index* key = table == nullptr ? nullptr : table->primary_key();
    return key != nullptr && item.relation->holds(slot) &&
           std::ranges::count(key->columns, slot - item.relation->first, &IndexColumn::column) > 0;
  };
  const auto needs_it = [&](const Expression* test) {
    return rejects_nulls_in(*test, [&](Slot read) { return read == slot; });
  };
  return std::ranges::any_of(right.items, has_it_in_key) || std::ranges::any_of(right.conditions, needs_it);
}

// Whether the conditions leave the subquery one row at most.
bool fix_its_keys(Expressions conditions, const Relation& relation) {
  const auto is_own = [&](Slot slot) { return relation.holds(slot); };
  return relation.query && relation.query->is_unique_by([&](Slot slot) {
    return std::ranges::any_of(conditions, [&](const Expression* test) {
      if (test->kind != ExpressionKind::comparison || test->comparison != Comparison::equal) return false;
      const size_t own = reads_column(test->argument(0), is_own) ? 0 : 1;
      return test->argument(own).kind == ExpressionKind::column && test->argument(own).index == slot &&
             !reads_column(test->argument(1 - own), is_own);
    });
  });
}

bool equates_columns(const Expression& test) {
  if (test.kind != ExpressionKind::comparison || test.comparison != Comparison::equal) return false;
  const Expression& left = test.argument(0);
  const Expression& right = test.argument(1);
  const auto is_text = [](Type type) { return type.is(TypeId::text) || type.is(TypeId::varchar); };
  return left.kind == ExpressionKind::column && right.kind == ExpressionKind::column &&
         (left.type.unmodified() == right.type.unmodified() ||
          (is_integer(left.type) && is_integer(right.type)) || (is_text(left.type) && is_text(right.type)));
}

class GraphBuilder {
 public:
  GraphBuilder(JoinGraph& graph, const FromClause& from, Planner& planner)
      : graph_(graph), from_(from), planner_(planner) {}

  // A group's own conditions come first, since that of a merged view may guard a column which others compute.
  void add_conditions(Expressions tests) {
    std::vector<JoinCondition> added;
    for (const Expression* test : tests) {
      const RelationSet relations = from_.relations_in(*test);
      const Conditions common = std::popcount(relations) > 1
                                    ? common_to_alternatives(*test, relations & graph_.members)
                                    : Conditions();
      for (const Expression* each : common)
        added.push_back({each, from_.relations_in(*each) & graph_.members});
      const auto joins = [&](const Expression* each) { return from_.relations_in(*each) == relations; };
      const bool is_implied =
          std::ranges::any_of(common, joins) || std::ssize(common) >= std::max(2, std::popcount(relations));
      added.push_back({.test = test, .relations = relations & graph_.members, .is_implied = is_implied});
    }
    graph_.conditions.insert(graph_.conditions.begin(), added.begin(), added.end());
  }

  void add_group(const JoinGroup& group, Expressions conditions) {
    add_conditions(conditions);
    for (const JoinItem& item : group.items) {
      if (item.relation == nullptr) {
        add_left_join(item);
        continue;
      }
      RelationSet needs =
          (from_.needed_by(item.members) | relations_in(item.on)) & graph_.members & ~item.members;
      if (item.kind != JoinKind::inner && needs == 0)
        needs = graph_.parts.front().members;  // It needs some outer side.
      graph_.parts.push_back({item.kind, item.members, needs, item.relation, {}, nullptr, item.on});
    }
  }

  // If a column is to equal a value and pass another test, as when an ORM chains two scopes, no row is read
  // unless the two agree.
  void note_fixed_values() {
    for (const JoinCondition& condition : graph_.conditions) {
      const Expression& test = *condition.test;
      if (test.kind != ExpressionKind::comparison || test.comparison != Comparison::equal) continue;
      const size_t side = test.argument(0).kind == ExpressionKind::column ? 0 : 1;
      const Expression* value = test.arguments[1 - side];
      const bool is_given =
          value->kind == ExpressionKind::constant || value->kind == ExpressionKind::parameter;
      if (test.argument(side).kind != ExpressionKind::column || !is_given) continue;
      const auto [earlier, is_first] = fixed_values_.emplace(test.argument(side).index, value);
      if (!is_first)
        graph_.gate.push_back(make_comparison(Comparison::equal, earlier->second, value, planner_.arena()));
    }
    for (const JoinCondition& condition : graph_.conditions) {
      const Expression& test = *condition.test;
      const bool restricts =
          test.kind == ExpressionKind::any || test.kind == ExpressionKind::all ||
          (test.kind == ExpressionKind::comparison && test.comparison != Comparison::equal);
      if (!restricts || test.argument(0).kind != ExpressionKind::column ||
          !test.argument(1).depends_on.same_for_all_rows() || test.depends_on.statement)
        continue;
      if (const Expression* value = fixed_value_of(test.argument(0)))
        graph_.gate.push_back(rewrite(test, planner_.arena(), [&](const Expression& node) {
          return &node == test.arguments[0] ? value : nullptr;
        }));
    }
  }

  void note_contradicting_flags() {
    std::map<Slot, bool> flags;
    for (const JoinCondition& condition : graph_.conditions) {
      const bool truth = condition.test->kind != ExpressionKind::logical_not;
      const Expression& flag = truth ? *condition.test : condition.test->argument(0);
      if (flag.kind == ExpressionKind::column && flags.emplace(flag.index, truth).first->second != truth)
        graph_.gate.push_back(make_constant(TypeId::boolean, Value::of_bool(false), planner_.arena()));
    }
  }

  void spread_over_equal_columns(std::span<const OrderKey> order) {
    std::vector<Conditions> sets;
    const auto set_of = [&](const Expression* column) {
      const size_t position =
          std::ranges::find_if(sets, [&](const Conditions& set) { return is_among(set, *column); }) -
          sets.begin();
      if (position == sets.size()) sets.push_back({column});
      return position;
    };
    for (const JoinCondition& condition : graph_.conditions) {
      if (std::popcount(condition.relations) != 2 || !equates_columns(*condition.test)) continue;
      check_for_interrupts();
      const size_t left = set_of(condition.test->arguments[0]);
      const size_t right = set_of(condition.test->arguments[1]);
      if (left != right) std::ranges::copy(std::exchange(sets[right], {}), std::back_inserter(sets[left]));
    }
    for (const Conditions& set : sets) {
      if (set.empty() || set.size() > max_equal_columns) continue;
      join_each_pair(set, copy_restrictions(set));
      copy_order(set, order);
    }
  }

  void let_semi_joins_lead() {
    for (JoinPart& part : graph_.parts) {
      // Then an outer row matches only one of its distinct rows.
      const auto fixes_column = [&](const Expression* test) {
        if (test->kind != ExpressionKind::comparison || test->comparison != Comparison::equal) return false;
        const size_t own = from_.relations_in(test->argument(0)) == part.members ? 0 : 1;
        return test->argument(own).kind == ExpressionKind::column &&
               from_.relations_in(test->argument(own)) == part.members &&
               (from_.relations_in(test->argument(1 - own)) & part.members) == 0;
      };
      part.may_lead =
          part.kind == JoinKind::semi && !part.on.empty() && std::ranges::all_of(part.on, fixes_column);
      if (!part.may_lead) continue;
      part.needs = 0;
      for (const Expression* test : part.on) {
        const size_t own = from_.relations_in(test->argument(0)) == part.members ? 0 : 1;
        const Expression* value = equates_columns(*test) ? fixed_value_of(test->argument(1 - own)) : nullptr;
        if (value != nullptr)
          test = make_comparison(Comparison::equal, test->arguments[own], value, planner_.arena());  // JG3.
        part.needs |=
            graph_.conditions.emplace_back(JoinCondition{test, from_.relations_in(*test)}).relations &
            ~part.members;
      }
    }
  }

 private:
  static bool is_among(Expressions columns, const Expression& value) {
    return value.kind == ExpressionKind::column &&
           std::ranges::count(columns, value.index, &Expression::index) > 0;
  }

  // Null unless a condition gives it one.
  const Expression* fixed_value_of(const Expression& column) const {
    const auto found = fixed_values_.find(column.index);
    return found == fixed_values_.end() ? nullptr : found->second;
  }

  RelationSet relations_in(Expressions tests) const {
    RelationSet found = 0;
    for (const Expression* test : tests) found |= from_.relations_in(*test);
    return found;
  }

  // JG4.
  Conditions common_to_alternatives(const Expression& either, RelationSet relations) const {
    constexpr uint32_t most_weight = 1000;
    if (either.kind != ExpressionKind::logical_or || either.depends_on.is_volatile ||
        either.weight > most_weight)
      return {};
    std::vector<Conditions> parts;
    for (const Expression* part : either.arguments) {
      std::erase_if(parts.emplace_back(conjuncts_of(*part)),
                    [](const Expression* test) { return !never_fails_on(*test, [](Slot) { return true; }); });
    }
    Conditions common;
    for (const Expression* test : Conditions(parts.front())) {
      const auto is_same = [&](const Expression* other) { return equivalent(*test, *other); };
      if (!std::ranges::all_of(parts,
                               [&](const Conditions& part) { return std::ranges::any_of(part, is_same); }))
        continue;
      common.push_back(test);
      for (Conditions& part : parts) std::erase_if(part, is_same);
    }
    for (; relations != 0; relations &= relations - 1) {
      Conditions choices;
      for (Conditions part : parts) {
        std::erase_if(part, [&](const Expression* test) {
          return from_.relations_in(*test) != (relations & -relations);
        });
        choices.push_back(planner_.all_of(part));
      }
      if (std::ranges::count(choices, nullptr) == 0)
        common.push_back(make_connective(ExpressionKind::logical_or, choices, planner_.arena()));
    }
    return common;
  }

  void add_left_join(const JoinItem& item) {
    const JoinGroup& left = item.sides[0];
    const JoinGroup& right = item.sides[1];
    bool is_inner = false;
    for (JoinCondition& condition : graph_.conditions) {
      if ((condition.relations & item.members) == 0) continue;
      if (condition.test->depends_on.is_volatile) {
        condition.relations |= item.members;  // It is drawn once for each row of the join.
      } else if (!is_inner && (condition.relations & right.members()) != 0) {
        is_inner = rejects_nulls_in(*simplified_condition(*condition.test, planner_), [&](Slot slot) {
          return (from_.relations_holding(slot) & right.members()) != 0;
        });
      }
    }
    if (is_inner) add_conditions(right.conditions);
    add_group(left, left.conditions);
    if (is_inner) return add_group(right, {});

    JoinPart part{.kind = JoinKind::left,
                  .members = right.members(),
                  .right = std::make_shared<JoinGraph>(from_, right, RowRequest(), planner_),
                  .right_group = &right};
    const RelationSet named = relations_in(right.conditions) & left.members();
    part.needs = (from_.needed_by(part.members) | (named == 0 ? left.members() : named)) & graph_.members;
    part.stops_at_match = planner_.side_effects() == 0 &&
                          std::ranges::any_of(graph_.conditions, [&](const JoinCondition& condition) {
                            const Expression& test = *condition.test;
                            return test.kind == ExpressionKind::is_null &&
                                   (condition.relations & part.members) != 0 &&
                                   test.argument(0).kind == ExpressionKind::column &&
                                   is_set_in_every_match(test.argument(0).index, right);
                          });
    if (!is_needless(part, right)) return graph_.parts.push_back(std::move(part));
    graph_.members &= ~part.members;
    planner_.forget_uses(right.items.front().relation->first, right.items.front().relation->width);
  }

  bool is_needless(const JoinPart& part, const JoinGroup& right) const {
    const Relation* relation = right.items.size() == 1 ? right.items.front().relation : nullptr;
    const auto names_it = [&](const JoinCondition& condition) {
      return (condition.relations & part.members) != 0;
    };
    return relation != nullptr && relation->uses_by_own_join &&
           planner_.count_uses(relation->first, relation->width) <= *relation->uses_by_own_join &&
           std::ranges::none_of(graph_.conditions, names_it) &&
           std::ranges::none_of(right.conditions,
                                [](const Expression* test) { return test->depends_on.is_volatile; }) &&
           (graph_.finds_one_row(part, 0, planner_) || fix_its_keys(right.conditions, *relation));
  }

  // True if one of them fixes the columns' value.
  bool copy_restrictions(Expressions columns) {
    bool is_fixed = false;
    size_t copied = 0;
    for (size_t i = 0, count = graph_.conditions.size(); i < count && copied < max_copied_conditions; ++i) {
      const Expression& test = *graph_.conditions[i].test;
      const bool compares = test.kind == ExpressionKind::comparison;
      if ((!compares && test.kind != ExpressionKind::any) || test.comparison == Comparison::not_equal ||
          test.depends_on.is_volatile)
        continue;
      const size_t side = compares && is_among(columns, test.argument(1)) ? 1 : 0;
      if (!is_among(columns, test.argument(side)) ||
          (from_.relations_in(test.argument(1 - side)) & graph_.members) != 0)
        continue;
      ++copied;
      is_fixed |= compares && test.comparison == Comparison::equal;
      graph_.conditions[i].equal_columns = columns.front()->index;
      for (const Expression* column : columns) {
        if (column->index == test.argument(side).index) continue;
        const Expression* copy = rewrite(test, planner_.arena(), [&](const Expression& node) {
          return &node == test.arguments[side] ? column : nullptr;
        });
        graph_.conditions.push_back({copy, from_.relations_in(*column), columns.front()->index});
      }
    }
    return is_fixed;
  }

  void copy_order(Expressions columns, std::span<const OrderKey> order) {
    for (JoinPart& part : graph_.parts) {
      const auto is_own = [&](const Expression* column) {
        return from_.relations_in(*column) == part.members;
      };
      const auto own = std::ranges::find_if(columns, is_own);
      for (size_t i = 0; i < order.size() && own != columns.end() && part.kind == JoinKind::inner; ++i) {
        if (!is_among(columns, *order[i].value) || is_own(order[i].value)) continue;
        if (part.order.empty()) part.order.assign(order.begin(), order.end());
        part.order[i].value = *own;
      }
    }
  }

  void join_each_pair(Expressions columns, bool is_fixed) {
    for (size_t i = 0; i < columns.size(); ++i) {
      for (size_t j = 0; j < i; ++j) {
        const std::array pair{columns[j], columns[i]};
        const RelationSet relations = relations_in(pair);
        if (std::has_single_bit(relations)) continue;
        auto found = std::ranges::find_if(graph_.conditions, [&](const JoinCondition& condition) {
          return condition.relations == relations && equates_columns(*condition.test) &&
                 is_among(pair, condition.test->argument(0)) && is_among(pair, condition.test->argument(1));
        });
        if (found == graph_.conditions.end())
          found = graph_.conditions.insert(
              found, {make_comparison(Comparison::equal, pair[0], pair[1], planner_.arena()), relations});
        found->equal_columns = columns.front()->index;
        found->is_implied = is_fixed;
      }
    }
  }

  JoinGraph& graph_;
  const FromClause& from_;
  Planner& planner_;
  std::map<Slot, const Expression*> fixed_values_;
};

}  // namespace

bool rejects_nulls_in(const Expression& condition, absl::FunctionRef<bool(Slot)> is_missing) {
  using enum ExpressionKind;
  const auto rejects = [&](const Expression* part) { return rejects_nulls_in(*part, is_missing); };
  if (condition.kind == logical_and) return std::ranges::any_of(condition.arguments, rejects);
  if (condition.kind == logical_or) return std::ranges::all_of(condition.arguments, rejects);
  const bool tests_operand = condition.kind == is_not_null || condition.kind == any;
  return is_null_without(tests_operand ? condition.argument(0) : condition, is_missing);
}

JoinGraph::JoinGraph(const FromClause& from, const JoinGroup& group, Expressions own,
                     const RowRequest& request, Planner& planner)
    : members(group.members()) {
  GraphBuilder builder(*this, from, planner);
  builder.add_conditions(request.conditions);
  builder.add_group(group, own);
  std::erase_if(conditions, [&](const JoinCondition& condition) {
    const Dependencies depends_on = condition.test->depends_on;
    const bool is_gate = parts.empty() || depends_on.same_for_all_rows();
    if (!is_gate && (depends_on.columns || parts.size() == 1)) return false;
    (is_gate ? gate : last).push_back(condition.test);
    return true;
  });
  builder.note_fixed_values();
  builder.note_contradicting_flags();
  if (parts.size() <= 1) return;
  builder.spread_over_equal_columns(request.order);
  builder.let_semi_joins_lead();
}

std::vector<const JoinCondition*> JoinGraph::completed_by(const JoinPart& part, RelationSet joined) const {
  std::vector<const JoinCondition*> completed;
  for (const JoinCondition& condition : conditions) {
    check_for_interrupts();
    if ((condition.relations & ~(joined | part.members)) == 0 &&
        (joined == 0 || (condition.relations & part.members) != 0))
      completed.push_back(&condition);
  }
  return completed;
}

Conditions JoinGraph::tests_of(const JoinPart& part, RelationSet joined) const {
  if (!part.on.empty() && !part.may_lead) return part.on;
  Conditions tests;
  for (const JoinCondition* condition : completed_by(part, joined)) tests.push_back(condition->test);
  return tests;
}

bool JoinGraph::finds_one_row(const JoinPart& part, RelationSet joined, Planner& planner) const {
  if (part.right)
    return part.right->parts.size() == 1 && part.right->finds_one_row(part.right->parts.front(), 0, planner);
  return part.relation->table != nullptr &&
         fixes_unique_key(planner, part.relation->table_slots(), tests_of(part, joined));
}

}  // namespace spillway::sql
