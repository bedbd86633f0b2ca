#include "pgwire/trunk/trunks.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::pgwire::trunk {
namespace {

constexpr io::Duration time_to_say_hello = std::chrono::seconds(5);
constexpr size_t max_name_bytes = 255;

Result<Hello> receive_hello(io::Channel& channel) {
  for (const io::Deadline deadline = io::after(time_to_say_hello);;) {
    ASSIGN_OR_RETURN(const io::Message message, channel.receive(deadline));
    if (message.payload.empty()) continue;
    Decoder in(message.payload);
    const std::optional<GatewayFrame> frame = take_gateway_frame(in);
    const Hello* const hello = frame ? std::get_if<Hello>(&*frame) : nullptr;
    if (hello == nullptr || hello->index >= max_trunks || hello->name.size() > max_name_bytes)
      return error(Code::invalid_argument, "it did not begin with a proper greeting");
    return *hello;
  }
}

// Both ways.
Status exchange_heartbeats(io::Channel& channel, io::Instant& last_heard, StrandedCallers* stranded) {
  RETURN_IF_ERROR(channel.send({.type = batch_message}, io::after(longest_silence)));
  while (true) {
    const Result<io::Message> received = channel.receive(io::after(std::chrono::milliseconds(1)));
    if (received.status().is(Code::timed_out) && io::now() < last_heard + longest_silence) return {};
    RETURN_IF_ERROR(received.status());
    if (received->type == stranded_message && stranded != nullptr) stranded->note_proof();
    last_heard = io::now();
  }
}

}  // namespace

void Trunks::listen(io::ChannelServer& server) {
  is_listening_ = true;
  const auto handle = [this](io::Channel& channel) {
    if (const Status reason = serve(channel); reason.is(Code::invalid_argument)) {
      if (warnings_.allows()) spdlog::warn("refused the gateway at {}: {}", channel.peer(), reason.message());
      std::string batch;
      put_primary_frame(batch, Refusal{reason.message()});
      channel.try_send({.type = batch_message, .payload = batch});
    }
  };
  server.serve(io::Service::trunk, handle, channel_limits);
}

Status Trunks::serve(io::Channel& channel) {
  ASSIGN_OR_RETURN(Hello hello, receive_hello(channel));
  if (!trusts_the_network_ && !channel.peer().is_loopback())
    return {Code::invalid_argument, "this node has no password, so it takes no gateway of another machine"};
  const std::string name(hello.name);
  hello.name = name;
  io::Wakeup released;
  std::shared_ptr<Trunk> trunk;
  for (io::Instant last_heard = io::now(); !(trunk = start(channel, hello, released));) {
    RETURN_IF_ERROR(exchange_heartbeats(channel, last_heard, stranded_.get()));
    has_term_.wait(io::after(heartbeat_interval)).ignore();
  }
  // Unbounded: it lasts as long as the trunk.
  if (!released.wait(io::no_deadline).ok()) {
    trunk->close();
    // Unbounded: a closed trunk lets go of its channel at once, or when its wait for the log ends.
    released.wait_ignoring_cancellation();
  }
  return {};
}

// Each gateway must reach all workers evenly by itself, since the others may be idle.
size_t Trunks::choose_worker(Key key) const {
  std::vector<std::pair<size_t, size_t>> own_and_all(environment_.worker_count());
  for (const auto& [other, trunk] : trunks_) {
    if (other == key) return trunk->worker();
    own_and_all[trunk->worker()].first += other.first == key.first ? 1 : 0;
    ++own_and_all[trunk->worker()].second;
  }
  return std::ranges::min_element(own_and_all) - own_and_all.begin();
}

std::shared_ptr<Trunk> Trunks::start(io::Channel& channel, const Hello& hello, io::Wakeup& released) {
  const std::scoped_lock lock(mutex_);
  if (term_ == nullptr) return nullptr;
  const Key key(hello.gateway, hello.index);
  const size_t worker = choose_worker(key);
  channel.move_to(worker);
  auto trunk = std::make_shared<Trunk>(*term_, channel, hello, worker);
  std::shared_ptr<Trunk> predecessor = std::exchange(trunks_[key], trunk);
  if (predecessor) predecessor->close();
  const std::string name = fmt::format("{:?} at {}", hello.name, channel.peer());
  tasks_->spawn_on(
      worker,
      [this, trunk, predecessor, name, &released]() mutable {
        run(trunk, std::move(predecessor), name, released);
      },
      io::StackSize::large);
  return trunk;
}

void Trunks::run(const std::shared_ptr<Trunk>& trunk, std::shared_ptr<Trunk> predecessor,
                 const std::string& name, io::Wakeup& released) {
  const Status reason = trunk->run(environment_, std::move(predecessor), [&] { released.wake(); });
  const bool is_usual = reason.is(Code::unavailable) || reason.is(Code::cancelled);
  if (!is_usual && warnings_.allows())
    spdlog::warn("dropped a link of the gateway {}: {}", name, reason.message());
  const std::scoped_lock lock(mutex_);
  const auto own = trunks_.find({trunk->gateway(), trunk->index()});
  if (own != trunks_.end() && own->second == trunk) trunks_.erase(own);
}

void Trunks::open(Term& term, io::TaskGroup& tasks) {
  const std::scoped_lock lock(mutex_);
  CHECK(trunks_.empty());
  term_ = &term;
  tasks_ = &tasks;
  has_term_.set();
}

std::vector<std::shared_ptr<Trunk>> Trunks::stop_taking_trunks() {
  const std::scoped_lock lock(mutex_);
  has_term_.reset();
  term_ = nullptr;
  std::vector<std::shared_ptr<Trunk>> all;
  for (const auto& [key, trunk] : trunks_) all.push_back(trunk);
  return all;
}

void Trunks::drain(io::Deadline deadline) {
  io::TaskGroup draining(environment_);
  const std::vector<std::shared_ptr<Trunk>> trunks = stop_taking_trunks();
  const io::Deadline half_time = io::after((deadline - io::now()) / 2);
  for (const std::shared_ptr<Trunk>& trunk : trunks)
    draining.spawn_on(trunk->worker(), [trunk, half_time] { trunk->finish_open_transactions(half_time); });
  draining.join();
  for (const std::shared_ptr<Trunk>& trunk : trunks)
    draining.spawn_on(trunk->worker(), [trunk, deadline] { trunk->drain(deadline); });
  draining.join();
}

void Trunks::close() {
  for (const std::shared_ptr<Trunk>& trunk : stop_taking_trunks()) trunk->close();
}

void Trunks::report(MetricsVisitor& visitor) const {
  const std::scoped_lock lock(mutex_);
  size_t streams = 0;
  for (const auto& [key, trunk] : trunks_) streams += trunk->stream_count();
  visitor.gauge("trunks", "Links of gateways that this primary serves.", static_cast<double>(trunks_.size()));
  visitor.gauge("trunk_streams", "Clients that come through gateways.", static_cast<double>(streams));
}

}  // namespace spillway::pgwire::trunk
