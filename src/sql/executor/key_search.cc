#include "sql/executor/key_search.h"

#include <algorithm>

#include "base/bytes.h"
#include "sql/executor/partition_map.h"
#include "sql/executor/plan.h"
#include "sql/types/array.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

namespace {

// What all texts that match a pattern of LIKE begin with.
std::string fixed_start_of(std::string_view pattern) {
  std::string start;
  for (size_t i = 0; i < pattern.size() && pattern[i] != '%' && pattern[i] != '_'; ++i) {
    if (pattern[i] != '\\' || ++i < pattern.size()) start += pattern[i];
  }
  return start;
}

void append_value_of(const KeyPart& part, Value value, std::string& key) {
  if (part.is_row_key) [[unlikely]] {
    key.append(value.bytes());
  } else {
    append_key(part.field, value, key);
  }
}

}  // namespace

bool append_key_parts(std::span<const KeyPart> parts, EvaluationContext& context, std::string& key) {
  for (const KeyPart& part : parts) {
    const Value value = part.value->evaluate(context);
    if (value.is_null() && !part.finds_null) return false;
    append_value_of(part, value, key);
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
      if (append_key_parts(search.equal, context, keys.buffer())) keys.add(*visited, keys.buffer(), row_tree);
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
  if (!search.any_of.empty()) return compute_union(search.any_of, context);
  if (!search.ranged || compute_edges(search, context)) compute_prefixes(search.equal, context);
  if (search.ranged_list != nullptr) combine_with_list(search, context);
}

void KeyRanges::combine_with_list(const KeySearch& search, EvaluationContext& context) {
  constexpr size_t few_ranges = 1024;
  KeyRanges second;
  second.compute_prefixes({{KeyPart{*search.ranged, search.ranged_list, /*is_list=*/true}}}, context);
  if (size() * second.size() > few_ranges + 4 * std::max(size(), second.size())) return;
  for (const std::string& prefix : std::exchange(prefixes_, {})) {
    for (const std::string& suffix : second.prefixes_) {
      check_for_interrupts();
      prefixes_.push_back(prefix + suffix);
    }
  }
  first_ = last_ = {};
}

void KeyRanges::compute_union(std::span<const KeySearch> searches, EvaluationContext& context) {
  const bool are_prefixes = std::ranges::all_of(searches, [&](const KeySearch& one) {
    return !one.ranged && one.equal.size() == searches.front().equal.size();
  });
  std::vector<std::pair<std::string, std::optional<std::string>>> ranges;
  for (const KeySearch& search : searches) {
    KeyRanges part;
    part.compute(search, context);
    for (size_t i = 0; i < part.size(); ++i) {
      check_for_interrupts();
      if (are_prefixes) {
        prefixes_.push_back(std::move(part.prefixes_[i]));
      } else if (const std::optional<KeyRange> one = part.range(i)) {
        ranges.emplace_back(one->begin, one->end);
      }
    }
  }
  if (are_prefixes) return sort_prefixes();
  std::ranges::sort(ranges, [](const auto& left, const auto& right) {
    check_for_interrupts();
    return left.first < right.first;
  });
  ends_.clear();
  for (auto& [begin, end] : ranges) {
    if (ends_.empty() || (ends_.back() && ends_.back() < begin)) {
      prefixes_.push_back(std::move(begin));
      ends_.push_back(std::move(end));
    } else if (ends_.back() && (!end || ends_.back() < end)) {
      ends_.back() = std::move(end);
    }
  }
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
    append_value_of(*list, array[i], prefixes_.emplace_back(before));
    prefixes_.back().append(after);
  }
  sort_prefixes();
}

void KeyRanges::sort_prefixes() {
  const auto precedes = [](const std::string& left, const std::string& right) {
    check_for_interrupts();
    return left < right;
  };
  if (!std::ranges::is_sorted(prefixes_, precedes)) std::ranges::sort(prefixes_, precedes);
  prefixes_.erase(std::unique(prefixes_.begin(), prefixes_.end()), prefixes_.end());
}

bool KeyRanges::compute_edges(const KeySearch& search, EvaluationContext& context) {
  const KeyField& field = *search.ranged;
  if (search.like_pattern != nullptr) {
    const Value pattern = search.like_pattern->evaluate(context);
    if (pattern.is_null()) return false;
    first_.suffix.clear();
    append_text_prefix(field, fixed_start_of(pattern.bytes()), first_.suffix);
    last_ = first_;
    return true;
  }
  return compute_edge(search, true, context, first_) && compute_edge(search, false, context, last_);
}

// False if a bound is NULL.
bool KeyRanges::compute_edge(const KeySearch& search, bool is_first, EvaluationContext& context, Edge& edge) {
  edge = {};
  for (size_t distance = 0; edge.inclusive; ++distance) {
    Edge tightest;
    const auto consider = [&](const KeyField& field, bool is_lower, const KeyBound& bound) {
      if (bound.value == nullptr || (is_lower != field.descending) != is_first) return true;
      std::string key;
      if (!append_key_parts({{KeyPart{field, bound.value}}}, context, key)) return false;
      if (key == tightest.suffix) {
        tightest.inclusive &= bound.inclusive;
      } else if (tightest.suffix.empty() || (key > tightest.suffix) == is_first) {
        tightest = {std::move(key), bound.inclusive};
      }
      return true;
    };
    if (distance == 0 &&
        !(consider(*search.ranged, true, search.lower) && consider(*search.ranged, false, search.upper)))
      return false;
    for (const FurtherBound& further : search.further_bounds) {
      if (further.distance == distance && !consider(further.field, further.is_lower, further.bound))
        return false;
    }
    if (tightest.suffix.empty()) break;
    edge.suffix += tightest.suffix;
    edge.inclusive = tightest.inclusive;
  }
  if (edge.suffix.empty()) append_not_null_prefix(*search.ranged, edge.suffix);
  return true;
}

std::optional<KeyRange> KeyRanges::range(size_t position) {
  if (!ends_.empty()) return KeyRange{prefixes_[position], ends_[position]};
  begin_.assign(prefixes_[position]).append(first_.suffix);
  if (!first_.inclusive && !advance_past_prefix(begin_)) return std::nullopt;
  end_.assign(prefixes_[position]).append(last_.suffix);
  if (last_.inclusive && !advance_past_prefix(end_)) return KeyRange{begin_};
  if (begin_ >= end_) return std::nullopt;
  return KeyRange{begin_, end_};
}

}  // namespace spillway::sql
