#include "gateway/primary_link.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "io/tasks/priority.h"
#include "pgwire/trunk/call.h"
#include "pgwire/trunk/summary.h"

namespace spillway::gateway {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration patience_with_a_call = 2s;
// Nobody reads the old connection meanwhile.
constexpr io::Duration patience_with_a_second_call = 500ms;
// After a second call has been answered. The worker that has the old connection may only be stalled.
constexpr io::Duration last_patience = 1500ms;
constexpr io::Duration hurried_retry_delay = 50ms;
constexpr io::Duration usual_retry_delay = 300ms;
constexpr size_t full_batch_bytes = 256 * KiB;
// They cut the packets to a busy primary to a third (journal/gateway.md).
constexpr size_t batches_in_flight = 8;
constexpr io::Duration longest_wait_for_company = 400us;

}  // namespace

void PrimaryLink::follow_databases() {
  listed_ = shared_.databases.get();
  for (const io::Address& node : listed_) {
    if (followed_.insert(node).second) tasks_.spawn([this, node] { follow(node); });
  }
}

void PrimaryLink::stop() { tasks_.cancel_and_join(); }

bool PrimaryLink::is_listed(const io::Address& node) const {
  return std::ranges::find(listed_, node) != listed_.end();
}

void PrimaryLink::send(const frames::GatewayFrame& frame) {
  add_to_batch(frame);
  current_->is_due.wake();
}

// By Little's law, that part of the requests in flight arrives within the same part of their usual latency.
void PrimaryLink::send(const frames::Data& data, Pace pace) {
  call_.clear();
  if (data.bytes.size() <= frames::max_call_bytes) frames::put_call(call_, data.bytes);
  const bool is_shorter = !call_.empty() && call_.size() < data.bytes.size();
  is_shorter ? add_to_batch(frames::Call{data.stream, data.received, call_}) : add_to_batch(data);
  Connection& connection = *current_;
  if (pace == Pace::at_once && connection.full_batches.empty() && !connection.is_sending &&
      connection.channel->try_send({.type = frames::batch_message, .payload = connection.batch})) {
    note_sent(connection.batch);
    connection.batch.clear();
    connection.gathered_requests = 0;
  } else if (pace != Pace::in_company ||
             ++connection.gathered_requests >= requests_in_flight_ / batches_in_flight) {
    connection.is_due.wake();
  }
}

void PrimaryLink::note_sent(Bytes batch) {
  shared_.batches.add();
  shared_.sent_link_bytes.add(batch.size());
}

void PrimaryLink::add_to_batch(const frames::GatewayFrame& frame) {
  CHECK(is_connected());
  if (current_->batch.empty()) {
    current_->has_frames.wake();
  } else if (current_->batch.size() >= full_batch_bytes) {
    current_->full_batches.push_back(std::exchange(current_->batch, {}));
  }
  frames::put_gateway_frame(current_->batch, frame);
}

void PrimaryLink::follow(const io::Address& node) {
  std::unique_ptr<io::Channel> successor;
  while (!io::is_cancelled() && is_listed(node)) {
    Result<std::unique_ptr<io::Channel>> called =
        successor ? std::exchange(successor, nullptr) : call(node, patience_with_a_call);
    Connection connection;
    Status ended = called.status();
    if (called.ok()) {
      connection.channel = *std::move(called);
      ended = converse(node, connection, successor);
    }
    const bool is_refused = ended.is(Code::not_permitted) || ended.is(Code::invalid_argument);
    if (is_refused) note_refusal(node, ended);
    if (current_ == &connection) {
      if (!io::is_cancelled() && shared_.warnings.allows())
        spdlog::warn("lost the primary at {}: {}", node, ended);
      drop_current();
    }
    if (successor) continue;
    has_lost_primary_.wait(io::after(is_live() || is_refused ? usual_retry_delay : hurried_retry_delay))
        .ignore();
    // If two addresses lead to one node, each Hello would end the other's connection.
    while (is_live() && current_->epoch == connection.epoch && !io::is_cancelled())
      has_lost_primary_.wait(io::after(usual_retry_delay)).ignore();
  }
  followed_.erase(node);
}

Result<std::unique_ptr<io::Channel>> PrimaryLink::call(const io::Address& node, io::Duration patience) {
  return io::Channel::connect(shared_.environment, node, shared_.options.cluster, io::Service::trunk,
                              io::after(patience), frames::channel_limits);
}

// It leaves a successor if the node has answered a second call while this connection stayed silent (PL3).
Status PrimaryLink::converse(const io::Address& node, Connection& connection,
                             std::unique_ptr<io::Channel>& successor) {
  const size_t workers = shared_.options.links_per_worker == 0 ? shared_.environment.worker_count() : 0;
  frames::put_gateway_frame(connection.batch, frames::Hello{.gateway = shared_.id,
                                                            .index = index_,
                                                            .name = shared_.options.name,
                                                            .workers = static_cast<uint16_t>(workers)});
  connection.channel->hurry();
  connection.has_frames.wake();
  connection.is_due.wake();
  io::TaskGroup sender(shared_.environment);
  sender.spawn([&] { send_batches(connection); });
  while (current_ == &connection || is_listed(node)) {
    const io::Duration patience = successor ? last_patience : longest_silence;
    const Result<io::Message> message = connection.channel->receive(io::recent_time() + patience);
    if (message.ok()) {
      successor.reset();
      RETURN_IF_ERROR(take_batch(node, connection, *message));
    } else if (!message.status().is(Code::timed_out) || current_ != &connection || successor) {
      return message.status();
    } else if (auto called = call(node, patience_with_a_second_call); called.ok()) {
      successor = *std::move(called);
    }
  }
  return {};
}

