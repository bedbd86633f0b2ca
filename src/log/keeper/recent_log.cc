#include "log/keeper/recent_log.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"

namespace spillway::log {

void RecentLog::restart_at(Lsn position) {
  chunks_.clear();
  start_ = position;
  end_ = position;
}

std::span<char> RecentLog::rest_of_chunk(Lsn position) const {
  CHECK(position >= start_ && position <= end_);
  return std::span(chunk_of(position).get(), chunk_bytes).subspan(raw(position) % chunk_bytes);
}

// It comes back when its last reader has let go.
RecentLog::Chunk RecentLog::take_chunk() {
  std::unique_ptr<char[]> memory;
  if (const std::lock_guard guard(unused_->latch); !unused_->chunks.empty()) {
    memory = std::move(unused_->chunks.back());
    unused_->chunks.pop_back();
  }
  if (!memory) memory = std::make_unique_for_overwrite<char[]>(chunk_bytes);
  return {memory.release(), [unused = unused_](char* chunk) {
            const std::lock_guard guard(unused->latch);
            unused->chunks.emplace_back(chunk);
          }};
}

void RecentLog::append(Bytes bytes) {
  while (!bytes.empty()) {
    if (raw(end_) / chunk_bytes - raw(start_) / chunk_bytes == chunks_.size())
      chunks_.push_back(take_chunk());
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
  for (size_t count = raw(position) / chunk_bytes - raw(start_) / chunk_bytes; count > 0; --count)
    chunks_.pop_front();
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

std::vector<RecentLog::Piece> RecentLog::share(Lsn from, Lsn until) const {
  CHECK(until <= end_);
  std::vector<Piece> pieces;
  for (; from < until; from += pieces.back().bytes.size()) {
    const std::span<char> held = rest_of_chunk(from);
    pieces.push_back({chunk_of(from), Bytes(held.data(), held.size()).substr(0, until - from)});
  }
  return pieces;
}

}  // namespace spillway::log
