// LeafImages keeps copies of hot leaves from soon after each old snapshot. A reader goes back from such a
// copy, and so passes none of the later edits. Any task may call find(). One task calls the rest.
//
// Example: an audit begins, and a merchant's leaf then takes 15,000 edits a second. A quarter of an hour
// later the audit comes to it, and undoes the few thousand that preceded the copy, not 13 million.
//   LI1. Images come in sets. Each image was made after its set began, so it serves any position up to that.
//   LI2. An image is found by its keys, so it serves however its leaf has been split or merged since.
//   LI3. It is only a cache. What cannot be written or read is done without.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/latch.h"
#include "base/metrics.h"
#include "btree/access/history.h"
#include "page/page.h"
#include "txn/history/cache_file.h"
#include "txn/history/snapshots.h"

namespace spillway::txn {

class LeafImages {
 public:
  std::unique_ptr<page::Page> find(const btree::LeafQuery& query) const;

  // Drops the sets whose snapshots have ended, and begins one if a snapshot before `old` has none.
  void follow(Snapshots& snapshots, Lsn old, Lsn end_of_log, CacheSpace& space);
  bool has_sets() const { return !sets_.empty(); }

  // A leaf's heat is about how many records a reader would have to undo. A set asks for twice as much with
  // each megabyte of its index, which thus grows only with the logarithm of the log.
  static constexpr uint32_t least_heat = 64;
  bool accepts(uint32_t heat) const;
  bool lacks(RootId root, Bytes key, uint32_t heat) const;
  // For the sets that lack any of its keys. It does not suspend. Readers find the image after the next
  // flush().
  void add(const page::Page& leaf, uint32_t heat);
  void flush();

  void report(MetricsVisitor& visitor) const;

 private:
  struct Image {
    std::string upper;
    Lsn version;
    uint64_t offset;
    size_t bytes;
  };
  struct Set {
    // By their lower bounds. Their keys do not overlap, and may be fewer than their leaves' fences say.
    using Index = std::map<std::pair<RootId, std::string>, Image>;

    Set(Lsn its_begin, CacheSpace& space) : begin(its_begin), file(space) {}
    const Image* find(RootId root, Bytes key, bool just_before_key = false) const;
    bool accepts(uint32_t heat) const;
    std::vector<page::KeySpan> gaps_in(RootId root, page::KeySpan keys) const;

    const Lsn begin;
    CacheFile file;
    Index index;
    size_t index_bytes = 0;
    uint64_t written_bytes = 0;
    std::string unwritten;
    bool has_failed = false;
  };

  std::atomic<Lsn> last_begin_ = no_lsn;  // It spares young snapshots the latch.
  // Guards the list, and each set's index and written_bytes. The task that changes them may read without it.
  mutable Latch latch_;
  std::vector<std::shared_ptr<Set>> sets_;  // Oldest first.
  mutable Counter reads_;
};

}  // namespace spillway::txn
