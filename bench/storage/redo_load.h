// RedoLoad makes the benchmark's redo: full pages of rows, and changes to one balance at a time. What
// a page holds follows from how often it has changed, so a reader can check every row.
#pragma once

#include <vector>

#include "io/random.h"
#include "log/tail.h"
#include "page/group_builder.h"

namespace spillway::bench {

class RedoLoad {
 public:
  static constexpr size_t records_per_group = 3;

  struct Expectation {
    PageId page{};
    Lsn version{};
    uint64_t changes = 0;

    bool is_met_by(const page::Page& actual) const;
  };

  // With `hot_pages`, one record of each group goes to one of so many pages.
  RedoLoad(log::Tail& tail, uint64_t pages, uint64_t hot_pages);

  Status format_all_pages();
  Status append_group();
  // A random page whose latest version is durable.
  Expectation pick_durable_page();

 private:
  Status append();

  log::Tail& tail_;
  const uint64_t hot_pages_;
  std::vector<Expectation> pages_;
  io::Random random_{1};
  page::GroupBuilder group_;
  std::string before_;  // The two values of a row that changes.
  std::string after_;
};

}  // namespace spillway::bench
