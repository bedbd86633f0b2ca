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
  fetch_redo = 1,  // RedoRequest; answered by a stream of RedoReply.
  report,          // StoreReport; answered by KeeperList.
  describe,        // Empty; answered by FleetView.
  settings,        // Empty, or a primary's SettingsRecord; answered by SettingsReport.
  fetch_log,       // LogRequest; answered by a stream of LogReply.
  backup_record,   // Where a backup ends, and its record for the archive; the answer is empty.
  key_sample,      // Empty; answered by a sample of the node's master key (storage/common/key_sample.h).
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
  bool is_led = false;    // See RedoFeed.
  bool has_more = false;  // Another reply follows unasked, from `end` on.

  static auto fields(auto& m) {
    return std::tie(m.oldest, m.checkpoint, m.end, m.excerpt, m.lineage, m.is_admitted, m.is_led, m.has_more);
  }
};

// A standby wants the log as it is, in groups. It holds up no commit by that (FT7).
struct LogRequest {
  Lsn from{};

  static auto fields(auto& m) { return std::tie(m.from); }
};

struct LogReply {
  log::TimelineId timeline{};
  bool is_gone = false;   // The keeper no longer has a group that begins there.
  bool has_more = false;  // Another reply follows unasked, from the end of these groups on.
  // Durable ones. None if a wait of a quarter of a second has brought none. They travel as the attachment.
  std::string groups;

  static auto fields(auto& m) { return std::tie(m.timeline, m.is_gone, m.has_more); }
};

struct KeeperList {
  // These three are of the node that answers.
  uint64_t log_limit_bytes = 0;
  std::string zone;
  Lsn applied{};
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

inline constexpr io::ChannelLimits fleet_channel_limits{.message_bytes = 2 * page::max_group_bytes,
                                                        .send_queue_bytes = 1 * MiB};
inline constexpr io::Duration longest_fleet_send = std::chrono::seconds(10);

// A connection to one keeper's node, made when it is needed and dropped at any failure. A fetch that
// goes on where a stream has come to takes its next reply. Any other call ends the stream.
class KeeperLink {
 public:
  KeeperLink(io::Environment& environment, ClusterId cluster, io::Address address)
      : environment_(environment), cluster_(cluster), address_(std::move(address)) {}

  Result<RedoReply> fetch_redo(const RedoRequest& request, io::Deadline deadline);
  // The groups are whole, and have passed their checksums.
  Result<LogReply> fetch_log(const LogRequest& request, io::Deadline deadline);
  Result<KeeperList> report(const StoreReport& report, io::Deadline deadline);
  Result<FleetView> describe(io::Deadline deadline);
  // The reply lasts until the next call.
  Result<Bytes> call(FleetMessage kind, Bytes request, io::Deadline deadline);

  bool is_streaming() const { return streamed_.has_value(); }
  void end_stream();

 private:
  Result<io::Message> exchange(FleetMessage kind, Bytes request, io::Deadline deadline);
  Result<RedoReply> next_redo(const RedoRequest& request, io::Deadline deadline);
  Result<LogReply> next_log(const LogRequest& request, io::Deadline deadline);
  template <typename Reply>
  Result<Reply> hang_up_on_failure(Result<Reply> reply);

  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Address address_;
  std::unique_ptr<io::Channel> channel_;
  std::optional<std::pair<FleetMessage, std::string>> streamed_;  // The request that the next reply answers.
  // A keeper tells it in full once on each connection, and then only its recent() part.
  log::Lineage lineage_;
};

}  // namespace spillway::storage
