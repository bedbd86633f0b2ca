#include "cluster/monitor/outlook.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "base/units.h"
#include "storage/placement/shards.h"

namespace spillway::cluster {
namespace {

constexpr double seconds_in_a_day = 86'400;
constexpr double farthest_forecast_s = 100 * 365 * seconds_in_a_day;

uint64_t seconds_to_fill(double room_bytes, double bytes_a_day) {
  return static_cast<uint64_t>(
      std::clamp(room_bytes / bytes_a_day * seconds_in_a_day, 0.0, farthest_forecast_s));
}

}  // namespace

void GrowthMeter::note(io::Instant now, uint64_t data_bytes) {
  if (!samples_.empty() && now - samples_.back().first < std::chrono::minutes(1)) return;
  samples_.emplace_back(now, data_bytes);
  while (now - samples_.front().first > std::chrono::days(1)) samples_.pop_front();
}

uint64_t GrowthMeter::span_s() const {
  return samples_.empty()
             ? 0
             : static_cast<uint64_t>(io::to_seconds(samples_.back().first - samples_.front().first));
}

int64_t GrowthMeter::bytes_a_day() const {
  if (span_s() == 0) return 0;
  const double grown =
      static_cast<double>(samples_.back().second) - static_cast<double>(samples_.front().second);
  return static_cast<int64_t>(grown * seconds_in_a_day / static_cast<double>(span_s()));
}

std::optional<uint64_t> room_for_data(const std::vector<Finding>& nodes,
                                      const std::vector<StoreLink>& stores) {
  std::optional<uint64_t> least_bytes;
  for (const Finding& node : nodes) {
    uint64_t shards = stores.empty() ? storage::shard_count : 0;
    const auto store = std::ranges::find(stores, node.record.address, &StoreLink::address);
    if (store != stores.end()) shards = store->shards + store->incoming_shards;
    if (shards == 0 || node.status.free_disk_bytes < 0) continue;
    const uint64_t bytes = static_cast<uint64_t>(node.status.free_disk_bytes) / shards * storage::shard_count;
    least_bytes = std::min(least_bytes.value_or(bytes), bytes);
  }
  return least_bytes;
}

Outlook::Outlook(const Survey& survey)
    : capacity(survey.primary()->status.capacity),
      slots(survey.primary()->status.slots),
      subscriptions(survey.primary()->status.subscriptions) {
  const auto growth = static_cast<double>(capacity.growth_bytes_a_day);
  const auto data_bytes = static_cast<double>(survey.primary()->status.counters.data_bytes);
  if (growth <= 0 || data_bytes == 0) return;
  if (capacity.remote_bytes > 0)
    memory_full_in_s = seconds_to_fill(static_cast<double>(capacity.remote_bytes) - data_bytes, growth);
  for (const Finding& node : survey.nodes) {
    if (node.record.kind != NodeKind::storage || node.status.held_bytes == 0 ||
        node.status.free_disk_bytes < 0)
      continue;
    // Each keeps the share of the data that it has now.
    const double share = static_cast<double>(node.status.held_bytes) / data_bytes;
    const uint64_t seconds =
        seconds_to_fill(static_cast<double>(node.status.free_disk_bytes), share * growth);
    if (disk_full_in_s && *disk_full_in_s <= seconds) continue;
    disk_full_in_s = seconds;
    first_full_node = node.record.name;
  }
}

std::string Outlook::describe_hot_set() const {
  if (capacity.hot_bytes == 0) return "too few misses to tell";
  std::string text = fmt::format("about {}, for {} of remote memory", format_size(capacity.hot_bytes),
                                 format_size(capacity.remote_bytes));
  if (capacity.hot_bytes > capacity.remote_bytes && capacity.remote_bytes > 0)
    text += fmt::format("; one more memory node would save {}% of the reads from storage",
                        capacity.percent_saved_by_a_node);
  return text;
}

std::string Outlook::describe_growth() const {
  if (capacity.growth_span_s == 0) return "too early to tell";
  const std::string span = format_seconds(capacity.growth_span_s);
  if (capacity.growth_bytes_a_day <= 0) return fmt::format("none in the last {}", span);
  std::string text = fmt::format("{} a day, by the last {}", format_size(capacity.growth_bytes_a_day), span);
  if (memory_full_in_s == 0) {
    text += "; the data has outgrown remote memory";
  } else if (memory_full_in_s) {
    text += fmt::format("; remote memory is full in {}", format_seconds(*memory_full_in_s));
  }
  if (disk_full_in_s)
    text += fmt::format("; the disk of {} is full in {}", first_full_node, format_seconds(*disk_full_in_s));
  return text;
}

std::vector<std::string> Outlook::describe_slots() const {
  std::vector<std::string> sentences;
  for (const sql::SlotOutlook& slot : slots) {
    std::string& text = sentences.emplace_back(slot.name.empty() ? "one" : slot.name);
    if (slot.is_lost) {
      text += " is lost";
      continue;
    }
    text += fmt::format(" has {} consumer and {} unconfirmed", slot.is_active ? "a" : "no",
                        format_size(slot.backlog_bytes));
    if (slot.seconds_left >= 0)
      text += fmt::format("; it is lost in {} if no more is confirmed", format_seconds(slot.seconds_left));
  }
  return sentences;
}

std::vector<std::string> Outlook::describe_subscriptions() const {
  std::vector<std::string> sentences;
  for (const sql::SubscriptionOutlook& each : subscriptions) {
    std::string& text =
        sentences.emplace_back(fmt::format("{} is {}", each.name.empty() ? "one" : each.name, each.state));
    if (each.copied_tables < each.tables) {
      text += fmt::format("; it has {} of {} tables, and has read {} rows", each.copied_tables, each.tables,
                          each.copied_rows);
    } else if (each.state == "streaming") {
      text += fmt::format("; it has applied all up to {}, {:.1f} s after the publisher", each.position,
                          each.lag_s);
    }
  }
  return sentences;
}

Json Outlook::to_json() const {
  Json json = capacity;
  json["memory_full_in_s"] = memory_full_in_s ? Json(*memory_full_in_s) : Json();
  json["disk_full_in_s"] = disk_full_in_s ? Json(*disk_full_in_s) : Json();
  json["hot_set"] = describe_hot_set();
  json["growth"] = describe_growth();
  json["slots"] = slots;
  json["slot_sentences"] = describe_slots();
  json["subscriptions"] = subscriptions;
  json["subscription_sentences"] = describe_subscriptions();
  return json;
}

}  // namespace spillway::cluster
