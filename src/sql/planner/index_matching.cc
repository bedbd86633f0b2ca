#include "sql/planner/index_matching.h"

#include <algorithm>
#include <optional>

#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/implied_conditions.h"
#include "sql/planner/indexes.h"

namespace spillway::sql {
namespace {

// These bound the work of planning an OR.
constexpr size_t max_expanded_alternatives = 32;
constexpr size_t max_tried_disjunctions = 4;
constexpr size_t max_restrictions_beside_or = 64;

enum class Test : uint8_t { equal, in_list, above, below, like, null, not_null };

// A condition of the form: column, test, a value that is known when the scan starts.
struct Restriction {
  const Expression* condition;
  size_t column;  // As IndexedValues numbers it.
  Test test;
  KeyBound bound;
  bool is_exact = true;  // Otherwise it lets through more than the condition does.
};

constexpr Expression null_constant{.constant = Value::null()};

std::optional<size_t> column_in(const TableSlots& slots, const Expression& expression) {
  const bool is_own = expression.kind == ExpressionKind::column && expression.index >= slots.first &&
                      expression.index < slots.key();
  return is_own ? std::optional<size_t>(expression.index - slots.first) : std::nullopt;
}

bool is_ctid_of(const TableSlots& slots, const Expression& value) {
  return value.kind == ExpressionKind::column && value.index == slots.key();
}

// Numbers what the keys of a table's indexes hold: its columns, and after them the expressions.
class IndexedValues {
 public:
  IndexedValues(const TableSlots& slots, Planner& planner) : slots_(slots), plan_(planner.plan()) {
    for (const Index& index : slots.table->indexes) {
      if (!index.has_entries() || planner.schema().hides(index)) continue;
      for (const Expression* key : use_index_format(*slots.table, index, plan_).keys()) {
        if (without_relabelling(*key).kind != ExpressionKind::column && !find_computed(*key, 0))
          computed_.push_back(key);
      }
    }
  }

  const TableSlots& slots() const { return slots_; }
  size_t count() const { return slots_.table->columns.size() + computed_.size(); }
  Expressions computed() const { return computed_; }

  std::optional<size_t> number_of(const Expression& value) const {
    const std::optional<size_t> column = column_in(slots_, without_relabelling(value));
    return column || !value.depends_on.columns ? column : find_computed(value, slots_.first);
  }

  // With those numbers in place of positions.
  std::vector<IndexColumn> parts_of(const Index& index) const {
    std::vector<IndexColumn> parts = index.columns;
    for (size_t i = 0; i < parts.size(); ++i) {
      if (!parts[i].is_computed()) continue;
      const Expression& key = without_relabelling(*plan_.format_of(*slots_.table, index).keys()[i]);
      parts[i].column = static_cast<uint16_t>(
          key.kind == ExpressionKind::column ? key.index : find_computed(key, 0).value());
    }
    return parts;
  }

 private:
  std::optional<size_t> find_computed(const Expression& value, Slot first) const {
    const auto found = std::ranges::find_if(
        computed_, [&](const Expression* key) { return matches_index_expression(value, *key, first); });
    return found == computed_.end()
               ? std::nullopt
               : std::optional(slots_.table->columns.size() + (found - computed_.begin()));
  }

