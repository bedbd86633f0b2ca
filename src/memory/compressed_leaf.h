// CompressedLeaf works on one leaf in its compressed form. The entries are cut into blocks of about 1 KiB, each
// compressed by itself. To serve or change a row, it makes a slice of just the blocks concerned, and leaves the
// rest to the code that every page uses. It is not thread-safe.
//   CL1. B1 to B3 of checked_page.h hold for it too. Each block has a checksum of what it expands to.
//   CL2. It gives the same entries and the same free space as the leaf would that had never been compressed.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "memory/block_codec.h"
#include "page/redo.h"

namespace spillway::memory {

class CompressedLeaf {
 public:
  explicit CompressedLeaf(BlockCodec& codec) : codec_(codec) {}

  // From a whole leaf that is sound.
  void compress(const page::Page& leaf, DictionaryId dictionary);
  // From what `read` puts into its argument, which was bytes() and may have more after it.
  void load(PageId id, DictionaryId dictionary, absl::FunctionRef<void(std::string&)> read);
  Bytes bytes() const { return bytes_; }

  // As those of CheckedPage. A format is for the caller, since it needs no earlier copy.
  std::optional<Lsn> version() const { return is_sound_ ? std::optional(header_.lsn) : std::nullopt; }
  [[nodiscard]] bool apply(const page::Record& record);
  [[nodiscard]] bool write_whole(std::string& out);
  [[nodiscard]] bool write_image(std::string& out);
  [[nodiscard]] bool write_slice(page::KeySpan keys, std::string& out);

  // The start of bytes() tells the version too.
  static constexpr size_t header_bytes = 48;
  static std::optional<Lsn> version_in(Bytes header);

 private:
  struct Header {
    uint32_t checksum;       // Of the rest of the header.
    uint32_t body_checksum;  // Of all that follows it.
    PageId id;
    Lsn lsn;
    page::Generation generation;
    RootId root;
    uint32_t size;
    uint32_t free_bytes;
    uint32_t upper_size;
  };
  static_assert(sizeof(Header) == header_bytes && Plain<Header>);

  struct Block {
    Bytes lower;  // It has the keys from here to the next block's.
    Bytes compressed;
    uint32_t checksum;
  };
  struct Range {
    size_t first;
    size_t end;
  };

  static uint32_t checksum_of(const Header& header);
  bool parse(PageId id);
  Range all_blocks() const { return {0, blocks_.size()}; }
  Range blocks_for(page::KeySpan keys) const;
  Range blocks_for(const page::Record& record) const;
  std::optional<Range> expand(Range range);
  void replace(Range range, const page::Page& part);
  void write_block(const Block& block);
  void write_blocks_of(const page::Page& part);

  BlockCodec& codec_;
  DictionaryId dictionary_ = no_dictionary;
  std::string bytes_;
  bool is_sound_ = false;
  Header header_{};  // These three are what `bytes_` says.
  Bytes upper_;
  std::vector<Block> blocks_;

  const std::unique_ptr<page::Page> expanded_ = std::make_unique<page::Page>();
  std::string content_;
  std::string compressed_;
  std::string new_bytes_;
};

}  // namespace spillway::memory
