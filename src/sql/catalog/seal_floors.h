// Each seal bears a stamp, which rises whenever its row is written. A key's floor is the oldest stamp that
// still counts, so a row that has been replaced or erased cannot be brought back with its old seal.
//   SF1. Floors only rise, and what two nodes know can be merged in any order, any number of times.
//   SF2. Only the highest max_keys are kept.
#pragma once

#include <cstdint>
#include <map>

#include "base/bytes.h"

namespace spillway::sql {

enum class SealStamp : uint64_t {};

struct SealFloors {
  static constexpr size_t max_keys = 4000;

  std::map<uint64_t, SealStamp> by_digest;  // Of the key, since etcd is not to learn the users' names.

  SealStamp of(Bytes key) const;
  SealStamp highest() const;
  void raise(Bytes key, SealStamp floor);
  void merge(const SealFloors& news);

  bool operator==(const SealFloors&) const = default;
};

}  // namespace spillway::sql
