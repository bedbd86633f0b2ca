// What the database nodes remember about the seals, outside of storage: since when the rows bear which seal,
// and each key's floor. That is the oldest stamp that still counts, so a row that has been replaced or erased
// cannot be brought back with its old seal.
//   SM1. Each fact names the point of the log at which it was true. It says nothing about a log that has
//        abandoned that point, as by a restore. One keeper cannot make a log seem to have (EL6).
//   SM2. What two nodes know can be merged in any order, any number of times.
//   SM3. Only the highest max_keys floors are kept.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/bytes.h"
#include "log/protocol/lineage.h"

namespace spillway::sql {

enum class SealStamp : uint64_t {};

struct SealFloor {
  SealStamp stamp{};
  log::TimelineId timeline{};
  Lsn position{};

  SealStamp stamp_in(const log::Lineage& lineage) const;
  auto operator<=>(const SealFloor&) const = default;
};

// By this point, the rows that bore the `former` seal had been given `seal`. If that is empty, all had.
struct Sealing {
  Lsn position{};
  log::TimelineId timeline{};
  std::string former;
  std::string seal;

  auto operator<=>(const Sealing&) const = default;
};

struct SealMemory {
  static constexpr size_t max_keys = 4000;

  std::set<Sealing> sealings;
  std::map<uint64_t, SealFloor> floors;  // By a digest of the key, since etcd is not to learn users' names.

  // The seals other than `own` that true rows of this log may bear. The empty name stands for any or none.
  std::set<std::string> former_seals(const log::Lineage& lineage, std::string_view own) const;

  SealFloor floor_of(Bytes key) const;
  SealStamp highest() const;
  void raise(Bytes key, SealFloor floor);
  void merge(const SealMemory& news);

  bool operator==(const SealMemory&) const = default;
};

}  // namespace spillway::sql
