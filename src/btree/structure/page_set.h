// PageSet takes a bit for each page up to its last member.
#pragma once

#include <vector>

#include "base/ids.h"

namespace spillway::btree {

class PageSet {
 public:
  bool contains(PageId id) const { return raw(id) < members_.size() && members_[raw(id)]; }
  PageId end() const { return PageId{members_.size()}; }
  void insert(PageId id) {
    if (raw(id) >= members_.size()) members_.resize(raw(id) + 1);
    members_[raw(id)] = true;
  }
  void erase(PageId id) {
    if (raw(id) < members_.size()) members_[raw(id)] = false;
  }

 private:
  std::vector<bool> members_;
};

}  // namespace spillway::btree
