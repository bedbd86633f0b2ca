// StepReader works out the changes in one part of a LogFollower's step. The edits say what a row was and what
// it became, so an insert or an erasure costs no read of any page, and an update costs one.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "txn/online/log_follower.h"

namespace spillway::txn {

class StepReader {
 public:
  StepReader(const LogFollower& follower, size_t part);

  Result<const ChangeFeed::Change*> next();

 private:
  using Edit = LogFollower::Edit;

  // One end of the step, and the row in hand as it was there.
  struct End : LogFollower::End {
    End(const LogFollower::End& end, Engine& engine)
        : LogFollower::End(end),
          past(engine.forest(), engine.memory(), engine.cache_space(), PastRows::Lookups::ascending) {}

    // Writers may have moved all the rows out of an overlay since. Without this, each lookup would walk back
    // through the moves of all its leaf's rows.
    PastRows past;
    bool exists = false;
    std::string value;
  };

  Result<std::optional<Bytes>> read_next_edited_row();
  Result<std::optional<Bytes>> read_next_row_of_overlay();
  void prefetch_edited_rows();
  Status look_into_overlays(End& end, Bytes stored_key);
  Result<bool> make_change(Bytes stored_key);
  Stack committed_stack(const End& end) const;

  Context& context_;
  Engine& engine_;
  const Tree& tree_;
  const RootId base_;
  const page::KeySpan keys_;
  const std::span<const Edit> edits_;
  std::span<const RootId> new_overlays_;  // That have not been begun.

  End before_;
  End after_;
  size_t next_edit_ = 0;
  size_t prefetched_edits_ = 0;
  btree::RangeReader overlay_reader_;
  std::span<const page::Entry> overlay_rows_;
  std::string scratch_;
  ChangeFeed::Change change_;
};

}  // namespace spillway::txn
