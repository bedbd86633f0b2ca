// FeedLog orders the changes that transactions store for the change feed (journal/change-feed.md). Each
// writes its own into a tree as part of its commit, as in a transactional outbox. Any thread may call it.
//   FL1. A transaction draws its position as its commit gets its place in the write-ahead log, so both logs
//        have the same order (NK1 in btree/access/numbered_key.h). There may be gaps between transactions.
//   FL2. Every transaction that ends at settled() or before has committed, and a new view shows it.
//   FL3. The log is a series of segments, each with a tree, so that old changes leave at once. A transaction
//        chooses one tree before it has its position. So a tree has nothing beyond its segment's end, but it
//        may have the last transactions of the segment before.
//   FL4. Commits on different workers write to only one common cache line, that of the log's end.
//   FL5. A transaction that has only omissions stores nothing if the same were stored in this round. A round
//        ends with every change, and whenever a stream learns a position. So no stream can be between the
//        two.
//   FL6. A snapshot can be between them, and a commit stores nothing either while there is no slot. Snapshots
//        before and after such a commit show one position. leave_gap() moves the end away from that.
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
#include "btree/access/numbered_key.h"
#include "io/tasks/sync.h"
#include "spillway/keys.h"
#include "sql/feed/published_table.h"

namespace spillway::sql {

// An offset in the log, in bytes. Consumers know it as an LSN.
enum class FeedPosition : uint64_t { endless = UINT64_MAX };

// As PostgreSQL writes an LSN.
std::string to_string(FeedPosition position);

// A transaction's bytes are this header, and then for each change its size, its DescriptionId and the change
// (packed_change.h). They are stored in pieces, each with its number in the transaction before it. A short
// transaction's only piece is under the position of its end. A longer one has a FeedPointer there, followed
// by its Reservation::name(), by which its pieces are found.
struct FeedHeader {
  uint64_t bytes;  // With the header.
  int64_t commit_time;
  ObjectId database;
  uint32_t unused = 0;
};
static_assert(sizeof(FeedHeader) == 24);
struct FeedPointer {
  uint32_t mark = UINT32_MAX;  // In place of a piece's number.
  uint32_t unused = 0;
  uint64_t bytes = 0;
};
static_assert(sizeof(FeedPointer) == 16);
inline constexpr size_t feed_piece_bytes = 32 * KiB;
// Each worker appends to a range of keys of its own, or all commits would need the same leaf.
inline constexpr uint8_t feed_stripes = 32;
std::string piece_key(uint8_t stripe, FeedPosition end);
FeedPosition end_of_piece(Bytes key);
// Transactions that store the same description at once must not wait for each other, so each has its own key.
std::string description_key(DescriptionId id, Bytes writer);
// These come before all positions, so that a commit writes them before it draws its own (NK2).
std::string named_piece_key(Bytes writer, uint32_t number);

class FeedLog {
 public:
  struct Segment {
    TreeId tree{};
    FeedPosition end = FeedPosition::endless;  // So it is while its tree is being written.
  };

  // One transaction's right to a position, from just before its commit until that has succeeded or failed.
  class Reservation {
   public:
    // `sole_omissions` is empty if the transaction has anything else.
    Reservation(FeedLog& log, std::span<const DescriptionId> descriptions,
                std::span<const Omission> sole_omissions);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Zero if no slot wants the changes, or by FL5.
    TreeId tree() const { return tree_; }
    uint8_t stripe() const { return stripe_; }
    // No other transaction in the tree has the same, not even one of an earlier primary.
    std::string name() const;
    // Those that the transaction has to store too.
    std::span<const DescriptionId> missing_descriptions() const { return missing_; }
    void note_commit() { has_committed_ = true; }
    // Its omissions may be older than a publication, so they must not stand for another transaction's.
    void note_old_schema() { omissions_.clear(); }

   private:
    FeedLog& log_;
    const uint8_t stripe_;
    uint64_t number_ = 0;
    uint64_t segments_begun_ = 0;
    FeedPosition begin_{};  // The log's end at the time.
    TreeId tree_{};
    bool has_committed_ = false;
    std::vector<DescriptionId> missing_;
    uint64_t round_ = 0;
    std::vector<Omission> omissions_;
  };

  // FL5 does not hold while one of these exists.
  class StrictOmissions {
   public:
    explicit StrictOmissions(FeedLog& log);
    StrictOmissions(const StrictOmissions&) = delete;
    StrictOmissions& operator=(const StrictOmissions&) = delete;
    ~StrictOmissions();

   private:
    FeedLog& log_;
  };

  // Before any other call.
  void resume(FeedPosition first_kept, FeedPosition end, std::deque<Segment> segments, bool is_wanted);

  btree::KeyCounter& end() { return end_; }
  FeedPosition settled() const;
  FeedPosition first_kept() const;
  std::deque<Segment> segments() const;

  // Calls `act` at a moment when no transaction is committing, so that a snapshot holds just those before the
  // position. False if commits would have had to wait too long for that.
  bool try_at_standstill(absl::FunctionRef<void(FeedPosition)> act);
  void start_storing();
  // It leaves a gap, so that the position of a consumer from before is not where a later slot starts.
  void stop_storing();
  bool is_storing() const { return is_wanted_; }

  // Whether a commit that stores nothing is under way.
  bool has_unstored_commit() const;
  // FL6. It gives the last position at which a commit has stored nothing. The end is then beyond that.
  FeedPosition leave_gap();
  // It moves the end on, and no transaction lies in between.
  void skip(uint64_t bytes);

  // The tree is empty, and all segments but the last have ended.
  void begin_segment(TreeId tree);
  // Ends the segment before the last, unless a transaction that has chosen its tree is still committing.
  bool try_to_end_former_segment();
  // The caller may then empty its tree.
  void drop_first_segment();

 private:
  struct alignas(cache_line_bytes) Stripe {
    mutable Latch latch;
    // Where each reservation begins, or `endless` once it has ended. The first has not.
    std::deque<FeedPosition> open;
    uint64_t first_open = 0;  // The number of that one.
    uint64_t first_of_last_segment = 0;
    uint64_t open_unstored = 0;
    FeedPosition last_unstored{};       // The log's end when such a reservation last ended.
    std::set<DescriptionId> described;  // In the last segment, by transactions that have committed.
    uint64_t round = 0;
    std::set<Omission> omitted;  // In that round, likewise.
  };
  struct Stripes : std::array<Stripe, feed_stripes> {
    void lock();
    void unlock();
  };

  uint64_t join_round();
  void end_round() const;

  Stripes stripes_;
  btree::KeyCounter end_;

  // These change under all the stripes' latches, so any one will do for reading them.
  alignas(cache_line_bytes) FeedPosition first_kept_{};
  std::atomic<bool> is_wanted_ = false;
  bool is_paused_ = false;
  uint32_t strict_omissions_ = 0;
  std::deque<Segment> segments_;
  uint64_t segments_begun_ = 0;
  mutable std::atomic<uint64_t> round_ = 0;  // Odd once somebody has joined it. It needs no latch.
  io::Event goes_on_;
};

}  // namespace spillway::sql
