// What the database nodes remember about the seals, outside of storage: since when the rows bear which seal,
// and each key's floor. That is the oldest stamp that still counts, so a row that has been replaced or erased
// cannot be brought back with its old seal.
//   SM1. Each fact names the point of the log at which it was true. It says nothing about a log that has
//        abandoned that point, as by a restore. A voter cannot make a log seem to have (EL6 to EL8).
//        For a node that remembers no keepers, see is_witnessed().
//   SM2. What two nodes know can be merged in any order, any number of times.
//   SM3. Only the highest max_keys floors are kept. The common floor, which holds for every key, stands in
//   for
//        the others (SE5 in seal.h).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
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

// By this point, the rows that bore the `former` seal had been given `seal`. If `former` is empty, all had.
// An empty `seal` says that the cluster went on without a secret.
struct Sealing {
  Lsn position{};
  log::TimelineId timeline{};
  std::string former;
  std::string seal;
  std::set<std::string> keepers;  // Their addresses, at that time.

  auto operator<=>(const Sealing&) const = default;
};

struct SealMemory {
  static constexpr size_t max_keys = 4000;

  std::set<Sealing> sealings;
  std::map<uint64_t, SealFloor> floors;  // By a digest of the key, since etcd is not to learn users' names.
  SealFloor common_floor;

  // The seals other than `own` that true rows of this log may bear. The empty name stands for any or none.
  std::set<std::string> former_seals(const log::Lineage& lineage, std::string_view own) const;

  // Whether these keepers may say that the log has gone back to when its rows bore the `former` seal: they
  // are those of that time, or ones that the operator has `named`. Among two or more, no majority is one
  // liar.
  bool is_witnessed(const log::Lineage& lineage, std::string_view former,
                    const std::set<std::string>& keepers, const std::set<std::string>& named) const;

  SealFloor floor_of(Bytes key) const;
  // The higher of its own floor and the common one.
  SealStamp oldest_stamp_of(Bytes key, const log::Lineage& lineage) const;
  // Where the common floor should rise to, if floors above it will soon be forgotten.
  std::optional<SealStamp> common_floor_due(const log::Lineage& lineage) const;

  // These keep up to `most_keys` floors, while the common one does not stand in for them.
  void raise(Bytes key, SealFloor floor, size_t most_keys = max_keys);
  void merge(const SealMemory& news, size_t most_keys = max_keys);

  bool operator==(const SealMemory&) const = default;
};

}  // namespace spillway::sql
