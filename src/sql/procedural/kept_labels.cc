#include "sql/procedural/kept_labels.h"

#include <algorithm>

#include "sql/catalog/renamed_labels.h"

namespace spillway::sql::procedural {

void KeptLabels::note(FunctionCache::Key function, FragmentId fragment, const Plan& plan) {
  constexpr size_t most_entries = 1024;
  follow_schema();
  const auto known = entries_.find({function, fragment});
  if (known != entries_.end() ? known->second.search_path == plan.search_path
                              : entries_.size() == most_entries)
    return;
  // If an ADD VALUE is rolled back, a later value may get its rank.
  if (!session_.catalog.changes().empty()) return;
  Entry entry{plan.enum_literals, plan.relations(), plan.search_path};
  entry.objects.push_back(function.first);
  schema_ = session_.catalog.schema();
  entries_.insert_or_assign({function, fragment}, std::move(entry));
}

std::vector<EnumLiteral> KeptLabels::of(FunctionCache::Key function, FragmentId fragment) {
  follow_schema();
  const auto known = entries_.find({function, fragment});
  if (known == entries_.end() || known->second.search_path != session_.search_path()) return {};
  return known->second.literals;
}

bool KeptLabels::has_renamed(FunctionCache::Key function) {
  follow_schema();
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.first.first == function && is_any_renamed(entry.second.literals, *schema_);
  });
}

void KeptLabels::follow_schema() {
  const std::shared_ptr<const Schema>& present = session_.catalog.schema();
  if (schema_ == present || entries_.empty()) return;
  const auto has_stayed = [&](ObjectId id) { return is_unaltered(id, *schema_, *present); };
  std::erase_if(entries_,
                [&](const auto& entry) { return !std::ranges::all_of(entry.second.objects, has_stayed); });
  schema_ = entries_.empty() ? nullptr : present;
}

}  // namespace spillway::sql::procedural
