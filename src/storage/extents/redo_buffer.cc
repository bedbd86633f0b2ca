#include "storage/extents/redo_buffer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "base/preload.h"

namespace spillway::storage {
namespace {

// The index is built when the stream is so many times its size.
constexpr size_t stream_bytes_per_index_byte = 3;
// A hot page's redo is applied when it has reached this fraction of the longest chain.
constexpr size_t hot_redo_divisor = 4;
// A copy is worth making to win this fraction of the memory.
constexpr uint64_t compaction_divisor = 8;
// A block adds at most this fraction to the stream, so little of the memory is unused.
constexpr size_t growth_divisor = 32;
constexpr size_t most_chunks_in_a_block = 16;
constexpr size_t most_bytes_copied_together = 256 * KiB;

}  // namespace

RedoBuffer::RedoBuffer(const Layout& layout, Lsn since, uint64_t& total_bytes)
    : layout_(layout), since_(since), total_bytes_(total_bytes) {
  count(sizeof *this);
}

void RedoBuffer::add(Slot slot, const page::Record& record, Lsn version) {
  if (has_image(slot)) return add_to_hot_page(hot_pages_[chains_[slot].last], record, version);
  const bool replaces_page = page::replaces_page(record.kind);
  const bool continues = chain_bytes(slot) > 0 && !replaces_page;
  const RecordPrefix prefix(record, continues ? std::optional(version) : std::nullopt);
  Link link{.slot = slot,
            .size = static_cast<uint32_t>(prefix.bytes().size() + record.payload.size()),
            .replaces_page = replaces_page};
  if (!chains_.empty()) extend(chains_[slot], link, stream_bytes_);
  if (const size_t bytes = sizeof link + link.size; bytes <= room_bytes()) [[likely]] {
    end_ = copy_bytes(copy_bytes(copy_bytes(end_, bytes_of(link)), prefix.bytes()), record.payload);
    stream_bytes_ += bytes;
  } else {
    for (const Bytes part : {bytes_of(link), prefix.bytes(), record.payload}) append(part);
  }
  if (stream_bytes_ > stream_bytes_per_index_byte * sizeof(Chain) * layout_.extent_pages) build_index();
}

void RedoBuffer::add_to_hot_page(HotPage& hot, const page::Record& record, Lsn version) {
  const size_t memory_before = hot.memory_bytes();
  const RecordPrefix prefix(record, hot.redo.empty() ? std::nullopt : std::optional(version));
  hot.redo.append(prefix.bytes()).append(record.payload);
  if (hot.redo.size() > layout_.chain_bytes / hot_redo_divisor) {
    PageHistory history;
    history.start(record.page);
    history.add_older({FragmentKind::redo, hot.redo});
    history.add_older({FragmentKind::image, hot.image});
    const auto scratch = std::make_unique_for_overwrite<page::Page>();
    std::string image;
    // Only a fault of this machine's memory fails here. The next read then meets it, and has it repaired.
    if (history.to_image(*scratch, image).ok()) {
      hot.image = image;
      hot.redo.clear();
    }
  }
  count(static_cast<int64_t>(hot.memory_bytes() - memory_before));
}

void RedoBuffer::extend(Chain& chain, Link& link, uint32_t offset) {
  if (link.replaces_page)
    replaced_bytes_ += std::exchange(chain, {.kind = FragmentKind::formatted_redo}).bytes;
  link.previous = std::exchange(chain.last, offset);
  chain.bytes += link.size;
}

void RedoBuffer::set_image(Slot slot, const page::Page& page) {
  forget(slot);
  std::string image;
  page.write_image(image);
  put_hot_page(slot, {.image = image});
}

void RedoBuffer::put_hot_page(Slot slot, HotPage hot) {
  chains_[slot] = {.last = static_cast<uint32_t>(hot_pages_.size()), .kind = FragmentKind::image};
  count(static_cast<int64_t>(hot_pages_.emplace_back(std::move(hot)).memory_bytes()));
}

void RedoBuffer::forget(Slot slot) {
  build_index();
  if (has_image(slot)) {
    const HotPage dropped = std::move(hot_pages_[chains_[slot].last]);
    count(-static_cast<int64_t>(dropped.memory_bytes()));
  }
  replaced_bytes_ += std::exchange(chains_[slot], {}).bytes;
}

void RedoBuffer::build_index() {
  if (!chains_.empty()) return;
  chains_.resize(layout_.extent_pages);
  count(static_cast<int64_t>(chains_.size() * sizeof(Chain)));
  for (uint32_t offset = 0; offset < stream_bytes_;) {
    Link link = link_at(offset);
    extend(chains_[link.slot], link, offset);
    copy_in(offset, bytes_of(link));
    offset += sizeof link + link.size;
  }
}

bool RedoBuffer::is_worth_compacting() const { return replaced_bytes_ > memory_bytes_ / compaction_divisor; }

std::shared_ptr<RedoBuffer> RedoBuffer::compacted() const {
  CHECK(!chains_.empty());
  auto copy = std::make_shared<RedoBuffer>(layout_, since_, total_bytes_);
  copy->created_ = created_;
  copy->build_index();
  std::vector<uint32_t> offsets;
  std::string record;
  for (Slot slot = 0; slot < layout_.extent_pages; ++slot) {
    const Chain& chain = chains_[slot];
    if (has_image(slot)) {
      copy->put_hot_page(slot, hot_pages_[chain.last]);
      continue;
    }
    for (uint32_t left = chain.bytes, offset = chain.last; left > 0;) {
      const Link link = link_at(offsets.emplace_back(offset));
      left -= link.size;
      offset = link.previous;
    }
    for (; !offsets.empty(); offsets.pop_back()) {
      Link link = link_at(offsets.back());
      record.resize(link.size);
      copy_out(offsets.back() + sizeof link, link.size, record.data());
      copy->extend(copy->chains_[slot], link, copy->stream_bytes_);
      copy->append(bytes_of(link));
      copy->append(record);
    }
  }
  return copy;
}

void RedoBuffer::collect(Slot slot, PageHistory& history) const {
  if (chains_.empty()) return collect_without_index(slot, history);
  const Chain& chain = chains_[slot];
  if (has_image(slot)) {
    const HotPage& hot = hot_pages_[chain.last];
    if (!hot.redo.empty()) history.add_older({FragmentKind::redo, hot.redo});
    return history.add_older({FragmentKind::image, hot.image});
  }
  if (chain.bytes == 0) return;

  std::string& out = history.add_older(chain.kind);
  const size_t start = out.size();
  out.resize(start + chain.bytes);
  for (size_t left = chain.bytes, offset = chain.last; left > 0;) {
    const Link link = link_at(offset);
    left -= link.size;
    copy_out(offset + sizeof link, link.size, &out[start + left]);
    offset = link.previous;
  }
}

void RedoBuffer::collect_without_index(Slot slot, PageHistory& history) const {
  std::string redo;
  FragmentKind kind = FragmentKind::redo;
  for (size_t offset = 0; offset < stream_bytes_;) {
    const Link link = link_at(offset);
    offset += sizeof link;
    if (link.slot == slot) {
      if (link.replaces_page) {
        kind = FragmentKind::formatted_redo;
        redo.clear();
      }
      redo.resize(redo.size() + link.size);
      copy_out(offset, link.size, &redo[redo.size() - link.size]);
    }
    offset += link.size;
  }
  if (!redo.empty()) history.add_older({kind, redo});
}

void RedoBuffer::Reader::collect(Slot slot, PageHistory& history) {
  if (buffer_.chain_bytes(slot) == 0) return buffer_.collect(slot, history);
  CHECK(slot >= first_);
  if (slot - first_ >= starts_.size()) copy_chains(slot);
  const Chain& chain = buffer_.chains_[slot];
  history.add_older({chain.kind, Bytes(chains_).substr(starts_[slot - first_], chain.bytes)});
}

void RedoBuffer::Reader::copy_chains(Slot first) {
  struct Rest {
    uint32_t last;
    uint32_t bytes;
    size_t start;
  };
  const auto preload_record = [this](size_t offset) {
    for (size_t line = 0; line < 3 && offset < buffer_.stream_bytes_; ++line, offset += cache_line_bytes)
      preload_shared(buffer_.place_of(offset));
  };
  absl::InlinedVector<Rest, chains_copied_together> rests;
  first_ = first;
  starts_.clear();
  size_t bytes = 0;
  for (const Chain& chain : std::span(buffer_.chains_).subspan(first)) {
    if (rests.size() == chains_copied_together || bytes > most_bytes_copied_together) break;
    starts_.push_back(bytes);
    if (chain.bytes == 0) continue;
    rests.push_back({chain.last, chain.bytes, std::exchange(bytes, bytes + chain.bytes)});
    preload_record(chain.last);
  }
  if (chains_.size() < bytes) chains_.resize(bytes);

  while (!rests.empty()) {
    size_t unfinished = 0;
    for (const Rest rest : rests) {
      const Link link = buffer_.link_at(rest.last);
      const uint32_t left = rest.bytes - link.size;
      buffer_.copy_out(rest.last + sizeof link, link.size, &chains_[rest.start + left]);
      if (left == 0) continue;
      preload_record(link.previous);
      rests[unfinished++] = {link.previous, left, rest.start};
    }
    rests.resize(unfinished);
  }
}

RedoBuffer::Link RedoBuffer::link_at(size_t offset) const {
  if (offset % chunk_bytes + sizeof(Link) <= chunk_bytes) [[likely]] {
    return load<Link>(place_of(offset));
  }
  Link link;
  copy_out(offset, sizeof link, reinterpret_cast<char*>(&link));
  return link;
}

void RedoBuffer::append(Bytes bytes) {
  CHECK(stream_bytes_ + bytes.size() <= UINT32_MAX);
  while (!bytes.empty()) {
    if (room_bytes() == 0) add_block();
    const Bytes part = bytes.substr(0, room_bytes());
    end_ = copy_bytes(end_, part);
    stream_bytes_ += part.size();
    bytes.remove_prefix(part.size());
  }
}

// Each block costs a miss in the allocator when it comes and when it goes, and one in the TLB when it is read.
void RedoBuffer::add_block() {
  const size_t chunk_count = std::clamp<size_t>(chunks_.size() / growth_divisor, 1, most_chunks_in_a_block);
  end_ = blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(chunk_count * chunk_bytes)).get();
  for (size_t chunk = 0; chunk < chunk_count; ++chunk) chunks_.push_back(end_ + chunk * chunk_bytes);
  preload(end_, chunk_bytes);  // The flusher, on another core, has read it last.
  count(static_cast<int64_t>(chunk_count * (chunk_bytes + sizeof(char*)) + sizeof(char*)));
}

void RedoBuffer::copy_in(size_t offset, Bytes bytes) {
  while (!bytes.empty()) {
    const Bytes part = bytes.substr(0, chunk_bytes - offset % chunk_bytes);
    copy_bytes(place_of(offset), part);
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void RedoBuffer::copy_out(size_t offset, size_t size, char* to) const {
  while (size > 0) {
    const size_t part = std::min(size, chunk_bytes - offset % chunk_bytes);
    to = copy_bytes(to, {place_of(offset), part});
    offset += part;
    size -= part;
  }
}

void RedoBuffer::count(int64_t bytes) {
  memory_bytes_ += bytes;
  total_bytes_ += bytes;
}

}  // namespace spillway::storage
