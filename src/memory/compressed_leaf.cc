// A compressed leaf is its Header, its upper fence, and its blocks in the order of their keys. A block is a
// BlockHeader, its lower key, and an LZ4 block of its entries as page::write_entry() encodes them. The first
// block's lower key is the leaf's lower fence. This is part of the segment's format.
#include "memory/compressed_leaf.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "page/apply.h"
#include "page/page_editor.h"

namespace spillway::memory {
namespace {

struct BlockHeader {
  uint32_t checksum;  // Of its entries.
  uint16_t key_size;
  uint16_t compressed_size;
};

}  // namespace

void CompressedLeaf::compress(const page::Page& leaf, DictionaryId dictionary) {
  CHECK(leaf.is_leaf() && !leaf.is_slice() && !leaf.is_quarantined());
  dictionary_ = dictionary;
  header_ = {.id = leaf.id(), .generation = leaf.generation(), .root = leaf.root()};
  blocks_.clear();
  replace(all_blocks(), leaf);
}

void CompressedLeaf::load(PageId id, DictionaryId dictionary, absl::FunctionRef<void(std::string&)> read) {
  dictionary_ = dictionary;
  read(bytes_);
  is_sound_ = parse(id);
}

uint32_t CompressedLeaf::checksum_of(const Header& header) {
  return crc32c(bytes_of(header).substr(sizeof header.checksum));
}

std::optional<Lsn> CompressedLeaf::version_in(Bytes header) {
  const auto read = Decoder(header).get<Header>();
  return read.checksum == checksum_of(read) ? std::optional(read.lsn) : std::nullopt;
}

bool CompressedLeaf::parse(PageId id) {
  header_ = Decoder(bytes_).get<Header>();
  if (!version_in(bytes_) || header_.id != id || header_.size < header_bytes || header_.size > bytes_.size())
    return false;
  bytes_.resize(header_.size);
  Decoder in(Bytes(bytes_).substr(header_bytes));
  if (crc32c(in.rest()) != header_.body_checksum) return false;
  upper_ = in.get_raw(header_.upper_size);
  blocks_.clear();
  while (!in.at_end()) {
    const auto block = in.get<BlockHeader>();
    blocks_.push_back({in.get_raw(block.key_size), in.get_raw(block.compressed_size), block.checksum});
  }
  return in.ok() && !blocks_.empty();
}

CompressedLeaf::Range CompressedLeaf::blocks_for(page::KeySpan keys) const {
  Range range{0, 1};
  for (size_t next = 1; next < blocks_.size() && keys.is_below_upper(blocks_[next].lower); ++next) {
    if (page::compare_keys(blocks_[next].lower, keys.lower) <= 0) range.first = next;
    range.end = next + 1;
  }
  return range;
}

// A slice passes over an edit that lies outside it (A4), so one outside the leaf must meet the whole leaf.
CompressedLeaf::Range CompressedLeaf::blocks_for(const page::Record& record) const {
  if (!page::holds_edits(record.kind)) return all_blocks();
  std::optional<Range> range;
  Decoder edits(record.payload);
  while (const std::optional<page::Edit> edit = page::read_edit(edits)) {
    if (!page::KeySpan{blocks_.front().lower, upper_}.contains(edit->key)) return all_blocks();
    const size_t end = std::ranges::upper_bound(blocks_, edit->key, {}, &Block::lower) - blocks_.begin();
    range = range ? Range{std::min(range->first, end - 1), std::max(range->end, end)} : Range{end - 1, end};
  }
  return range.value_or(all_blocks());
}

// Into `expanded_`. Returns the blocks that it has taken, which are all if the fences of a slice would take
// more room than the rest of the leaf.
std::optional<CompressedLeaf::Range> CompressedLeaf::expand(Range range) {
  CHECK(is_sound_);
  const page::KeySpan fences{blocks_[range.first].lower,
                             range.end < blocks_.size() ? blocks_[range.end].lower : upper_};
  content_.clear();
  page::write_shape(Encoder(content_),
                    {.root = header_.root, .fences = fences, .generation = header_.generation});
  for (const Block& block : std::span(blocks_).subspan(range.first, range.end - range.first)) {
    const size_t start = content_.size();
    if (!codec_.decompress(dictionary_, block.compressed, content_) ||
        crc32c(Bytes(content_).substr(start)) != block.checksum) {
      codec_.retire(dictionary_);  // The block itself has just passed its checksum.
      return std::nullopt;
    }
  }
  page::PageEditor editor(*expanded_);
  const bool is_loaded = editor.load_content(header_.id, content_);
  editor.set_lsn(header_.lsn);
  if (range.end - range.first == blocks_.size()) return is_loaded ? std::optional(range) : std::nullopt;
  if (!is_loaded || expanded_->free_bytes() < header_.free_bytes) return expand(all_blocks());
  CHECK(editor.mark_as_slice(expanded_->free_bytes() - header_.free_bytes));  // CL2.
  return range;
}

bool CompressedLeaf::apply(const page::Record& record) {
  CHECK(!page::replaces_page(record.kind));
  const std::optional<Range> range = expand(blocks_for(record));
  if (!range || !page::apply_to_cache(record, *expanded_).ok()) return false;
  replace(*range, *expanded_);
  return true;
}

// The part is the whole leaf, or the slice that those blocks were.
void CompressedLeaf::replace(Range range, const page::Page& part) {
  const Bytes upper = part.is_slice() ? upper_ : part.fences().upper;
  new_bytes_.assign(header_bytes, '\0').append(upper);
  for (const Block& block : std::span(blocks_).first(range.first)) write_block(block);
  write_blocks_of(part);
  for (const Block& block : std::span(blocks_).subspan(range.end)) write_block(block);

  header_.body_checksum = crc32c(Bytes(new_bytes_).substr(header_bytes));
  header_.lsn = part.lsn();
  header_.size = static_cast<uint32_t>(new_bytes_.size());
  header_.free_bytes = static_cast<uint32_t>(part.free_bytes());
  header_.upper_size = static_cast<uint32_t>(upper.size());
  header_.checksum = checksum_of(header_);
  store(new_bytes_.data(), header_);
  bytes_.swap(new_bytes_);
  is_sound_ = parse(header_.id);
}

void CompressedLeaf::write_block(const Block& block) {
  Encoder(new_bytes_)
      .put(BlockHeader{block.checksum, static_cast<uint16_t>(block.lower.size()),
                       static_cast<uint16_t>(block.compressed.size())})
      .put_raw(block.lower)
      .put_raw(block.compressed);
}

// In blocks of equal size, so one that grows is cut in two once it has doubled.
void CompressedLeaf::write_blocks_of(const page::Page& part) {
  size_t bytes = 0;
  for (size_t index = 0; index < part.size(); ++index) bytes += page::Page::footprint(part.entry(index));
  const size_t share = bytes / std::max<size_t>(bytes / BlockCodec::usual_block_bytes, 1);
  size_t index = 0;
  do {
    const Bytes lower = index == 0 ? part.fences().lower : part.key(index);
    content_.clear();
    for (size_t taken = 0; index < part.size() && taken < share; ++index) {
      taken += page::Page::footprint(part.entry(index));
      page::write_entry(Encoder(content_), part.entry(index));
    }
    compressed_.clear();
    codec_.compress(dictionary_, content_, compressed_);
    write_block({lower, compressed_, crc32c(content_)});
  } while (index < part.size());
}

bool CompressedLeaf::write_whole(std::string& out) {
  if (!expand(all_blocks())) return false;
  expanded_->seal();
  out.append(expanded_->bytes());
  return true;
}

bool CompressedLeaf::write_image(std::string& out) {
  if (!expand(all_blocks())) return false;
  expanded_->write_image(out);
  return true;
}

bool CompressedLeaf::write_slice(page::KeySpan keys, std::string& out) {
  if (!expand(blocks_for(keys))) return false;
  if (expanded_->write_slice_image(keys, out)) return true;
  // Those keys are all that the blocks have, or none of them lies inside the leaf.
  if (!expand(all_blocks())) return false;
  return expanded_->write_slice_image(keys, out) || write_whole(out);
}

}  // namespace spillway::memory
