// SettingsCoordinator is the primary's end of the cluster's settings. It finds the latest record among the
// keepers, changes it, and sends it to every keeper that lacks it, learners included.
//   SC1. A change is confirmed once a majority has saved it, and nothing is decided before a majority has
//        answered. It needs no room in the log.
//   SC2. A record counts only if a primary has signed it, or if a majority shows it, as after a change of the
//        secret. So one storage node can change nothing for the others.
//   SC3. A flag that a majority has becomes the cluster's setting, once. A missing flag changes nothing.
//   SC4. A keeper that has lost its record does not count towards the majority from which the latest is
//        learnt. Example: A and B saved an archive while C was away. B's files are damaged, and A is down.
// Only tasks of the worker that made it may call it.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "io/tasks/sync.h"
#include "log/protocol/membership.h"
#include "storage/fleet/fleet_protocol.h"
#include "storage/settings/log_settings.h"

namespace spillway::storage {

struct SettingsChange {
  uint64_t limit_bytes = 0;            // Zero leaves it.
  std::optional<std::string> archive;  // An empty one turns it off.
};

class SettingsCoordinator {
 public:
  SettingsCoordinator(io::Environment& environment, ClusterId cluster, Epoch epoch,
                      std::function<log::Membership()> membership);

  // It may be repeated. After a failure as unavailable, the change may still take effect.
  Result<LogSettings> change(const SettingsChange& change);
  const LogSettings& settings() const { return record_.values; }  // As far as it knows them.
  // The rest of a sentence that begins with the primary's name. It is empty if all is well.
  std::string trouble() const;

 private:
  struct Keeper {
    KeeperLink link;
    std::optional<SettingsReport> report;  // If it has answered the last call.

    void call(Bytes record);
  };

  Status run_round(const SettingsChange& change);
  void ask_keepers();
  bool find_record();
  SettingsRecord next_record(const SettingsChange& change) const;
  void tell_keepers();

  const SettingsReport* report_of(const io::Address& keeper) const;
  template <typename Get>
  auto shared_by_majority(Get get) const;
  uint64_t median_limit() const;
  std::string text_to_sign(SettingsRecord record) const;
  bool is_signed(const SettingsRecord& record) const;

  io::Environment& environment_;
  const ClusterId cluster_;
  const Epoch epoch_;
  const std::function<log::Membership()> current_membership_;

  io::Mutex in_round_;
  log::Membership membership_;
  std::map<io::Address, Keeper> keepers_;
  SettingsRecord record_;
  bool is_record_signed_ = false;
  bool is_record_latest_ = false;  // SC4.
  Status last_round_;
  io::Instant succeeded_at_ = io::now();
  io::TaskGroup task_;
};

}  // namespace spillway::storage
