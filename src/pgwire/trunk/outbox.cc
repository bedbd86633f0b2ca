#include "pgwire/trunk/outbox.h"

#include <mutex>

#include "base/memory_account.h"

namespace spillway::pgwire::trunk {

void Outbox::put(const PrimaryFrame& frame) {
  if (is_closed_) return;
  const ChargedTo nobody(nullptr);
  const auto refusal = MemoryRefusal::forbidden();
  if (open_.empty()) has_frames_.wake();
  if (open_.size() >= batch_bytes && std::holds_alternative<Reply>(frame)) seal();
  put_primary_frame(open_, frame);
  if (open_.size() >= channel_limits.message_bytes / 2) seal();  // Many sessions have sent large states.
}

void Outbox::put_probe(Probe probe) {
  const ChargedTo nobody(nullptr);
  const std::scoped_lock lock(latch_);
  if (probes_.size() < max_streams) probes_.push_back(probe);
  has_frames_.wake();
}

void Outbox::seal() {
  sealed_bytes_ += open_.size();
  sealed_.push_back(std::exchange(open_, std::exchange(spare_, {})));
  ++batch_number_;
}

void Outbox::run(io::Channel& channel, absl::FunctionRef<void()> on_room) {
  // It does not wait for the end of the turn, since the channel does that.
  while (!has_frames_.wait(io::after(heartbeat_interval)).is(Code::cancelled)) {
    std::unique_lock lock(latch_);
    const std::vector<Probe> probes = std::exchange(probes_, {});
    lock.unlock();
    for (const Probe& probe : probes) put(probe);
    has_frames_.reset();
    seal();
    while (!sealed_.empty()) {
      // Unbounded: the trunk closes the channel of a gateway that has long been silent.
      if (!channel.send({.type = batch_message, .payload = sealed_.front()}, io::no_deadline).ok())
        return channel.close();
      const bool had_room = has_room();
      sealed_bytes_ -= sealed_.front().size();
      if (sealed_.front().capacity() <= 2 * batch_bytes) spare_ = std::move(sealed_.front());
      spare_.clear();
      sealed_.pop_front();
      if (!had_room && has_room()) on_room();
    }
  }
}

void Outbox::close() {
  is_closed_ = true;
  open_ = {};
}

}  // namespace spillway::pgwire::trunk
