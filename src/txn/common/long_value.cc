#include "txn/common/long_value.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/units.h"
#include "page/compression.h"

namespace spillway::txn {
namespace {

constexpr size_t least_part_bytes = 256;
// The library's calls cannot be preempted. This much takes a third of a millisecond.
constexpr size_t most_compressed_part_bytes = 128 * KiB;
constexpr size_t chunk_indexes_of_a_piece = 1 << 16;
static_assert(max_value_bytes / (page::max_entry_bytes - page::max_key_bytes - 1) < chunk_indexes_of_a_piece);

enum class PieceChecksum : uint32_t { none = 0 };  // LV4.

struct PartedHeader {
  uint32_t body_bytes;
  uint32_t revision;  // LV2.
  uint16_t part_count;
  uint16_t is_body_in_row;
};

struct PartHeader {
  uint32_t offset;  // Where it was cut out of the body.
  uint32_t bytes;
  uint32_t stored_bytes;  // Fewer if it is compressed.
  uint16_t number;
  uint16_t is_in_row;
};

static_assert(row_prefix.size() + max_key_bytes + sizeof(PartedHeader) +
                  max_value_parts * sizeof(PartHeader) + sizeof(Tag) <=
              page::max_entry_bytes);

struct StoredPart {
  bool is_among(PartSet parts) const { return (parts >> header.number & 1) != 0; }
  ChunkRun chunks() const { return {(header.number + 1) * chunk_indexes_of_a_piece, header.stored_bytes}; }

  PartHeader header;
  Bytes stored;  // Empty if it is in chunks, and stays there.
  PieceChecksum checksum = PieceChecksum::none;
};

// A chunked value is one without parts, whose body is not in its row.
struct Outline {
  ChunkRun body_chunks() const { return {0, header.body_bytes}; }
  size_t whole_bytes() const {
    size_t bytes = header.body_bytes;
    for (const StoredPart& part : parts) bytes += part.header.bytes;
    return bytes;
  }

