// HashPartitions divides records by the hashes of their keys, into the runs of one temporary file.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "sql/executor/spill_file.h"

namespace spillway::sql {

class HashPartitions {
 public:
  static constexpr size_t count = 32;
  using Partition = std::vector<SpillFile::Extent>;

  class Reader {
   public:
    Reader(SpillFile& file, Partition partition) : file_(file), unread_(std::move(partition)) {}

    // The record holds until the next call.
    std::optional<Record> next();

   private:
    SpillFile& file_;
    Partition unread_;
    std::optional<SpillFile::Reader> run_;
    Bytes rest_of_run_;
  };

  // Each `level` goes by other bits of the hash, so that a partition can be divided again.
  HashPartitions(SpillFile& file, size_t level) : file_(file), level_(level) {}

  void add(const Record& record);
  // It is empty afterwards.
  std::array<Partition, count> finish();

 private:
  void write_run(size_t partition);

  SpillFile& file_;
  const size_t level_;
  std::array<std::string, count> buffers_;
  std::array<Partition, count> partitions_;
};

}  // namespace spillway::sql
