#include "pool/local/page_latch.h"

#include <algorithm>
#include <array>

#include "base/metrics.h"

namespace spillway::pool {
namespace {

struct alignas(cache_line_bytes) Line {
  PageLatch::Announcement announcement;
};

std::array<Line, stripe_count> lines;
constinit const PageLatch every_latch;

PageLatch::Announcement* announce_in_own_line(const PageLatch* latch) {
  PageLatch::Announcement& mine = lines[stripe_of_this_thread()].announcement;
  const PageLatch* vacant = nullptr;
  return mine.compare_exchange_strong(vacant, latch) ? &mine : nullptr;
}

}  // namespace

PageLatch::Announcement* PageLatch::try_announce_reader_of_all() {
  return announce_in_own_line(&every_latch);
}

PageLatch::Announcement* PageLatch::announce() {
  Announcement* const mine = announce_in_own_line(this);
  if (mine == nullptr || admits_announced_readers()) return mine;
  mine->store(nullptr, std::memory_order_release);
  return nullptr;
}

bool PageLatch::is_named_by(const Announcement& announcement) const {
  const PageLatch* const latch = announcement.load();
  return latch == this || latch == &every_latch;
}

bool PageLatch::has_announced_readers() const {
  return std::ranges::any_of(lines, [this](const Line& line) { return is_named_by(line.announcement); });
}

bool PageLatch::try_lock() {
  if (try_lock_unfavoured()) return true;
  uint32_t idle = favour;
  if (!state_.compare_exchange_strong(idle, favour | writer)) return false;
  const bool is_free = !has_announced_readers();
  state_.fetch_sub(is_free ? favour : writer, std::memory_order_release);
  return is_free;
}

// Each look takes the line from the holder, who needs it back to unlock.
bool PageLatch::keep_trying_to_lock() {
  constexpr int most_steps = 1000;
  constexpr int longest_pause = 8;
  for (int steps = 0, pause = 2; steps < most_steps;
       steps += pause, pause = std::min(2 * pause, longest_pause)) {
    if ((state_.load(std::memory_order_relaxed) & ~favour) == 0 && try_lock()) return true;
    for (int step = 0; step < pause; ++step) relax_processor();
  }
  return false;
}

void PageLatch::lock_slowly() {
  Backoff backoff;
  while ((state_.load(std::memory_order_relaxed) & writer) != 0 || (state_.fetch_or(writer) & writer) != 0) {
    backoff.pause();
  }
  while ((state_.load() & ~favour) != writer) backoff.pause();
  if ((state_.load(std::memory_order_relaxed) & favour) == 0) return;
  // One by one, since among many threads there may always be some reader of all latches.
  for (const Line& line : lines) {
    while (is_named_by(line.announcement)) backoff.pause();
  }
  state_.fetch_sub(favour, std::memory_order_relaxed);
}

void PageLatch::lock_shared_slowly() {
  Backoff backoff;
  while (!try_lock_shared()) backoff.pause();
}

}  // namespace spillway::pool