  const TableSlots& slots_;
  Plan& plan_;
  std::vector<const Expression*> computed_;
};

bool may_have_prefix(const Expression& pattern) {
  return pattern.kind != ExpressionKind::constant || pattern.constant.bytes().find_first_of("%_") != 0;
}

std::optional<Restriction> as_restriction(const IndexedValues& values, const Expression& condition,
                                          bool mirror) {
  const TableSlots& slots = values.slots();
  if (condition.kind == ExpressionKind::is_null || condition.kind == ExpressionKind::is_not_null) {
    const auto column = values.number_of(condition.argument(0));
    if (!column || mirror) return std::nullopt;
    if (condition.kind == ExpressionKind::is_not_null) {
      return Restriction{&condition, *column, Test::not_null, {}};
    }
    if (*column < slots.table->columns.size() && slots.table->columns[*column].not_null) return std::nullopt;
    return Restriction{&condition, *column, Test::null, {&null_constant}};
  }
  if (condition.arguments.size() != 2) return std::nullopt;
  const Expression& tested = condition.argument(mirror ? 1 : 0);
  const Expression& value = condition.argument(mirror ? 0 : 1);
  const auto column = values.number_of(tested);
  if (!column || !is_known_before_scan(slots, value)) return std::nullopt;
  const auto restrict = [&](Test test, bool inclusive = true) {
    return Restriction{&condition, *column, test, {&value, inclusive}, test != Test::like};
  };

  if (condition.kind == ExpressionKind::comparison) {
    switch (mirror ? mirrored(condition.comparison) : condition.comparison) {
      case Comparison::equal:
        return restrict(Test::equal);
      case Comparison::less:
        return restrict(Test::below, false);
      case Comparison::less_or_equal:
        return restrict(Test::below);
      case Comparison::greater:
        return restrict(Test::above, false);
      case Comparison::greater_or_equal:
        return restrict(Test::above);
      case Comparison::not_equal:
        return std::nullopt;
    }
  }
  if (mirror) return std::nullopt;
  if (condition.kind == ExpressionKind::any && condition.comparison == Comparison::equal) {
    return restrict(Test::in_list);
  }
  const bool is_like = condition.kind == ExpressionKind::operation && condition.name == "~~";
  const Type type = tested.type;
  if (is_like && (type.is(TypeId::text) || type.is(TypeId::varchar)) && may_have_prefix(value)) {
    return restrict(Test::like);
  }
  return std::nullopt;
}

using Restrictions = std::vector<Restriction>;

Restrictions restrictions_in(const IndexedValues& values, Expressions conditions, Arena& arena) {
  Restrictions found;
  for (const Expression* condition : conditions) {
    const auto add = [&](const Expression* form) {
      for (const bool mirror : {false, true}) {
        std::optional<Restriction> restriction = as_restriction(values, *form, mirror);
        if (!restriction) continue;
        restriction->is_exact &= std::exchange(restriction->condition, condition) == condition;
        found.push_back(*restriction);
      }
    };
    add(condition);
    std::ranges::for_each(conditions_implied_by(*condition, arena), add);
  }
  return found;
}

// The same condition as an OR of ANDs. An inner OR stays as it is once there are many.
std::vector<Conditions> alternatives_in(const Expression& either) {
  std::vector<Conditions> all{{&either}};
  for (size_t i = 0; i < all.size();) {
    const auto inner = std::ranges::find(all[i], ExpressionKind::logical_or, &Expression::kind);
    if (inner == all[i].end() ||
        (*inner != &either && all.size() + (*inner)->arguments.size() > max_expanded_alternatives)) {
      ++i;
      continue;
    }
    const Expressions parts = (*inner)->arguments;
    all[i].erase(inner);
    const Conditions others = std::move(all[i]);
    all.erase(all.begin() + static_cast<std::ptrdiff_t>(i));
    for (const Expression* part : parts) {
      check_for_interrupts();
      std::ranges::copy(conjuncts_of(*part), std::back_inserter(all.emplace_back(others)));
    }
  }
  return all;
}

// The search of one index for restrictions that must all hold.
class SearchBuilder {
 public:
  SearchBuilder(const Table& table, std::span<const IndexColumn> columns, const Restrictions& restrictions)
      : table_(table), restrictions_(restrictions) {
    while (!columns.empty() && add_equality(columns.front())) columns = columns.subspan(1);
    if (!columns.empty()) add_range(columns);
  }

  bool uses(const Expression* condition) const {
    return std::ranges::count(used, condition, &Restriction::condition) > 0;
  }

  // Whether all keys that it finds pass the condition.
  bool ensures(const Expression* condition) const {
    return std::ranges::any_of(
        used, [&](const Restriction& one) { return one.condition == condition && one.is_exact; });
  }

  KeySearch search;
  Restrictions used;

 private:
  const Restriction* use(size_t column, Test test) {
    const auto fits = [&](const Restriction& one) { return one.column == column && one.test == test; };
    // Of `a = other.a AND a = 1`, only the second lets the rows be counted.
    auto found = std::ranges::find_if(restrictions_, [&](const Restriction& one) {
      return fits(one) && (test != Test::equal || !one.bound.value->depends_on.columns);
    });
    if (found == restrictions_.end()) found = std::ranges::find_if(restrictions_, fits);
    if (found == restrictions_.end()) return nullptr;
    used.push_back(*found);
    return &*found;
  }

