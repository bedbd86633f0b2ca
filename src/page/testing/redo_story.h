// Lets a test write redo and apply it to pages without a log.
#pragma once

#include "base/check.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::page {

class RedoStory {
 public:
  GroupBuilder& redo() { return redo_; }

  // Ends the group, which has one record, and returns that. It is valid until the next call.
  Record next_record() {
    group_ = redo_.finish();
    redo_.clear();
    RecordReader reader(group_, end_);
    end_ += group_.size();
    return reader.next().value();
  }

  void apply_to(Page& page) { CHECK_OK(apply(next_record(), page)); }

 private:
  GroupBuilder redo_;
  std::string group_;
  Lsn end_{0};
};

}  // namespace spillway::page
