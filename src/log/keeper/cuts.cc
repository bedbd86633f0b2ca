#include "log/keeper/cuts.h"

#include <algorithm>

#include "base/check.h"
#include "log/keeper/sector.h"

namespace spillway::log {

Cuts Cuts::implied_by(const EpochHistory& history, Lsn log_start) {
  Cuts cuts;
  cuts.cuts_ = history;
  cuts.forget_before(log_start);
  // Epochs that never committed can make it long, and it is before those that the transactions are.
  cuts.cuts_.entries.resize(std::min(cuts.cuts_.entries.size(), most_remembered / 2));
  return cuts;
}

void Cuts::add(Epoch adopted, Lsn end) {
  std::vector<EpochHistory::Entry>& entries = cuts_.entries;
  std::erase_if(entries, [&](const EpochHistory::Entry& cut) { return cut.start >= end; });
  entries.push_back({adopted, end});
  if (entries.size() > most_remembered) entries.erase(entries.begin());
  CHECK(cuts_.is_valid());
}

// The last cut before the start stays, since what it cut off may reach beyond the start.
void Cuts::forget_before(Lsn log_start) {
  std::vector<EpochHistory::Entry>& entries = cuts_.entries;
  while (entries.size() > 1 && entries[1].start <= log_start) entries.erase(entries.begin());
}

Lsn Cuts::limit_for(uint32_t stamp, Epoch adopted) const {
  // A stamp has only the low bits, so this is the latest epoch that it can mean (CU2).
  const uint32_t age = stamp_of(adopted) - stamp;
  if (age > raw(adopted)) return max_lsn;  // It is the control file that is old.
  const auto cut =
      std::ranges::upper_bound(cuts_.entries, Epoch{raw(adopted) - age}, {}, &EpochHistory::Entry::epoch);
  return cut == cuts_.entries.end() ? max_lsn : cut->start;
}

}  // namespace spillway::log