// It turns each Summary into a Reply.
bool PrimaryLink::decode_batch(Bytes batch) {
  received_.clear();
  expanded_.clear();
  ends_of_summaries_.clear();
  for (Decoder in(batch); !in.at_end();) {
    const std::optional<frames::PrimaryFrame> frame = frames::take_primary_frame(in);
    if (!frame) return false;
    received_.push_back(*frame);
    const auto* const summary = std::get_if<frames::Summary>(&*frame);
    if (summary == nullptr) continue;
    if (!frames::expand_summary(summary->summary, expanded_)) return false;
    ends_of_summaries_.emplace_back(received_.size() - 1, expanded_.size());
  }
  size_t begin = 0;
  for (const auto& [index, end] : ends_of_summaries_) {
    const frames::StreamId stream = std::get<frames::Summary>(received_[index]).stream;
    received_[index] = frames::Reply{stream, Bytes(expanded_).substr(begin, end - begin)};
    begin = end;
  }
  return true;
}

Status PrimaryLink::take_batch(const io::Address& node, Connection& connection, const io::Message& message) {
  const auto malformed = [] { return error(Code::invalid_argument, "it has sent a malformed frame"); };
  if (message.type != frames::batch_message) return malformed();
  connection.last_heard = io::recent_time();
  shared_.received_link_bytes.add(message.payload.size());
  if (!decode_batch(message.payload)) return malformed();  // TF2.
  if (received_.empty()) return {};
  if (current_ == &connection) {
    listener_.on_frames(received_);
    return {};
  }
  if (connection.epoch != Epoch{}) return error(Code::fenced, "another node leads");  // PL2.
  if (const auto* refusal = std::get_if<frames::Refusal>(&received_.front()))
    return error(Code::not_permitted, "{}", refusal->reason);
  const auto* welcome = std::get_if<frames::Welcome>(&received_.front());
  if (welcome == nullptr || welcome->version < frames::oldest_version ||
      welcome->version > frames::newest_version)
    return malformed();
  return adopt(node, connection, *welcome);
}

// A wrong choice costs only time, since a deposed primary confirms nothing (R6). So no epoch is remembered
// beyond its connection, and a cluster that was restored with lower ones is found too.
Status PrimaryLink::adopt(const io::Address& node, Connection& connection, const frames::Welcome& welcome) {
  if (is_live() && welcome.epoch < current_->epoch) return error(Code::fenced, "another node leads");
  if (is_connected()) drop_current();
  connection.epoch = welcome.epoch;
  current_ = &connection;
  if (shared_.epoch.exchange(welcome.epoch) != welcome.epoch) {
    spdlog::info("the primary is at {}, in epoch {}", node, welcome.epoch);
    shared_.last_refusal.set("");
  }
  listener_.on_connected(welcome);
  return {};
}

void PrimaryLink::drop_current() {
  std::exchange(current_, nullptr)->channel->close();
  shared_.lost_links.add();
  listener_.on_disconnected();
  has_lost_primary_.notify();
}

void PrimaryLink::send_batches(Connection& connection) {
  std::string leaving;
  const auto send_leaving = [&] {
    if (!leaving.empty()) note_sent(leaving);
    connection.is_sending = true;
    const absl::Cleanup sent = [&] { connection.is_sending = false; };
    // A standby that hears this may get the lead (N14).
    const bool is_stranded = leaving.empty() && connection.epoch == Epoch{} && shared_.live_trunks == 0 &&
                             shared_.admitted_clients + shared_.held_clients > 0;
    // Unbounded: only this task waits for a frozen node, until the connection is given up.
    return connection.channel
        ->send({.type = is_stranded ? frames::stranded_message : frames::batch_message, .payload = leaving},
               io::no_deadline)
        .ok();
  };
  while (true) {
    Status woken;
    if (connection.full_batches.empty()) {
      woken = connection.has_frames.wait(io::recent_time() + frames::heartbeat_interval);
      if (woken.is(Code::cancelled)) return;
      if (woken.ok()) connection.is_due.wait(io::recent_time() + longest_wait_for_company).ignore();
      io::yield_until_end_of_turn();  // PL4.
    }
    leaving.clear();
    if (connection.full_batches.empty()) {
      connection.has_frames.reset();
      connection.is_due.reset();
      connection.gathered_requests = 0;
      leaving.swap(connection.batch);
    } else {
      leaving.swap(connection.full_batches.front());
      connection.full_batches.pop_front();
    }
    const bool has_left_in_a_hurry = leaving.empty() && woken.ok();
    if (!has_left_in_a_hurry && !send_leaving()) return;
  }
}

void PrimaryLink::note_refusal(const io::Address& node, const Status& reason) {
  std::string refusal = fmt::format("cannot use the database node at {}: {}", node, reason.message());
  if (shared_.warnings.allows()) spdlog::warn("{}", refusal);
  shared_.last_refusal.set(std::move(refusal));
}

}  // namespace spillway::gateway
