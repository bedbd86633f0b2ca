#include "sql/state/exported_snapshots.h"

#include <fmt/format.h>

#include <utility>

#include "sql/types/error.h"

namespace spillway::sql {

ExportedSnapshots::Listing::Listing(ExportedSnapshots& all, Entry entry, uint64_t random_bits) : all_(all) {
  const std::lock_guard held(all.mutex_);
  name_ =
      fmt::format("{:08X}-{:08X}-{}", random_bits >> 32, static_cast<uint32_t>(random_bits), ++all.exports_);
  all.entries_.emplace(name_, std::move(entry));
}

ExportedSnapshots::Listing::~Listing() {
  const std::lock_guard held(all_.mutex_);
  all_.entries_.erase(name_);
}

ExportedSnapshots::Entry ExportedSnapshots::find(std::string_view name, std::optional<ObjectId> database) {
  const std::lock_guard held(mutex_);
  const auto found = entries_.find(name);
  if (found == entries_.end())
    fail(sqlstate::invalid_parameter_value, R"(invalid snapshot identifier: "{}")", name);
  if (found->second.database != database)
    fail(sqlstate::feature_not_supported, "cannot import a snapshot from a different database");
  return found->second;
}

}  // namespace spillway::sql