  bool add_equality(const IndexColumn& column) {
    const Restriction* restriction = use(column.column, Test::equal);
    if (restriction == nullptr) restriction = use(column.column, Test::null);
    if (restriction == nullptr && std::ranges::none_of(search.equal, &KeyPart::is_list)) {
      restriction = use(column.column, Test::in_list);
    }
    if (restriction == nullptr) return false;
    search.equal.push_back({key_field(table_, column), restriction->bound.value,
                            restriction->test == Test::in_list, restriction->test == Test::null});
    return true;
  }

  void add_range(std::span<const IndexColumn> columns) {
    size_t bounded = 0;
    while (bounded < columns.size() && add_bounds(columns[bounded], bounded)) ++bounded;
    if (bounded == 0 && add_second_list(columns.front())) return;
    const Restriction* like = bounded > 0 ? nullptr : use(columns.front().column, Test::like);
    if (like != nullptr) search.like_pattern = like->bound.value;
    if (bounded > 0 || like != nullptr || use(columns.front().column, Test::not_null) != nullptr)
      search.ranged = key_field(table_, columns.front());
  }

  bool add_second_list(const IndexColumn& column) {
    if (std::ranges::count(used, column.column, &Restriction::column) > 0 ||
        use(column.column, Test::in_list) == nullptr)
      return false;
    used.back().is_exact = false;
    search.ranged = key_field(table_, column);
    search.ranged_list = used.back().bound.value;
    return true;
  }

  bool add_bounds(const IndexColumn& column, size_t distance) {
    constexpr size_t most_further_bounds = 32;
    const size_t used_before = used.size();
    for (const Restriction& restriction : restrictions_) {
      if (restriction.column != column.column || search.further_bounds.size() >= most_further_bounds)
        continue;
      for (const bool is_lower : {true, false}) {
        if (restriction.test != (is_lower ? Test::above : Test::below) && restriction.test != Test::equal)
          continue;
        used.emplace_back(restriction).is_exact &= distance == 0;
        KeyBound& own = is_lower ? search.lower : search.upper;
        if (distance == 0 && own.value == nullptr) {
          own = restriction.bound;
        } else {
          search.further_bounds.push_back({distance, key_field(table_, column), is_lower, restriction.bound});
        }
      }
    }
    return used.size() > used_before;
  }

  const Table& table_;
  const Restrictions& restrictions_;
};

class PathBuilder {
 public:
  PathBuilder(const IndexedValues& values, const RowRequest& request, Arena& arena)
      : values_(values),
        table_(*values.slots().table),
        request_(request),
        restrictions_(restrictions_in(values, request.conditions, arena)) {
    if (restrictions_.size() > max_restrictions_beside_or) return;
    for (const Expression* condition : request.conditions) {
      if (condition->kind != ExpressionKind::logical_or || condition->depends_on.is_volatile ||
          disjunctions_.size() == max_tried_disjunctions) {
        continue;
      }
      std::vector<Alternative>& alternatives =
          disjunctions_.emplace_back(Disjunction{condition}).alternatives;
      for (const Conditions& conditions : alternatives_in(*condition))
        alternatives.push_back({conditions, restrictions_in(values, conditions, arena)});
    }
  }

  AccessPath through(const Index& index) const {
    // Only the key of a unique index lacks the row's own (I2).
    const std::vector<IndexColumn> columns =
        index.is_unique() ? values_.parts_of(index) : ordering_columns(index);
    const SearchBuilder plain(table_, columns, restrictions_);
    AccessPath path{.index = &index, .search = plain.search};
    for (const Expression* condition : request_.conditions) {
      if (plain.uses(condition)) path.searched.push_back(condition);
      if (!plain.ensures(condition)) path.remaining.push_back(condition);
    }
    note_outer_values(plain, path);
    for (const Disjunction& disjunction : disjunctions_) {
      if (path.has_unique_keys() || narrow_by(disjunction, columns, path)) break;
    }
    add_order(path);
    return path;
  }

