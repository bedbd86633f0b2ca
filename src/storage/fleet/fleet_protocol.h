// What page stores and the primary ask of the keepers' nodes, one request at a time on a connection.
// fleet_protocol.cc describes the exchanges.
#pragma once

#include <memory>
#include <vector>

#include "io/channel/channel.h"
#include "log/protocol/encoding.h"
#include "storage/placement/store_report.h"

namespace spillway::storage {

enum class FleetMessage : io::MessageType {
  fetch_redo = 1,  // RedoRequest; answered by RedoReply.
  report,          // StoreReport; answered by KeeperList.
  describe,        // Empty; answered by FleetView.
  settings,        // Empty, or a primary's SettingsRecord; answered by SettingsReport.
  fetch_log,       // LogRequest; answered by LogReply.
  backup_record,   // Where a backup ends, and its record for the archive; the answer is empty.
};

struct RedoRequest {
  Lsn from{};
  ShardSet wanted;

  static auto fields(auto& m) { return std::tie(m.from, m.wanted); }
};

struct RedoReply {
  Lsn oldest{};
  Lsn checkpoint{};  // A store that the log has left behind need not read what lies before it.
  Lsn end{};         // The request's `from` if there was nothing to be had.
  std::string excerpt;
  log::Lineage lineage;
  bool is_admitted = false;
  bool is_led = false;  // See RedoFeed.

  static auto fields(auto& m) {
    return std::tie(m.oldest, m.checkpoint, m.end, m.excerpt, m.lineage, m.is_admitted, m.is_led);
  }
};

// A standby wants the log as it is, in groups. It holds up no commit by that (FT7).
struct LogRequest {
  Lsn from{};

  static auto fields(auto& m) { return std::tie(m.from); }
};

struct LogReply {
  log::TimelineId timeline{};
  bool is_gone = false;  // The keeper no longer has a group that begins there.
  std::string groups;    // Durable ones. None if a wait of a quarter of a second has brought none.

  static auto fields(auto& m) { return std::tie(m.timeline, m.is_gone, m.groups); }
};

struct KeeperList {
  uint64_t log_limit_bytes = 0;  // Of the keeper that answers.
  std::vector<io::Address> keepers;

  std::string encode() const;
  static Result<KeeperList> decode(Bytes bytes);
};

// What one keeper's node knows of all page stores.
struct FleetView {
  struct Sighting {
    StoreReport report;
    io::Duration silence{};

    static auto fields(auto& s) { return std::tie(s.report, s.silence); }
  };

  StoreReport own;
  uint32_t extent_pages = 0;
  SharedPlacement placement;  // As of own.applied or later; null if the node does not know it yet.
  std::vector<Sighting> others;

  std::string encode() const;
  static Result<FleetView> decode(Bytes bytes);
};

inline constexpr io::ChannelLimits fleet_channel_limits{.message_bytes = 2 * page::max_group_bytes};

// A connection to one keeper's node, made when it is needed and dropped at any failure.
class KeeperLink {
 public:
  KeeperLink(io::Environment& environment, ClusterId cluster, io::Address address)
      : environment_(environment), cluster_(cluster), address_(std::move(address)) {}

  Result<RedoReply> fetch_redo(const RedoRequest& request, io::Deadline deadline);
  Result<LogReply> fetch_log(const LogRequest& request, io::Deadline deadline);
  Result<KeeperList> report(const StoreReport& report, io::Deadline deadline);
  Result<FleetView> describe(io::Deadline deadline);
  // The reply lasts until the next call.
  Result<Bytes> call(FleetMessage kind, Bytes request, io::Deadline deadline);

 private:
  Result<Bytes> exchange(FleetMessage kind, Bytes request, io::Deadline deadline);

  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Address address_;
  std::unique_ptr<io::Channel> channel_;
  // A keeper tells it in full once on each connection, and then only its recent() part.
  log::Lineage lineage_;
};

}  // namespace spillway::storage
