#include "page/testing/forgery.h"

#include <memory>

#include "page/page_editor.h"

namespace spillway::page {
namespace {

char telling_byte(io::Random& random) {
  constexpr std::array<uint8_t, 8> edges{0, 1, 2, 3, 0x40, 0x7f, 0x80, 0xff};
  return static_cast<char>(random.chance(0.7) ? edges[random.below(edges.size())] : random.next());
}

// Sizes, flags, tags and the short fields stand at either end.
size_t telling_place(Bytes bytes, io::Random& random) {
  const size_t reach = std::array<size_t, 3>{8, 96, page_bytes}[random.below(3)];
  const size_t distance = random.below(std::min(bytes.size(), reach) + 1);
  return random.chance(0.5) ? distance : bytes.size() - distance;
}

void change_bytes(std::string& bytes, io::Random& random) {
  const size_t at = telling_place(bytes, random);
  switch (random.below(9)) {
    case 0:
      return bytes.resize(at);
    case 1:
      bytes.erase(at, 1 + random.below(8));
      return;
    case 2:
      bytes.insert(at, random.chance(0.5) ? 1 : random.below(max_key_bytes), telling_byte(random));
      return;
    case 3:
      return bytes.resize(max_key_bytes - random.below(128), telling_byte(random));
    default:
      overwrite_some(bytes, random);
  }
}

}  // namespace

Forgery::Forgery(const Page& honest)
    : id(honest.id()),
      version(honest.lsn()),
      kind(honest.kind()),
      level(honest.level()),
      root(honest.root()),
      lower(honest.fences().lower),
      upper(honest.fences().upper),
      is_slice(honest.is_slice()),
      absent_bytes(Page::capacity_bytes - honest.free_bytes() - lower.size() - upper.size()) {
  for (size_t i = 0; i < honest.size(); ++i) {
    entries.emplace(honest.key(i), honest.value(i));
    absent_bytes -= Page::footprint(honest.entry(i));
  }
}

void Forgery::change_shape(io::Random& random, uint64_t page_count) {
  switch (random.below(8)) {
    case 0:
      kind = Kind{static_cast<uint8_t>(1 + random.below(3))};
      return;
    case 1:
      level = random.chance(0.8) ? random.below(4) : random.next();
      for (auto& [key, value] : entries)
        value = level > 0 ? bytes_of(random.below(page_count)) : Bytes(value);
      if (level > 0 && random.chance(0.8)) entries[lower] = bytes_of(random.below(page_count));
      return;
    case 2:
      root = RootId{static_cast<uint32_t>(random.chance(0.3) ? raw(id) : random.below(page_count))};
      return;
    case 3:
      return lower.clear();
    case 4:
      return upper.clear();
    case 5:
      absent_bytes = random.below(Page::capacity_bytes);
      lower.clear();
      return upper.clear();
    default:
      change_bytes(random.chance(0.5) ? lower : upper, random);
      std::erase_if(entries,
                    [this](const auto& entry) { return !KeySpan{lower, upper}.contains(entry.first); });
  }
}

void Forgery::change_entries(io::Random& random, uint64_t page_count) {
  if (entries.empty()) entries.emplace(lower, "");
  const auto any_entry = [&] {
    return std::next(entries.begin(), static_cast<ptrdiff_t>(random.below(entries.size())));
  };
  const auto entry = any_entry();
  std::string key = entry->first;
  switch (random.below(12)) {
    case 0:
      entries.erase(random.chance(0.3) ? entries.begin() : entry);
      return;
    case 1:
      entries.erase(entry, entries.end());
      return;
    case 2:
      entry->second = any_entry()->second;
      return;
    case 3:
    case 4:
      change_bytes(key, random);
      if (KeySpan{lower, upper}.contains(key)) entries[key] = entry->second;
      if (key != entry->first && random.chance(0.5)) entries.erase(entry);
      return;
    default:
      if (level == 0) return change_bytes(entry->second, random);
      entry->second =
          bytes_of(random.chance(0.9) ? random.below(page_count) : random.next() >> random.below(64));
  }
}

void Forgery::write_to(Page& out) const {
  const auto page = std::make_unique<Page>();
  PageEditor editor(*page);
  if (!editor.reset(id, {kind, level, root, {lower, upper}})) return;
  for (const auto& [key, value] : entries) std::ignore = editor.insert(page->size(), {key, value});
  if (is_slice) std::ignore = editor.mark_as_slice(std::min(absent_bytes, page->free_bytes()));
  editor.set_lsn(version);
  out = *page;
}

void overwrite_some(std::string& bytes, io::Random& random) {
  const size_t at = telling_place(bytes, random);
  const size_t count = std::min<size_t>(random.chance(0.6) ? 1 : 1 + random.below(8), bytes.size() - at);
  bytes.replace(at, count, count, telling_byte(random));
  if (count > 1) bytes[at + count - 1] = telling_byte(random);
}

void change_layout(Page& page, io::Random& random) {
  const size_t at =
      random.below(Page::header_bytes + (random.chance(0.7) ? page.size() * Page::slot_bytes : 0));
  page.data()[at] = static_cast<char>(page.data()[at] ^ 1 << random.below(8));
}

}  // namespace spillway::page
