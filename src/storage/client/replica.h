// Replica is what the page client knows about one page store. It does no I/O, and the client's latch
// guards it.
#pragma once

#include <cstdint>
#include <tuple>
#include <utility>

#include "io/channel/channel.h"
#include "storage/client/reply_window.h"

namespace spillway::storage {

class Replica {
 public:
  Replica() = default;

  void connected(io::Channel& channel, uint64_t connection) { *this = Replica(&channel, connection); }
  void disconnected() { *this = Replica(); }

  void sent(io::Instant now) {
    if (unanswered_++ == 0) heard_at_ = now;
  }
  void answered(io::Instant now) {
    if (unanswered_ > 0) --unanswered_;
    heard_at_ = now;
  }
  // It is behind, or being seeded, and probably will be for a while.
  void refused(io::Instant now) { avoided_until_ = now + std::chrono::milliseconds(200); }

  void told_of_doubts() { has_doubts_ = true; }
  bool take_news_of_doubts() { return std::exchange(has_doubts_, false); }

  io::Channel* channel() const { return channel_; }
  // Different for each connection that the client has made.
  uint64_t connection() const { return connection_; }
  bool is_idle() const { return unanswered_ == 0; }
  io::Duration silence(io::Instant now) const { return unanswered_ > 0 ? now - heard_at_ : io::Duration(); }

  ReplyWindow& window() { return window_; }
  size_t unanswered() const { return unanswered_; }
  bool has_room(io::Instant now, page::ReadPriority priority = page::ReadPriority::demand) const {
    return window_.has_room(unanswered_, priority, now);
  }

  // Lower is better. Requests that others have answered meanwhile still count, so a slow store gets
  // few, and a frozen one none, with no need to probe it.
  auto rank(io::Instant now, io::Duration patience) const {
    return std::tuple(silence(now) > patience, now < avoided_until_, !has_room(now), unanswered_);
  }

 private:
  Replica(io::Channel* channel, uint64_t connection) : channel_(channel), connection_(connection) {}

  io::Channel* channel_ = nullptr;
  uint64_t connection_ = 0;
  size_t unanswered_ = 0;
  bool has_doubts_ = false;
  io::Instant heard_at_;
  io::Instant avoided_until_;
  ReplyWindow window_;
};

}  // namespace spillway::storage
