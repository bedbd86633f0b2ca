// Service is what a memory node does, without its sockets: requests go in and replies come out. It
// is not thread-safe.
//   S1. Once it has met a primary, it takes no request from an older epoch (R3), until forget_epoch().
//   S2. A write never replaces a newer copy (R3).
//   S3. A malformed request is an error. None of it is done.
//   S4. A copy that is damaged, or that has missed a record, is given up.
//   S5. It takes from other nodes only pages that its present primary has announced, and that it lacks.
//       So S1 and S2 hold for them too.
//   S6. All its copies are of the log of the primary that it met last (LI3). In another history the same
//       version is another page, so it gives up everything for a primary whose log does not include them,
//       and takes no page from a node whose own pages that log does not include.
//   S7. A guest can only fetch, and changes nothing: no copy, no epoch, and not which pages count as used.
//   S8. S1, S2 and S6 also hold across a restart that keeps the segment.
#pragma once

#include <string>
#include <vector>

#include "base/metrics.h"
#include "log/protocol/lineage.h"
#include "memory/awaited_pages.h"
#include "memory/page_cache.h"
#include "memory/protocol.h"

namespace spillway::memory {

struct Reply {
  std::string payload;
  std::string copies;
};

class Service {
 public:
  Service(Incarnation incarnation, size_t capacity_pages, std::shared_ptr<Segment> segment = nullptr)
      : incarnation_(incarnation),
        keeps_pages_(segment != nullptr),
        cache_(capacity_pages, std::move(segment)) {}

  Result<Welcome> greet(const Hello& hello, const log::Lineage& lineage = {});
  Status serve(Epoch epoch, Bytes request, Reply& reply, log::TimelineId timeline = {});
  Result<Welcome> greet_guest(const Hello& hello) const;
  Status serve_guest(Bytes request, Reply& reply, log::TimelineId timeline = {});
  void announce_leaving() { is_leaving_ = true; }
  void forget_epoch() { newest_epoch_ = {}; }

  // For transfers. A page that is not awaited under the ticket is ignored. Fails if it is of another history.
  Status take_delivery(const page::Delivery& delivery, Bytes image);
  // Of all its copies.
  page::Origin origin() const { return {raw(point_.timeline), point_.position}; }
  // False if it has no sound copy.
  bool write_image(PageId id, std::string& out);

  bool release_a_slot() { return cache_.release_a_slot(); }
  std::span<char> take_memory_to_populate() { return cache_.take_memory_to_populate(); }

  Occupancy occupancy() const {
    return {cache_.size(), cache_.capacity(), cache_.touched_slots(), is_leaving_};
  }
  void report(MetricsVisitor& visitor) const;

 private:
  using Guess = CheckedPage::Guess;

  Status check_epoch(Epoch epoch);
  void note_version(Lsn version) { point_.position = std::max(point_.position, version + 1); }
  Status decode(Bytes request);
  void prefetch(std::span<const Operation> operations, std::span<Guess> guesses) const;
  template <typename Perform>
  void answer_all(Reply& reply, Perform perform_one);
  Outcome perform(const Operation& operation, Guess guess, std::string& copies);
  Outcome perform_without_copy(const Operation& operation, std::string& copies);
  Outcome await(const Operation& operation);
  Outcome list(const Operation& operation, std::string& copies) const;
  Outcome apply(CheckedPage* copy, const Operation& operation, Guess guess);

  const Incarnation incarnation_;
  const bool keeps_pages_;
  bool is_leaving_ = false;
  PageCache cache_;
  const Incarnation predecessor_ = cache_.provenance().incarnation;
  Epoch& newest_epoch_ = cache_.provenance().newest_epoch;  // S8.
  log::TimelinePoint& point_ = cache_.provenance().point;   // S6.
  log::Lineage lineage_;                                    // Of the primary that it met last.
  AwaitedPages awaited_;                                    // None of them is in the cache.
  std::vector<Operation> operations_;                       // Of the request in hand.

  uint64_t requests_ = 0;
  uint64_t fenced_requests_ = 0;
  uint64_t operations_done_ = 0;
  uint64_t operations_refused_ = 0;
  uint64_t deliveries_taken_ = 0;
  uint64_t deliveries_ignored_ = 0;
};

}  // namespace spillway::memory
