// What one transaction has written to sealed rows. The next head is made from this, and not from what the
// transaction reads back: after ROLLBACK TO, that would be a storage node's word.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

// Whether somebody would gain if the former row came back.
enum class Revokes : bool { no, yes };

class SealedChanges {
 public:
  struct Change {
    std::optional<std::string> value;  // None if the row is erased.
    Revokes revokes;
    size_t number;
  };
  using Map = std::multimap<std::string, Change, std::less<>>;  // Those of one key in their order.

  void add(Bytes key, std::optional<std::string> value, Revokes revokes) {
    changes_.emplace(key, Change{std::move(value), revokes, size()});
    ++version_;
  }
  size_t size() const { return changes_.size(); }
  using Mark = size_t;
  Mark mark() const { return size(); }
  void roll_back_to(Mark count) {
    if (count >= size()) return;
    std::erase_if(changes_, [&](const auto& entry) { return entry.second.number >= count; });
    ++version_;
  }
  void end(TransactionEnd /*how*/) { roll_back_to(0); }
  uint64_t version() const { return version_; }  // Rises with each change.

  const Map& all() const { return changes_; }
  const Change* last_of(Bytes key) const {
    const auto [begin, end] = changes_.equal_range(key);
    return begin == end ? nullptr : &std::prev(end)->second;
  }
  bool has_revocation() const {
    return std::ranges::any_of(changes_,
                               [](const auto& entry) { return entry.second.revokes == Revokes::yes; });
  }

 private:
  Map changes_;
  uint64_t version_ = 0;
};

}  // namespace spillway::sql
