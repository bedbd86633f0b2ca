// FeedLog orders the changes that transactions store for the change feed (journal/change-feed.md). Each
// writes its own into a tree as part of its commit, as in a transactional outbox. Any thread may call it.
//   FL1. A transaction takes its place while it still holds its locks, and before others can see its work.
//        So it comes after all transactions that it depends on.
//   FL2. Every transaction that has a place before settled() has committed or failed. One that failed leaves
//        a gap.
//   FL3. The log is a series of segments, each a tree, so that old changes leave at once. No transaction
//        spans two.
//   FL4. Commits on different workers write to only one common cache line, that of the log's end.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/latch.h"
#include "base/units.h"
#include "io/tasks/sync.h"
#include "spillway/keys.h"
#include "sql/feed/published_table.h"

namespace spillway::sql {

// An offset in the log, in bytes. Consumers know it as an LSN.
enum class FeedPosition : uint64_t { endless = UINT64_MAX };

// As PostgreSQL writes an LSN.
std::string to_string(FeedPosition position);

// A transaction's bytes are this header, and then for each change its size, its DescriptionId and the change
// (packed_change.h). They are stored in pieces, each under the position of its end, and with its number in
// the transaction before it.
struct FeedHeader {
  uint64_t bytes;  // With the header.
  int64_t commit_time;
  ObjectId database;
  uint32_t unused = 0;
};
static_assert(sizeof(FeedHeader) == 24);
inline constexpr size_t feed_piece_bytes = 32 * KiB;
// Each worker appends to a range of keys of its own, or all commits would need the same leaf.
inline constexpr uint8_t feed_stripes = 32;
std::string piece_key(uint8_t stripe, FeedPosition end);
FeedPosition end_of_piece(Bytes key);
// Transactions that store the same description at once must not wait for each other, so each has its own key.
std::string description_key(DescriptionId id, FeedPosition writer);

class FeedLog {
 public:
  struct Segment {
    TreeId tree{};
    FeedPosition end = FeedPosition::endless;  // So it is for the one that is being written.
  };

  // One transaction's place, from just before its commit until that has succeeded or failed.
  class Reservation {
   public:
    Reservation(FeedLog& log, uint64_t bytes, std::span<const DescriptionId> descriptions);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Zero if no slot wants the changes.
    TreeId tree() const { return tree_; }
    uint8_t stripe() const { return stripe_; }
    FeedPosition begin() const { return begin_; }
    // Those that the transaction has to store too.
    std::span<const DescriptionId> missing_descriptions() const { return missing_; }
    void note_commit() { has_committed_ = true; }

   private:
    FeedLog& log_;
    const uint8_t stripe_;
    uint64_t number_ = 0;
    uint64_t segments_begun_ = 0;
    FeedPosition begin_{};
    TreeId tree_{};
    bool has_committed_ = false;
    std::vector<DescriptionId> missing_;
  };

  // Before any other call.
  void resume(FeedPosition first_kept, FeedPosition end, std::deque<Segment> segments, bool is_wanted);

  FeedPosition settled() const;
  FeedPosition first_kept() const;
  std::deque<Segment> segments() const;

  // Calls `act` at a moment when no transaction is committing, so that a snapshot holds just those before the
  // position. Changes are stored from then on. False if commits would have had to wait too long for that.
  bool try_at_standstill(absl::FunctionRef<void(FeedPosition)> act);
  // It leaves a gap, so that the position of a consumer from before is not where a later slot starts.
  void stop_storing();
  bool is_storing() const;

  // The tree is empty.
  void begin_segment(TreeId tree);
  // The caller may then empty its tree.
  void drop_first_segment();

 private:
  struct alignas(cache_line_bytes) Stripe {
    mutable Latch latch;
    // Where each reservation begins, or `endless` once it has ended. The first has not.
    std::deque<FeedPosition> open;
    uint64_t first_open = 0;            // The number of that one.
    std::set<DescriptionId> described;  // In the last segment, by transactions that have committed.
  };
  struct Stripes : std::array<Stripe, feed_stripes> {
    void lock();
    void unlock();
  };

  Stripes stripes_;
  // It grows under the latch of the stripe that takes the place.
  alignas(cache_line_bytes) std::atomic<uint64_t> end_ = 0;

  // These change under all the stripes' latches, so any one will do for reading them.
  alignas(cache_line_bytes) FeedPosition first_kept_{};
  bool is_wanted_ = false;
  bool is_paused_ = false;
  std::deque<Segment> segments_;
  uint64_t segments_begun_ = 0;
  io::Event goes_on_;
};

}  // namespace spillway::sql
