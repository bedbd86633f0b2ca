#include "pool/refill/sources.h"

#include <algorithm>

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

// Some 40 ms of work for a store that sends 10,000 pages a second, which outlasts a busy primary's turn.
constexpr size_t orders_per_source = 12;
constexpr io::Duration connect_limit = 1s;
constexpr io::Duration avoidance = 1s;

}  // namespace

Result<io::Address> Sources::reserve(std::span<const io::Address> candidates, io::Deadline deadline) {
  if (candidates.empty()) return error(Code::unavailable, "no store is known to hold the pages");
  while (true) {
    const io::Address& best = *std::ranges::min_element(candidates, {}, [this](const io::Address& address) {
      const Source& source = sources_[address];
      return std::pair(io::now() < source.avoided_until, source.reserved);
    });
    if (Source& source = sources_[best]; source.reserved < orders_per_source) {
      ++source.reserved;
      return best;
    }
    RETURN_IF_ERROR(released_.wait(deadline));
  }
}

void Sources::release(const io::Address& address) {
  CHECK(sources_[address].reserved-- > 0);
  released_.notify();
}

Status Sources::give_order(const io::Address& address, const page::TransferOrder& order) {
  Source& source = sources_[address];
  Result<std::unique_ptr<io::Channel>> channel = take_channel(address);
  const Status outcome = channel.ok() ? page::give_order(**channel, order) : channel.status();
  if (outcome.ok()) {
    source.idle_channels.push_back(*std::move(channel));
    return {};
  }
  source.avoided_until = io::after(avoidance);
  // If the node has restarted, each of the others would fail an order too.
  std::exchange(source.idle_channels, {}).clear();
  return outcome.with_context(fmt::format("ordering pages from {}", address));
}

Result<std::unique_ptr<io::Channel>> Sources::take_channel(const io::Address& address) {
  std::vector<std::unique_ptr<io::Channel>>& idle = sources_[address].idle_channels;
  if (idle.empty()) {
    return io::Channel::connect(environment_, address, cluster_, service_, io::after(connect_limit),
                                page::transfer_channel_limits);
  }
  std::unique_ptr<io::Channel> channel = std::move(idle.back());
  idle.pop_back();
  return channel;
}

}  // namespace spillway::pool