  // The same search as a merge of one scan for each value of its list. Nothing unless that helps a LIMIT.
  std::optional<AccessPath> merged(const AccessPath& plain) const {
    const auto list = std::ranges::find(plain.search.equal, true, &KeyPart::is_list);
    if (!request_.is_limited() || list == plain.search.equal.end() || plain.has_unique_keys())
      return std::nullopt;
    AccessPath path = plain;
    add_order(path, ordering_columns(*path.index)[list - plain.search.equal.begin()].column);
    if (path.ordered_keys <= plain.ordered_keys) return std::nullopt;
    std::ranges::copy(request_.order.first(path.ordered_keys), std::back_inserter(path.merged_by));
    return path;
  }

 private:
  struct Alternative {
    Conditions conditions;
    Restrictions restrictions;
  };

  struct Disjunction {
    const Expression* condition;
    std::vector<Alternative> alternatives = {};
  };

  static void note_outer_values(const SearchBuilder& builder, AccessPath& path) {
    for (const Restriction& restriction : builder.used)
      path.depends_on_outer_row |=
          restriction.bound.value != nullptr && restriction.bound.value->depends_on.columns;
  }

  // Makes it a union of searches, if each part of the OR narrows the search down.
  bool narrow_by(const Disjunction& disjunction, std::span<const IndexColumn> columns,
                 AccessPath& path) const {
    AccessPath narrowed{.index = path.index, .searched = path.searched};
    narrowed.searched.push_back(disjunction.condition);
    Conditions ensured = narrowed.searched;
    for (const auto& [conditions, own] : disjunction.alternatives) {
      check_for_interrupts();
      Restrictions restrictions = restrictions_;
      restrictions.insert(restrictions.end(), own.begin(), own.end());
      SearchBuilder one(table_, columns, restrictions);
      if (std::ranges::none_of(conditions, [&](const Expression* each) { return one.uses(each); }))
        return false;
      const auto is_ensured = [&](const Expression* each) { return one.ensures(each); };
      std::erase_if(ensured, [&](const Expression* each) {
        return each == disjunction.condition ? !std::ranges::all_of(conditions, is_ensured)
                                             : !is_ensured(each);
      });
      note_outer_values(one, narrowed);
      narrowed.search.any_of.push_back(std::move(one.search));
    }
    std::ranges::copy_if(request_.conditions, std::back_inserter(narrowed.remaining),
                         [&](const Expression* each) { return std::ranges::count(ensured, each) == 0; });
    path = std::move(narrowed);
    return true;
  }

  // The entries of a secondary index that are otherwise equal lie in primary key order.
  std::vector<IndexColumn> ordering_columns(const Index& index) const {
    std::vector<IndexColumn> columns = values_.parts_of(index);
    if (const Index* primary = table_.primary_key()) {
      columns.insert(columns.end(), primary->columns.begin(), primary->columns.end());
    }
    return columns;
  }

  void add_order(AccessPath& path, std::optional<size_t> merged_column = {}) const {
    if (request_.order.empty()) return;
    std::vector<bool> settled(values_.count());
    if (merged_column) settled[*merged_column] = true;
    for (const Restriction& restriction : restrictions_) {
      if (restriction.test == Test::equal || restriction.test == Test::null) {
        settled[restriction.column] = true;
      }
    }
    const std::vector<IndexColumn> columns = ordering_columns(*path.index);
    std::optional<bool> backward;
    size_t keys = 0;
    for (; keys < request_.order.size(); ++keys) {
      const OrderKey& key = request_.order[keys];
      if (key.value->kind == ExpressionKind::constant) continue;
      const std::optional<size_t> column = values_.number_of(*key.value);
      if (!column) break;
      if (settled[*column]) continue;
      const auto next =
          std::ranges::find_if(columns, [&](const IndexColumn& other) { return !settled[other.column]; });
      if (next == columns.end() && table_.primary_key() != nullptr) continue;
      if (next == columns.end() || next->column != *column) break;
      const bool reversed = key.descending != next->descending;
      const bool nulls_agree = key.nulls_first == (next->nulls_first != reversed) || !may_be_null(*next);
      if (!nulls_agree || backward.value_or(reversed) != reversed) break;
      backward = reversed;
      settled[*column] = true;
    }
    // Part of the order helps only a LIMIT, and only if it tells some rows apart.
    if (keys < request_.order.size() && !(request_.is_limited() && backward.has_value())) return;
    path.ordered_keys = keys;
    path.direction = backward.value_or(false) ? Direction::backward : Direction::forward;
  }

