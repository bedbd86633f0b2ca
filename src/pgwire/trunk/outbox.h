// Outbox gathers the frames that the streams of one trunk send, so that many replies share one message. It belongs
// to the trunk's worker, but for the methods that say otherwise. Streams keep it alive beyond the trunk.
//   TO1. Frames that a task puts without suspending are in one batch, unless they are replies of great size (TF2).
//   TO2. It holds about `most_bytes` at most, beside frames that need no room, of which each stream has few.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <string>
#include <vector>

#include "base/latch.h"
#include "io/tasks/wakeup.h"
#include "pgwire/trunk/frames.h"

namespace spillway::pgwire::trunk {

class Outbox {
 public:
  void put(const PrimaryFrame& frame);
  // From any thread, and in no order with the other frames.
  void put_probe(Probe probe);
  // It rises whenever a batch is complete.
  uint64_t batch_number() const { return batch_number_; }

  bool has_room() const { return sealed_bytes_ + open_.size() < most_bytes; }
  bool is_empty() const { return open_.empty() && sealed_bytes_ == 0; }

  // A task runs this until it is cancelled or the channel fails. It also sends the heartbeats.
  void run(io::Channel& channel, absl::FunctionRef<void()> on_room);
  // From now on frames are dropped.
  void close();

  // For any thread.
  void note_sign_of_life() { last_heard_.store(io::recent_time(), std::memory_order_relaxed); }
  io::Duration silence_of_gateway() const { return io::now() - last_heard_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t batch_bytes = 128 * KiB;
  static constexpr size_t most_bytes = 1 * MiB;

  void seal();

  std::string open_;
  std::string spare_;  // For the room that it has.
  std::deque<std::string> sealed_;
  size_t sealed_bytes_ = 0;
  uint64_t batch_number_ = 0;
  bool is_closed_ = false;
  io::Wakeup has_frames_;
  std::atomic<io::Instant> last_heard_ = io::now();
  Latch latch_;
  std::vector<Probe> probes_;
};

}  // namespace spillway::pgwire::trunk
