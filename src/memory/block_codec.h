// BlockCodec compresses blocks of a leaf's entries with LZ4. A block of 1 KiB repeats little in itself, so each
// tree gets a dictionary, made from the first of its leaves that comes. It is not thread-safe.
//   BC1. A dictionary stays as it is while a page uses it. It lies in the segment, so it is kept with them.
//   BC2. It vouches for nothing. A damaged dictionary gives other bytes, so the caller needs a checksum.
#pragma once

#include <lz4.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "memory/segment_layout.h"

namespace spillway::memory {

class BlockCodec {
 public:
  static constexpr size_t usual_block_bytes = 1 * KiB;

  explicit BlockCodec(std::span<StoredDictionary> stored) : stored_(stored), dictionaries_(stored.size()) {}

  // None if the leaf is too small to make one from, or all are in use.
  DictionaryId dictionary_for(const page::Page& leaf);
  // BC1. The first fails if an earlier process has left no such dictionary.
  [[nodiscard]] bool add_user(DictionaryId id);
  void remove_user(DictionaryId id);
  // It may be damaged, so no further page gets it.
  void retire(DictionaryId id);

  // Both append to `out`.
  void compress(DictionaryId id, Bytes block, std::string& out);
  [[nodiscard]] bool decompress(DictionaryId id, Bytes compressed, std::string& out);

 private:
  struct Dictionary {
    std::unique_ptr<LZ4_stream_t> loaded;  // Each block is compressed by a copy of it.
    size_t users = 0;
    bool is_retired = false;
  };

  Bytes text_of(DictionaryId id) const;
  void make(size_t index, const page::Page& leaf);
  bool load(size_t index);

  const std::span<StoredDictionary> stored_;
  std::vector<Dictionary> dictionaries_;
  size_t hand_ = 0;
  const std::unique_ptr<LZ4_stream_t> stream_ = std::make_unique<LZ4_stream_t>();
  std::vector<char> room_ = std::vector<char>(LZ4_COMPRESSBOUND(page::page_bytes));
};

}  // namespace spillway::memory
