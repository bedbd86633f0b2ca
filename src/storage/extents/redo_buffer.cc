#include "storage/extents/redo_buffer.h"

#include <algorithm>

#include "base/check.h"
#include "base/latch.h"
#include "page/apply.h"

namespace spillway::storage {

RedoBuffer::RedoBuffer(const Layout& layout, Lsn since, uint64_t& total_bytes)
    : since_(since), total_bytes_(total_bytes), chains_(layout.extent_pages) {
  count(static_cast<int64_t>(chains_.size() * sizeof(Chain)));
}

void RedoBuffer::add(Slot slot, const page::Record& record, Lsn version) {
  Chain& chain = chains_[slot];
  if (has_image(slot)) {
    if (page::apply(record, *images_[chain.last]).ok()) return;
    // As redo it will fail again when the page is next built, and so get the page repaired.
    forget(slot);
  }
  if (page::replaces_page(record.kind)) chain = {.kind = FragmentKind::formatted_redo};

  const RecordPrefix prefix(record, chain.bytes == 0 ? std::nullopt : std::optional(version));
  const Link link{chain.last, static_cast<uint32_t>(prefix.bytes().size() + record.payload.size())};
  append(prefix.bytes());
  append(record.payload);
  chain.last = stream_bytes_;
  chain.bytes += link.size;
  append(bytes_of(link));
}

void RedoBuffer::set_image(Slot slot, std::unique_ptr<page::Page> image) {
  forget(slot);
  chains_[slot] = {.last = static_cast<uint32_t>(images_.size()), .kind = FragmentKind::image};
  images_.push_back(std::move(image));
  count(page::page_bytes);
}

void RedoBuffer::forget(Slot slot) {
  if (has_image(slot)) {
    images_[chains_[slot].last].reset();
    count(-static_cast<int64_t>(page::page_bytes));
  }
  chains_[slot] = {};
}

void RedoBuffer::collect(Slot slot, PageHistory& history) const {
  const Chain& chain = chains_[slot];
  if (has_image(slot)) return images_[chain.last]->write_image(history.add_older(chain.kind));
  if (chain.bytes == 0) return;

  std::string& out = history.add_older(chain.kind);
  const size_t start = out.size();
  out.resize(start + chain.bytes);
  Link link{.previous = chain.last};
  for (size_t left = chain.bytes; left > 0;) {
    const size_t offset = link.previous;
    copy_out(offset, sizeof link, reinterpret_cast<char*>(&link));
    left -= link.size;
    copy_out(offset - link.size, link.size, &out[start + left]);
  }
}

void RedoBuffer::prefetch_all() const {
  for (const auto& chunk : chunks_) {
    for (size_t offset = 0; offset < chunk_bytes; offset += cache_line_bytes) {
      __builtin_prefetch(chunk->data() + offset);
    }
  }
}

void RedoBuffer::append(Bytes bytes) {
  CHECK(stream_bytes_ + bytes.size() <= UINT32_MAX);
  while (!bytes.empty()) {
    const size_t used = stream_bytes_ % chunk_bytes;
    if (used == 0) {
      chunks_.push_back(std::make_unique_for_overwrite<Chunk>());
      count(chunk_bytes);
    }
    const Bytes part = bytes.substr(0, chunk_bytes - used);
    copy_bytes(chunks_.back()->data() + used, part);
    stream_bytes_ += part.size();
    bytes.remove_prefix(part.size());
  }
}

void RedoBuffer::copy_out(size_t offset, size_t size, char* to) const {
  while (size > 0) {
    const size_t part = std::min(size, chunk_bytes - offset % chunk_bytes);
    to = copy_bytes(to, {chunks_[offset / chunk_bytes]->data() + offset % chunk_bytes, part});
    offset += part;
    size -= part;
  }
}

void RedoBuffer::count(int64_t bytes) {
  memory_bytes_ += bytes;
  total_bytes_ += bytes;
}

}  // namespace spillway::storage
