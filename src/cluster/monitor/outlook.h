// When remote memory and the disks will be full, and replication slots lost, if the data goes on growing as it has
// (journal/capacity-outlook.md).
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/json.h"
#include "cluster/monitor/survey.h"
#include "io/environment.h"

namespace spillway::cluster {

// It looks back a whole day, so a ledger that drops as much each night as it has added counts as steady.
class GrowthMeter {
 public:
  void note(io::Instant now, uint64_t data_bytes);
  // Zero for the first minute.
  uint64_t span_s() const;
  int64_t bytes_a_day() const;

 private:
  std::deque<std::pair<io::Instant, uint64_t>> samples_;
};

// By how many bytes the data could grow before the disk of one of these storage nodes is full. Nothing if
// none that holds pages has measured its disk.
std::optional<uint64_t> room_for_data(const std::vector<Finding>& nodes,
                                      const std::vector<StoreLink>& stores);

struct Outlook {
  // The survey has a primary.
  explicit Outlook(const Survey& survey);

  // Sentences without their full stops.
  std::string describe_hot_set() const;
  std::string describe_growth() const;
  std::vector<std::string> describe_slots() const;
  std::vector<std::string> describe_subscriptions() const;
  Json to_json() const;

  Capacity capacity;
  std::vector<sql::SlotOutlook> slots;
  std::vector<sql::SubscriptionOutlook> subscriptions;
  // Nothing unless the data grows. Zero if it is too large already.
  std::optional<uint64_t> memory_full_in_s;
  std::optional<uint64_t> disk_full_in_s;
  std::string first_full_node;
};

}  // namespace spillway::cluster
