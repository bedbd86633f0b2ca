// The bounds on connections, and on their handshakes.
//
// A server allows 5 s for a handshake, and holds 4,096 connections at most, or half the process's limit on
// descriptors. When it is full, the oldest one that has not passed the handshake makes way. That also
// happens when such connections have their share of the descriptors or of memory. Those that have yet to
// greet have 1/32 of the descriptors and a third of the memory, at 16 KiB each. Those that have greeted have
// another 1/32 and the rest, at 16 KiB each or 128 KiB with TLS. Each kind has at least 16 places.
//
//   Server                             Memory for unfinished handshakes
//   A memory node                      4 MiB, and 1/32 of its capacity
//   A database node                    8 MiB
//   A storage node or a backup server  64 MiB
#include "io/channel/channel_server.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "io/detour.h"
#include "io/tasks/run_task.h"

namespace spillway::io {
namespace {

using namespace std::chrono_literals;

constexpr Duration handshake_time_limit = 5s;
constexpr Duration farewell_time_limit = 1s;
constexpr Duration pause_after_failed_accept = 100ms;
constexpr size_t most_connections = 4096;
// The rest is left for the node's files, and for the connections that it makes itself.
constexpr uint64_t descriptors_per_connection = 2;
constexpr uint64_t descriptors_per_stranger = 32;  // In each of the two lobbies.
constexpr size_t fewest_places_for_strangers = 16;
// What a stranger can make a handshake hold, with its stack.
constexpr size_t plain_handshake_bytes = 16 * KiB;
constexpr size_t tls_handshake_bytes = 128 * KiB;

size_t handshake_bytes(Environment& environment) {
  return environment.credentials().tls ? tls_handshake_bytes : plain_handshake_bytes;
}

size_t places_for_strangers(Environment& environment, size_t bytes, size_t each_bytes) {
  return std::max(
      fewest_places_for_strangers,
      std::min(bytes / each_bytes, environment.process().descriptor_limit / descriptors_per_stranger));
}

}  // namespace

Result<std::unique_ptr<ChannelServer>> ChannelServer::listen(Environment& environment, const Address& address,
                                                             ClusterId cluster, size_t stranger_bytes) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, environment.network().listen(address));
  return std::make_unique<ChannelServer>(environment, std::move(listener), cluster, stranger_bytes);
}

ChannelServer::ChannelServer(Environment& environment, std::unique_ptr<Listener> listener, ClusterId cluster,
                             size_t stranger_bytes)
    : environment_(environment),
      listener_(std::move(listener)),
      cluster_(cluster),
      silent_(places_for_strangers(environment, stranger_bytes / 3, plain_handshake_bytes)),
      greeted_(places_for_strangers(environment, stranger_bytes / 3 * 2, handshake_bytes(environment))),
      tasks_(environment) {
  tasks_.spawn([this] { accept_connections(); });
}

void ChannelServer::serve(Service service, Handler handler, ChannelLimits limits) {
  add_offer(service, {std::move(handler), limits});
}

void ChannelServer::serve_on(size_t worker, Service service, Handler handler, ChannelLimits limits) {
  add_offer(service, {std::move(handler), limits, worker});
}

void ChannelServer::add_offer(Service service, Offer offer) {
  const std::lock_guard lock(latch_);
  CHECK(offers_.emplace(service, std::move(offer)).second);
}

void ChannelServer::accept_connections() {
  const size_t max_connections =
      std::min(most_connections, environment_.process().descriptor_limit / descriptors_per_connection);
  for (size_t worker = 0; !is_cancelled(); ++worker) {
    // Unbounded: it waits for callers, until it is cancelled.
    Result<std::unique_ptr<Socket>> socket = listener_->accept(no_deadline);
    if (!socket.ok()) {
      sleep_for(pause_after_failed_accept).ignore();
    } else if (tasks_.size() <= max_connections || silent_.evict_oldest() || greeted_.evict_oldest()) {
      tasks_.spawn_on(worker, [this, socket = *std::move(socket)]() mutable {
        const Address peer = socket->peer();
        const Status status = serve_connection(std::move(socket));
        if (status.is(Code::not_permitted) || status.is(Code::invalid_argument)) log_refusal(peer, status);
      });
    }
  }
}

Status ChannelServer::serve_connection(std::unique_ptr<Socket> socket) {
  ASSIGN_OR_RETURN(const Caller caller, shake_hands(socket));
  if (caller.service == Service::tunnel) {
    environment_.network().detour().offer(std::move(socket));
    return {};
  }
  const Offer& offer = *find_offer(caller.service);
  return run_task(environment_, offer.worker.value_or(worker_index()), [&] {
    Channel channel(environment_, std::move(socket), offer.limits, caller.principal);
    offer.handler(channel);
    return channel.flush(after(farewell_time_limit));
  });
}

Result<Caller> ChannelServer::shake_hands(std::unique_ptr<Socket>& socket) {
  std::optional<Lobby::Stay> stay(std::in_place, silent_, *socket);
  const auto on_greeting = [&](bool has_ticket) { stay.emplace(greeted_, *socket, has_ticket); };
  const auto is_offered = [this](Service service) { return find_offer(service) != nullptr; };
  return grant_service(environment_, socket, address(), cluster_, is_offered, on_greeting,
                       after(handshake_time_limit));
}

void ChannelServer::log_refusal(const Address& peer, const Status& reason) {
  if (!refusals_.allows()) return;
  spdlog::warn("refused a connection from {}: {}", peer, reason.message());
}

const ChannelServer::Offer* ChannelServer::find_offer(Service service) {
  const std::lock_guard lock(latch_);
  const auto found = offers_.find(service);
  return found == offers_.end() ? nullptr : &found->second;
}

}  // namespace spillway::io
