// CheckedPage is a page in a memory node, with a checksum for each 128 bytes of it. The primary
// cannot check a slice against its page's checksum, so the node must vouch for what it cuts (R2);
// and reading 16 KiB from cold memory to serve one row would be most of a node's work.
//   B1. Whatever it hands out depends only on bytes that have just passed a check.
//   B2. A block is checked before it is changed, so a new checksum never covers old damage.
//   B3. After an error the content is of no further use.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/latch.h"
#include "base/preload.h"
#include "page/page.h"
#include "page/redo.h"

namespace spillway::memory {

class alignas(cache_line_bytes) CheckedPage {
 public:
  // What an operation will touch, as far as its first key tells.
  struct Access {
    static Access of(page::KeySpan slice);
    static Access of(const page::Edit& edit);

    Bytes key;
    size_t value_bytes = page::max_entry_bytes;  // How far it reads the key's value.
    size_t added_bytes = 0;
    bool moves_slots = false;
    bool reads_on = false;  // To further keys.
  };
  // The candidates for that key. A guess that is wrong or out of date costs only time.
  using Guess = std::optional<page::Page::Indexes>;

  // These make a page of anything.
  [[nodiscard]] bool assign(Bytes sealed_page);
  [[nodiscard]] bool assign_image(PageId id, Bytes image);
  [[nodiscard]] bool format(const page::Record& record);

  [[nodiscard]] bool apply(const page::Record& record, Guess guess = {});

  // Nothing if the header is damaged.
  std::optional<Lsn> version() const;
  const page::Page* page_if_intact() const { return is_intact(all_blocks) ? &page_ : nullptr; }
  // These append to `out`. Where there is no such slice, the whole page is given.
  [[nodiscard]] bool write_whole(std::string& out);
  [[nodiscard]] bool write_image(std::string& out) const;
  [[nodiscard]] bool write_slice(page::KeySpan keys, std::string& out, Guess guess = {});

  using Blocks = __uint128_t;  // One bit for each.

  // For many operations in step. Each starts loading what the next one reads, and the last what an operation
  // on that key does. They may be called only in this order, and the last two only if preload_slots() returned
  // true. The processor needs a walk through the page tables for nearly every 4 KiB here. It makes several at
  // once only if little lies between them, so the functions that begin with "reach" do nothing else.
  void reach_header() const {
    preload_shared(page_.data());
    preload_shared(page_.data() + page::page_bytes - 1);
  }
  void preload_header() const;
  bool preload_slots(Bytes key) const;
  Guess guess_entries(const Access& access, Blocks& touched) const;
  void reach_entries(Blocks touched) const;
  void preload_entries(Blocks touched) const;

 private:
  class Inspection;

  static constexpr size_t block_count = 128;
  static constexpr size_t block_bytes = page::page_bytes / block_count;
  static constexpr Blocks header_block = 1;
  static constexpr Blocks all_blocks = ~Blocks{0};

  // None if it is not all inside the page.
  Blocks blocks_of(Bytes part) const;
  Blocks blocks_of_slots(size_t first, size_t end) const;
  Blocks blocks_of_slots_around(page::Page::Indexes entries) const;  // With one more on each side.
  Blocks blocks_of_entry(size_t index, size_t value_bytes = page::max_entry_bytes) const;

  // That of the fences, at the page's end, shares a cache line with those of the header and the first slots.
  static size_t place_of_checksum(size_t block) { return (block + 1) % block_count; }
  uint32_t checksum_of(size_t block) const;
  bool is_intact(Blocks blocks) const;
  void update_checksums(Blocks blocks);

  std::array<uint32_t, block_count> checksums_;
  page::Page page_;
};

}  // namespace spillway::memory
