#include "cluster/monitor/backlog.h"

#include <gtest/gtest.h>

namespace spillway::cluster {
namespace {

constexpr BacklogMeter::Period usual_second{.commits = 40'000, .log_wait_s = 40, .page_wait_s = 20};
constexpr BacklogMeter::Period second_of_slow_disk{.commits = 10'000, .log_wait_s = 450, .page_wait_s = 30};
constexpr BacklogMeter::Period second_flat_out{.commits = 60'000, .log_wait_s = 170, .page_wait_s = 210};

void note_repeatedly(BacklogMeter& meter, int times, const BacklogMeter::Period& period) {
  while (times-- > 0) meter.note(period);
}

BacklogMeter meter_after_a_usual_minute() {
  BacklogMeter meter;
  note_repeatedly(meter, 60, usual_second);
  return meter;
}

TEST(BacklogMeter, ASlowDiskIsReportedUntilTheClientsHaveCaughtUp) {
  BacklogMeter meter = meter_after_a_usual_minute();
  meter.note(second_of_slow_disk);
  EXPECT_EQ(meter.describe(), "");
  note_repeatedly(meter, 3, second_of_slow_disk);
  EXPECT_EQ(
      meter.describe(),
      "Commits are about 3 s behind their usual 40000 a second. On average, 450 transactions wait for the "
      "log, 30 for pages and 0 for locks");
  note_repeatedly(meter, 3, second_flat_out);
  EXPECT_NEAR(meter.backlog_s(), 1.5, 0.01);
  note_repeatedly(meter, 4, second_flat_out);
  EXPECT_EQ(meter.backlog_s(), 0);
}

TEST(BacklogMeter, ItEndsWithTheCrowdIfTheClientsNeverCatchUp) {
  BacklogMeter meter = meter_after_a_usual_minute();
  note_repeatedly(meter, 20, second_of_slow_disk);
  meter.note({});
  EXPECT_NE(meter.describe(), "");
  note_repeatedly(meter, 2, usual_second);
  EXPECT_EQ(meter.describe(), "");
}

TEST(BacklogMeter, NeitherLessDemandNorMoreIsABacklog) {
  BacklogMeter meter = meter_after_a_usual_minute();
  for (const BacklogMeter::Period& period :
       {{.commits = 1'000, .log_wait_s = 1}, second_flat_out, BacklogMeter::Period{}, {.page_wait_s = 500}}) {
    for (int second = 0; second < 60; ++second) {
      meter.note(period);
      ASSERT_EQ(meter.backlog_s(), 0);
    }
  }
}

TEST(BacklogMeter, AHostIsBlamedOnlyWhileItWithholdsMuchAndTransactionsQueue) {
  BacklogMeter meter;
  note_repeatedly(meter, 60, {.commits = 100, .stolen_share = 0.25, .log_wait_s = 1});
  EXPECT_EQ(meter.describe(), "");
  note_repeatedly(meter, 5, {.commits = 64'000, .stolen_share = 0.25, .log_wait_s = 236, .page_wait_s = 158});
  EXPECT_EQ(meter.describe(),
            "Transactions queue while the primary's host withholds 25% of its processor time");
  note_repeatedly(meter, 5, {.commits = 96'000, .stolen_share = 0.04, .log_wait_s = 146, .page_wait_s = 57});
  EXPECT_EQ(meter.describe(), "");
}

TEST(BacklogMeter, ALowerRateNeverBecomesUsualButACrowdThatKeepsUpDoes) {
  BacklogMeter meter = meter_after_a_usual_minute();
  note_repeatedly(meter, 3600, second_of_slow_disk);
  EXPECT_NE(meter.describe(), "");
  note_repeatedly(meter, 301, {.commits = 40'000, .log_wait_s = 450});
  EXPECT_EQ(meter.backlog_s(), 0);
}

}  // namespace
}  // namespace spillway::cluster
