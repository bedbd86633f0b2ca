// BlockFile is the one file that holds all pages, handed out in blocks of a fixed size. Nothing is
// created or deleted as runs come and go, because that would make the log's syncs wait for the file
// system. Tasks on any worker may call it.
//   B1. A block has one owner, and is free again only when that owner is gone.
//   B2. It grows only when no block is free, and leaves the last of the disk to the log.
#pragma once

#include <atomic>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/latch.h"
#include "base/metrics.h"
#include "io/environment.h"
#include "io/tasks/sync.h"

namespace spillway::storage {

enum class BlockId : uint32_t {};

class BlockFile {
 public:
  // Owns blocks, in the order in which they were added.
  class Lease {
   public:
    explicit Lease(BlockFile& file) : file_(file) {}
    Lease(Lease&&) = default;
    ~Lease();

    // Takes one more block. Fails as disk_full.
    Result<BlockId> extend();
    // Takes the blocks that a manifest names. Fails as corrupt if one is missing or has an owner.
    Status claim(const std::vector<BlockId>& blocks);

    BlockFile& file() const { return file_; }
    const std::vector<BlockId>& blocks() const { return blocks_; }

   private:
    BlockFile& file_;
    std::vector<BlockId> blocks_;
  };

  static Result<std::unique_ptr<BlockFile>> open(io::Environment& environment, const std::string& directory,
                                                 size_t block_bytes);

  size_t block_bytes() const { return block_bytes_; }
  uint64_t offset_of(BlockId block) const { return uint64_t{raw(block)} * block_bytes_; }

  Status read(std::span<const io::ReadRequest> requests);
  Status write(BlockId block, Bytes bytes);
  // A failure halts the node.
  Status sync();

  uint64_t size_bytes() const { return uint64_t{block_count_.load()} * block_bytes_; }
  // Whether it was out of room when it last had to grow.
  bool is_full() const { return is_full_; }
  void report(MetricsVisitor& visitor) const;

 private:
  BlockFile(io::Environment& environment, std::string directory, std::unique_ptr<io::File> file,
            size_t block_bytes);

  std::optional<BlockId> take_free_block();
  Status grow();
  void add_blocks_up_to(uint32_t count);

  io::Environment& environment_;
  const std::string directory_;
  const std::unique_ptr<io::File> file_;
  const size_t block_bytes_;

  io::Mutex growing_;
  std::atomic<uint32_t> block_count_ = 0;
  std::atomic<bool> is_full_ = false;
  Latch latch_;
  std::set<BlockId> free_;

  Counter reads_;
  Counter read_bytes_;
  Counter written_bytes_;
};

}  // namespace spillway::storage
