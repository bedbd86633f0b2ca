// SchemaHistory holds the last durable schema, and those of the later commits. Its owner guards it.
// Thanks to it, a schema change that waits for hung disks holds up only the sessions that use its tables.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "spillway/transaction.h"
#include "sql/catalog/schema.h"

namespace spillway::sql {

struct CommittedSchema {
  std::shared_ptr<const Schema> schema;
  LogPosition position;  // The end of the last commit that is in it.
};

class SchemaHistory {
 public:
  using Apply = absl::FunctionRef<std::shared_ptr<const Schema>(const Schema& previous)>;

  // Two commits that hold their locks at the same time may come here in either order. They change different
  // objects, so the earlier one is applied to the later version too.
  void add(LogPosition commit, Apply apply) {
    const auto before = find(commit);
    auto version = versions_.insert(before + 1, {apply(*before->schema), std::max(commit, before->position)});
    while (++version != versions_.end()) version->schema = apply(*version->schema);
  }
  void forget_before(LogPosition durable) {
    const auto first_kept = find(durable);
    if (first_kept == versions_.begin()) return;
    std::erase_if(forgotten_, [](const Forgotten& version) { return version.schema.expired(); });
    for (auto version = versions_.cbegin(); version != first_kept; ++version)
      forgotten_.push_back({version->schema, version->position, (version + 1)->position});
    versions_.erase(versions_.begin(), first_kept);
  }

  const CommittedSchema& latest() const { return versions_.back(); }
  // If that one has been forgotten, it gives a later one that is durable.
  const CommittedSchema& as_of(LogPosition position) const { return *find(position); }
  // Null if that one has been forgotten, and no session has it any more either.
  std::shared_ptr<const Schema> exactly_as_of(LogPosition position) const {
    if (versions_.front().position <= position) return as_of(position).schema;
    const auto found = std::ranges::upper_bound(forgotten_, position, {}, &Forgotten::until);
    return found != forgotten_.end() && found->from <= position ? found->schema.lock() : nullptr;
  }

 private:
  struct Forgotten {
    std::weak_ptr<const Schema> schema;
    LogPosition from;
    LogPosition until;
  };

  std::vector<CommittedSchema>::const_iterator find(LogPosition position) const {
    return std::ranges::upper_bound(versions_.begin() + 1, versions_.end(), position, {},
                                    &CommittedSchema::position) -
           1;
  }

  std::vector<CommittedSchema> versions_{{std::make_shared<Schema>(), LogPosition{}}};
  std::vector<Forgotten> forgotten_;  // Ascending.
};

}  // namespace spillway::sql
