// The numbers that others drew while the schema changes of one transaction were at work or waiting.
// PostgreSQL would have made those others wait, so a migration may well end with a setval that does not
// reckon with them.
//   OV1. Such a setval takes none of these numbers back. It counts as having come before them, or gets 40001
//        if it would have gone back then too, or if that is not known.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/types/numeric.h"

namespace spillway::sql {

class Overtakers {
 public:
  // The counter went from `first` to `end`.
  void note(ObjectId counter, Int128 first, Int128 end);
  // Any number before `end` may be one of these: another transaction made the counter during the wait, as
  // TRUNCATE RESTART IDENTITY does, or the change drew numbers among them.
  void note_unwatched(ObjectId counter, Int128 end) { spans_.push_back({counter, end, end}); }
  // For a sequence that gets a new counter, and goes on with its numbers.
  void hand_on(ObjectId from, ObjectId to);
  void forget() {
    spans_.clear();
    own_draws_.reset();
  }

  // To tell the numbers that a change draws itself from those of others. It forgets those of earlier changes.
  void watch_own_draws() { own_draws_.emplace(); }
  void note_own_draw(ObjectId counter, Int128 number, int64_t step);
  // Where the numbers of others end, now that the counter is at `position`. Nothing if the change has drawn
  // none.
  std::optional<Int128> end_among_own_draws(ObjectId counter, Int128 position) const;

  // What a setval should make the next number, if it asks for `next` (OV1).
  Int128 beyond(const Sequence& sequence, Int128 next) const;

 private:
  struct Span {
    ObjectId counter;
    Int128 first;
    Int128 end;
  };

  std::vector<Span> spans_;                            // Oldest first.
  std::optional<std::map<ObjectId, Span>> own_draws_;  // The latest that follow each other without a gap.
};

}  // namespace spillway::sql
