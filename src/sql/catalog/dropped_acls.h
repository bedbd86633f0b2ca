// The last owners and grants of dropped objects, for transactions that still describe those (V11 in
// catalog_view.h). Any thread may use it.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "base/memory_account.h"
#include "sql/catalog/acl.h"
#include "sql/catalog/object.h"

namespace spillway::sql {

class DroppedAcls {
 public:
  // It may be forgotten once no schema has that version of the object.
  void keep(const std::shared_ptr<const Object>& object, const Acl& acl) {
    const ChargedTo nobody(nullptr);  // It outlives the client.
    const std::lock_guard guard(mutex_);
    if (entries_.size() >= next_sweep_) {
      std::erase_if(entries_, [](const auto& entry) { return entry.second.object.expired(); });
      next_sweep_ = 2 * entries_.size() + least_between_sweeps;
    }
    entries_.insert_or_assign(object->id, Entry{object, acl});
  }

  std::optional<Acl> find(ObjectId id) const {
    const std::lock_guard guard(mutex_);
    const auto found = entries_.find(id);
    return found == entries_.end() ? std::nullopt : std::optional(found->second.acl);
  }

 private:
  static constexpr size_t least_between_sweeps = 64;

  struct Entry {
    std::weak_ptr<const Object> object;
    Acl acl;
  };

  mutable std::mutex mutex_;
  std::map<ObjectId, Entry> entries_;
  size_t next_sweep_ = least_between_sweeps;
};

}  // namespace spillway::sql
