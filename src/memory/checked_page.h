// CheckedPage is a page in a memory node, with a checksum for each 256 bytes of it. The primary
// cannot check a slice against its page's checksum, so the node must vouch for what it cuts (R2);
// and reading 16 KiB from cold memory to serve one row would be most of a node's work.
//   B1. Whatever it hands out depends only on blocks that have just passed their checks.
//   B2. A block is checked before it is changed, so a new checksum never covers old damage.
//   B3. After an error the content is of no further use.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/latch.h"
#include "page/page.h"
#include "page/redo.h"

namespace spillway::memory {

class alignas(cache_line_bytes) CheckedPage {
 public:
  // These make a page of anything.
  [[nodiscard]] bool assign(Bytes sealed_page);
  [[nodiscard]] bool assign_image(PageId id, Bytes image);
  [[nodiscard]] bool format(const page::Record& record);

  [[nodiscard]] bool apply(const page::Record& record);

  // Nothing if the header is damaged.
  std::optional<Lsn> version() const;
  // These append to `out`. Where there is no such slice, the whole page is given.
  [[nodiscard]] bool write_whole(std::string& out);
  [[nodiscard]] bool write_image(std::string& out) const;
  [[nodiscard]] bool write_slice(page::KeySpan keys, std::string& out);

  // These start loading what every operation reads first, and then, once that has come, what an
  // operation on certain keys reads next.
  void prefetch() const;
  void prefetch_entries(page::KeySpan keys) const;

 private:
  using Blocks = uint64_t;  // One bit for each.
  static constexpr size_t block_count = 64;
  static constexpr size_t block_bytes = page::page_bytes / block_count;
  static constexpr Blocks all_blocks = ~Blocks{0};

  Blocks blocks_of(Bytes part) const;
  Blocks blocks_around(size_t first, size_t end) const;
  Blocks blocks_of_change(Bytes payload) const;
  // Of the header, the slots and the fences. None if they are damaged.
  Blocks check_skeleton() const;

  void prefetch_blocks(Blocks blocks) const;
  uint32_t checksum_of(size_t block) const;
  bool is_intact(Blocks blocks) const;
  void update_checksums(Blocks blocks);

  std::array<uint32_t, block_count> checksums_;
  page::Page page_;
};

}  // namespace spillway::memory
