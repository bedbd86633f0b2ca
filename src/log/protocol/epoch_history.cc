#include "log/protocol/epoch_history.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/check.h"

namespace spillway::log {
namespace {

// A keeper that has missed more epochs than this keeps only what it knows to be durable.
constexpr size_t epochs_remembered = 64;

Lsn end_of_entry(const EpochHistory& history, size_t index) {
  CHECK(index < history.entries.size());
  return index + 1 < history.entries.size() ? history.entries[index + 1].start : max_lsn;
}

}  // namespace

bool EpochHistory::is_valid() const {
  const auto out_of_order = [](const Entry& earlier, const Entry& later) {
    return earlier.epoch >= later.epoch || earlier.start >= later.start;
  };
  return std::ranges::adjacent_find(entries, out_of_order) == entries.end();
}

LogTip EpochHistory::tip_at(Lsn end) const {
  for (const Entry& entry : entries | std::views::reverse) {
    if (entry.start < end) return {entry.epoch, end};
  }
  return {Epoch{}, end};
}

EpochHistory EpochHistory::continued(Epoch epoch, Lsn end, Lsn durable) const {
  CHECK(epoch > last_epoch());  // EH1.
  CHECK(durable <= end);
  EpochHistory history;
  std::ranges::copy_if(entries, std::back_inserter(history.entries),
                       [&](const Entry& entry) { return entry.start < end; });
  if (const Lsn last = history.entries.empty() ? end : history.entries.back().start;
      last + marker_bytes == end && durable <= last) {
    history.entries.back().epoch = epoch;  // EH4.
  } else {
    history.entries.push_back({epoch, end});
  }
  while (history.entries.size() > epochs_remembered && history.entries[1].start < durable) {
    history.entries.erase(history.entries.begin());
  }
  CHECK(history.is_valid());  // EH2.
  return history;
}

bool EpochHistory::has_marker_at(Lsn position) const {
  return std::ranges::binary_search(entries, position, {}, &Entry::start);
}

std::optional<Lsn> EpochHistory::agreement_with(const EpochHistory& other) const {
  for (size_t index = entries.size(); index-- > 0;) {
    const auto shared = std::ranges::find(other.entries, entries[index]);
    if (shared == other.entries.end()) continue;
    return std::min(end_of_entry(*this, index), end_of_entry(other, shared - other.entries.begin()));
  }
  return std::nullopt;
}

}  // namespace spillway::log
