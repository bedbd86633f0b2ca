#include "sql/planner/access_path.h"

#include <algorithm>

#include "sql/executor/operators/alternatives.h"
#include "sql/expression/tree.h"
#include "sql/planner/indexes.h"
#include "sql/planner/partitions.h"

namespace spillway::sql {
namespace {

// Bounds the work of planning an OR, and of telling its parts apart in each row.
constexpr size_t max_split_conditions = 2000;

enum class Test : uint8_t { equal, in_list, above, below, like, null, not_null };

// A condition of the form: column, test, a value that is known when the scan starts.
struct Restriction {
  const Expression* condition;
  size_t column;  // As IndexedValues numbers it.
  Test test;
  KeyBound bound;
};

constexpr Expression null_constant{.constant = Value::null()};

std::optional<size_t> column_in(const TableSlots& slots, const Expression& expression) {
  const bool is_own = expression.kind == ExpressionKind::column && expression.index >= slots.first &&
                      expression.index < slots.key();
  return is_own ? std::optional<size_t>(expression.index - slots.first) : std::nullopt;
}

bool is_known_before_scan(const TableSlots& slots, const Expression& expression) {
  bool known = !expression.depends_on.is_volatile;
  sql::visit(expression, [&](const Expression& node) { return known = known && !column_in(slots, node); });
  return known;
}

// Numbers what the keys of a table's indexes hold: its columns, and after them the expressions.
class IndexedValues {
 public:
  IndexedValues(const TableSlots& slots, Planner& planner) : slots_(slots), plan_(planner.plan()) {
    for (const Index& index : slots.table->indexes) {
      if (!index.is_built() || planner.schema().hides(index)) continue;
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
  return pattern.kind != ExpressionKind::constant || pattern.constant.bytes().find_first_of("%_\\") != 0;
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
    return Restriction{&condition, *column, test, {&value, inclusive}};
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

class PathBuilder {
 public:
  PathBuilder(const IndexedValues& values, Expressions conditions)
      : values_(values), table_(*values.slots().table), conditions_(conditions) {
    for (const Expression* condition : conditions) {
      for (const bool mirror : {false, true}) {
        if (const auto restriction = as_restriction(values, *condition, mirror)) {
          restrictions_.push_back(*restriction);
        }
      }
    }
  }

  AccessPath through(const Index& index, std::span<const OrderKey> order) const {
    AccessPath path{.index = &index, .remaining = {conditions_.begin(), conditions_.end()}};
    for (const IndexColumn& column : values_.parts_of(index)) {
      if (add_equality(column, path)) continue;
      add_range(column, path);
      break;
    }
    if (const std::optional<Direction> direction = direction_for(order, path)) {
      path.gives_order = true;
      path.direction = *direction;
    }
    return path;
  }

 private:
  const Restriction* find(size_t column, Test test) const {
    const auto found = std::ranges::find_if(restrictions_, [&](const Restriction& restriction) {
      return restriction.column == column && restriction.test == test;
    });
    return found == restrictions_.end() ? nullptr : &*found;
  }

  static KeyBound use(const Restriction* restriction, AccessPath& path) {
    if (restriction == nullptr) return {};
    path.searched.push_back(restriction->condition);
    if (restriction->test != Test::like) std::erase(path.remaining, restriction->condition);
    path.depends_on_outer_row |=
        restriction->bound.value != nullptr && restriction->bound.value->depends_on.columns;
    return restriction->bound;
  }

  bool add_equality(const IndexColumn& column, AccessPath& path) const {
    const Restriction* restriction = find(column.column, Test::equal);
    if (restriction == nullptr) restriction = find(column.column, Test::null);
    if (restriction == nullptr && std::ranges::none_of(path.search.equal, &KeyPart::is_list)) {
      restriction = find(column.column, Test::in_list);
    }
    if (restriction == nullptr) return false;
    path.search.equal.push_back({key_field(table_, column), use(restriction, path).value,
                                 restriction->test == Test::in_list, restriction->test == Test::null});
    return true;
  }

  void add_range(const IndexColumn& column, AccessPath& path) const {
    KeySearch& search = path.search;
    const size_t used_before = path.searched.size();
    search.lower = use(find(column.column, Test::above), path);
    search.upper = use(find(column.column, Test::below), path);
    if (path.searched.size() == used_before) {
      search.like_pattern = use(find(column.column, Test::like), path).value;
    }
    if (path.searched.size() == used_before) use(find(column.column, Test::not_null), path);
    if (path.searched.size() > used_before) search.ranged = key_field(table_, column);
  }

  // The entries of a secondary index that are otherwise equal lie in primary key order.
  std::vector<IndexColumn> ordering_columns(const Index& index) const {
    std::vector<IndexColumn> columns = values_.parts_of(index);
    if (const Index* primary = table_.primary_key()) {
      columns.insert(columns.end(), primary->columns.begin(), primary->columns.end());
    }
    return columns;
  }

  std::optional<Direction> direction_for(std::span<const OrderKey> order, const AccessPath& path) const {
    if (order.empty()) return std::nullopt;
    std::vector<bool> settled(values_.count());
    for (const Restriction& restriction : restrictions_) {
      if (restriction.test == Test::equal || restriction.test == Test::null) {
        settled[restriction.column] = true;
      }
    }
    const std::vector<IndexColumn> columns = ordering_columns(*path.index);
    std::optional<bool> backward;
    for (const OrderKey& key : order) {
      const std::optional<size_t> column = values_.number_of(*key.value);
      if (!column) return std::nullopt;
      if (settled[*column]) continue;
      const auto next =
          std::ranges::find_if(columns, [&](const IndexColumn& other) { return !settled[other.column]; });
      if (next == columns.end() && table_.primary_key() != nullptr) continue;
      if (next == columns.end() || next->column != *column) return std::nullopt;
      const bool reversed = key.descending != next->descending;
      const bool nulls_agree = key.nulls_first == (next->nulls_first != reversed) || !may_be_null(*next);
      if (!nulls_agree || backward.value_or(reversed) != reversed) return std::nullopt;
      backward = reversed;
      settled[*column] = true;
    }
    return backward.value_or(false) ? Direction::backward : Direction::forward;
  }

  // It goes by the keys, since a snapshot from before SET NOT NULL may still see NULLs in them.
  bool may_be_null(const IndexColumn& part) const {
    return part.is_nullable && std::ranges::count(restrictions_, part.column, &Restriction::column) == 0;
  }

  const IndexedValues& values_;
  const Table& table_;
  Expressions conditions_;
  std::vector<Restriction> restrictions_;
};

// The Normalizer makes a parameter of the 'open' in status = 'open', and of the 'key' in data ->> 'key'. If
// that may hide an index, this fails, and the statement is planned again as it was written.
void require_literals_for_indexes(Planner& planner, const IndexedValues& values, Expressions conditions,
                                  std::span<const OrderKey> order) {
  const TableSlots& slots = values.slots();
  std::vector<const Expression*> unmatched;
  for (const Index& index : slots.table->indexes) {
    if (index.predicate.empty() || !index.is_built() || planner.schema().hides(index)) continue;
    const Expression* predicate = planner.plan().format_of(*slots.table, index).predicate();
    if (!implies_predicate(conditions, *predicate, slots.first)) unmatched.push_back(predicate);
  }
  unmatched.insert(unmatched.end(), values.computed().begin(), values.computed().end());
  const auto has_constant = [](const Expression* of_index) {
    bool is_found = false;
    sql::visit(*of_index,
               [&](const Expression& node) { return !(is_found |= node.kind == ExpressionKind::constant); });
    return is_found;
  };
  const auto is_read = [&](uint32_t slot) {
    return std::ranges::any_of(unmatched, [&](const Expression* of_index) {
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

AccessPath best_index(Planner& planner, const IndexedValues& values, Expressions conditions,
                      std::span<const OrderKey> order) {
  const TableSlots& slots = values.slots();
  const PathBuilder builder(values, conditions);
  AccessPath best{.remaining = {conditions.begin(), conditions.end()}};
  for (const Index& index : slots.table->indexes) {
    if (!index.is_built() || planner.schema().hides(index)) continue;
    const Expression* predicate = planner.plan().format_of(*slots.table, index).predicate();
    if (predicate != nullptr && !implies_predicate(conditions, *predicate, slots.first)) continue;
    AccessPath path = builder.through(index, order);
    if (path.rank() > best.rank()) best = std::move(path);
  }
  return best;
}

// Nothing unless each part of `either` fixes more columns of some index than `single` does.
std::optional<AccessPath> split_up(const Expression& either, Planner& planner, const IndexedValues& values,
                                   Expressions conditions, const AccessPath& single) {
  if (either.kind != ExpressionKind::logical_or || either.depends_on.is_volatile ||
      either.arguments.size() * conditions.size() > max_split_conditions) {
    return std::nullopt;
  }
  AccessPath split{.parts = either.arguments};
  for (const Expression* part : split.parts) {
    Conditions narrowed = conjuncts_of(*part);
    std::ranges::remove_copy(conditions, std::back_inserter(narrowed), &either);
    const AccessPath& path = split.alternatives.emplace_back(best_index(planner, values, narrowed, {}));
    if (!path.finds_one_row() && path.search.equal.size() <= single.search.equal.size()) return std::nullopt;
    split.depends_on_outer_row |= path.depends_on_outer_row;
  }
  return split;
}

}  // namespace

bool AccessPath::has_unique_keys() const { return index != nullptr && search.names_unique_keys_of(*index); }

bool AccessPath::finds_one_row() const {
  return has_unique_keys() && std::ranges::none_of(search.equal, &KeyPart::is_list);
}

KeyHint AccessPath::hint() const {
  if (index == nullptr || search.like_pattern != nullptr ||
      std::ranges::any_of(search.equal, &KeyPart::is_list)) {
    return {};
  }
  return {index->tree, search, finds_one_row(), direction};
}

int AccessPath::rank() const {
  if (!alternatives.empty()) {
    return std::min(std::ranges::min(alternatives, {}, &AccessPath::rank).rank(), 500);
  }
  if (index == nullptr) return 0;
  if (finds_one_row()) return 1000;
  const int bounds = (search.lower.value != nullptr) + (search.upper.value != nullptr) +
                     2 * (search.like_pattern != nullptr);
  // Many rows may be NULL in a column, so that counts for less than any value. A predicate narrows too, but
  // seldom as much.
  const auto nulls = static_cast<int>(std::ranges::count(search.equal, true, &KeyPart::finds_null));
  return (has_unique_keys() ? 500 : 0) + 10 * static_cast<int>(search.equal.size()) - 9 * nulls + 2 * bounds +
         (gives_order ? 1 : 0) + (index->predicate.empty() ? 0 : 5);
}

AccessPath choose_access_path(Planner& planner, const TableSlots& slots, Expressions conditions,
                              std::span<const OrderKey> order) {
  const IndexedValues values(slots, planner);
  AccessPath single = best_index(planner, values, conditions, order);
  if (planner.parameters().stand_for_literals && !single.has_unique_keys())
    require_literals_for_indexes(planner, values, conditions, order);
  // Under a LIMIT, rows that are narrowed down and come in order are hard to beat.
  if (single.has_unique_keys() || (single.gives_order && !single.search.equal.empty())) return single;
  for (const Expression* condition : conditions) {
    if (std::optional<AccessPath> split = split_up(*condition, planner, values, conditions, single)) {
      return *std::move(split);
    }
  }
  return single;
}

KeySearch search_of(Planner& planner, const TableSlots& slots, Expressions conditions, const Index& key) {
  return PathBuilder(IndexedValues(slots, planner), conditions).through(key, {}).search;
}

OperatorPointer make_scan(const TableSlots& slots, std::string_view alias, const AccessPath& path,
                          Planner& planner) {
  if (!path.alternatives.empty()) {
    auto all = std::make_unique<Alternatives>();
    all->parts = path.parts;
    for (const AccessPath& one : path.alternatives) {
      all->scans.push_back(make_scan(slots, alias, one, planner));
    }
    return all;
  }
  if (slots.table->is_partitioned()) return make_partition_scan(slots, alias, path, planner);
  std::vector<bool> wanted;
  for (Slot slot = slots.first; slot < slots.key(); ++slot) wanted.push_back(planner.is_used(slot));
  if (path.index != nullptr && !path.index->is_primary()) {
    for (const uint16_t column : planner.plan().format_of(*slots.table, *path.index).columns())
      wanted[column] = true;
  }
  auto scan = std::make_unique<Scan>(slots, RowReader(*slots.table, wanted));
  scan->alias = alias;
  scan->index = path.index;
  scan->search = path.search;
  scan->direction = path.direction;
  scan->searched = planner.all_of(path.searched);
  scan->filter = planner.all_of(path.remaining);
  planner.hint(path.hint());
  return scan;
}

}  // namespace spillway::sql
