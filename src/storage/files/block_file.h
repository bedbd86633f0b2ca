// BlockFile is the one file that holds all pages. It is handed out in blocks of a fixed size, and for what
// is smaller, in consecutive sectors of a block. Nothing is created or deleted as runs come and go,
// because that would make the log's syncs wait for the file system. Tasks on any worker may call it.
//   BF1. A sector has one owner, and is free again only when that owner is gone.
//   BF2. It takes more of the disk only when it has no room, and leaves the last of the disk to the log.
//   BF3. Only blocks that have no owner are given back to the file system.
//   BF4. On a disk that also has the log, at most max_bytes_being_written are under way at once, however many
//        flushes and copies there are. That is all that a commit can find ahead of it at the disk.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/latch.h"
#include "base/metrics.h"
#include "base/units.h"
#include "io/environment.h"
#include "io/tasks/sync.h"
#include "storage/files/unsynced_writes.h"

namespace spillway::storage {

enum class BlockId : uint32_t {};

inline constexpr size_t sector_bytes = io::block_size;

// Whole blocks, and then some sectors of one more.
struct Allocation {
  std::vector<BlockId> blocks;
  uint8_t first_sector_of_last = 0;
  uint8_t sectors_of_last = 0;
};

class BlockFile {
 public:
  // Owns an allocation. Offsets count through it as if it were in one piece.
  class Lease {
   public:
    explicit Lease(BlockFile& file) : file_(file) {}
    Lease(Lease&&) = default;
    ~Lease();

    // Takes room for so many bytes, at most a block, and returns its offset in the file. Only the last
    // piece may be less than a block. Fails as disk_full.
    Result<uint64_t> extend(size_t bytes);
    // Takes what a manifest names. Fails as corrupt, and takes nothing, if a part is missing or has an owner.
    Status claim(Allocation allocation);

    BlockFile& file() const { return file_; }
    const Allocation& allocation() const { return allocation_; }
    uint64_t size_bytes() const;
    uint64_t file_offset(uint64_t offset) const;

   private:
    uint64_t sectors_of(const Allocation& allocation, size_t index) const;

    BlockFile& file_;
    Allocation allocation_;
  };

  static constexpr size_t max_bytes_being_written = 512 * KiB;

  static Result<std::unique_ptr<BlockFile>> open(io::Environment& environment, const std::string& directory,
                                                 size_t block_bytes);
  // Before the first write. The function has the log give back what it can do without, if the disk is short.
  void share_disk_with_log(std::function<void()> ask_for_room = {});
  void ask_log_for_room() const {
    if (ask_for_room_) ask_for_room_();
  }

  size_t block_bytes() const { return block_bytes_; }

  Status read(std::span<const io::ReadRequest> requests);
  Status write(uint64_t offset, Bytes bytes);
  // Before the first write. From then on a sync that finds the disk full waits for room.
  void outlast_full_disks() { unsynced_.emplace(*file_); }
  // A failure halts the node, and so does giving up that wait.
  Status sync();

  // Fails if the file has been removed or replaced. It still works, until a restart.
  Status check_name();
  // Whether the last check found that.
  bool has_lost_its_name() const { return has_lost_its_name_; }

  // Punches a few MiB of holes, if far more is free than will soon be needed again. False if not.
  Result<bool> trim();

  // Without its holes.
  uint64_t size_bytes() const { return backed_blocks_ * block_bytes_; }
  void report(MetricsVisitor& visitor) const;

 private:
  static constexpr size_t max_sectors_per_block = 64;
  using BlockSet = absl::btree_set<uint32_t>;

  struct Sectors {
    BlockId block;
    uint8_t first;
  };
  struct BlockRange {
    uint32_t first;
    uint32_t count;
  };

  BlockFile(io::Environment& environment, std::string directory, std::unique_ptr<io::File> file,
            size_t block_bytes, uint32_t block_count);

  std::optional<Sectors> take(size_t count);
  Status grow();
  std::optional<BlockRange> take_surplus();
  // These two need the latch.
  void set_free(uint32_t block, uint64_t sectors);
  void index_free_space();

  io::Environment& environment_;
  const std::string directory_;
  const std::unique_ptr<io::File> file_;
  const size_t block_bytes_;
  const size_t sectors_per_block_;

  std::optional<UnsyncedWrites> unsynced_;
  std::function<void()> ask_for_room_;
  std::optional<io::Semaphore> room_for_writes_;  // In bytes.

  io::Mutex resizing_;
  BlockSet holes_;  // Under resizing_.
  std::atomic<uint64_t> backed_blocks_;
  std::atomic<bool> has_lost_its_name_ = false;

  Latch latch_;
  std::vector<uint64_t> free_sectors_;  // A bit for each sector of each block.
  // The blocks, by their most consecutive free sectors. A start claims millions before it needs this.
  std::array<BlockSet, max_sectors_per_block + 1> by_longest_gap_;
  bool is_indexed_ = false;

  Counter reads_;
  Counter read_bytes_;
  Counter written_bytes_;
};

}  // namespace spillway::storage
