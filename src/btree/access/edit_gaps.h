// EditGaps remembers which keys the history behind a split does not touch, so that a reader walks that
// history once and not once for each leaf. One task uses it.
//
// Example: ids ascend, and leaves A, B, C and D have each been split off the one before since the snapshot.
// D's history goes on in C's, C's in B's, and so on, so a scan would walk A's four times and B's three. But
// while it reads B it learns that nothing in A's history lies beyond B's keys. C's walk therefore stops
// where it would enter A, and D's where it would enter B.
//   EG1. If covers(head, keys), no walk from `head` back to the position visits an edit of those keys.
//   EG2. Its size is bounded. What it has forgotten costs only time.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "page/key_span.h"
#include "page/redo.h"

namespace spillway::btree {

class EditGaps {
 public:
  // The walk tells it of each chain that it follows, a parent before its children. What is learned is the
  // gap between the two edited keys that lie around `pivot`, which is where the next walk is likely to look.
  void begin_walk(Lsn position, Bytes pivot);
  bool covers(Lsn head, page::KeySpan keys) const;
  void begin_chain(Lsn head);
  void note_edit(Bytes key);
  void end_chain(const page::Ancestry& children);
  void end_walk();

  // Gives its memory back.
  void clear() {
    if (position_ != no_lsn) *this = EditGaps();
  }

 private:
  struct Gap {
    page::KeySpan keys() const { return {lower, upper}; }
    void narrow_to(page::KeySpan other);

    std::string lower;
    std::string upper;
  };
  // One chain, or several of which each is the only child of the one before.
  struct Chain {
    bool leads_only_to(Lsn child) const { return boundary.empty() && above == child; }

    Lsn head;
    size_t length = 1;
    Gap gap;
    Lsn below = no_lsn;  // As in page::Ancestry.
    Lsn above = no_lsn;
    std::string boundary;
  };

  void join_pairs_of_chains();
  std::optional<page::KeySpan> gap_behind(Lsn head) const;
  page::KeySpan gap_of_half(Lsn head, page::KeySpan other_half) const;
  void remember(Chain& chain);

  Lsn position_ = no_lsn;
  std::map<Lsn, Gap> gaps_;

  // Of the walk in hand.
  std::string pivot_;
  std::vector<Chain> chains_;
  size_t longest_chain_ = 1;
};

}  // namespace spillway::btree
