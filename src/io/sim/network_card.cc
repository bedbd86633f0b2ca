#include "io/sim/network_card.h"

#include <algorithm>

#include "base/units.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

constexpr size_t window_bytes = 1 * MiB;
constexpr size_t narrow_segment_bytes = 16 * KiB;
constexpr double chance_of_short_read = 0.1;

Status cancelled() { return {Code::cancelled, "cancelled"}; }

// Waits for the signal or for `due`, and fails only for the deadline or a cancellation.
Status wait_for(Signal& signal, Instant due, Deadline deadline) {
  Status status = signal.wait(std::min(due, deadline));
  return status.is(Code::timed_out) && due <= deadline ? Status() : status;
}

}  // namespace

class SimulatedSocket final : public Socket {
 public:
  SimulatedSocket(SimulatedNetwork& network, std::shared_ptr<Connection> connection, size_t side)
      : network_(network),
        connection_(std::move(connection)),
        ours_(connection_->ends[side]),
        theirs_(connection_->ends[1 - side]) {}
  ~SimulatedSocket() override { shutdown(); }

  Result<size_t> read_some(std::span<char> buffer, Deadline deadline) override {
    if (is_cancelled()) return cancelled();
    while (!ours_.closed && is_reading_ && next_arrival() > time()) {
      RETURN_IF_ERROR(wait_for_change(next_arrival(), deadline));
    }
    if (ours_.closed || !is_reading_ || ours_.incoming.empty()) return closed();

    Random& random = network_.timeline_.random();
    const size_t count =
        take_arrived_bytes(network_.has_short_reads_ && random.chance(chance_of_short_read)
                               ? buffer.first(1 + random.below(std::min(buffer.size(), ours_.incoming_bytes)))
                               : buffer);
    heard_at_ = time();
    theirs_.changed.notify();
    yield();  // A real read always suspends.
    return count;
  }

  Status write(Bytes bytes, Deadline deadline) override {
    yield();
    while (!bytes.empty()) {
      const Instant hangup = hears_peer() ? ours_.hangup_arrival.value_or(no_deadline) : no_deadline;
      if (ours_.closed || hangup <= time()) return closed();
      if (theirs_.incoming_bytes >= window_bytes) {
        RETURN_IF_ERROR(wait_for_change(hangup, deadline));
        continue;
      }
      bytes.remove_prefix(send_segment(bytes.substr(0, window_bytes - theirs_.incoming_bytes)));
    }
    return {};
  }

  bool try_write(Bytes& bytes) override {
    while (!bytes.empty() && !ours_.closed && !has_peer_closed() && theirs_.incoming_bytes < window_bytes)
      bytes.remove_prefix(send_segment(bytes.substr(0, window_bytes - theirs_.incoming_bytes)));
    return bytes.empty();
  }

  void shutdown() override {
    if (std::exchange(ours_.closed, true)) return;
    theirs_.hangup_arrival = draw_arrival();
    ours_.changed.notify();
    theirs_.changed.notify();
  }

  void stop_reading() override {
    is_reading_ = false;
    ours_.changed.notify();
  }

  bool has_peer_closed() const override {
    return hears_peer() && ours_.hangup_arrival.value_or(no_deadline) <= time();
  }

  Silence probe_peer() override {
    if (hears_peer() && network_.carries(ours_.address.host, theirs_.address.host)) heard_at_ = time();
    return {time() - heard_at_, time() - heard_at_ > silence_before_probes};
  }

  Address peer() const override { return theirs_.address; }

 private:
  Instant time() const { return network_.timeline_.time(); }
  // A slow clock shows the same for two times that lie a nanosecond apart, and the wait must not end at once.
  Status wait_for_change(Instant due, Deadline deadline) {
    return wait_for(ours_.changed, std::max(network_.timeline_.reading_at(due), after(Duration(1))),
                    deadline);
  }
  bool hears_peer() const { return network_.carries(theirs_.address.host, ours_.address.host); }
  Instant draw_arrival() { return time() + network_.draw_delay(ours_.address.host, theirs_.address.host); }
  Status closed() const { return error(Code::unavailable, "the connection with {} was closed", peer()); }

