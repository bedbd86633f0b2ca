// GROUP BY, with ROLLUP, CUBE and GROUPING SETS multiplied out.
#include <algorithm>
#include <vector>

#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {
namespace {

using KeySet = std::vector<size_t>;
using KeySets = std::vector<KeySet>;

void append_set(KeySets& sets, KeySet set) {
  constexpr size_t max_sets = 4096;
  if (sets.size() == max_sets)
    fail(sqlstate::statement_too_complex, "too many grouping sets present (maximum {})", max_sets);
  check_for_interrupts(static_cast<int32_t>(set.size()) + 1);
  sets.push_back(std::move(set));
}

KeySet joined_keys(KeySet first, const KeySet& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

KeySets product_of(const KeySets& left, const KeySets& right) {
  KeySets product;
  for (const KeySet& first : left) {
    for (const KeySet& second : right) append_set(product, joined_keys(first, second));
  }
  return product;
}

struct GroupByReader {
  // Here (a, b) is two keys, and not a row.
  KeySet keys_of(const RawNode& node) {
    constexpr size_t max_keys = 1664;
    if (node.node_case != PG_QUERY__NODE__NODE_ROW_EXPR ||
        node.row_expr->row_format != PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST) {
      if (keys.size() == max_keys)
        fail(sqlstate::too_many_columns, "GROUP BY can have at most {} entries", max_keys);
      keys.push_back(&node);
      return {keys.size() - 1};
    }
    KeySet set;
    for (const RawNode* field : nodes(node.row_expr->args, node.row_expr->n_args))
      set = joined_keys(std::move(set), keys_of(*field));
    return set;
  }

  KeySets sets_of(const RawNode& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_GROUPING_SET) return {keys_of(node)};
    const PgQuery__GroupingSet& raw = *node.grouping_set;
    KeySets sets(raw.kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS ? 0 : 1);
    for (const RawNode* item : nodes(raw.content, raw.n_content)) {
      if (raw.kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_ROLLUP) {
        append_set(sets, joined_keys(sets.back(), keys_of(*item)));
      } else if (raw.kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE) {
        sets = product_of(sets, {keys_of(*item), KeySet()});
      } else {
        for (KeySet& set : sets_of(*item)) append_set(sets, std::move(set));
      }
    }
    return sets;
  }

  std::vector<const RawNode*> keys;
};

}  // namespace

void Transformer::add_group_by(const PgQuery__SelectStmt& raw, ast::SelectStmt& made) {
  GroupByReader reader;
  KeySets sets(1);
  for (const RawNode* item : nodes(raw.group_clause, raw.n_group_clause))
    sets = product_of(sets, reader.sets_of(*item));
  made.group_by = expressions(reader.keys);
  if (sets.size() == 1 && (raw.n_group_clause == 0 || !reader.keys.empty())) return;

  const auto kept = [&]<typename Item>(const std::vector<Item>& items) {
    Item* copy = reinterpret_cast<Item*>(arena_.allocate(items.size() * sizeof(Item)));
    std::uninitialized_copy(items.begin(), items.end(), copy);
    return ast::List<Item>(copy, items.size());
  };
  std::vector<ast::List<size_t>> lists;
  for (const KeySet& set : sets) lists.push_back(kept(set));
  made.grouping_sets = kept(lists);
  made.has_distinct_sets = raw.group_distinct != 0;
}

}  // namespace spillway::sql
