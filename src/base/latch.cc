#include "base/latch.h"

#include <thread>

namespace spillway {

void Backoff::pause() {
  constexpr uint32_t spins_before_yielding = 200;
  if (++steps_ > spins_before_yielding) {
    std::this_thread::yield();
    return;
  }
  relax_processor();
}

void Latch::lock_slowly() {
  Backoff backoff;
  while ((state_.load(std::memory_order_relaxed) & writer) != 0 ||
         (state_.fetch_or(writer, std::memory_order_acquire) & writer) != 0) {
    backoff.pause();
  }
  while (state_.load(std::memory_order_acquire) != writer) backoff.pause();
}

void Latch::lock_shared_slowly() {
  Backoff backoff;
  while ((state_.load(std::memory_order_relaxed) & writer) != 0 || !try_lock_shared()) backoff.pause();
}

}  // namespace spillway
