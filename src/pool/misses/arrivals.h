// Arrivals lets a task sleep once for all the pages that it has prefetched. Only tasks of one worker may call
// it.
//   AR1. It is a hint. The wait ends when each fetch has been answered or is late, and it leaves out pages
//        that others were fetching, or that come from storage. So pin() may still have to wait.
//   AR2. A fetch knows its Arrivals only by a ticket. So an Arrivals may go at any time, and an answer that
//        comes after that at worst ends another's wait early.
#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"
#include "base/metrics.h"
#include "io/tasks/wakeup.h"

namespace spillway::pool {

class ArrivalTable;
class UncachedRows;

enum class ArrivalTicket : uint16_t { none = 0 };

class Arrivals {
 public:
  Arrivals() = default;
  // Fetches of single keys may then go there, past the cache. It may be null.
  explicit Arrivals(UncachedRows* rows) : uncached_rows_(rows) {}
  Arrivals(const Arrivals&) = delete;
  Arrivals& operator=(const Arrivals&) = delete;
  ~Arrivals();

  UncachedRows* uncached_rows() const { return uncached_rows_; }

  void expect() { ++awaited_; }
  void arrive() {
    if (awaited_ > 0 && --awaited_ == 0) has_all_.wake();
  }

  // It does not suspend unless something is expected.
  Status wait(io::Deadline deadline);

 private:
  friend class ArrivalTable;

  io::Wakeup has_all_;
  ArrivalTable* table_ = nullptr;
  UncachedRows* const uncached_rows_ = nullptr;
  uint32_t awaited_ = 0;
  ArrivalTicket ticket_ = ArrivalTicket::none;
};

// The tickets of one worker.
class ArrivalTable {
 public:
  explicit ArrivalTable(Histogram& waits) : waits_(waits) {}

  // None if too many are waiting.
  ArrivalTicket ticket_for(Arrivals& arrivals);
  // Null if it has gone.
  Arrivals* find(ArrivalTicket ticket) const { return holders_[raw(ticket)]; }

 private:
  friend class Arrivals;

  Histogram& waits_;
  uint16_t last_ticket_ = 0;
  std::array<Arrivals*, 4096> holders_{};
};

}  // namespace spillway::pool
