#include "io/real/segment_counter.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <utility>

namespace spillway::io {
namespace {

// Linux's tcp_info, of which the C library declares only the beginning. An older kernel leaves the rest zero.
struct LongTcpInfo {
  std::array<char, 100> first_fields;
  uint32_t total_retrans;
  std::array<char, 52> middle_fields;
  uint32_t data_segs_out;
  std::array<char, 56> further_fields;
  uint32_t dsack_dups;
};
static_assert(offsetof(LongTcpInfo, total_retrans) == offsetof(tcp_info, tcpi_total_retrans) &&
              offsetof(LongTcpInfo, data_segs_out) == 156 && offsetof(LongTcpInfo, dsack_dups) == 216);

}  // namespace

void SegmentCounter::add(const Descriptor& socket, const Address& peer) {
  const std::lock_guard lock(mutex_);
  connections_[socket.number()] = {peer};
}

void SegmentCounter::remove(const Descriptor& socket) {
  const std::lock_guard lock(mutex_);
  if (auto removed = connections_.extract(socket.number())) count(removed.key(), removed.mapped());
}

std::map<Address, SegmentCounts> SegmentCounter::take() {
  const std::lock_guard lock(mutex_);
  for (auto& [socket, connection] : connections_) count(socket, connection);
  return std::exchange(counts_, {});
}

void SegmentCounter::count(int socket, Connection& connection) {
  LongTcpInfo info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
  SegmentCounts& counts = counts_[connection.peer];
  counts.sent += info.data_segs_out - std::exchange(connection.sent, info.data_segs_out);
  // A segment that the peer got twice was only late. It says so a moment after the resend.
  const auto newly_lost = static_cast<int32_t>(info.total_retrans - info.dsack_dups - connection.lost);
  if (newly_lost <= 0) return;
  connection.lost += newly_lost;
  counts.lost += newly_lost;
}

}  // namespace spillway::io
