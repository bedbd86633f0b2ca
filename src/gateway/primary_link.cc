#include "gateway/primary_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"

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
void PrimaryLink::send_in_company(const frames::Data& request) {
  add_to_batch(request);
  if (++current_->gathered_requests >= requests_in_flight_ / batches_in_flight) current_->is_due.wake();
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
  frames::put_gateway_frame(
      connection.batch, frames::Hello{.gateway = shared_.id, .index = index_, .name = shared_.options.name});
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

Status PrimaryLink::take_batch(const io::Address& node, Connection& connection, const io::Message& message) {
  const auto malformed = [] { return error(Code::invalid_argument, "it has sent a malformed frame"); };
  if (message.type != frames::batch_message) return malformed();
  connection.last_heard = io::recent_time();
  received_.clear();
  for (Decoder batch(message.payload); !batch.at_end();) {  // TF2.
    std::optional<frames::PrimaryFrame> frame = frames::take_primary_frame(batch);
    if (!frame) return malformed();
    received_.push_back(*frame);
  }
  if (received_.empty()) return {};
  if (current_ == &connection) {
    listener_.on_frames(received_);
    return {};
  }
  if (connection.epoch != Epoch{}) return error(Code::fenced, "another node leads");  // PL2.
  if (const auto* refusal = std::get_if<frames::Refusal>(&received_.front()))
    return error(Code::not_permitted, "{}", refusal->reason);
  const auto* welcome = std::get_if<frames::Welcome>(&received_.front());
  if (welcome == nullptr) return malformed();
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
    if (!leaving.empty()) shared_.batches.add();
    // A standby that hears this may get the lead (N14).
    const bool is_stranded = leaving.empty() && connection.epoch == Epoch{} && shared_.live_trunks == 0 &&
                             shared_.admitted_clients + shared_.held_clients > 0;
    // Unbounded: only this task waits for a frozen node, until the connection is given up.
    return connection.channel
        ->send({.type = is_stranded ? frames::stranded_message : frames::batch_message, .payload = leaving},
               io::no_deadline)
        .ok();
  };
  do {
    if (connection.full_batches.empty()) {
      const Status woken = connection.has_frames.wait(io::recent_time() + frames::heartbeat_interval);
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
  } while (send_leaving());
}

void PrimaryLink::note_refusal(const io::Address& node, const Status& reason) {
  std::string refusal = fmt::format("cannot use the database node at {}: {}", node, reason.message());
  if (shared_.warnings.allows()) spdlog::warn("{}", refusal);
  shared_.last_refusal.set(std::move(refusal));
}

}  // namespace spillway::gateway
