// History is the model: every group that any primary has appended, as a tree, and what has been
// shown to clients. It knows nothing of epochs, quorums or disks.
//   Y1. Everything that has been shown lies on one path from the root.
//   Y2. A read is at least as recent as everything that had been shown when it began.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/ids.h"

namespace spillway::simulation {

inline constexpr size_t page_count = 40;

// Counted in the order of appending. Zero is the empty database.
using CommitId = size_t;

struct Commit {
  struct PageState {
    Lsn version = no_lsn;
    CommitId written_by = 0;
  };

  CommitId parent = 0;
  Lsn end{};
  std::array<PageState, page_count> pages{};
};

// What a commit puts into a page. It begins with the commit's id.
std::string value_of(CommitId commit, PageId page);

class History {
 public:
  CommitId next_id() const { return commits_.size(); }
  void add(const Commit& commit) { commits_.push_back(commit); }
  const Commit& at(CommitId id) const { return commits_.at(id); }

  CommitId latest_shown() const { return latest_shown_; }
  // A client is told that this commit is durable, or reads the state after it.
  void show(CommitId id);
  void check_read(CommitId read, CommitId shown_before);

  // Only the first violation is kept: the others follow from it.
  void violate(std::string what);
  const std::string& violation() const { return violation_; }

 private:
  bool descends_from(CommitId later, CommitId earlier) const;

  std::vector<Commit> commits_{1};
  CommitId latest_shown_ = 0;
  std::string violation_;
};

}  // namespace spillway::simulation
