// A value of pg_snapshot or txid_snapshot: which transactions' ids had ended. It is kept as its text.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace spillway::sql {

struct IdSnapshot {
  // Fails with 22P02.
  static IdSnapshot parse(std::string_view text);
  std::string text() const;

  bool shows(int64_t id) const { return id < xmax && !std::ranges::binary_search(running, id); }

  int64_t xmin = 0;              // All before it had ended.
  int64_t xmax = 0;              // None from it on had.
  std::vector<int64_t> running;  // Ascending.
};

}  // namespace spillway::sql
