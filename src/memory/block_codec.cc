#include "memory/block_codec.h"

#include "base/check.h"
#include "base/checksum.h"
#include "page/page_editor.h"

namespace spillway::memory {
namespace {

constexpr size_t least_bytes_for_a_dictionary = 4 * KiB;

int size_of(Bytes bytes) { return static_cast<int>(bytes.size()); }

uint32_t checksum_of(const StoredDictionary& dictionary) {
  return crc32c({dictionary.bytes.data(), dictionary.size});
}

}  // namespace

DictionaryId BlockCodec::dictionary_for(const page::Page& leaf) {
  for (size_t index = 0; index < dictionaries_.size(); ++index) {
    if (dictionaries_[index].loaded && !dictionaries_[index].is_retired &&
        stored_[index].root == leaf.root() && stored_[index].generation == leaf.generation())
      return static_cast<DictionaryId>(index);
  }
  if (leaf.least_extent() < least_bytes_for_a_dictionary) return no_dictionary;
  for (size_t tries = 0; tries < dictionaries_.size(); ++tries) {
    const size_t index = hand_++ % dictionaries_.size();
    if (dictionaries_[index].users > 0) continue;  // BC1.
    make(index, leaf);
    return static_cast<DictionaryId>(index);
  }
  return no_dictionary;
}

// It is simply the leaf's first entries. Twice as many gained 1%.
void BlockCodec::make(size_t index, const page::Page& leaf) {
  StoredDictionary& stored = stored_[index];
  stored = {.generation = leaf.generation(), .root = leaf.root()};
  std::string text;
  for (size_t entry = 0; entry < leaf.size() && text.size() < stored.bytes.size(); ++entry)
    page::write_entry(Encoder(text), leaf.entry(entry));
  stored.size = static_cast<uint32_t>(text.copy(stored.bytes.data(), stored.bytes.size()));
  stored.checksum = checksum_of(stored);
  dictionaries_[index] = {};
  CHECK(load(index));
}

bool BlockCodec::load(size_t index) {
  const StoredDictionary& stored = stored_[index];
  if (stored.size > stored.bytes.size() || stored.checksum != checksum_of(stored)) return false;
  LZ4_stream_t& loaded = *(dictionaries_[index].loaded = std::make_unique<LZ4_stream_t>());
  LZ4_loadDict(LZ4_initStream(&loaded, sizeof loaded), stored.bytes.data(), static_cast<int>(stored.size));
  return true;
}

bool BlockCodec::add_user(DictionaryId id) {
  if (id == no_dictionary) return true;
  if (raw(id) >= dictionaries_.size() || (!dictionaries_[raw(id)].loaded && !load(raw(id)))) return false;
  ++dictionaries_[raw(id)].users;
  return true;
}

void BlockCodec::remove_user(DictionaryId id) {
  if (id != no_dictionary) CHECK(dictionaries_.at(raw(id)).users-- > 0);
}

void BlockCodec::retire(DictionaryId id) {
  if (id != no_dictionary) dictionaries_.at(raw(id)).is_retired = true;
}

Bytes BlockCodec::text_of(DictionaryId id) const {
  if (id == no_dictionary) return {};
  const StoredDictionary& stored = stored_[raw(id)];
  return Bytes(stored.bytes.data(), stored.bytes.size()).substr(0, stored.size);
}

void BlockCodec::compress(DictionaryId id, Bytes block, std::string& out) {
  if (id == no_dictionary) {
    LZ4_initStream(stream_.get(), sizeof *stream_);
  } else {
    *stream_ = *dictionaries_.at(raw(id)).loaded;
  }
  const int size = LZ4_compress_fast_continue(stream_.get(), block.data(), room_.data(), size_of(block),
                                              static_cast<int>(room_.size()), /*acceleration=*/1);
  CHECK(size > 0);
  out.append(room_.data(), size);
}

bool BlockCodec::decompress(DictionaryId id, Bytes compressed, std::string& out) {
  const Bytes text = text_of(id);
  const int size = LZ4_decompress_safe_usingDict(compressed.data(), room_.data(), size_of(compressed),
                                                 page::page_bytes, text.data(), size_of(text));
  if (size >= 0) out.append(room_.data(), size);
  return size >= 0;
}

}  // namespace spillway::memory
