#include "pool/misses/carried_pages.h"

#include <algorithm>
#include <shared_mutex>

#include "base/units.h"
#include "io/tasks/task.h"

namespace spillway::pool {
namespace {

constexpr uint64_t carried_layout = 1;

// They are held twice until the switch. Inner nodes take about a thirtieth of a cache that suits its data.
uint64_t most_carried_pages(uint64_t cache_bytes) {
  return std::min(cache_bytes, std::max<uint64_t>(128 * MiB, cache_bytes / 16)) / page::page_bytes;
}

bool copy_if_essential(Entry& entry, const Digests& digests, Lsn durable, page::Page& out) {
  const std::shared_lock lock(entry.latch);
  if (!entry.residence.is_resident()) return false;
  const page::Page& page = *entry.residence.page();
  if (page.kind() == page::Kind::blank || page.kind() == page::Kind::free || page.is_slice() ||
      !digests.needs_digest(page) || page.lsn() >= durable)  // CA1.
    return false;
  copy_bytes(out.data(), page.bytes());
  return true;
}

}  // namespace

Result<std::shared_ptr<memory::Segment>> CarriedPages::pack(Directory& directory, const Digests& digests,
                                                            const log::TailView& tail,
                                                            log::TimelineId timeline, uint64_t cache_bytes) {
  const uint64_t room = most_carried_pages(cache_bytes);
  const uint64_t pages_offset = round_up(sizeof(Header) + room * sizeof(Place), page::page_bytes);
  ASSIGN_OR_RETURN(std::shared_ptr<memory::Segment> segment,
                   memory::Segment::make_inheritable(pages_offset + room * page::page_bytes));
  auto* const places = reinterpret_cast<Place*>(segment->data() + sizeof(Header));
  const auto copy = std::make_unique_for_overwrite<page::Page>();
  uint64_t count = 0;
  for (uint64_t number = 0; number < directory.block_numbers() && !io::is_cancelled(); ++number) {
    const std::optional<PageId> first = directory.block_numbered(number);
    for (uint64_t i = 0; first && i < directory.block_pages() && count < room; ++i) {
      Entry* const entry = directory.find(*first + i);
      if (entry == nullptr || !copy_if_essential(*entry, digests, tail.durable(), *copy)) continue;
      copy->seal();
      copy_bytes(segment->data() + pages_offset + count * page::page_bytes, copy->bytes());
      places[count] = {*first + i, count};
      ++count;
      io::yield();
    }
    io::yield();
  }
  std::ranges::sort(places, places + count, {}, &Place::id);
  store(segment->data(), Header{carried_layout, timeline, count, pages_offset});
  return segment;
}

CarriedPages::CarriedPages(std::shared_ptr<memory::Segment> segment, log::TimelineId timeline)
    : segment_(std::move(segment)) {
  if (!segment_ || segment_->size() < sizeof(Header)) return;
  const auto header = load<Header>(segment_->data());
  if (header.format != carried_layout || header.timeline != timeline ||
      header.pages_offset > segment_->size() ||
      header.count > (segment_->size() - header.pages_offset) / page::page_bytes)
    return;
  places_ = {reinterpret_cast<const Place*>(segment_->data() + sizeof(Header)), header.count};
  pages_offset_ = header.pages_offset;
}

bool CarriedPages::take(PageId id, Lsn version, page::Page& out) const {
  const auto found = std::ranges::lower_bound(places_, id, {}, &Place::id);
  if (found == places_.end()) return false;
  const Place place = *found;
  if (place.id != id || place.index >= places_.size()) return false;
  const uint64_t offset = pages_offset_ + place.index * page::page_bytes;
  copy_bytes(out.data(), {segment_->data() + offset, page::page_bytes});
  segment_->release(offset, offset + page::page_bytes);
  return out.verify(id, version).ok();  // CA2.
}

}  // namespace spillway::pool
