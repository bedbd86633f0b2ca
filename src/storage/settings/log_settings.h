// The archive and the log's limit are the same for all keepers. They are one versioned record, which only a
// primary writes, and of which each keeper has a copy. journal/cluster-settings.md says why it is not a row.
#pragma once

#include <string>
#include <tuple>

#include "base/ids.h"

namespace spillway::storage {

struct LogSettings {
  uint64_t limit_bytes = 0;  // Zero if there is none yet.
  std::string archive;       // A Location, or empty.

  static auto fields(auto& s) { return std::tie(s.limit_bytes, s.archive); }
  bool operator==(const LogSettings&) const = default;
};

struct SettingsRecord {
  Epoch epoch{};  // Of the primary that wrote it. Zero if none has.
  uint64_t version = 0;
  LogSettings values;
  // The last flags that a majority had. They have had their effect, so a restart does not undo an order.
  LogSettings spent_flags;
  std::string signature;  // Empty without a secret.

  bool is_newer_than(const SettingsRecord& other) const {
    return std::tie(epoch, version) > std::tie(other.epoch, other.version);
  }

  static auto fields(auto& r) { return std::tie(r.epoch, r.version, r.values, r.spent_flags, r.signature); }
  bool operator==(const SettingsRecord&) const = default;
};

// What a keeper's node tells the primary.
struct SettingsReport {
  SettingsRecord saved;
  LogSettings flags;
  uint64_t limit_bytes = 0;  // That which it goes by.
  bool is_told = false;      // A primary has sent it the record since it started.
  bool is_lost = false;      // It has had a record, and cannot read it. So `saved` proves nothing.

  static auto fields(auto& r) { return std::tie(r.saved, r.flags, r.limit_bytes, r.is_told, r.is_lost); }
};

}  // namespace spillway::storage