  // Returns how many of the bytes it has taken.
  size_t send_segment(Bytes bytes) {
    Duration queueing{};
    if (const uint64_t bandwidth = network_.bandwidth(ours_.address.host, theirs_.address.host)) {
      bytes = bytes.substr(0, narrow_segment_bytes);
      theirs_.wire_is_free_at =
          std::max(theirs_.wire_is_free_at, time()) +
          Duration(std::chrono::seconds(bytes.size())) / static_cast<int64_t>(bandwidth);
      queueing = theirs_.wire_is_free_at - time();
    }
    if (!theirs_.closed) theirs_.incoming.push_back({draw_arrival() + queueing, std::string(bytes)});
    theirs_.incoming_bytes += bytes.size();
    theirs_.changed.notify();
    return bytes.size();
  }

  Instant next_arrival() const {
    if (!hears_peer()) return no_deadline;
    return ours_.incoming.empty() ? ours_.hangup_arrival.value_or(no_deadline)
                                  : ours_.incoming.front().arrival;
  }

  size_t take_arrived_bytes(std::span<char> buffer) {
    size_t count = 0;
    while (count < buffer.size() && !ours_.incoming.empty() && ours_.incoming.front().arrival <= time()) {
      std::string& bytes = ours_.incoming.front().bytes;
      const size_t copied = bytes.copy(buffer.data() + count, buffer.size() - count);
      count += copied;
      if (bytes.erase(0, copied).empty()) ours_.incoming.pop_front();
    }
    ours_.incoming_bytes -= count;
    return count;
  }

  SimulatedNetwork& network_;
  const std::shared_ptr<Connection> connection_;
  Endpoint& ours_;
  Endpoint& theirs_;
  bool is_reading_ = true;
  Instant heard_at_ = time();
};

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, Address address)
      : network_(network), address_(std::move(address)) {
    network_.listeners_[address_] = backlog_;
  }
  ~SimulatedListener() override {
    if (!backlog_->closed) network_.listeners_.erase(address_);
  }

  Result<std::unique_ptr<Socket>> accept(Deadline deadline) override {
    if (is_cancelled()) return cancelled();
    while (!backlog_->closed && backlog_->sockets.empty()) RETURN_IF_ERROR(backlog_->changed.wait(deadline));
    if (backlog_->closed) return error(Code::unavailable, "{} has crashed", address_.host);
    std::unique_ptr<Socket> socket = std::move(backlog_->sockets.front());
    backlog_->sockets.pop_front();
    return socket;
  }

  Address address() const override { return address_; }

 private:
  SimulatedNetwork& network_;
  const Address address_;
  const std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
};

Result<std::unique_ptr<Listener>> NetworkCard::listen(const Address& address) {
  if (!powered_) return error(Code::unavailable, "{} has crashed", host_);
  const Address local{host_, address.port != 0 ? address.port : network_.unused_port()};
  if (network_.listeners_.contains(local)) return error(Code::unavailable, "{} is in use", local);
  return std::make_unique<SimulatedListener>(network_, local);
}

Result<std::unique_ptr<Socket>> NetworkCard::connect(const Address& address, Deadline deadline) {
  const Address remote{address.is_loopback() ? host_ : address.host, address.port};
  RETURN_IF_ERROR(make_round_trip(remote, deadline));
  if (!powered_) return error(Code::unavailable, "{} has crashed", host_);
  const auto listener = network_.listeners_.find(remote);
  if (listener == network_.listeners_.end()) {
    return error(Code::unavailable, "{} refused the connection", remote);
  }

  const std::shared_ptr<Connection> connection =
      network_.add_connection({host_, network_.unused_port()}, remote);
  Backlog& backlog = *listener->second;
  backlog.sockets.push_back(std::make_unique<SimulatedSocket>(network_, connection, 1));
  backlog.changed.notify();
  return std::make_unique<SimulatedSocket>(network_, connection, 0);
}

Status NetworkCard::make_round_trip(const Address& address, Deadline deadline) {
  while (!network_.carries(host_, address.host) || !network_.carries(address.host, host_)) {
    RETURN_IF_ERROR(network_.healed_.wait(deadline));
  }
  Signal never;
  return wait_for(never, after(2 * network_.draw_delay(host_, address.host)), deadline);
}

void NetworkCard::power_off() {
  powered_ = false;
  network_.power_off(host_);
}

}  // namespace spillway::io
