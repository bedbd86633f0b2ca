// BufferRecord remembers the largest buffer with which a store has promised to apply log that it may still
// have to replay. Example: it took 500 MiB of redo on a full disk, and is restarted with a buffer of 16 MiB.
// It is a hint in a small file of its own: a store that cannot read or write it goes by its present buffer.
#pragma once

#include <string>

#include "io/environment.h"
#include "storage/common/store_options.h"

namespace spillway::storage {

class BufferRecord {
 public:
  // Before the store makes its first promise.
  static BufferRecord open(io::Disk& disk, const StoreOptions& options);

  uint64_t largest_bytes() const { return largest_bytes_; }
  // Once the checkpoint has passed all log that was written before this start.
  void forget_earlier_lives();

 private:
  BufferRecord(io::Disk& disk, const StoreOptions& options);
  Result<uint64_t> read() const;
  Status write(uint64_t bytes) const;

  io::Disk& disk_;
  const std::string directory_;
  const uint64_t present_bytes_;
  uint64_t largest_bytes_;
};

}  // namespace spillway::storage
