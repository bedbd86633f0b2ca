// How keys and values lie in the B+trees. docs/reference/transactions.md draws it.
//   A row is     0x01 key                 -> value, 0x00
//   or, if long, 0x01 key                 -> ChunkedValue, 0x01
//   or           0x01 key                 -> a parted value (long_value.h), 0x03
//   followed by  0x02 key size, key, index -> a piece of the value, 0x00 or 0x04 (LV5 in long_value.h)
// A chunk's key follows from its row's, so a small change to a long value makes small redo.
// Staging trees and overlays also hold erasures: the value is the single byte 0x02.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "page/page.h"
#include "spillway/keys.h"

namespace spillway::txn {

enum class Tag : char { whole, chunked, erased, parted, summed_chunk };

struct ChunkedValue {
  uint32_t size = 0;
  // Differs from the previous version's, so that the row itself changes whenever a chunk does.
  uint32_t revision = 0;
};

inline constexpr Bytes row_prefix = "\x01";
inline constexpr Bytes chunk_prefix = "\x02";

// Only a forged value is empty.
inline Tag tag_of(Bytes stored_value) {
  return stored_value.empty() ? Tag::erased : Tag{stored_value.back()};
}
inline Bytes payload_of(Bytes stored_value) { return {stored_value.data(), stored_value.size() - 1}; }
inline Bytes key_of_row(Bytes stored_key) { return {stored_key.data() + 1, stored_key.size() - 1}; }

inline Bytes make_row_key(Bytes key, std::string& buffer) { return buffer.assign(row_prefix).append(key); }

// The stored keys of the rows in a range. The buffers hold its bounds.
page::KeySpan make_row_span(const KeyRange& range, std::string& lower, std::string& upper);

inline bool is_long(Bytes stored_value) {
  return tag_of(stored_value) == Tag::chunked || tag_of(stored_value) == Tag::parted;
}

inline bool fits_in_row(Bytes key, Bytes value) {
  return row_prefix.size() + key.size() + value.size() + sizeof(Tag) <= page::max_entry_bytes;
}

// Names the chunks of one row.
class ChunkKeys {
 public:
  explicit ChunkKeys(Bytes row_key);

  size_t chunk_bytes() const { return page::max_entry_bytes - key_.size() - sizeof(Tag); }
  size_t count_for(size_t value_bytes) const { return (value_bytes + chunk_bytes() - 1) / chunk_bytes(); }
  // Valid until the next call.
  Bytes key(size_t index);
  Bytes end() { return key(UINT32_MAX); }

 private:
  std::string key_;
};

}  // namespace spillway::txn
