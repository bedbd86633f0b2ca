// BacklogMeter estimates how far the commits have fallen behind the clients' demand
// (journal/capacity-outlook.md). Example: a slow disk stretches each commit from 1 ms to 10. None waits long
// here, but 512 connections now carry half the load, and the rest queues for seconds in the clients' pools.
//   BM1. A lower rate counts only while many more transactions wait than usual. Otherwise demand has fallen.
//   BM2. A load that merely saturates the primary has no backlog, since its rate is no lower than usual.
//   BM3. After five minutes the new state counts as usual, since the workload itself may have changed.
#pragma once

#include <cstdint>
#include <string>

namespace spillway::cluster {

class BacklogMeter {
 public:
  struct Period {
    double seconds = 1;
    double commits = 0;
    // Summed over all transactions.
    double log_wait_s = 0;
    double page_wait_s = 0;
    double lock_wait_s = 0;
  };

  void note(const Period& period);
  // How long the missing commits would take at the usual rate.
  double backlog_s() const { return backlog_s_; }
  // A sentence without its full stop. Empty while the backlog is under a second.
  std::string describe() const;

 private:
  double usual_rate_ = 0;
  double usual_waiters_ = 0;
  double backlog_s_ = 0;
  Period episode_{.seconds = 0};  // The crowded periods since the backlog began.
  uint32_t calm_periods_ = 0;
};

}  // namespace spillway::cluster
