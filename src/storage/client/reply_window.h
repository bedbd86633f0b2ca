// ReplyWindow bounds the pages that are on their way from one store, by time and not by number. Example: at
// 2 Mbit/s, 64 pages take 4 s. Their reads would time out, and the keeper's answers would queue behind them
// until the lease had run out. It does no I/O.
//   RW1. No more is asked for than has arrived lately, plus `least_requests`. So on a quick link it doubles
//        with each round trip, and on a narrow one the queue stays short.
//   RW2. "Lately" is `longest_queue` plus the best round trip, so a long link is filled all the same.
//   RW3. A request that an echo has overtaken waits in the store, and not on the link, so it does not count.
//        A slow disk is thus kept busy. An echo is a request that needs no disk.
//   RW4. A few misses at once never wait for the window to grow, unless a page has lately been that long on
//        its way. The queue that they may cause is over before a statement would give up.
#pragma once

#include <deque>
#include <optional>

#include "io/tasks/clock.h"
#include "page/page_source.h"

namespace spillway::storage {

class ReplyWindow {
 public:
  // A lease is lost if a round trip takes over 0.3 s.
  static constexpr io::Duration longest_queue = std::chrono::milliseconds(150);
  static constexpr size_t least_requests = 2;
  static constexpr size_t few_misses = 12;
  // Time enough for a sound disk, so that an echo seldom overtakes a page that is about to be sent.
  static constexpr io::Duration echo_interval = std::chrono::milliseconds(10);

  bool has_room(size_t unanswered, page::ReadPriority priority, io::Instant now) const;
  void on_reply(io::Instant now, bool is_refusal);
  void on_latency(io::Duration latency, io::Instant now);
  io::Instant last_arrival() const { return last_arrival_; }

  bool needs_echo(io::Instant now) const { return !is_echo_out_ && now - echo_sent_at_ >= echo_interval; }
  void on_echo_sent(size_t unanswered, io::Instant now);
  void on_echo(io::Instant now);

 private:
  io::Duration span() const { return longest_queue + best_round_trip_.value_or(io::Duration()); }
  std::deque<io::Instant>::const_iterator first_recent_arrival(io::Instant now) const;

  std::deque<io::Instant> arrivals_;
  io::Instant last_arrival_;
  io::Instant wary_until_;  // RW4.
  std::optional<io::Duration> best_round_trip_;
  bool is_echo_out_ = false;
  io::Instant echo_sent_at_;
  // Replies are not told apart here. Each is taken for one of these, which errs towards a short queue.
  size_t before_echo_ = 0;
  size_t overtaken_ = 0;
};

}  // namespace spillway::storage
