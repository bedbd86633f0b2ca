#include "log/keeper/recent_log.h"

#include <algorithm>

#include "base/check.h"

namespace spillway::log {

void RecentLog::restart_at(Lsn position) {
  chunks_.clear();
  start_ = position;
  end_ = position;
}

std::span<char> RecentLog::rest_of_chunk(Lsn position) const {
  CHECK(position >= start_ && position <= end_);
  const Chunk& chunk = chunks_[raw(position) / chunk_bytes - raw(start_) / chunk_bytes];
  return std::span(chunk.get(), chunk_bytes).subspan(raw(position) % chunk_bytes);
}

void RecentLog::append(Bytes bytes) {
  while (!bytes.empty()) {
    if (raw(end_) / chunk_bytes - raw(start_) / chunk_bytes == chunks_.size()) {
      if (unused_.empty()) unused_.push_back(std::make_unique_for_overwrite<char[]>(chunk_bytes));
      chunks_.push_back(std::move(unused_.back()));
      unused_.pop_back();
    }
    const std::span<char> room = rest_of_chunk(end_);
    const Bytes part = bytes.substr(0, room.size());
    copy_bytes(room.data(), part);
    bytes.remove_prefix(part.size());
    end_ += part.size();
  }
}

void RecentLog::drop_before(Lsn position) {
  CHECK(position <= end_);
  if (position <= start_) return;
  for (size_t count = raw(position) / chunk_bytes - raw(start_) / chunk_bytes; count > 0; --count) {
    unused_.push_back(std::move(chunks_.front()));
    chunks_.pop_front();
  }
  start_ = position;
}

void RecentLog::copy(Lsn from, std::span<char> out) const {
  CHECK(from >= start_ && from + out.size() <= end_);
  while (!out.empty()) {
    const std::span<char> held = rest_of_chunk(from);
    const size_t size = std::min(held.size(), out.size());
    std::memcpy(out.data(), held.data(), size);
    out = out.subspan(size);
    from += size;
  }
}

}  // namespace spillway::log
