#include "txn/common/stored_format.h"

#include "base/codec.h"

namespace spillway::txn {

static_assert(chunk_prefix.size() + sizeof(uint16_t) + max_key_bytes + sizeof(uint32_t) <=
              page::max_key_bytes);

page::KeySpan make_row_span(const KeyRange& range, std::string& lower, std::string& upper) {
  // A bound that is longer than any key selects the same keys when it is cut to one byte more.
  const auto clip = [](Bytes bound) { return bound.substr(0, max_key_bytes + 1); };
  return {make_row_key(clip(range.begin), lower),
          range.end ? make_row_key(clip(*range.end), upper) : upper.assign(chunk_prefix)};
}

ChunkKeys::ChunkKeys(Bytes row_key) {
  Encoder(key_)
      .put_raw(chunk_prefix)
      .put(static_cast<uint16_t>(row_key.size()))
      .put_raw(row_key)
      .put(uint32_t{0});
}

Bytes ChunkKeys::key(size_t index) {
  store(key_.data() + key_.size() - sizeof(uint32_t), big_endian(static_cast<uint32_t>(index)));
  return key_;
}

}  // namespace spillway::txn
