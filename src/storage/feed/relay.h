// Relay stands between a keeper and all page stores. It feeds the store on its own node, sends each
// other store that asks the redo of that store's shards, and tells the keeper how far they have all
// come. So the log's protocol, and what the primary sends, know nothing of how pages are spread.
// It belongs to the store's worker. Stop the server and the store before destroying it.
#pragma once

#include "io/channel/channel_server.h"
#include "io/log_throttle.h"
#include "log/redo_feed.h"
#include "storage/common/redo_source.h"
#include "storage/feed/excerpt_cache.h"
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
  void report(MetricsVisitor& visitor) const { excerpts_.report(visitor); }

 private:
  struct Session {
    io::Channel& channel;
    std::optional<log::TimelineId> told_of;  // The other end has the whole lineage that ends with this one.
  };

  Status answer_next(Session& session);
  Result<std::string> answer(Session& session, const io::Message& request);
  RedoReply fetch_redo(Session& session, const RedoRequest& request, Lsn checkpoint);
  LogReply fetch_log(const LogRequest& request);
  Status follow_keeper();
  void tell_keeper();

  io::Environment& environment_;
  const StoreOptions options_;
  log::RedoFeed& feed_;
  std::atomic<uint64_t> log_limit_bytes_ = options_.log_limit_bytes;
  SettingsHandler answer_about_settings_;
  std::function<void(const std::string&, Lsn)> add_backup_;
  ExcerptCache excerpts_;  // On the worker after the store's, which serves no reads.
  FleetTracker tracker_;
  Reporter reporter_;
  io::LogThrottle complaints_{std::chrono::seconds(10)};
};

}  // namespace spillway::storage
