#include "btree/structure/region_map.h"

#include <array>

#include "base/check.h"

namespace spillway::btree {
namespace {

constexpr uint8_t chunk_count = 32;
constexpr size_t pages_per_chunk = pages_per_region / chunk_count;

using Chunk = std::array<char, pages_per_chunk / 4>;

size_t chunk_of(PageId id) { return raw(id) % pages_per_region / pages_per_chunk; }
size_t byte_of(PageId id) { return raw(id) % pages_per_chunk / 4; }
int shift_of(PageId id) { return static_cast<int>(raw(id) % 4 * 2); }

void set_use(Chunk& chunk, PageId id, Use use) {
  char& byte = chunk[byte_of(id)];
  byte = static_cast<char>((byte & ~(3 << shift_of(id))) | raw(use) << shift_of(id));
}

}  // namespace

Status check_region_map(const page::Page& map) {
  bool is_map = map.kind() == page::Kind::allocator && map.size() == chunk_count;
  for (size_t index = 0; is_map && index < chunk_count; ++index) {
    is_map = map.key(index).size() == 1 && map.value(index).size() == sizeof(Chunk);
  }
  return is_map ? Status() : error(Code::corrupt, "page {} is not a map of the allocator", map.id());
}

Use use_in(const page::Page& map, PageId id) {
  CHECK(map.kind() == page::Kind::allocator && map.size() == chunk_count);
  return Use{static_cast<uint8_t>(map.value(chunk_of(id)).at(byte_of(id)) >> shift_of(id) & 3)};
}

bool dooms_root(const page::Record& record, PageId root) {
  if (!page::holds_edits(record.kind)) return false;
  const auto chunk = static_cast<uint8_t>(chunk_of(root));
  Decoder edits(record.payload);
  while (const std::optional<page::Edit> edit = page::read_edit(edits)) {
    const size_t index = byte_of(root) - edit->offset;  // It wraps if the edit begins later.
    if (edit->key == bytes_of(chunk) && index < edit->after.size())
      return (edit->after[index] >> shift_of(root) & 3) == raw(Use::doomed_root);
  }
  return false;
}

void format_region_map(PageId map_id, const std::vector<std::pair<PageId, Use>>& uses,
                       page::GroupBuilder& redo) {
  redo.begin_format(map_id, {.kind = page::Kind::allocator, .root = no_root});
  for (uint8_t index = 0; index < chunk_count; ++index) {
    Chunk chunk{};
    for (const auto& [id, use] : uses) {
      if (chunk_of(id) == index) set_use(chunk, id, use);
    }
    redo.add_entry({bytes_of(index), bytes_of(chunk)});
  }
}

void change_region_map(const page::Page& map, std::span<const PageId> ids, Use use,
                       page::GroupBuilder& redo) {
  redo.begin_change(map);
  for (size_t index = 0; index < chunk_count; ++index) {
    std::optional<Chunk> chunk;
    for (const PageId id : ids) {
      if (chunk_of(id) != index) continue;
      if (!chunk) chunk = load<Chunk>(map.value(index).data());
      set_use(*chunk, id, use);
    }
    if (chunk) redo.update(map.key(index), map.value(index), bytes_of(*chunk));
  }
}

}  // namespace spillway::btree
