#include "storage/client/reply_window.h"

#include <algorithm>
#include <utility>

namespace spillway::storage {
namespace {

constexpr io::Duration wary_time = std::chrono::seconds(5);

}  // namespace

bool ReplyWindow::has_room(size_t unanswered, page::ReadPriority priority, io::Instant now) const {
  const bool is_trusted = priority == page::ReadPriority::demand && now >= wary_until_;
  const size_t floor = (is_trusted ? few_misses : least_requests) + overtaken_;
  return unanswered < floor || std::cmp_less(unanswered - floor, arrivals_.end() - first_recent_arrival(now));
}

void ReplyWindow::on_latency(io::Duration latency, io::Instant now) {
  if (latency > span()) wary_until_ = now + wary_time;
}

void ReplyWindow::on_reply(io::Instant now, bool is_refusal) {
  if (before_echo_ > 0) --before_echo_;
  if (overtaken_ > 0) --overtaken_;
  if (is_refusal) return;  // It is too short to show what the link carries.
  arrivals_.erase(arrivals_.begin(), first_recent_arrival(now));
  arrivals_.push_back(now);
  last_arrival_ = now;
}

void ReplyWindow::on_echo_sent(size_t unanswered, io::Instant now) {
  is_echo_out_ = true;
  echo_sent_at_ = now;
  before_echo_ = unanswered;
}

void ReplyWindow::on_echo(io::Instant now) {
  is_echo_out_ = false;
  overtaken_ = before_echo_;
  best_round_trip_ = std::min(now - echo_sent_at_, best_round_trip_.value_or(io::Duration::max()));
}

std::deque<io::Instant>::const_iterator ReplyWindow::first_recent_arrival(io::Instant now) const {
  return std::ranges::lower_bound(arrivals_, now - span());
}

}  // namespace spillway::storage
