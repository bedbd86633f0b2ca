// A doubt is what has to outlast a quarantined leaf (G9 in page.h). The quarantine is a mark on one page of the
// stores, and ends with the next format. The rows live on, copied from the primary's cache.
// The stores find doubts (storage/extents/doubt_list.h), and the primary records them (txn/trees/doubts.h).
#pragma once

#include <optional>
#include <string>

#include "page/page.h"

namespace spillway::page {

struct Doubt {
  // Nothing unless the page is a quarantined leaf. After a format that did not apply, it may name no tree.
  static std::optional<Doubt> of(const Page& page);

  bool operator==(const Doubt&) const = default;

  PageId page{};
  Lsn version{};
  RootId root{};
  Generation generation{};
  std::string lower;
  std::string upper;
};

void write_doubt(Encoder out, const Doubt& doubt);
Doubt read_doubt(Decoder& in);

// The record of doubts is those entries of the list of trees whose keys begin so.
inline constexpr RootId root_of_recorded_doubts{2};
inline constexpr Bytes prefix_of_recorded_doubts{"\0\0\0\0\0\0\0\0x", 9};
// For those who see pages but no trees, as the check of a backup does.
size_t count_recorded_doubts(const Page& page);

}  // namespace spillway::page