  PartedHeader header{};
  Bytes body;
  PieceChecksum body_checksum = PieceChecksum::none;
  absl::InlinedVector<StoredPart, 2> parts;
};

std::optional<Outline> outline_of(Bytes stored_value) {
  if (!is_long(stored_value)) return std::nullopt;
  Decoder in(payload_of(stored_value));
  Outline outline;
  if (tag_of(stored_value) == Tag::chunked) {
    const auto chunked = in.get<ChunkedValue>();
    outline.header = {.body_bytes = chunked.size, .revision = chunked.revision};
  } else {
    outline.header = in.get<PartedHeader>();
  }
  if (outline.header.part_count > max_value_parts) return std::nullopt;
  for (size_t count = 0, offset = 0; count < outline.header.part_count; ++count) {
    const auto part = in.get<PartHeader>();
    if (part.number >= max_value_parts || part.stored_bytes > part.bytes ||
        part.offset < std::exchange(offset, part.offset) || part.offset > outline.header.body_bytes) {
      return std::nullopt;
    }
    outline.parts.push_back({part, {}});
  }
  if (outline.header.is_body_in_row != 0) outline.body = in.get_raw(outline.header.body_bytes);
  for (StoredPart& part : outline.parts) {
    if (part.header.is_in_row != 0) part.stored = in.get_raw(part.header.stored_bytes);
  }
  if (tag_of(stored_value) == Tag::parted && !in.at_end()) {
    if (outline.header.is_body_in_row == 0) outline.body_checksum = in.get<PieceChecksum>();
    for (StoredPart& part : outline.parts) {
      if (part.header.is_in_row == 0) part.checksum = in.get<PieceChecksum>();
    }
  }
  if (!in.ok() || outline.whole_bytes() > max_value_bytes) return std::nullopt;
  return outline;
}

Result<bool> append_chunks(Bytes key, ChunkRun run, ReadChunk read_chunk, std::string& out) {
  ChunkKeys chunks(key);
  const size_t end = out.size() + run.bytes;
  out.reserve(end);
  std::string chunk;
  for (size_t index = 0; index < chunks.count_for(run.bytes); ++index) {
    ASSIGN_OR_RETURN(const bool exists, read_chunk(chunks.key(run.first_index + index), chunk));
    if (!exists) return false;
    out.append(payload_of(chunk));
  }
  return out.size() == end;
}

Result<bool> agrees_with_chunks(Bytes key, ChunkRun run, PieceChecksum checksum, ReadChunk read_chunk) {
  std::string bytes;
  if (checksum == PieceChecksum::none) {
    ASSIGN_OR_RETURN(const bool exists, read_chunk(ChunkKeys(key).key(run.first_index), bytes));
    return !exists || tag_of(bytes) != Tag::summed_chunk;  // LV5.
  }
  ASSIGN_OR_RETURN(const bool is_whole, append_chunks(key, run, read_chunk, bytes));
  return is_whole && PieceChecksum{crc32c(bytes)} == checksum;
}

Result<bool> append_part(Bytes key, StoredPart part, ReadChunk read_chunk, std::string& out) {
  const bool is_compressed = part.header.stored_bytes < part.header.bytes;
  std::string gathered;
  if (part.header.is_in_row == 0) {
    ASSIGN_OR_RETURN(const bool is_whole,
                     append_chunks(key, part.chunks(), read_chunk, is_compressed ? gathered : out));
    if (!is_whole || !is_compressed) return is_whole;
    part.stored = gathered;
  }
  if (!is_compressed) {
    out.append(part.stored);
    return true;
  }
  const size_t start = out.size();
  out.resize(start + part.header.bytes);
  const std::optional<Bytes> expanded = page::expand(part.stored, std::span(out).subspan(start));
  return expanded && expanded->size() == part.header.bytes;
}

// Gives the bytes themselves, unless it can save a quarter of them.
Bytes compress_part(Bytes bytes, std::forward_list<std::string>& buffers) {
  if (bytes.size() > most_compressed_part_bytes) return bytes;
  std::string& buffer = buffers.emplace_front();
  return page::compress(bytes, bytes.size() * 3 / 4, page::Effort::usual, buffer) ? Bytes(buffer) : bytes;
}

Outline cut_into_parts(Bytes value, const ValueLayout* layout, const Outline& old, PartSet unchanged,
                       std::forward_list<std::string>& buffers) {
  Outline outline;
  std::string& body = buffers.emplace_front();
  const char* uncopied = value.data();
  for (const auto& [number, bytes] : layout != nullptr ? layout->parts_of(value) : std::vector<ValuePart>()) {
    CHECK(number < max_value_parts && bytes.data() >= uncopied && bytes.end() <= value.end());
    const auto* const kept = std::ranges::find_if(old.parts, [&](const StoredPart& part) {
      return part.header.number == number && part.is_among(unchanged);
    });
    if (kept != old.parts.end()) {
      outline.parts.push_back(*kept);
    } else if (bytes.size() >= least_part_bytes) {
      const Bytes stored = compress_part(bytes, buffers);
      outline.parts.push_back({{.bytes = static_cast<uint32_t>(bytes.size()),
                                .stored_bytes = static_cast<uint32_t>(stored.size()),
                                .number = static_cast<uint16_t>(number)},
                               stored});
    } else {
      continue;
    }
    body.append(std::exchange(uncopied, bytes.end()), bytes.data());
    outline.parts.back().header.offset = static_cast<uint32_t>(body.size());
  }
  outline.body = outline.parts.empty() ? value : body.append(uncopied, value.end());
  outline.header = {.body_bytes = static_cast<uint32_t>(outline.body.size()),
                    .revision = old.header.revision,
                    .part_count = static_cast<uint16_t>(outline.parts.size())};
  return outline;
}

bool needs_chunks(const Outline& outline, size_t room_bytes) {
  size_t bytes = outline.body.size();
  for (const StoredPart& part : outline.parts) {
    if (part.stored.empty()) return true;
    bytes += part.stored.size();
  }
  return bytes > room_bytes;
}

void lay_out_parts(Bytes key, Outline& outline, PackedValue& packed) {
  const size_t room_bytes = page::max_entry_bytes - row_prefix.size() - key.size() - sizeof(PartedHeader) -
                            outline.parts.size() * sizeof(PartHeader) - sizeof(Tag);
  const size_t most_checksum_bytes = (outline.parts.size() + 1) * sizeof(PieceChecksum);
  const size_t reserved_bytes =
      needs_chunks(outline, room_bytes) ? std::min(most_checksum_bytes, room_bytes) : 0;
  std::string in_row;
  std::string checksums;
  const auto place = [&](Bytes bytes, ChunkRun chunks) -> uint16_t {
    if (in_row.size() + bytes.size() > room_bytes - reserved_bytes) {
      const PieceChecksum checksum{crc32c(bytes)};
      packed.new_pieces.push_back(
          {chunks.first_index, bytes, checksum == PieceChecksum::none ? Tag::whole : Tag::summed_chunk});
      Encoder(checksums).put(checksum);
      return 0;
    }
    in_row.append(bytes);
    return 1;
  };
  outline.header.is_body_in_row = place(outline.body, outline.body_chunks());
  for (StoredPart& part : outline.parts) {
    if (part.stored.empty()) {
      Encoder(checksums).put(part.checksum);
    } else {
      part.header.is_in_row = place(part.stored, part.chunks());
    }
  }
  if (checksums.size() <= reserved_bytes) {
    in_row += checksums;
  } else {
    for (PackedValue::Piece& piece : packed.new_pieces) piece.tag = Tag::whole;
  }
  if (!packed.new_pieces.empty()) ++outline.header.revision;
  Encoder out(packed.stored_value);
  out.put(outline.header);
  for (const StoredPart& part : outline.parts) out.put(part.header);
  out.put_raw(in_row).put(Tag::parted);
}

}  // namespace

ChunkRuns chunk_runs_of(Bytes stored_value, PartSet unwanted) {
  ChunkRuns runs;
  const std::optional<Outline> outline = outline_of(stored_value);
  if (!outline) return runs;
  if (outline->header.is_body_in_row == 0) runs.push_back(outline->body_chunks());
  for (const StoredPart& part : outline->parts) {
    if (part.header.is_in_row == 0 && !part.is_among(unwanted)) runs.push_back(part.chunks());
  }
  return runs;
}

size_t size_of_long_value(Bytes stored_value) {
  return outline_of(stored_value).value_or(Outline()).whole_bytes();
}

Result<bool> unpack_long_value(Bytes key, std::string& value, PartSet unwanted, ReadChunk read_chunk) {
  const std::string stored_value = value;
  value.clear();
  std::optional<Outline> outline = outline_of(stored_value);
  if (!outline) return false;
  std::string body;
  if (outline->header.is_body_in_row == 0) {
    const bool is_all = outline->parts.empty();
    ASSIGN_OR_RETURN(const bool is_whole,
                     append_chunks(key, outline->body_chunks(), read_chunk, is_all ? value : body));
    if (!is_whole || is_all) return is_whole;
    outline->body = body;
  }
  size_t wanted_bytes = outline->body.size();
  for (const StoredPart& part : outline->parts)
    wanted_bytes += part.is_among(unwanted) ? 1 : part.header.bytes;
  value.reserve(wanted_bytes);
  size_t copied = 0;
  for (const StoredPart& part : outline->parts) {
    value.append(outline->body.substr(copied, part.header.offset - copied));
    copied = part.header.offset;
    if (part.is_among(unwanted)) {
      value.push_back('\0');  // VP2.
      continue;
    }
    ASSIGN_OR_RETURN(const bool is_whole, append_part(key, part, read_chunk, value));
    if (!is_whole) return false;
  }
  value.append(outline->body.substr(copied));
  return true;
}

Result<bool> are_chunks_of_one_version(Bytes key, Bytes stored_value, ReadChunk read_chunk) {
  const std::optional<Outline> outline = outline_of(stored_value);
  if (!outline) return false;
  std::string bytes;
  if (tag_of(stored_value) ==
      Tag::chunked) {  // The row adds only the size, which must not cut the value short.
    ChunkKeys chunks(key);
    ASSIGN_OR_RETURN(const bool goes_on,
                     read_chunk(chunks.key(chunks.count_for(outline->header.body_bytes)), bytes));
    if (goes_on) return false;
  }
  for (const StoredPart& part : outline->parts) {
    if (part.header.is_in_row != 0) continue;
    ASSIGN_OR_RETURN(const bool agrees, agrees_with_chunks(key, part.chunks(), part.checksum, read_chunk));
    if (!agrees) return false;
  }
  if (outline->header.is_body_in_row != 0) return true;
  return agrees_with_chunks(key, outline->body_chunks(), outline->body_checksum, read_chunk);
}

bool lacks_a_checksum(Bytes stored_value) {
  const std::optional<Outline> outline = outline_of(stored_value);
  if (!outline || tag_of(stored_value) != Tag::parted) return false;
  return (outline->header.is_body_in_row == 0 && outline->body_checksum == PieceChecksum::none) ||
         std::ranges::any_of(outline->parts, [](const StoredPart& part) {
           return part.header.is_in_row == 0 && part.checksum == PieceChecksum::none;
         });
}

Result<std::optional<PackedValue>> pack_value(Bytes key, Bytes value, const ValueLayout* layout,
                                              Bytes old_value, PartSet unchanged) {
  PackedValue packed;
  const Outline old = outline_of(old_value).value_or(Outline());
  Outline outline = cut_into_parts(value, layout, old, unchanged, packed.buffers);
  if (outline.whole_bytes() > max_value_bytes) {
    return error(Code::too_large, "a value of {} bytes is over the limit of {}", outline.whole_bytes(),
                 max_value_bytes);
  }
  const bool lacks_parts = outline.whole_bytes() != value.size();
  const bool shrinks = value.size() >= least_compressed_value_bytes &&
                       std::ranges::any_of(outline.parts, [](const StoredPart& part) {
                         return part.header.stored_bytes < part.header.bytes;
                       });
  if (!lacks_parts && !shrinks && fits_in_row(key, value)) return std::optional<PackedValue>();
  if (outline.parts.empty()) {
    Encoder(packed.stored_value)
        .put(ChunkedValue{outline.header.body_bytes, old.header.revision + 1})
        .put(Tag::chunked);
    packed.new_pieces.push_back({0, value});
  } else {
    lay_out_parts(key, outline, packed);
  }
  return std::optional(std::move(packed));
}

}  // namespace spillway::txn
