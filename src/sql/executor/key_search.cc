#include "sql/executor/key_search.h"

#include <algorithm>

#include "base/bytes.h"
#include "sql/executor/partition_map.h"
#include "sql/executor/plan.h"
#include "sql/types/array.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

bool append_key_parts(std::span<const KeyPart> parts, EvaluationContext& context, std::string& key) {
  for (const KeyPart& part : parts) {
    const Value value = part.value->evaluate(context);
    if (value.is_null() && !part.finds_null) return false;
    append_key(part.field, value, key);
  }
  return true;
}

KeyHint KeyHint::cut_down_to(absl::FunctionRef<bool(const Expression&)> is_known) const {
  KeyHint known = *this;
  std::vector<KeyPart>& equal = known.search.equal;
  equal.erase(std::ranges::find_if_not(equal, [&](const KeyPart& part) { return is_known(*part.value); }),
              equal.end());
  if (equal.size() < search.equal.size()) return {tree, {std::move(equal)}, false, direction};
  for (KeyBound* bound : {&known.search.lower, &known.search.upper}) {
    if (bound->value != nullptr && !is_known(*bound->value)) *bound = {};
  }
  return known;
}

std::vector<const Expression*> KeyHint::expressions() const {
  std::vector<const Expression*> all{search.lower.value, search.upper.value};
  std::erase(all, nullptr);
  for (const KeyPart& part : search.equal) all.push_back(part.value);
  return all;
}

void KeyHint::add_to(KeyBatch& keys, EvaluationContext& context, const Plan& plan) const {
  try {
    std::optional<TreeId> visited = tree;
    for (const std::shared_ptr<PartitionMap>& map : plan.partition_maps) {
      if (map->has_tree(tree)) visited = map->tree_for(*this, context);
    }
    if (!visited) return;
    if (is_whole_key) {
      keys.buffer().clear();
      if (append_key_parts(search.equal, context, keys.buffer())) keys.add(*visited, keys.buffer());
      return;
    }
    KeyRanges ranges;
    ranges.compute(search, context);
    const std::optional<KeyRange> range = ranges.size() == 1 ? ranges.range(0) : std::nullopt;
    if (range) keys.transaction().prefetch_scan(*visited, *range, direction);
  } catch (const SqlError&) {
    return;
  }
}

void KeyRanges::compute(const KeySearch& search, EvaluationContext& context) {
  prefixes_.clear();
  if (!search.ranged || compute_edges(search, context)) compute_prefixes(search.equal, context);
}

void KeyRanges::compute_prefixes(std::span<const KeyPart> parts, EvaluationContext& context) {
  const auto list = std::ranges::find(parts, true, &KeyPart::is_list);
  std::string before;
  if (!append_key_parts({parts.begin(), list}, context, before)) return;
  if (list == parts.end()) return prefixes_.push_back(std::move(before));

  std::string after;
  const Value alternatives = list->value->evaluate(context);
  if (alternatives.is_null() || !append_key_parts({list + 1, parts.end()}, context, after)) return;
  const Array array(alternatives);
  for (size_t i = 0; i < array.size(); ++i) {
    check_for_interrupts();
    if (array[i].is_null()) continue;
    append_key(list->field, array[i], prefixes_.emplace_back(before));
    prefixes_.back().append(after);
  }
  std::ranges::sort(prefixes_, [](const std::string& left, const std::string& right) {
    check_for_interrupts();
    return left < right;
  });
  prefixes_.erase(std::unique(prefixes_.begin(), prefixes_.end()), prefixes_.end());
}

bool KeyRanges::compute_edges(const KeySearch& search, EvaluationContext& context) {
  const KeyField& field = *search.ranged;
  if (search.like_pattern != nullptr) {
    const Value pattern = search.like_pattern->evaluate(context);
    if (pattern.is_null()) return false;
    first_.suffix.clear();
    append_text_prefix(field, pattern.bytes().substr(0, pattern.bytes().find_first_of("%_\\")),
                       first_.suffix);
    last_ = first_;
    return true;
  }
  const auto compute_edge = [&](const KeyBound& bound, Edge& edge) {
    edge.suffix.clear();
    edge.inclusive = bound.inclusive;
    if (bound.value == nullptr) {
      append_not_null_prefix(field, edge.suffix);
      return true;
    }
    return append_key_parts({{KeyPart{field, bound.value}}}, context, edge.suffix);
  };
  return compute_edge(search.lower, field.descending ? last_ : first_) &&
         compute_edge(search.upper, field.descending ? first_ : last_);
}

std::optional<KeyRange> KeyRanges::range(size_t position) {
  begin_.assign(prefixes_[position]).append(first_.suffix);
  if (!first_.inclusive && !advance_past_prefix(begin_)) return std::nullopt;
  end_.assign(prefixes_[position]).append(last_.suffix);
  if (last_.inclusive && !advance_past_prefix(end_)) return KeyRange{begin_};
  if (begin_ >= end_) return std::nullopt;
  return KeyRange{begin_, end_};
}

}  // namespace spillway::sql
