// Provenance says of which log the pages of a store, or of a backup that is being taken, were made. It does
// no I/O, and belongs to the worker of whoever holds the pages.
//   PV1. point() names all log that has gone into them, and is saved no later than they are.
//   PV2. They take redo and pages only from holders whose log is the same as theirs, as far as both go (LI3).
#pragma once

#include <algorithm>

#include "base/status.h"
#include "log/protocol/lineage.h"

namespace spillway::storage {

class Provenance {
 public:
  void resume_from(const log::TimelinePoint& point) {
    point_ = point;
    lineage_ = {point.history, {{point.timeline}}};
  }

  const log::TimelinePoint& point() const { return point_; }
  // Until it has followed a keeper, it knows only its own timeline.
  const log::Lineage& lineage() const { return lineage_; }
  bool has_followed() const { return has_followed_; }

  // Fails if that keeper's log does not include these pages. That may only mean that the keeper is behind,
  // so it is final, as a conflict, only if the keeper `is_led`.
  Status check(const log::Lineage& of_keeper, bool is_led) const {
    if (of_keeper.includes(point_)) return {};
    return error(is_led ? Code::conflict : Code::unavailable,
                 "the pages here, which reach position {}, are of another history than the keepers' log",
                 point_.position);
  }
  void follow(log::Lineage of_keeper) {
    lineage_ = std::move(of_keeper);
    has_followed_ = true;
  }
  // Before redo up to there is taken.
  void advance_to(Lsn position) {
    if (position > point_.position) point_ = lineage_.point_at(position);
  }

  // Before pages are taken from another store, which may have come further.
  Status accept_pages_of(const log::TimelinePoint& store) {
    if (!lineage_.includes(store)) return error(Code::unavailable, "its pages are of another history");
    advance_to(store.position);
    return {};
  }

 private:
  log::TimelinePoint point_;
  log::Lineage lineage_;
  bool has_followed_ = false;
};

}  // namespace spillway::storage
