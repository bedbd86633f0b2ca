// BacklogMeter estimates how far the commits have fallen behind the clients' demand
// (journal/capacity-outlook.md). Example: a slow disk stretches each commit from 1 ms to 10. None waits long
// here, but 512 connections now carry half the load, and the rest queues for seconds in the clients' pools.
//   BM1. A lower rate counts only while many more transactions wait than usual. Otherwise demand has fallen.
//   BM2. A load that merely saturates the primary has no backlog, since its rate is no lower than usual.
//   BM3. A crowd counts as usual once the backlog has not grown for five minutes. A lower rate never does.
//   BM4. A crowd on a machine whose host withholds an eighth of its time is reported whatever the rate, since
//        a load that began on such a machine has no usual one.
#pragma once

#include <bitset>
#include <cstdint>
#include <string>

namespace spillway::cluster {

class BacklogMeter {
 public:
  struct Period {
    double seconds = 1;
    double commits = 0;
    double stolen_share = 0;  // Of the machine's processor time.
    // Summed over all transactions.
    double log_wait_s = 0;
    double page_wait_s = 0;
    double lock_wait_s = 0;
  };

  void note(const Period& period);
  // How long the missing commits would take at the usual rate.
  double backlog_s() const { return backlog_s_; }
  // A sentence without its full stop. Empty while the backlog is under a second, but for BM4.
  std::string describe() const;

 private:
  double usual_rate_ = 0;
  double usual_waiters_ = 0;
  double backlog_s_ = 0;
  double largest_backlog_s_ = 0;  // Of this episode.
  double largest_at_s_ = 0;       // Since its start.
  Period episode_{.seconds = 0};  // The crowded periods since the backlog began.
  uint32_t calm_periods_ = 0;
  std::bitset<8> recent_starvation_;  // A bit for each period.
  double stolen_share_ = 0;           // In the last of those.
};

}  // namespace spillway::cluster