  // It goes by the keys, since a snapshot from before SET NOT NULL may still see NULLs in them.
  bool may_be_null(const IndexColumn& part) const {
    return part.is_nullable && std::ranges::count(restrictions_, part.column, &Restriction::column) == 0;
  }

  const IndexedValues& values_;
  const Table& table_;
  const RowRequest& request_;
  const Restrictions restrictions_;
  std::vector<Disjunction> disjunctions_;
};

// The Normalizer makes a parameter of the 'key' in data ->> 'key'. If that may hide an index, this fails, and
// the statement is planned again as it was written.
void require_literals_for_indexes(const IndexedValues& values, Expressions conditions,
                                  std::span<const OrderKey> order) {
  const TableSlots& slots = values.slots();
  const auto has_constant = [](const Expression* of_index) {
    bool is_found = false;
    sql::visit(*of_index,
               [&](const Expression& node) { return !(is_found |= node.kind == ExpressionKind::constant); });
    return is_found;
  };
  const auto is_read = [&](uint32_t slot) {
    return std::ranges::any_of(values.computed(), [&](const Expression* of_index) {
      return has_constant(of_index) &&
             reads_column(*of_index, [&](uint32_t column) { return slots.first + column == slot; });
    });
  };
  const auto check = [&](const Expression* value) {
    reject(value->depends_on.parameters && reads_column(*value, is_read),
           "a parameter in place of an index's literal");
  };
  std::ranges::for_each(conditions, check);
  std::ranges::for_each(order, check, &OrderKey::value);
}

}  // namespace

bool is_known_before_scan(const TableSlots& slots, const Expression& expression) {
  bool known = !expression.depends_on.is_volatile;
  sql::visit(expression, [&](const Expression& node) {
    return known = known && !column_in(slots, node) && !is_ctid_of(slots, node);
  });
  return known;
}

std::optional<AccessPath> path_by_ctid(const TableSlots& slots, Expressions conditions) {
  for (const Expression* condition : conditions) {
    const bool is_list = condition->kind == ExpressionKind::any;
    if ((condition->kind != ExpressionKind::comparison && !is_list) ||
        condition->comparison != Comparison::equal)
      continue;
    const size_t own = is_list || is_ctid_of(slots, condition->argument(0)) ? 0 : 1;
    const Expression* value = condition->arguments[1 - own];
    if (!is_ctid_of(slots, condition->argument(own)) || !is_known_before_scan(slots, *value)) continue;
    return AccessPath{.search = {{{.value = value, .is_list = is_list, .is_row_key = true}}},
                      .searched = {condition},
                      .remaining = {conditions.begin(), conditions.end()}};
  }
  return std::nullopt;
}

KeySearch search_of(Planner& planner, const TableSlots& slots, Expressions conditions, const Index& key) {
  const IndexedValues values(slots, planner);
  return SearchBuilder(*slots.table, values.parts_of(key),
                       restrictions_in(values, conditions, planner.arena()))
      .search;
}

std::vector<AccessPath> paths_through_indexes(Planner& planner, const TableSlots& slots,
                                              const RowRequest& request, Expressions as_written) {
  const IndexedValues values(slots, planner);
  const PathBuilder builder(values, request, planner.arena());
  std::vector<AccessPath> paths;
  for (const Index& index : slots.table->indexes) {
    if (!index.is_built() || planner.schema().hides(index)) continue;
    const Expression* predicate = planner.plan().format_of(*slots.table, index).predicate();
    if (predicate != nullptr && !planner.estimator().implies(request.conditions, *predicate, slots.first) &&
        !planner.estimator().implies(as_written, *predicate, slots.first))
      continue;
    AccessPath path = builder.through(index);
    if (path.finds_one_row()) return {std::move(path)};
    std::optional<AccessPath> merged = builder.merged(path);
    if (!path.searched.empty() || path.ordered_keys > 0 || predicate != nullptr)
      paths.push_back(std::move(path));
    if (merged) paths.push_back(*std::move(merged));
  }
  // A variant comes too late for that, and its plan has had the chance.
  if (planner.parameters().stand_for_literals && !planner.estimator().is_measuring() &&
      std::ranges::none_of(paths, &AccessPath::has_unique_keys)) {
    require_literals_for_indexes(values, request.conditions, request.order);
  }
  return paths;
}

}  // namespace spillway::sql
