// Relay stands between a keeper and all page stores. It feeds the store on its own node, sends each
// other store that asks the redo of that store's shards, and tells the keeper how far they have all
// come. So the log's protocol, and what the primary sends, know nothing of how pages are spread.
// It belongs to the store's worker, but its connections and its streamer have another, so that neither reads
// nor flushes delay them. Stop the server and the store before destroying it.
#pragma once

#include "io/channel/channel_server.h"
#include "io/log_throttle.h"
#include "log/redo_feed.h"
#include "storage/common/redo_source.h"
#include "storage/feed/log_streamer.h"
#include "storage/feed/reporter.h"
#include "storage/fleet/fleet_tracker.h"

namespace spillway::storage {

class Relay final : public RedoSource {
 public:
  Relay(io::Environment& environment, StoreOptions options, log::RedoFeed& feed);

  using SettingsHandler = std::function<Result<std::string>(Bytes request)>;
  void serve(io::ChannelServer& server, SettingsHandler answer_about_settings,
             std::function<void(const std::string&, Lsn)> add_backup);

  Status read(Lsn from, const ShardSet& wanted, RedoBatch& batch, io::Deadline deadline) override;
  Lsn oldest() const override { return feed_.oldest(); }
  Result<Lsn> find_end() override;
  void report(const StoreReport& report, const SharedPlacement& placement) override;
  bool admitted() const override { return feed_.admitted(); }
  std::optional<uint64_t> log_limit_bytes() const override { return log_limit_bytes_.load(); }
  Status check_files() override { return feed_.check_files(); }
  std::vector<io::Address> keepers() const override { return feed_.peers(); }

  // Any thread may call these.
  void set_log_limit(uint64_t bytes) { log_limit_bytes_ = bytes; }
  void report(MetricsVisitor& visitor) const { streamer_.report(visitor); }

 private:
  Status answer_next(LogStreamer::Session& session);
  Result<std::string> answer(const io::Channel& channel, const io::Message& request);
  Status follow_keeper();
  void tell_keeper();

  io::Environment& environment_;
  const StoreOptions options_;
  log::RedoFeed& feed_;
  std::atomic<uint64_t> log_limit_bytes_ = options_.log_limit_bytes;
  SettingsHandler answer_about_settings_;
  std::function<void(const std::string&, Lsn)> add_backup_;
  LogStreamer streamer_;
  Lsn applied_{};  // By this node's store.
  FleetTracker tracker_;
  Reporter reporter_;
  io::LogThrottle complaints_{std::chrono::seconds(10)};
};

}  // namespace spillway::storage
