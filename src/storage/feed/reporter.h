// Reporter tells each keeper's node how far this page store has come, again and again, and learns from
// the answers who the keepers are now, and how much log they keep.
// It belongs to the store's worker.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "storage/common/store_options.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::storage {

class Reporter {
 public:
  Reporter(io::Environment& environment, const StoreOptions& options)
      : environment_(environment), options_(options), tasks_(environment) {}

  void set_report(const StoreReport& report) { report_ = report; }
  // These are reported to for good. The keepers that they name are, for as long as any does.
  void set_seeds(std::vector<io::Address> seeds);
  std::vector<io::Address> keepers() const;
  // Less those that are late with their answer, unless all are.
  std::vector<io::Address> responsive_keepers() const;
  // Whether some keeper has answered, and with it a majority of itself and those that it names.
  bool has_heard_majority_within(io::Duration time) const;
  // Empty unless that keeper has answered.
  std::string zone_of(const io::Address& keeper) const;
  // The log reaches at least so far.
  Lsn foremost_position() const;
  // The least that one of the keepers has named, if any has.
  std::optional<uint64_t> least_log_limit_bytes() const;

 private:
  struct Contact {
    std::vector<io::Address> named;
    std::string zone;
    Lsn applied{};
    bool has_answered = false;
    io::Instant answered_at = io::now();
  };

  void start_reporting();
  void keep_reporting(const io::Address& keeper);

  io::Environment& environment_;
  const StoreOptions& options_;
  StoreReport report_;
  std::vector<io::Address> seeds_;
  std::map<io::Address, Contact> contacts_;  // One for each task.
  std::map<io::Address, uint64_t> log_limits_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::storage
