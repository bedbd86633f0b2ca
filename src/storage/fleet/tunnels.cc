#include "storage/fleet/tunnels.h"

#include <algorithm>

#include "io/channel/handshake.h"
#include "io/detour.h"

namespace spillway::storage {
namespace {

constexpr io::Duration tunnel_connect_limit = std::chrono::seconds(2);
constexpr io::Duration pause_before_next_offer = std::chrono::seconds(1);
constexpr io::Duration tunnel_life = std::chrono::minutes(1);
constexpr size_t tunnels_for_any_cluster = 64;
// A store that is cut off from all others reports to each keeper, follows the log, and copies shards.
constexpr size_t tunnels_for_each_node = 8;
constexpr size_t tunnel_buffer_bytes = 32 * KiB;

void copy_stream(io::Socket& from, io::Socket& to, io::Deadline end) {
  std::string buffer(tunnel_buffer_bytes, '\0');
  while (true) {
    const Result<size_t> count = from.read_some(buffer, end);
    if (!count.ok() || !to.write({buffer.data(), *count}, end).ok()) break;
  }
  to.shutdown();
}

}  // namespace

void Tunnels::set_nodes(const std::set<io::Address>& nodes) {
  std::vector<std::unique_ptr<io::TaskGroup>> leaving;  // Ending one waits, so not while the map changes.
  for (auto& [node, task] : nodes_) {
    if (!nodes.contains(node)) leaving.push_back(std::move(task));
  }
  std::erase_if(nodes_, [](const auto& node) { return node.second == nullptr; });
  for (const io::Address& node : nodes) {
    std::unique_ptr<io::TaskGroup>& task = nodes_[node];
    if (task) continue;
    task = std::make_unique<io::TaskGroup>(environment_);
    task->spawn([this, node] { stay_at_hand_for(node); });
  }
}

void Tunnels::stay_at_hand_for(const io::Address& node) {
  while (!io::is_cancelled()) {
    Result<std::unique_ptr<io::Socket>> idle =
        io::call_service(environment_, node, cluster_, io::Service::tunnel, io::after(tunnel_connect_limit));
    const io::Instant offered = io::now();
    const Result<io::Address> destination = idle.ok() ? io::Detour::read_destination(**idle) : idle.status();
    if (!destination.ok() || io::is_cancelled() || !nodes_.contains(*destination) ||
        open_.size() >= std::max(tunnels_for_any_cluster, tunnels_for_each_node * nodes_.size())) {
      if (idle.ok()) idle->reset();
      io::sleep_until(offered + pause_before_next_offer).ignore();
      continue;
    }
    open_.spawn(
        [this, caller = *std::move(idle), destination = *destination] { carry(*caller, destination); });
  }
}

void Tunnels::carry(io::Socket& caller, const io::Address& destination) {
  const Result<std::unique_ptr<io::Socket>> server =
      environment_.network().connect(destination, io::after(tunnel_connect_limit));
  if (!server.ok()) return;
  const io::Deadline end = io::after(tunnel_life);
  io::TaskGroup answers(environment_);
  answers.spawn([&] { copy_stream(**server, caller, end); });
  copy_stream(caller, **server, end);
  answers.join();
}

}  // namespace spillway::storage
